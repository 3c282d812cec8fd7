#include <gtest/gtest.h>

#include <algorithm>

#include "base/setting.testing.h"
#include "sim/grey.testing.h"
#include "sim/job.testing.h"

namespace seamgrid::simulator {
namespace {

/// `Job` itself compares the result with an undisturbed run's.
TEST(SimulatedJob, DeliversAgainWithinTwoSecondsAsEachMachineIsLostInTurn) {
  Cluster cluster(1, {.nodes = 5, .limits = {.seal_after_s = 2}});
  Job job(cluster, {.streams = 5, .clocked_shots = 1000});
  cluster.found();
  job.submit();
  cluster.world.run_for(4s);
  for (const NodeId node : cluster.nodes()) {
    Server& server = cluster.server(node);
    for (Stream& stream : job.streams()) stream.lags.clear();
    if (node == 0) cluster.hold(3s, server.pause());
    if (node == 1) cluster.hold(3s, server.cut_off());
    if (node == 2) server.kill();
    if (node >= 3) server.lose_power();
    if (node == 4) server.put_disk({});
    cluster.world.run_for(3s);
    Duration worst{};
    for (const Stream& stream : job.streams())
      worst = std::max(worst, stream.lags.empty() ? 3s : std::ranges::max(stream.lags));
    fmt::print("node {}: the worst lag is {} ms\n", node, worst / 1ms);
    EXPECT_LT(worst, 2s) << "node " << node;
    server.start();
    cluster.world.run_for(1s);
    cluster.await_health();
  }
  ASSERT_FALSE(job.is_over());
  for (const NodeId node : cluster.nodes()) cluster.server(node).lose_power();
  cluster.world.run_for(5s);
  for (const NodeId node : cluster.nodes()) cluster.server(node).start();
  cluster.await(120s, "the job's end", [&] { return job.is_over(); });
  EXPECT_GT(cluster.world.counters["job counted"], 0);
  EXPECT_GE(cluster.world.counters["job's stream taken over"], 10);
}

Duration worst_lag(Cluster& cluster, Job& job) {
  Duration worst{};
  for (const Stream& stream : job.streams())
    worst = std::max(worst, cluster.world.now() - stream.due(stream.checker.delivered().round));
  return worst;
}

/// After an outage, its backlog takes seconds to cross each link, and all else waits behind it.
struct JobOnSlowLinks : testing::Test {
  static constexpr uint32_t kStreams = 6;

  JobOnSlowLinks() {
    cluster.found();
    job.submit();
    cluster.world.run_for(4s);
    for (const NodeId node : cluster.nodes()) cluster.server(node).lose_power();
    cluster.world.run_for(40s);
    moves = 0;
    for (const NodeId node : cluster.nodes()) cluster.server(node).start();
    cluster.await(10s, "the bids", [&] { return moves >= kStreams; });
    for (const NodeId node : cluster.nodes()) cluster.wires.host(node).bytes_per_s = 20'000;
    moves = 0;
  }

  Cluster cluster{setting("SEAMGRID_FIRST_SEED", 0),
                  {.log = {}, .tracing = setting("SEAMGRID_TRACE", 0) != 0}};
  Job job{cluster,
          {.streams = kStreams,
           .clocked_shots = 1'000'000,
           .stream = {.batch_rounds = 100, .batch_period = 100ms}}};
  uint64_t& moves = cluster.world.counters["job's stream taken over"];
};

TEST_F(JobOnSlowLinks, CatchesUpWithNoStreamTakenFromALiveGenerator) {
  cluster.await(120s, "catching up", [&] { return worst_lag(cluster, job) < 2s; });
  EXPECT_EQ(moves, 0);
}

TEST_F(JobOnSlowLinks, StillMovesTheStreamsOfAMachineThatIsCutOff) {
  cluster.world.run_for(3s);
  const std::shared_ptr<void> cut = cluster.server(0).cut_off();
  cluster.await(3s, "its streams' takeover", [&] { return moves >= kStreams / 3; });
}

/// The job needs half of each machine's link, on which beats wait behind rounds.
TEST(JobOnFullLinks, CatchesUpAfterAPowerLossWithNoStormOfTakeovers) {
  constexpr uint32_t kStreams = 20;
  const uint64_t first = setting("SEAMGRID_FIRST_SEED", 0);
  for (uint64_t seed = first; seed < first + setting("SEAMGRID_SEEDS", 2); ++seed) {
    Cluster cluster(seed, {.nodes = 5, .log = {}, .tracing = setting("SEAMGRID_TRACE", 0) != 0});
    Job job(cluster, {.streams = kStreams,
                      .clocked_shots = 1'000'000,
                      .stream = {.batch_rounds = 100, .batch_period = 100ms},
                      .unlogged_points = 0});
    cluster.found();
    job.submit();
    cluster.world.run_for(4s);
    const uint64_t before = cluster.wires.host(0).bytes_sent;
    cluster.world.run_for(2s);
    const uint64_t link = cluster.wires.host(0).bytes_sent - before;
    for (const NodeId node : cluster.nodes()) cluster.server(node).lose_power();
    cluster.world.run_for(15s);
    std::vector<std::shared_ptr<void>> faults;
    for (const NodeId node : cluster.nodes()) {
      cluster.server(node).start();
      faults.push_back(slow_link(cluster, node, link));
    }
    uint64_t& moves = cluster.world.counters["job's stream taken over"] = 0;
    EXPECT_NO_THROW(cluster.await(60s, "catching up", [&] { return worst_lag(cluster, job) < 1s; }))
        << "seed " << seed;
    // Each is taken once as the nodes start. The first delays come before anyone could have measured them.
    EXPECT_LE(moves, 4 * kStreams) << "seed " << seed;
  }
}

}  // namespace
}  // namespace seamgrid::simulator
