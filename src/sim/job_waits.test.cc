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

/// Three generators of eight reach only each other, though all nodes follow the catalog.
void expect_no_counts_by_three(size_t voters_among_them) {
  Cluster cluster(setting("SEAMGRID_FIRST_SEED", 0), {.nodes = 8, .replicas = 3});
  Job job(cluster, {.unlogged = {.max_shots = 1'000'000'000}, .clocked_points = 0});
  cluster.found();
  std::vector<NodeId> voters;
  cluster.await(10s, "node 0 to know all five voters", [&] {
    voters = cluster.status().nodes.at(0).reply.value().etcd.voters;
    return voters.size() == 5;
  });
  std::set<NodeId> three(voters.begin(), voters.begin() + static_cast<ptrdiff_t>(voters_among_them));
  for (const NodeId node : cluster.nodes()) {
    if (three.size() < 3 && std::ranges::count(voters, node) == 0) three.insert(node);
  }
  for (const NodeId from : cluster.nodes()) {
    for (const NodeId to : cluster.nodes()) {
      if (three.contains(from) != three.contains(to)) job.closed_ports.emplace(from, to);
    }
  }
  job.submit();
  cluster.world.run_for(40s);
  for (const NodeId node : cluster.nodes())
    EXPECT_EQ(job.points_told[node] == 0, three.contains(node)) << "node " << node;
  EXPECT_LT(cluster.status().catalog.jobs.begin()->second.majority_signs, 20U);
  job.cancel();
  cluster.await(60s, "the job's end", [&] { return job.is_over(); });
}

TEST(JobWaits, ForTheMajorityIfTheRestReachOnlyItsCatalog) { expect_no_counts_by_three(2); }

TEST(JobWaits, ForTheMajorityThoughTheRestAreMostVoters) { expect_no_counts_by_three(3); }

TEST(JobThatIsOpening, EndsThoughAGeneratorWithStreamsLosesEtcdBeforeTheStart) {
  Cluster cluster(1, {});
  Job job(cluster, {.unlogged_points = 0});
  cluster.found();
  job.submit();
  cluster.await(30s, "a stream on node 2", [&] {
    return std::ranges::count(job.streams(), std::optional<NodeId>(2), &Stream::generator) != 0;
  });
  ASSERT_EQ(job.record().state, RunState::kOpening);
  const std::shared_ptr<void> cut = cluster.server(2).put_etcd_on_side(1);
  cluster.await(60s, "the job's end", [&] { return job.is_over(); });
}

}  // namespace
}  // namespace seamgrid::simulator
