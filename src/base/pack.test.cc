#include "base/pack.h"

#include <gmock/gmock.h>

#include <map>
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

template <class T>
void expect_round_trip(const T& value) {
  EXPECT_EQ(unpack<T>(pack(value)), value);
  // As a field of a later version, it is passed over, and so is nothing else.
  const auto later = unpack<std::pair<Old, int>>(pack(std::pair(std::tuple(5, value), 6)));
  EXPECT_EQ(later.first.number, 5);
  EXPECT_EQ(later.second, 6);
}

TEST(Pack, ReadsEveryFormThatTheLibraryWrites) {
  for (int bit = 0; bit < 64; bit++) {
    for (const uint64_t number : {(uint64_t{1} << bit) - 1, uint64_t{1} << bit, (uint64_t{1} << bit) + 1}) {
      expect_round_trip(number);
      expect_round_trip(static_cast<int64_t>(0 - number));
    }
  }
  for (const double real : {0.0, -3.0, 0.1, 1e300}) expect_round_trip(real);
  expect_round_trip(0.1F);
  expect_round_trip(std::tuple(true, false, std::optional<int>(), std::array{1, 2}));
  for (const size_t size : {0, 15, 16, 31, 32, 255, 256, 65535, 65536}) {
    std::map<size_t, std::string> map;
    for (size_t key = 0; key < size; key++) map[key] = "value";
    expect_round_trip(map);
    expect_round_trip(std::string(size, 'x'));
    expect_round_trip(Bytes(size, 7));
    expect_round_trip(std::vector<uint32_t>(size, 70'000));
  }
}

TEST(Pack, RefusesANumberThatDoesNotFitItsField) {
  EXPECT_THROW(unpack<uint8_t>(pack(256)), Error);
  EXPECT_THROW(unpack<uint64_t>(pack(-1)), Error);
  EXPECT_THROW(unpack<int8_t>(pack(-129)), Error);
  EXPECT_THROW(unpack<int64_t>(pack(UINT64_MAX)), Error);
  EXPECT_THROW(unpack<uint32_t>(pack(0.5)), Error);
  EXPECT_THROW(unpack<double>(pack(UINT64_MAX)), Error);
}

TEST(Pack, CapsListedStructsButNotNumbers) {
  const std::vector<uint32_t> numbers(Unpacker::kMaxItems + 1, 1);
  EXPECT_EQ(unpack<std::vector<uint32_t>>(pack(numbers)), numbers);
  const std::vector<Old> half(Unpacker::kMaxItems / 2 + 1);
  EXPECT_EQ(unpack<std::vector<Old>>(pack(half)).size(), half.size());
  EXPECT_THAT(
      [&] {
        unpack<std::vector<std::vector<Old>>>(pack(std::vector{half, half}));
      },
      testing::ThrowsMessage<Error>(testing::HasSubstr("values")));
}

TEST(Pack, AppendsToWhatIsThere) {
  Bytes bytes{9};
  pack(std::tuple(1, Bytes(1000, 2), 3), bytes);
  EXPECT_EQ(bytes.size(), 1 + 1 + 1 + 1003 + 1);
  EXPECT_EQ(bytes.front(), 9);
  EXPECT_EQ(bytes.back(), 3);
}

}  // namespace
}  // namespace seamgrid
