// Replacing and spreading the catalog's voters, on the real code. journal/decisions/voters.md has the
// figures.

#include <gmock/gmock.h>

#include <algorithm>

#include "base/setting.testing.h"
#include "sim/audit.testing.h"

namespace seamgrid::simulator {
namespace {

/// Without learners.
std::set<uint64_t> members_of_etcd(Cluster& cluster) {
  std::set<uint64_t> ids;
  for (const NodeId node : voters_of(cluster)) ids.insert(cluster.server(node).etcd().data->id);
  return ids;
}

bool has_five_voters_up(Cluster& cluster) {
  const std::vector<NodeId> voters = voters_of(cluster);
  return voters.size() == 5 && std::ranges::all_of(voters, [&](NodeId id) {
           return cluster.server(id).is_up() && !cluster.server(id).process().is_paused();
         });
}

TEST(Voters, OneThatIsLostIsReplacedWithinSeconds) {
  for (const std::string_view fault : {"kill", "power loss", "pause"}) {
    std::vector<Duration> times;
    for (uint64_t seed = 0; seed < setting("SEAMGRID_SEEDS", 3); seed++) {
      Cluster cluster(seed, {.nodes = 7, .replicas = 3});
      cluster.found();
      cluster.world.run_for(cluster.world.between(2s, 6s));
      Server& lost = cluster.server(voters_of(cluster)[seed % 5]);
      const Time start = cluster.world.now();
      if (fault == "pause") cluster.hold(Duration::max(), lost.pause());
      if (fault == "kill") lost.kill();
      if (fault == "power loss") lost.lose_power();
      cluster.await(100s, "a new voter", [&] { return has_five_voters_up(cluster); });
      times.push_back(cluster.world.now() - start);
    }
    std::ranges::sort(times);
    fmt::print("{}: median {:.1f} s, most {:.1f} s\n", fault, to_seconds(times[times.size() / 2]),
               to_seconds(times.back()));
    EXPECT_LT(times[times.size() / 2], 15s);
  }
}

TEST(Voters, ThreeThatFail15SecondsApartLeaveAQuorum) {
  Cluster cluster(setting("SEAMGRID_FIRST_SEED", 0), {.nodes = 10, .replicas = 5});
  cluster.found();
  for (int lost = 0; lost < 3; lost++) {
    const std::vector<NodeId> voters = voters_of(cluster);
    cluster.server(*std::ranges::find_if(voters, [&](NodeId id) { return cluster.server(id).is_up(); }))
        .lose_power();
    cluster.world.run_for(15s);
  }
  cluster.change(LimitUser{.name = "ada", .streams = 1});
  cluster.await(30s, "five voters", [&] { return has_five_voters_up(cluster); });
}

/// Voters go first.
std::vector<NodeId> worst_minority(Cluster& cluster) {
  std::vector<NodeId> lost = voters_of(cluster);
  while (2 * lost.size() >= cluster.nodes().size())
    lost.erase(lost.begin() + ptrdiff_t(cluster.world.below(lost.size())));
  return lost;
}

void expect_catalog_to_outlast_a_minority(Cluster& cluster) {
  const std::vector<NodeId> lost = worst_minority(cluster);
  for (const NodeId id : lost) cluster.server(id).lose_power();
  const std::string user = fmt::format("user{}", cluster.world.below(1'000'000));
  cluster.change(LimitUser{.name = user, .streams = 1});

  std::vector<NodeId> left;
  std::ranges::copy_if(cluster.nodes(), std::back_inserter(left),
                       [&](NodeId id) { return cluster.server(id).is_up(); });
  for (const NodeId id : left) cluster.server(id).lose_power();
  for (const NodeId id : left) cluster.server(id).start();
  EXPECT_TRUE(cluster.change(LimitUser{.name = "ada", .streams = 2}).users.contains(user));
  for (const NodeId id : lost) cluster.server(id).start();
  cluster.await_health();
}

void await_all_voters(Cluster& cluster) {
  cluster.await(120s, "etcd to have its voters", [&] { return etcd_is_whole(cluster); });
  cluster.await_health();
}

TEST(Voters, OutlastAnyMinorityWithoutReplicas) {
  for (uint64_t seed = 0; seed < setting("SEAMGRID_SEEDS", 24); seed++) {
    SCOPED_TRACE(seed);
    Cluster cluster(seed, {.nodes = std::array<NodeId, 4>{7, 8, 9, 16}[seed % 4]});
    cluster.found();
    expect_catalog_to_outlast_a_minority(cluster);
  }
}

TEST(Voters, GrowAndShrinkWithTheCluster) {
  for (uint64_t seed = 0; seed < setting("SEAMGRID_SEEDS", 2); seed++) {
    SCOPED_TRACE(seed);
    Cluster cluster(seed, {.nodes = 6});
    cluster.found();
    cluster.add_machine();
    await_all_voters(cluster);
    expect_catalog_to_outlast_a_minority(cluster);
    cluster.remove_machine(cluster.world.below(7));
    await_all_voters(cluster);
    EXPECT_EQ(voters_of(cluster).size(), 5);
    expect_catalog_to_outlast_a_minority(cluster);
  }
}

TEST(Voters, CountOnNoDrainedMachine) {
  for (uint64_t seed = 0; seed < setting("SEAMGRID_SEEDS", 2); seed++) {
    SCOPED_TRACE(seed);
    const NodeId at_work = seed % 2 == 0 ? 5 : 7;
    Cluster cluster(seed, {.nodes = at_work + 2});
    cluster.found();
    for (const NodeId id : {at_work, at_work + 1}) {
      cluster.change(DrainNode{id});
      cluster.world.run_for(cluster.world.between(0s, 5s));
      cluster.server(id).lose_power();
    }
    cluster.world.run_for(40s);
    for (NodeId id = 0; id < at_work / 2; id++) cluster.server(id).lose_power();
    EXPECT_EQ(cluster.change(LimitUser{.name = "ada", .streams = 1}).most_voters, at_work);
  }
}

TEST(Voters, DrainedMachinesHandTheirVotesOn) {
  for (uint64_t seed = 0; seed < setting("SEAMGRID_SEEDS", 6); seed++) {
    SCOPED_TRACE(seed);
    Cluster cluster(seed,
                    {.nodes = 7, .replicas = seed % 3 == 0 ? 3U : 0U, .racks = seed % 2 == 0 ? 3U : 0U});
    cluster.found();
    const std::vector<NodeId> drained = worst_minority(cluster);
    for (const NodeId id : drained) cluster.change(DrainNode{id});
    cluster.await(120s, "all four at work to be among five voters", [&] {
      std::vector<NodeId> voters = voters_of(cluster);
      return voters.size() == 5 &&
             std::erase_if(voters, [&](NodeId id) { return std::ranges::count(drained, id) != 0; }) == 1;
    });
    await_all_voters(cluster);
    for (const NodeId id : drained) cluster.server(id).lose_power();
    cluster.change(LimitUser{.name = "ada", .streams = 1});
  }
}

TEST(Voters, FollowReplicasOnceEveryNodeHasRestartedWithIt) {
  for (uint64_t seed = 0; seed < setting("SEAMGRID_SEEDS", 1); seed++) {
    SCOPED_TRACE(seed);
    Cluster cluster(seed, {.nodes = 9, .racks = 5});
    cluster.found();
    for (const uint32_t replicas : {5, 0}) {
      cluster.file.replicas = replicas;
      for (const NodeId id : cluster.nodes()) {
        EXPECT_EQ(cluster.status().catalog.voters_among(9), replicas == 0 ? 5 : 9);
        cluster.server(id).kill();
        cluster.server(id).start();
        cluster.await_health();
      }
      cluster.await(200s, "the right voters", [&] { return voters_are_spread(cluster); });
      EXPECT_EQ(voters_of(cluster).size(), replicas == 0 ? 9 : 5);
      cluster.await_health();
    }
    expect_catalog_to_outlast_a_minority(cluster);
  }
}

TEST(Voters, StallsAndOneCutLinkChangeNone) {
  Cluster cluster(setting("SEAMGRID_FIRST_SEED", 0), {.nodes = 7, .replicas = 3});
  cluster.found();
  const std::vector<NodeId> voters = voters_of(cluster);
  const std::set<uint64_t> before = members_of_etcd(cluster);
  for (size_t turn = 0; turn < 10; turn++) {
    cluster.hold(5s, cluster.server(voters[turn % 5]).pause());
    cluster.world.run_for(10s);
  }
  cluster.hold(
      40s, cluster.wires.cut([&](HostId from, HostId to) { return from == voters[0] && to == voters[1]; }));
  cluster.world.run_for(45s);
  EXPECT_EQ(members_of_etcd(cluster), before);
}

TEST(Voters, ARackThatFlapsSoonStaysOut) {
  Cluster cluster(0, {.nodes = 6, .replicas = 3, .racks = 5});  // Node 5 is alone in its rack.
  cluster.found();
  size_t times_in = 0;
  for (int flap = 0; flap < 8; flap++) {
    cluster.world.run_for(30s);
    times_in += std::ranges::count(voters_of(cluster), 5);
    cluster.hold(15s, cluster.server(5).pause());
    cluster.world.run_for(15s);
  }
  EXPECT_THAT(times_in, testing::AllOf(testing::Ge(2), testing::Le(3)));
  cluster.await(200s, "it to vote again", [&] { return voters_are_spread(cluster); });
}

TEST(Voters, EndTheAlarmOfAFileThatHasOutgrownItsData) {
  Cluster cluster(0, {});
  cluster.found();
  for (const NodeId id : cluster.nodes()) {
    sim::EtcdData& data = *cluster.server(id).etcd().data;
    std::tie(data.wasted_bytes, data.store.has_alarm) = std::pair(uint64_t{3} << 30, true);
  }
  cluster.change(LimitUser{.name = "ada", .streams = 1});
  cluster.world.run_for(5s);
  for (const NodeId id : cluster.nodes()) EXPECT_EQ(cluster.server(id).etcd().data->wasted_bytes, 0);
}

}  // namespace
}  // namespace seamgrid::simulator
