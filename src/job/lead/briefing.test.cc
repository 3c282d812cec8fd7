#include "job/lead/briefing.h"

#include <gtest/gtest.h>

#include <random>

#include "job/lead/known_counts.h"
#include "job/lead/plans.testing.h"
#include "job/lead/policy.h"

namespace seamgrid {
namespace {

constexpr RunTag kRun = PointsJob::kRun;

/// A lead and one generator, whose node has the streams of the even points. They take several visits to tell.
struct Briefed : testing::Test {
  static constexpr uint32_t kPoints = 8000;
  enum class Loss : uint8_t { kNone, kVisit, kReply };

  Briefed() { new_lead(); }

  void new_lead() {
    ++lead;
    briefing = {};
    runs.clear();
    runs.try_emplace(kRun, job.planned, dealer);
  }
  void new_generator() {
    ++follower;
    known = {};
    for (const auto& [point, count] : shots) known.on_news({.streams = {PointsJob::news(point, count)}});
  }
  void add_shots(uint32_t point) { known.on_news({.streams = {PointsJob::news(point, ++shots[point])}}); }

  /// Returns how many streams and points it carried.
  size_t visit(Loss loss = Loss::kNone) {
    Visit visit;
    briefing.write(runs, visit);
    const Visit::Run& run = visit.runs.at(kRun);
    VisitReply reply{.lead = lead, .follower = follower};
    if (loss != Loss::kVisit) {
      known.add_changes({{kRun, visit.follower == follower ? run.heard : 0}}, reply);
      if (run.progress) known.on_progress(kRun, *run.progress, lead);
    }
    EXPECT_LT(std::max(pack(visit).size(), pack(reply).size()), LeadPolicy::kMostMailBytes + 1000);
    if (loss != Loss::kNone) return briefing.on_lost(), 0;
    const VisitReply::Run& changes = reply.runs.at(kRun);
    runs.at(kRun).on_changes(changes);
    briefing.on_reply(reply);
    return changes.streams.size() + changes.progress.points.size() +
           (run.progress ? run.progress->points.size() : 0);
  }
  size_t settle() {
    size_t carried = 0;
    for (int turn = 0; turn < 40; ++turn) {
      if (turn == 20) runs.at(kRun).count();
      carried += visit();
    }
    return carried;
  }
  void expect_all_told() {
    const JobProgress& progress = *known.progress(kRun);
    ASSERT_EQ(progress.points.size(), kPoints);
    for (uint32_t point = 0; point < kPoints; ++point) {
      ASSERT_TRUE(progress.points[point].is_told()) << point;
      ASSERT_EQ(progress.points[point].shots, shots.contains(point) ? shots.at(point) : 0) << point;
    }
  }

  const PointsJob job{kPoints, 0};
  RangeDealer dealer;
  LedRuns runs;
  Briefing briefing;
  KnownCounts known;
  std::map<uint32_t, uint64_t> shots;
  uint64_t lead = 0;
  uint64_t follower = 1;
};

TEST_F(Briefed, OnlyWhatHasChangedTravels) {
  for (uint32_t point = 0; point < kPoints; point += 2) add_shots(point);
  EXPECT_EQ(settle(), shots.size() + kPoints);
  expect_all_told();
  EXPECT_EQ(settle(), 0U);
  for (int times = 0; times < 5; ++times) add_shots(6);
  EXPECT_EQ(settle(), 2U);
  expect_all_told();
}

TEST_F(Briefed, ANewLeadFindsWhatAnotherHasToldOfStreamsThatAreGone) {
  add_shots(0);
  settle();
  const ProgressNews saved = ProgressNews::all_of(*known.progress(kRun));
  shots.clear();
  new_generator();
  known.on_progress(kRun, saved, 0);
  new_lead();
  settle();
  EXPECT_EQ(runs.at(kRun).counts().progress.total().shots, 1U);
}

TEST_F(Briefed, AllArrivesWhateverIsLostOrStartedAgain) {
  std::mt19937_64 random(1);
  for (uint32_t point = 0; point < kPoints; point += 2) add_shots(point);
  for (int story = 0; story < 12; ++story) {
    for (int step = 0; step < 10; ++step) {
      for (int changes = 0; changes < 20; ++changes) add_shots(random() % (kPoints / 2) * 2);
      if (random() % 20 == 0) new_lead();
      if (random() % 20 == 0) new_generator();
      if (random() % 2 == 0) runs.at(kRun).count();
      visit(random() % 3 == 0 ? Loss(1 + random() % 2) : Loss::kNone);
    }
    settle();
    expect_all_told();
  }
}

TEST(Briefing, RunsThatNeverFitInOneVisitTakeTurnsBothWays) {
  constexpr uint32_t kPoints = 3500;
  constexpr RunTag kRuns = 3;
  RangeDealer dealer;
  LedRuns runs;
  for (RunTag run = 1; run <= kRuns; ++run) runs.try_emplace(run, PointsJob(kPoints, 0, run).planned, dealer);
  Briefing briefing;
  KnownCounts known;
  std::map<RunTag, uint64_t> heard_at;
  std::map<RunTag, uint64_t> told_at;
  for (uint64_t turn = 1; turn <= 4 * kRuns; ++turn) {
    for (auto& [run, led] : runs) {
      for (uint32_t point = 0; point < kPoints; ++point) {
        known.on_news({.streams = {PointsJob::news(point, turn, run)}});
        led.on_changes({.streams = {PointsJob::news(point, turn, run)}});
      }
      led.count();
    }
    Visit visit;
    briefing.write(runs, visit);
    std::map<RunTag, uint64_t> heard;
    for (const auto& [run, word] : visit.runs) heard[run] = word.heard;
    VisitReply reply{.lead = 1, .follower = 1};
    known.add_changes(heard, reply);
    briefing.on_reply(reply);
    EXPECT_TRUE(reply.has_more && (turn == 1 || briefing.has_more()));
    for (const auto& [run, word] : visit.runs) {
      if (word.progress && !word.progress->points.empty()) told_at[run] = turn;
      if (!reply.runs.at(run).streams.empty()) heard_at[run] = turn;
      EXPECT_LE(turn - told_at[run], kRuns) << "run " << run;
      EXPECT_LE(turn - heard_at[run], kRuns) << "run " << run;
    }
  }
}

}  // namespace
}  // namespace seamgrid
