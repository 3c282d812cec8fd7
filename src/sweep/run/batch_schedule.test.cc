#include "sweep/run/batch_schedule.h"

#include <gtest/gtest.h>

#include "sweep/run/fake_cluster.testing.h"

namespace seamgrid {
namespace {

constexpr Time kStart{std::chrono::hours(1)};

Time at(double seconds) { return kStart + from_seconds(seconds); }

struct Claim {
  Extent extent;
  Time time;
  Round end() const { return extent.first.round + extent.rounds; }
};

/// Claims each batch the moment it is due, up to `until`, and checks that a producer would take it.
void follow(BatchSchedule& schedule, const StreamPlan& plan, std::vector<Claim>& claims,
            Time until = Time::max()) {
  for (Time now = claims.empty() ? kStart : claims.back().time; !schedule.finished();) {
    const Round claimed = claims.empty() ? 0 : claims.back().end();
    now = std::max(now, *schedule.next_due(now, claimed));
    if (now > until) return;
    if (const std::optional<Extent> extent = schedule.claim(now, claimed)) {
      check_follows(plan.device->model, claims.empty() ? std::nullopt : std::optional(claims.back().extent),
                    *extent);
      claims.push_back({*extent, now});
    }
  }
}

std::vector<Claim> all_claims(const StreamPlan& plan, std::optional<Time> stop) {
  BatchSchedule schedule(plan, kStart, stop);
  std::vector<Claim> claims;
  follow(schedule, plan, claims);
  return claims;
}

TEST(BatchSchedule, SmallWindowsWaitLongerAmongVeryManyButWithinABound) {
  const auto batches_in_a_second = [](double of_node, bool low_latency = false) {
    StreamPlan plan = small_plan(5, 5000);
    plan.entry.low_latency = low_latency;
    BatchSchedule schedule(plan, kStart, at(1));
    schedule.set_nodes_batches(of_node);
    std::vector<Claim> claims;
    follow(schedule, plan, claims);
    return static_cast<double>(claims.size());
  };
  // A shot takes 1 ms, and a batch has the one that waits and those that end meanwhile.
  EXPECT_NEAR(batches_in_a_second(16'000), 1000 / 8.5, 8);
  EXPECT_NEAR(batches_in_a_second(40'000), 1000 / 16.5, 3);
  EXPECT_NEAR(batches_in_a_second(1e9), 1000 / 24.5, 2);
  EXPECT_EQ(batches_in_a_second(1e9, true), batches_in_a_second(0, true));
}

TEST(BatchSchedule, CallsNoRoundDueThatItsStopRulesRuleOut) {
  StreamPlan plan = small_plan(70, 1e6);
  plan.entry.stop_rules = {.max_shots = 100, .max_errors = 5};
  const BatchSchedule schedule(plan, kStart, std::nullopt);
  EXPECT_EQ(schedule.due_by(at(3600)), 7000);
  plan.point->errors = 5;
  EXPECT_EQ(schedule.due_by(at(3600)), 0);
}

TEST(RoundClock, BurstsAtTheStartOfEachPeriod) {
  const RoundClock clock(kStart, 100, {.every_s = 10, .for_s = 2, .factor = 5});
  EXPECT_EQ(clock.due_by(kStart), 0);
  EXPECT_EQ(clock.due_by(at(2)), 1000);
  EXPECT_EQ(clock.due_by(at(10)), 1800);
  EXPECT_EQ(clock.due_by(at(31)), 5900);
  for (Round round = 0; round < 6000; round += 7) {
    EXPECT_EQ(clock.due_by(clock.due(round) + Duration(2)), round + 1);
    EXPECT_EQ(clock.due_by(clock.due(round) - Duration(2)), round);
  }
}

TEST(RoundClock, KeepsTimePastFourBillionRounds) {
  const RoundClock clock(kStart, 1e6, {});
  EXPECT_EQ(clock.due_by(at(36000)), 36'000'000'000);
  EXPECT_NEAR(to_seconds(clock.due(36'000'000'000 - 1) - kStart), 36000, 1e-8);
}

TEST(BatchSchedule, SendsEachWindowTheMomentItsLastRoundIsDue) {
  const StreamPlan plan = small_plan(kEndless, 1000);
  const Windowing& windowing = plan.device->model.windowing();
  const std::vector<Claim> claims = all_claims(plan, at(1));
  for (size_t i = 0; i < 10; ++i) {
    EXPECT_EQ(claims.at(i).end(), (i + 1) * windowing.core + windowing.buffer);
    EXPECT_EQ(claims.at(i).time, plan.clock(kStart)->due(claims.at(i).end() - 1));
  }
  EXPECT_EQ(claims.back().end(), 1000);
  EXPECT_EQ(claims.back().extent.shot_length, 1000);
  EXPECT_FALSE(claims.back().extent.sealed);
}

TEST(BatchSchedule, GathersSmallWindowsButNotForLong) {
  const StreamPlan plan = small_plan(10, 50000);
  const std::vector<Claim> claims = all_claims(plan, at(1));
  EXPECT_LT(claims.size(), 130);
  for (const Claim& claim : claims) {
    EXPECT_EQ(claim.end() % 10, 0);
    EXPECT_LE(claim.time - plan.clock(kStart)->due(claim.extent.first.round + 9),
              BatchSchedule::kLinger + Duration(2));
  }
}

TEST(BatchSchedule, GathersWindowsForAsLongAsItsCorrectionsLag) {
  const StreamPlan plan = small_plan(10, 500);
  BatchSchedule schedule(plan, kStart, std::nullopt);
  ASSERT_EQ(schedule.claim(at(1), 0).value().rounds, 500);
  EXPECT_FALSE(schedule.claim(at(1.15), 0));
  EXPECT_LE(schedule.next_due(at(1.1), 0), at(1.12));
  EXPECT_EQ(BatchSchedule(schedule).claim(at(1.121), 500).value().rounds, 60);
  EXPECT_EQ(schedule.claim(at(1.201), 0).value().rounds, 100);
}

TEST(BatchSchedule, WithLowLatencySendsEachSmallWindowAtOnceUnlessItLags) {
  StreamPlan plan = small_plan(10, 50000);
  plan.entry.low_latency = true;
  const std::vector<Claim> claims = all_claims(plan, at(0.1));
  EXPECT_EQ(claims.size(), 500);
  for (const Claim& claim : claims) EXPECT_EQ(claim.time, plan.clock(kStart)->due(claim.end() - 1));
  BatchSchedule lagging(plan, kStart, std::nullopt);
  lagging.claim(at(0.01), 0);
  EXPECT_GT(lagging.next_due(at(0.01), 0), at(0.011));
}

TEST(BatchSchedule, SendsALargeWindowInEvenParts) {
  for (const bool low_latency : {false, true}) {
    StreamPlan plan = small_plan(10, 100);
    plan.entry.low_latency = low_latency;
    const auto noisy = std::make_shared<SimulatedDevice>(*plan.device);
    noisy->peak_defects = low_latency ? 2000 : 8000;
    plan.device = noisy;
    std::vector<Round> ends;
    for (const Claim& claim : all_claims(plan, at(0.2))) ends.push_back(claim.end());
    EXPECT_EQ(ends, (std::vector<Round>{3, 6, 10, 13, 16, 20}));
  }
}

TEST(BatchSchedule, EndsASlowLargeWindowWithAShortPart) {
  StreamPlan plan = small_plan(20, 20);
  const auto noisy = std::make_shared<SimulatedDevice>(*plan.device);
  noisy->peak_defects = 4000;
  plan.device = noisy;
  std::vector<Round> ends;
  for (const Claim& claim : all_claims(plan, at(2))) ends.push_back(claim.end());
  EXPECT_EQ(ends, (std::vector<Round>{6, 12, 18, 20, 26, 32, 38, 40}));
}

TEST(BatchSchedule, SlowRoundsDoNotWaitForTheirWindow) {
  const std::vector<Claim> claims = all_claims(small_plan(100, 0.5), at(11));
  ASSERT_EQ(claims.size(), 5);
  EXPECT_EQ(claims[2].time, at(6));
  EXPECT_TRUE(claims.back().extent.sealed);
}

TEST(BatchSchedule, FinishesTheShotUnderWayAtItsOwnStop) {
  StreamPlan plan = small_plan(300, 1000);
  plan.entry.start_s = 2;
  plan.entry.stop_s = 3;
  const std::vector<Claim> claims = all_claims(plan, at(100));
  EXPECT_GT(claims.front().time, at(2));
  EXPECT_EQ(claims.back().end(), 1200);
}

TEST(BatchSchedule, AStreamThatStartsAfterTheRunHasNoRounds) {
  for (const std::optional<double> rate : {std::optional(1000.0), std::optional<double>()}) {
    StreamPlan plan = small_plan(kEndless, rate);
    plan.entry.start_s = 2;
    EXPECT_TRUE(all_claims(plan, at(1)).empty());
  }
}

TEST(BatchSchedule, AStreamTakesItsShareOfShotsThroughASeal) {
  StreamPlan plan = small_plan(10, 1000);
  plan.entry.stop_rules.max_shots = 70;
  EXPECT_EQ(all_claims(plan, std::nullopt).back().end(), 700);
  BatchSchedule sealed(plan, kStart, std::nullopt);
  std::vector<Claim> claims;
  follow(sealed, plan, claims, at(0.255));
  sealed.restart({205, 21, 0});
  std::optional<Extent> last;
  while (const std::optional<Extent> extent = sealed.claim(at(10), 0)) last = extent;
  EXPECT_EQ(last.value().end(), (Position{705, 71, 0}));
}

TEST(BatchSchedule, StartsNoShotOnceThereAreEnoughErrors) {
  StreamPlan plan = small_plan(3000, std::nullopt);
  plan.entry.stop_rules.max_errors = 5;
  BatchSchedule schedule(plan, kStart, std::nullopt);
  std::vector<Claim> claims{{*schedule.claim(kStart, 0), kStart}};
  while (const std::optional<Extent> extent = schedule.claim(kStart, 0)) claims.push_back({*extent, kStart});
  EXPECT_LE(claims.back().end(), 1024) << "it must wait for corrections";
  plan.point->errors = 5;
  follow(schedule, plan, claims);
  EXPECT_EQ(claims.back().end(), 3000);
}

TEST(BatchSchedule, OnlyWhileItsConsumerStallsDoesAStreamRunAheadOfItsErrors) {
  StreamPlan plan = small_plan(100, std::nullopt);
  plan.entry.stop_rules = {.max_shots = 100, .max_errors = 1000};
  plan.entry.start_s = 1;
  plan.entry.consumer_stall = {.at_s = 2, .for_s = 1};
  const auto sent = [&](double now_s, std::optional<Time> time_used = std::nullopt) {
    BatchSchedule schedule(plan, kStart, std::nullopt);
    schedule.set_pace({.time_used = time_used});
    while (schedule.claim(at(now_s), 100)) continue;
    return schedule.due_by(at(now_s));
  };
  EXPECT_EQ(sent(1.5), 1124);
  EXPECT_EQ(sent(2.5), 10'000);
  EXPECT_EQ(sent(3.5), 1124);
  EXPECT_EQ(sent(60, at(2.5)), 10'000);
  plan.point->errors = 999;
  EXPECT_EQ(sent(2.5), 1124) << "any unread shot may meet the limit";

  plan.entry.stop_rules.max_errors = 5;
  plan.point->errors = 0;
  for (const double now_s : {1.5, 2.5, 3.5}) {
    BatchSchedule unread(plan, kStart, std::nullopt);
    while (unread.claim(at(now_s), 0)) continue;
    EXPECT_EQ(unread.due_by(at(now_s)), 1024) << now_s;
  }
}

TEST(StreamPlan, AStalledConsumerReadsOnlyWhatMaxErrorsNeeds) {
  StreamPlan plan = small_plan(10, 1000);
  EXPECT_EQ(plan.read_in_a_stall(100'000), 0);
  plan.entry.stop_rules.max_errors = 2000;
  plan.point->errors = plan.point->earlier_errors = 1000;
  EXPECT_EQ(plan.read_in_a_stall(1), 10);
  EXPECT_LT(plan.read_in_a_stall(100'000), 500);
  EXPECT_GT(plan.read_in_a_stall(100'000, /*uncounted=*/500), 50'000);
  plan.point->errors = 1500;
  EXPECT_GT(plan.read_in_a_stall(100'000), 50'000);
  plan.point->errors = 1999;
  EXPECT_EQ(plan.read_in_a_stall(100'000), 100'000);
  plan.point->errors = 2000;
  EXPECT_EQ(plan.read_in_a_stall(100'000), 0);
}

TEST(BatchSchedule, AHoldLetsTheShotUnderWayEndAndDropsNoRound) {
  const StreamPlan plan = small_plan(100, 1000);
  BatchSchedule schedule(plan, kStart, at(10));
  Round end = 0;
  const auto claim_all = [&](Round hold_from) {
    schedule.set_pace({hold_from});
    while (const std::optional<Extent> extent = schedule.claim(at(20), 0)) end = extent->end().round;
    return end;
  };
  EXPECT_EQ(claim_all(250), 300);
  EXPECT_EQ(claim_all(0), 300);
  EXPECT_FALSE(schedule.finished());
  EXPECT_EQ(schedule.due_by(at(20)), 10000);
  EXPECT_EQ(claim_all(UINT64_MAX), 10000);
}

TEST(BatchSchedule, AnEndlessShotGetsItsTailWheneverTheClockStops) {
  const StreamPlan plan = small_plan(kEndless, 1000);
  for (int milliseconds = 1; milliseconds < 100; ++milliseconds) {
    const Time stop = at(milliseconds * 1e-3);
    BatchSchedule schedule(plan, kStart, at(0.09));
    std::vector<Claim> claims;
    follow(schedule, plan, claims, stop);
    schedule.stop(stop);
    follow(schedule, plan, claims);
    EXPECT_EQ(claims.back().extent.end(), (Position{claims.back().end(), 1, 0}));
    EXPECT_FALSE(claims.back().extent.sealed);
    EXPECT_LE(claims.back().time, stop);
  }
}

TEST(BatchSchedule, ABacklogIsAbandonedButStaysDue) {
  const StreamPlan plan = small_plan(100, 1000);
  BatchSchedule schedule(plan, kStart, at(10));
  schedule.stop(at(10));
  EXPECT_TRUE(schedule.finished());
  EXPECT_EQ(schedule.due_by(at(20)), 10000);
}

TEST(BatchSchedule, AnEndlessShotStartsThoughItsClockCallsForMoreThanTheLongestShot) {
  const StreamPlan plan = small_plan(kEndless, 1e9);
  BatchSchedule schedule(plan, kStart, at(kMaxSweepSeconds));
  const std::optional<Extent> extent = schedule.claim(at(1), 0);
  ASSERT_TRUE(extent);
  EXPECT_EQ(extent->shot_length, kEndless);
}

}  // namespace
}  // namespace seamgrid
