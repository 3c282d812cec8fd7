#include <gtest/gtest.h>

#include "base/pack.h"
#include "job/streams/job_stream.h"
#include "sweep/run/fake_cluster.testing.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

/// Runs a stream by two generators that hand it over whenever it has delivered anything. Each spell finds
/// some hundreds of rounds due. `carry` sees each baton. A spell is freed while the threads that it shared
/// run on. If they `die`, each leaves only its last spare baton.
StreamFigures run_in_relay(const StreamPlan& plan, const std::function<void(Blob&)>& carry,
                           bool die = false) {
  FakeCluster cluster;
  cluster.plant("s", plan.device->model, {});
  RunWorkers workers(1);
  std::optional<Blob> baton;
  for (NodeId generator = 0; generator == 0 || baton; ++generator) {
    const auto open = [&, waits = baton.has_value()](std::function<void()> on_readable, const auto&) {
      Client::Ends ends = cluster.take_over("s", std::move(on_readable), SIZE_MAX);
      if (!waits) return ends;
      ends.read_from = [&consumer = *ends.consumer](const Position& start) {
        for (Position at = consumer.saved().position; at < start;) at = consumer.read(0s)->extent.end();
      };
      return ends;
    };
    JobStream stream(
        "s", plan, std::make_shared<PointCounts>(),
        {generator % 2, baton ? std::optional(Clock::now()) : std::nullopt, baton.has_value(), die}, open,
        workers);
    const RunClock clock{Clock::now() - 53s * (generator + 1)};
    if (baton) stream.pass(*baton);
    Blob spare;
    for (Time now = Clock::now(); !stream.is_over(); now += 20ms) {
      if (stream.has_delivered() && !die) stream.release(now);
      if (stream.has_delivered() && die) {
        spare = stream.spare_baton();
        if (spare.size() != 0) stream.drop();
      }
      stream.tick(now, clock);
      std::this_thread::yield();
    }
    baton = spare.size() != 0 ? spare : stream.own_baton();
    if (baton) carry(*baton);
  }
  return StreamFigures::in(unpack<JobCursor>(cluster.cursor_of("s").state));
}

struct Batons : testing::Test {
  Batons() {
    plan.entry.stop_rules.max_shots = 100;
    StreamPlan quick = plan;
    quick.entry.rate = 1e6;
    FakeCluster cluster;
    undisturbed = run_streams({{{"user", "s"}, quick}}, cluster.service(), {}).streams.at(0).deliveries;
  }

  bool counts_alike(const StreamFigures& figures) const {
    const Deliveries& seen = figures.checker.deliveries;
    return seen.tally.shots == undisturbed.tally.shots && seen.tally.errors == undisturbed.tally.errors &&
           seen.delivered == undisturbed.delivered && seen.wrong == 0;
  }

  StreamPlan plan = small_plan(70, 10);
  Deliveries undisturbed;
};

TEST_F(Batons, ChangeNoCountAndExcuseNoLag) {
  const StreamFigures figures = run_in_relay(plan, [](Blob&) {});
  EXPECT_TRUE(counts_alike(figures));
  EXPECT_EQ(figures.moves, 0);
  EXPECT_EQ(figures.lag.count(), 7000);
  ASSERT_GT(figures.generators.size(), 2);
  EXPECT_EQ(std::ranges::adjacent_find(figures.generators), figures.generators.end());
}

TEST_F(Batons, ThatAreSpareChangeNoCountAndLoseNoLateRound) {
  size_t passed = 0;
  const StreamFigures figures = run_in_relay(
      plan, [&](Blob&) { ++passed; }, /*die=*/true);
  EXPECT_TRUE(counts_alike(figures));
  EXPECT_GT(passed, 2);
  EXPECT_EQ(figures.lag.count() + figures.lag_after_moves.count(), 7000);
}

TEST(BriefFigures, CountTheRoundsSinceTheCursorAsLateAsTheyMayHaveBeen) {
  StreamFigures figures{.last_arrival_s = 1, .late = LateRounds({{4, 5, 7}})};
  figures.checker.deliveries.delivered = 1000;
  BriefFigures brief{.refused = 3, .worst_lag_ns = 80'000'000, .late = {{4, 5, 7}, {22, 23, 10}}};
  brief.checker.deliveries.delivered = 1100;
  figures.add(brief);
  EXPECT_EQ(figures.late.spells(), brief.late);
  EXPECT_EQ(figures.lag.count(), 100);
  EXPECT_EQ(figures.lag.max(), 80ms);
  EXPECT_LT(figures.lag.quantile(0.9), 51ms);
  EXPECT_GT(figures.lag.quantile(0.91), 51ms);
  EXPECT_EQ(figures.offers.refused, 3);
  EXPECT_EQ(figures.checker.deliveries.delivered, 1100);
}

TEST_F(Batons, MayBeLostOrStale) {
  Blob first;
  int passed = 0;
  const StreamFigures figures = run_in_relay(plan, [&](Blob& baton) {
    if (passed++ == 0) first = baton;
    if (passed % 3 != 1) baton = passed % 3 == 0 ? first : Blob();
  });
  EXPECT_TRUE(counts_alike(figures));
  EXPECT_GT(passed, 5);
}

TEST_F(Batons, ThatAreLostMakeAMove) {
  int passed = 0;
  const StreamFigures figures = run_in_relay(plan, [&](Blob& baton) {
    if (++passed == 2) baton = Blob();
  });
  EXPECT_TRUE(counts_alike(figures));
  EXPECT_GT(figures.moves, 0);
}

TEST_F(Batons, ThatCountAShotTwiceAreFound) {
  EXPECT_FALSE(counts_alike(run_in_relay(plan, [](Blob& baton) {
    StreamFigures figures = StreamFigures::in(unpack<JobCursor>(baton.view()));
    ++figures.checker.deliveries.tally.shots;
    baton = Blob(figures.cursor().state);
  })));
}

}  // namespace
}  // namespace seamgrid
