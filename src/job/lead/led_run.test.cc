#include "job/lead/led_run.h"

#include <gmock/gmock.h>

#include "job/lead/plans.testing.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

/// Each stream's clock makes 10 shots a second.
TEST(LedRun, GivesAPointThatIsBehindTheTimeThatItsPaceNeeds) {
  auto planned = std::make_shared<PlannedRun>(*PointsJob(3, 0).planned);
  planned->plan.seconds = 100;
  RangeDealer dealer;
  LedRun run(planned, dealer);
  run.on_changes({.streams = {PointsJob::news(0, 890), PointsJob::news(1, 300), PointsJob::news(2, 0)}});
  run.note_time(90s, true);
  run.count();
  const std::vector<PointProgress>& points = run.counts().progress.points;
  EXPECT_EQ(points[0].seconds_left, 10);
  EXPECT_NEAR(points[1].seconds_left, 210, 0.1);
  EXPECT_EQ(points[2].seconds_left, INFINITY);
}

TEST(LedRun, IsChargedItsShareOfTheClustersRecentCpuTime) {
  RangeDealer dealer;
  LedRun run(PointsJob(1, 0).planned, dealer);
  for (int second = 1; second <= 20; ++second) {
    run.note_time(second * 1s, true);
    run.add_cpu_seconds(second <= 10 ? 100 : 6, 2, 0.25);
    run.count();
    run.note_pace({});
  }
  EXPECT_DOUBLE_EQ(run.counts().progress.pace.cores, 2);
  EXPECT_DOUBLE_EQ(run.counts().progress.pace.core_seconds, 0.25 * (10 * 102 + 10 * 8));
}

}  // namespace
}  // namespace seamgrid
