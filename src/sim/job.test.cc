#include <gtest/gtest.h>

#include <algorithm>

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

}  // namespace
}  // namespace seamgrid::simulator
