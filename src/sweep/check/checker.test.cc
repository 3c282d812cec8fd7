#include "sweep/check/checker.h"

#include <gtest/gtest.h>

#include "decode/reference.h"
#include "rounds/codec.h"
#include "sweep/run/fake_cluster.testing.h"

namespace seamgrid {
namespace {

using std::chrono::milliseconds;

constexpr Time kStart{std::chrono::hours(1)};

/// Tells the checker of a whole shot, in batches of ten rounds, and returns all its corrections as one batch.
CorrectionBatch send_shot(const StreamPlan& plan, Checker& checker) {
  const Extent shot{{}, static_cast<uint32_t>(plan.shot_length), plan.shot_length};
  Sample sample;
  for (Round first = 0; first < shot.rounds; first += 10) {
    const Extent extent{shot.at(first), 10, shot.shot_length};
    NoiseSampler().generate(*plan.device, plan.key, extent, sample);
    checker.expect({extent, Time::max(), Digest(*plan.device, extent, sample)});
  }
  NoiseSampler().generate(*plan.device, plan.key, shot, sample);
  Bytes code;
  encode_rounds(*reference_shot(plan.device->model, kDefaultRule, shot.shot_length, sample.defects), code);
  return {.extent = shot, .edges = Blob(code), .depends_until = shot.rounds};
}

TEST(Checker, CountsLagFromEachSegmentsOwnWindowAndAgeFromEachRound) {
  const StreamPlan plan = small_plan(100, 1000);
  const Windowing& windowing = plan.device->model.windowing();
  Checker checker(plan, {.run_start = kStart});
  checker.accept(checker.examine(send_shot(plan, checker), kStart + milliseconds(105)));

  const Delays delays = checker.delays();
  const auto in_ms = [](Duration delay) { return to_seconds(delay) * 1e3; };
  EXPECT_EQ(delays.lag.count(), 100);
  EXPECT_NEAR(in_ms(delays.lag.max()), 105 - windowing.core - windowing.buffer, 1e-3);
  EXPECT_NEAR(in_ms(delays.lag.quantile(0.01)), 5, 0.05);
  EXPECT_NEAR(in_ms(delays.age.max()), 104, 1e-3);
  EXPECT_NEAR(in_ms(delays.age.quantile(0.5)), 54, 0.5);
}

TEST(Checker, GivesUpAComparisonWhenAskedAndCountsNothingOfIt) {
  const StreamPlan plan = small_plan(100, 1000);
  Checker checker(plan, {.run_start = kStart});
  checker.accept(checker.examine(send_shot(plan, checker), kStart));
  EXPECT_FALSE(checker.compare_with_reference([] { return true; }));
  EXPECT_EQ(checker.deliveries().compared_with_reference, 0);
  EXPECT_EQ(checker.deliveries().wrong, 0);
  EXPECT_TRUE(checker.end_comparisons());
}

TEST(Checker, ChecksRoundsWhoseDigestsItHadNoRoomFor) {
  const StreamPlan plan = small_plan(100, 1000);
  Checker roomy(plan, {.run_start = kStart});
  Checker cramped(plan, {.run_start = kStart, .kept_rounds = 15});
  const Findings expected = roomy.examine(send_shot(plan, roomy), kStart);
  const Findings findings = cramped.examine(send_shot(plan, cramped), kStart);
  EXPECT_EQ(findings.fault, "");
  EXPECT_EQ(findings.defects, expected.defects);
  EXPECT_EQ(findings.mistakes, expected.mistakes);
}

TEST(Histogram, QuantilesAreNeverTooLowAndAtMostOnePercentTooHigh) {
  Histogram odd;
  Histogram even;
  for (int i = 1; i <= 100000; ++i) (i % 2 == 0 ? even : odd).add(std::chrono::microseconds(37 * i));
  odd.add(even);
  for (const double fraction : {0.001, 0.5, 0.99, 0.999, 1.0}) {
    EXPECT_GE(to_seconds(odd.quantile(fraction)), 3.7 * fraction * (1 - 1e-12));
    EXPECT_LE(to_seconds(odd.quantile(fraction)), 3.7 * fraction * 1.01);
  }
  EXPECT_EQ(Histogram().quantile(0.99), Duration::zero());
}

TEST(Histogram, IsTheSameWhetherItsDelaysRiseOrFall) {
  Histogram rising;
  Histogram falling;
  for (int i = 0; i <= 3000; ++i) {
    rising.add(std::chrono::microseconds(i * i), i % 7);
    falling.add(std::chrono::microseconds((3000 - i) * (3000 - i)), (3000 - i) % 7);
  }
  EXPECT_EQ(rising.summary(0).steps, falling.summary(0).steps);
  EXPECT_EQ(rising.summary(0).counts, falling.summary(0).counts);
}

}  // namespace
}  // namespace seamgrid
