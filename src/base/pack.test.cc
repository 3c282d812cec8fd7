#include "base/pack.h"

#include <gtest/gtest.h>

#include <optional>

namespace seamgrid {
namespace {

enum class Colour : uint8_t { kRed, kBlue };

struct Old {
  uint64_t number = 0;
  SG_FIELDS(number)
};

struct New {
  uint64_t number = 0;
  Colour colour = Colour::kRed;
  Blob blob;
  std::optional<std::string> text;
  std::vector<std::variant<uint32_t, std::string>> list;
  SG_FIELDS(number, colour, blob, text, list)
  bool operator==(const New&) const = default;
};

const New kSample{uint64_t{1} << 40, Colour::kBlue, Blob(Bytes{1, 2, 3}), "text", {7U, "seven"}};

TEST(Pack, RoundTrips) { EXPECT_EQ(unpack<New>(pack(kSample)), kSample); }

TEST(Pack, FormatsGrowAtTheirEnd) {
  EXPECT_EQ(unpack<Old>(pack(kSample)).number, kSample.number);
  EXPECT_EQ(unpack<New>(pack(Old{5})), New{.number = 5});
}

TEST(Pack, RefusesMalformedBytes) {
  const Bytes whole = pack(kSample);
  for (size_t size = 0; size < whole.size(); size++) {
    EXPECT_THROW(unpack<New>(ByteView(whole).first(size)), Error) << size;
  }
  EXPECT_THROW(unpack<New>(pack(std::string("not a struct"))), Error);
  EXPECT_THROW(unpack<New>(Bytes{0xdd, 0xff, 0xff, 0xff, 0xff}), Error);  // Claims 2^32 - 1 fields.
  EXPECT_THROW((unpack<std::variant<uint32_t>>(pack(kSample.list[1]))), Error);
}

}  // namespace
}  // namespace seamgrid
