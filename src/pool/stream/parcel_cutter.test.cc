#include "pool/stream/parcel_cutter.h"

#include <gtest/gtest.h>

#include "rounds/codec.h"

namespace seamgrid::pool {
namespace {

constexpr Windowing kWindowing{.core = 20, .buffer = 3};

/// Each round has 100 defects, and its first is the round's number.
RoundBatch batch_of(const Extent& extent) {
  RoundLists defects;
  for (uint32_t r = 0; r < extent.rounds; r++) {
    for (uint32_t i = 0; i < 100; i++) defects.items.push_back(extent.first.round + r + 30 * i);
    defects.end_round();
  }
  Bytes code;
  encode_rounds(defects, code);
  return {extent, Blob(std::move(code))};
}

TEST(ParcelCutter, PacksShortShotsTogether) {
  ParcelCutter cutter(kWindowing, {});
  cutter.feed(batch_of({.rounds = 103, .shot_length = 5}));
  EXPECT_EQ(cutter.next(62)->extent.rounds, 60);
  EXPECT_EQ(cutter.next(62)->extent.rounds, 40);
  EXPECT_FALSE(cutter.next(62));
}

TEST(ParcelCutter, WaitsForTheBufferAfterASegment) {
  ParcelCutter cutter(kWindowing, {});
  cutter.feed(batch_of({.rounds = 22}));
  EXPECT_FALSE(cutter.next(100));
  cutter.feed(batch_of({.first = {22, 0, 22}, .rounds = 1}));
  const Parcel parcel = cutter.next(100).value();
  EXPECT_EQ(parcel.extent.rounds, 20);
  EXPECT_EQ(parcel.input_end, 23);
}

TEST(ParcelCutter, GivesEachParcelOnlyItsPartOfALongBatch) {
  ParcelCutter cutter(kWindowing, {});
  const RoundBatch batch = batch_of({.rounds = 10'000});
  cutter.feed(batch);
  size_t parcels = 0;
  for (; const std::optional<Parcel> parcel = cutter.next(1); parcels++) {
    EXPECT_LT(parcel->input_bytes(), batch.defects.size() / 50);
    RoundLists defects;
    ASSERT_TRUE(decode_pieces(parcel->input, parcel->extent.first.round, parcel->input_end, defects));
    EXPECT_EQ(defects[0].front(), parcel->extent.first.round);
  }
  EXPECT_EQ(parcels, 499);
}

}  // namespace
}  // namespace seamgrid::pool
