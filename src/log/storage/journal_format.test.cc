#include "log/storage/journal_format.h"

#include <gtest/gtest.h>

#include <random>

namespace seamgrid::roundlog {
namespace {

TEST(JournalFormat, TellsFlippedBitsFromSectorsThatWereLeftOut) {
  constexpr size_t kSector = 512;
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 300; ++trial) {
    Bytes payload(2 * kSector + random() % 20'000);
    std::ranges::generate(payload, std::ref(random));
    FrameBuffer buffer;
    const size_t start =
        buffer.add(EntryRecord{.payload_size = static_cast<uint32_t>(payload.size())}, Blob(Bytes(payload)));
    buffer.finish(7, 1, 1);
    Bytes bytes(buffer.size());
    buffer.lay_out(bytes);

    const bool is_torn = trial % 3 != 0;
    if (is_torn) {  // In a new segment, or a reused one.
      const auto sector = std::span(bytes).subspan(random() % (payload.size() / kSector) * kSector, kSector);
      std::ranges::generate(sector, [&] { return trial % 3 == 1 ? 0 : random(); });
    } else {
      for (int flip = 0; flip <= trial % 8; ++flip) bytes[start + random() % payload.size()] ^= 1U << flip;
    }
    const Frame frame = find_frames(7, Blob(std::move(bytes))).at(0);
    EXPECT_EQ(frame.condition, Frame::Condition::kBadPayloads);
    EXPECT_NE(frame.is_nearly_right, is_torn) << trial;
  }
}

TEST(JournalFormat, TellsThemApartAmongQuietRoundsToo) {
  Bytes payload(8000);
  payload[4000] = 1;
  FrameBuffer buffer;
  const size_t start = buffer.add(EntryRecord{.payload_size = 8000}, Blob(std::move(payload)));
  buffer.finish(7, 1, 1);
  Bytes torn(buffer.size());
  buffer.lay_out(torn);
  Bytes flipped = torn;
  torn[start + 4000] = 0;  // All that its sector had.
  flipped[start + 2000] ^= 4;
  EXPECT_FALSE(find_frames(7, Blob(std::move(torn))).at(0).is_nearly_right);
  EXPECT_TRUE(find_frames(7, Blob(std::move(flipped))).at(0).is_nearly_right);
}

}  // namespace
}  // namespace seamgrid::roundlog
