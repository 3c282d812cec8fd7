#include <gtest/gtest.h>

#include "base/setting.testing.h"
#include "sim/job_machine.testing.h"

namespace seamgrid::simulator {
namespace {

TEST(JobWaits, NotForAGeneratorThatCannotLoadIt) {
  Cluster cluster(setting("SEAMGRID_FIRST_SEED", 0), {});
  Job job(cluster, {});
  cluster.found();
  job.fails_to_load = {1};
  job.submit();
  cluster.await(10s, "the start", [&] { return job.record().state >= RunState::kRunning; });
}

TEST(JobWaits, ForDeadReplicasUnderOneLead) {
  Cluster cluster(setting("SEAMGRID_FIRST_SEED", 0), {.nodes = 5, .replicas = 3});
  Job job(cluster,
          {.streams = 1, .clocked_shots = 1'000'000, .unlogged = {.max_shots = 1}, .unlogged_points = 50});
  cluster.found();
  job.submit();
  cluster.world.run_for(10s);
  const std::vector<NodeId> replicas = cluster.status().catalog.streams.begin()->second.replicas;
  for (const NodeId node : {replicas[0], replicas[1]}) cluster.server(node).lose_power();
  job.cancel();
  cluster.world.run_for(10s);
  // The unfinished point may be told once a second. A new lead would tell all again.
  const uint64_t told = job.points_told[replicas[2]];
  cluster.world.run_for(40s);
  EXPECT_LE(job.points_told[replicas[2]], told + 41);
  EXPECT_FALSE(job.is_over());
  cluster.server(replicas[0]).start();
  cluster.await(30s, "the job's end", [&] { return job.is_over(); });
}

TEST(JobWaits, NotForHalfOfTheMachinesWhileTheCatalogAndItsStreamsHaveMajorities) {
  Cluster cluster(setting("SEAMGRID_FIRST_SEED", 0),
                  {.nodes = 12, .replicas = 3, .tracing = setting("SEAMGRID_TRACE", 0) != 0});
  Job job(cluster, {.streams = 1, .clocked_shots = 300});
  cluster.found();
  job.submit();
  cluster.await(10s, "the start", [&] { return job.record().state == RunState::kRunning; });
  const ClusterStatus status = cluster.status();
  std::vector<NodeId> left = status.nodes.at(0).reply.value().etcd.voters;
  left.resize(majority_of(left.size()));
  const StreamRecord& stream = status.catalog.streams.begin()->second;
  size_t dead = 0;
  for (const NodeId node : cluster.nodes()) {
    if (std::ranges::count(left, node) != 0 || stream.is_on(node)) continue;
    cluster.server(node).lose_power();
    ++dead;
  }
  ASSERT_GE(dead, 6U);
  cluster.await(120s, "the job's end", [&] { return job.is_over(); });
}

TEST(JobWaits, ForTheMajorityIfThatOnlyCannotReachTheRest) {
  Cluster cluster(setting("SEAMGRID_FIRST_SEED", 0), {.nodes = 8, .replicas = 3});
  Job job(cluster, {.unlogged = {.max_shots = 1'000'000'000}, .clocked_points = 0});
  for (NodeId from = 0; from < 5; ++from) job.closed_ports.insert({{from, 5}, {from, 6}, {from, 7}});
  cluster.found();
  job.submit();
  cluster.world.run_for(20s);
  const uint64_t told = job.points_told[6];
  cluster.world.run_for(20s);
  EXPECT_EQ(job.points_told[6], told) << "the three count by themselves";
  EXPECT_GT(job.points_told[0], 30U);
}

}  // namespace
}  // namespace seamgrid::simulator
