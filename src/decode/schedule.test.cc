#include "decode/schedule.h"

#include <gtest/gtest.h>

namespace seamgrid {
namespace {

constexpr Windowing kWindowing{.core = 10, .buffer = 3};

TEST(Schedule, CutsAShotAsTheRuleSays) {
  EXPECT_EQ(segment_at(kWindowing, 33, 0), (Segment{0, 10, {33, 0, 13}}));
  EXPECT_EQ(segment_at(kWindowing, 33, 10), (Segment{10, 20, {33, 8, 23}}));
  EXPECT_EQ(segment_at(kWindowing, 33, 20), (Segment{20, 33, {33, 18, 33}}));
  EXPECT_EQ(segment_at(kWindowing, 34, 20), (Segment{20, 30, {34, 18, 33}}));
  EXPECT_EQ(segment_at(kWindowing, 34, 30), (Segment{30, 34, {34, 28, 34}}));
  EXPECT_EQ(segment_at({}, 500, 0), (Segment{0, 500, {500, 0, 500}}));
}

TEST(Schedule, DeclaringALengthMovesNoWindowThatWasComplete) {
  for (Round declared_at = 1; declared_at < 60; declared_at++) {
    for (Round begin = 0; segment_at(kWindowing, kEndless, begin).window.end <= declared_at; begin += 10) {
      Segment after = segment_at(kWindowing, declared_at + 1, begin);
      after.window.shot_length = kEndless;
      EXPECT_EQ(after, segment_at(kWindowing, kEndless, begin));
    }
  }
}

TEST(Schedule, ASealOnlyClips) {
  const Segment segment = segment_at(kWindowing, kEndless, 10);
  EXPECT_EQ(cut_short(segment, 23), segment);
  EXPECT_EQ(cut_short(segment, 21), (Segment{10, 20, {kEndless, 8, 21}}));
  EXPECT_EQ(cut_short(segment, 11), (Segment{10, 11, {kEndless, 8, 11}}));
}

TEST(Schedule, AJunctionNeedsTheWindowBeforeIt) {
  constexpr Round kFar = Round{1} << 40;
  EXPECT_EQ(first_needed_round(kWindowing, {kFar, 7, 0}), kFar);
  EXPECT_EQ(first_needed_round(kWindowing, {kFar + 10, 7, 10}), kFar);
  EXPECT_EQ(first_needed_round(kWindowing, {kFar + 20, 7, 20}), kFar + 8);
}

}  // namespace
}  // namespace seamgrid
