// What a user has been shown of a job's counts outlasts any minority of the machines.

#include <gtest/gtest.h>

#include <numeric>

#include "base/setting.testing.h"
#include "job/policy.h"
#include "sim/job_machine.testing.h"

namespace seamgrid::simulator {
namespace {

/// A job that never ends, with points of every kind.
struct Counting {
  Counting(uint64_t seed, const ClusterOptions& options)
      : cluster(seed, options),
        job(cluster, {.streams = 1,
                      .clocked_shots = 1'000'000,
                      .unlogged = {.max_shots = uint64_t{1} << 50},
                      .stream = {.batch_rounds = 20, .batch_period = 500ms},
                      .clocked_points = 2,
                      .unlogged_points = 3,
                      .split_points = 1}) {
    cluster.found();
    job.submit();
    cluster.await(60s, "the start", [&] { return job.record().state == RunState::kRunning; });
    cluster.world.run_for(8s);
  }

  /// By point: the most that any of these nodes has, as `job show` takes it.
  std::vector<uint64_t> shown_by(const std::vector<NodeId>& nodes) {
    const SurveyJobs wanted{.run = job.planned().tag, .progress = true, .only_own = true};
    JobProgress all;
    for (const NodeId node : nodes) {
      const Bytes answer = job.seat(node)->host().answer({Caller::Role::kNode}, wanted);
      all.merge(unpack<JobSurvey>(answer).progress[wanted.run]);
    }
    std::vector<uint64_t> counts(job.planned().points.size());
    std::ranges::transform(all.points, counts.begin(), &PointProgress::done);
    return counts;
  }

  Cluster cluster;
  Job job;
};

void expect_no_fall(const std::vector<uint64_t>& before, const std::vector<uint64_t>& after) {
  for (size_t point = 0; point < before.size(); ++point) {
    EXPECT_GT(before[point], 0U) << "point " << point;
    EXPECT_GE(after[point], before[point]) << "point " << point;
  }
}

TEST(ShownCounts, OutlastTheLeadAndAnyMinorityWithIt) {
  const uint64_t first = setting("SEAMGRID_FIRST_SEED", 0);
  for (uint64_t seed = first; seed < first + setting("SEAMGRID_SEEDS", 4); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    constexpr std::array<NodeId, 4> kNodes{3, 5, 9, 21};
    const NodeId count = kNodes[seed % kNodes.size()];
    Counting counting(seed, {.nodes = count, .replicas = count > 5 ? 3U : 0U});
    auto& [cluster, job] = counting;
    const std::vector<uint64_t> shown = counting.shown_by(cluster.nodes());
    cluster.world.run_for(JobPolicy::kCountEvery);

    // Every third machine, as in one rack of three, and then any others.
    std::vector<NodeId> left = cluster.nodes();
    std::erase_if(left, [](NodeId node) { return node % 3 == 0; });
    while (left.size() > majority_of(count))
      left.erase(left.begin() + ptrdiff_t(cluster.world.below(left.size())));
    expect_no_fall(shown, counting.shown_by(left));
  }
}

TEST(ShownCounts, AreInTheResultOfARunThatIsCancelledAsItsLeadDies) {
  Counting counting(setting("SEAMGRID_FIRST_SEED", 0), {});
  auto& [cluster, job] = counting;
  cluster.world.run_for(20s);
  const std::vector<uint64_t> shown = counting.shown_by(cluster.nodes());
  cluster.world.run_for(JobPolicy::kCountEvery);
  cluster.server(0).lose_power();
  job.cancel();
  cluster.await(60s, "the job's end", [&] { return job.is_over(); });
  // The record's figure, by which `recover` chooses between two results, has the runs of splitting too.
  std::vector<uint64_t> kept;
  for (const Tally& tally : job.result()) kept.push_back(tally.shots);
  kept.back() = job.record().shots.value() - std::reduce(kept.begin(), kept.end());
  expect_no_fall(shown, kept);
}

TEST(ShownCounts, StayWithinOneCountOfAMajoritysThoughALeadGoesOnWithFewer) {
  Counting counting(setting("SEAMGRID_FIRST_SEED", 0), {.nodes = 5});
  auto& [cluster, job] = counting;
  for (const NodeId node : {2, 3, 4}) job.seat(node)->generator()->pause();
  cluster.world.run_for(JobPolicy::kVisitEvery);  // For the mail that is on its way.
  std::set<std::vector<uint64_t>> shown{counting.shown_by({2, 3, 4})};
  for (int look = 0; look < 100; ++look) {
    cluster.world.run_for(100ms);
    shown.insert(counting.shown_by({0, 1}));
  }
  EXPECT_LE(shown.size(), 2U);
  for (const NodeId node : {2, 3, 4}) job.seat(node)->generator()->resume();
  cluster.await(30s, "more counts", [&] { return counting.shown_by({4}).back() > shown.rbegin()->back(); });
}

}  // namespace
}  // namespace seamgrid::simulator
