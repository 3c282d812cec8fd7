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
  Job job(cluster, {.streams = 1, .clocked_shots = 1'000'000});
  cluster.found();
  job.submit();
  cluster.world.run_for(10s);
  const std::vector<NodeId> replicas = cluster.status().catalog.streams.begin()->second.replicas;
  for (const NodeId node : {replicas[0], replicas[1]}) cluster.server(node).lose_power();
  job.cancel();
  cluster.world.run_for(10s);
  // A new lead would tell it every point again.
  const uint64_t told = job.points_told[replicas[2]];
  cluster.world.run_for(40s);
  EXPECT_EQ(job.points_told[replicas[2]], told);
  EXPECT_FALSE(job.is_over());
  cluster.server(replicas[0]).start();
  cluster.await(30s, "the job's end", [&] { return job.is_over(); });
}

}  // namespace
}  // namespace seamgrid::simulator
