// Machines change while some are away, on the real code.

#include <gmock/gmock.h>

#include <algorithm>

#include "base/setting.testing.h"
#include "sim/audit.testing.h"

namespace seamgrid::simulator {
namespace {

/// Its streams are checked as they run.
struct LoadedCluster : Cluster {
  LoadedCluster(uint64_t seed, const ClusterOptions& options)
      : Cluster(seed, {.nodes = options.nodes,
                       .replicas = options.replicas,
                       .tracing = setting("SEAMGRID_TRACE", 0) != 0}) {
    found();
    clients.emplace_back(*this, kFirstClient).open({.batch_period = 200ms});
    await_progress();
  }

  void await_progress() {
    for (Client& client : clients) {
      for (const Stream& stream : client.streams()) {
        const Position before = stream.checker.acknowledged();
        await(90s, "a stream to go on", [&] { return stream.checker.confirmed() > before; });
      }
    }
  }

  NodeId any_but(NodeId node) {
    std::vector<NodeId> others = nodes();
    std::erase(others, node);
    return others[world.below(others.size())];
  }

  void lose_all_power() {
    world.run_for(3s);
    for (const NodeId id : nodes()) server(id).lose_power();
    for (Client& client : clients) client.lose_power();
  }

  std::deque<Client> clients;
};

void for_seeds(uint64_t count, const std::function<void(uint64_t)>& story) {
  const uint64_t first = setting("SEAMGRID_FIRST_SEED", 0);
  for (uint64_t seed = first; seed < first + setting("SEAMGRID_SEEDS", count); seed++) {
    try {
      story(seed);
    } catch (const Violation& violation) {
      ADD_FAILURE() << "seed " << seed << ": " << violation.what();
    }
  }
}

TEST(Members, AMajorityResumesThoughOneMissedAChange) {
  for_seeds(6, [](uint64_t seed) {
    LoadedCluster cluster(seed, {.nodes = seed % 3 == 2 ? 5U : 3U});
    const NodeId absent = cluster.world.below(cluster.options.nodes);
    cluster.server(absent).lose_power();
    for (NodeId change = 0; change < cluster.options.nodes / 2; change++)
      cluster.add_machine(cluster.any_but(absent));
    const size_t without_vote = 1 - std::ranges::count(voters_of(cluster), absent);
    // Only a sixth machine is a spare, which takes a silent voter's place.
    require(without_vote == 0 || cluster.options.nodes == kUsualVoters, "node {} has lost its vote", absent);
    cluster.lose_all_power();
    std::set<NodeId> back{absent, cluster.nodes().back()};
    while (back.size() < majority_of(cluster.options.nodes) + without_vote)
      back.insert(cluster.any_but(absent));
    for (const NodeId id : back) cluster.server(id).start();
    for (Client& client : cluster.clients) client.start();
    cluster.change(LimitUser{.name = "ada", .streams = 9});
    cluster.await_progress();
  });
}

TEST(Members, ADeadOnesSuccessorMayFailUntilItHasTakenOver) {
  for_seeds(4, [](uint64_t seed) {
    LoadedCluster cluster(seed, {});
    cluster.server(2).lose_power();
    const NodeId successor = cluster.register_machine();
    cluster.server(successor).start();
    cluster.await(90s, "the successor", [&] { return cluster.problem_of(successor).empty(); });
    if (seed % 2 == 0) cluster.move_streams(AdmitNode{successor, 2});
    cluster.world.run_for(30s);
    cluster.server(successor).lose_power();
    cluster.change(LimitUser{.name = "ada", .streams = 9});
    cluster.await_progress();
    for (const NodeId id : {NodeId{2}, successor}) cluster.server(id).start();
    cluster.await(90s, "all four to vote", [&] { return etcd_is_whole(cluster); });
  });
}

TEST(Members, OneThatHasYetToStartKeepsNoneFromResuming) {
  for_seeds(2, [](uint64_t seed) {
    LoadedCluster cluster(seed, {.nodes = seed % 2 == 0 ? 3U : 1U});
    if (seed % 2 == 0) cluster.server(2).lose_power();
    const NodeId awaited = cluster.register_machine();
    cluster.lose_all_power();
    for (NodeId id = 0; id < majority_of(cluster.options.nodes); id++) cluster.server(id).start();
    for (Client& client : cluster.clients) client.start();
    cluster.change(RemoveNode{awaited});
    cluster.await_progress();
  });
}

TEST(Members, ANodeThatSleptThroughTheReplacementOfAllOthersRejoins) {
  for_seeds(2, [](uint64_t seed) {
    LoadedCluster cluster(seed, {});
    cluster.hold(Duration::max(), cluster.server(0).pause());
    for (const NodeId id : {1, 2}) cluster.add_machine(id);
    cluster.server(0).etcd().stop();  // Or Raft might bring it the news.
    cluster.release_faults();
    cluster.await_health();
    cluster.server(3).lose_power();
    cluster.await_progress();
  });
}

TEST(Members, DrainedOnesThatAreOffKeepNoVoterFromResuming) {
  for_seeds(2, [](uint64_t seed) {
    LoadedCluster cluster(seed, {.nodes = 12, .replicas = 5});
    std::set<NodeId> away{5, 6};
    for (const NodeId id : away) {
      cluster.change(DrainNode{id});
      cluster.server(id).lose_power();
    }
    cluster.world.run_for(30s);  // Others take their votes.
    const std::vector<NodeId> voters = voters_of(cluster);
    away.insert(voters.end() - 2, voters.end());
    ASSERT_EQ(away.size(), 4U);
    cluster.lose_all_power();
    for (const NodeId id : cluster.nodes()) {
      if (!away.contains(id)) cluster.server(id).start();
    }
    cluster.change(LimitUser{.name = "ada", .streams = 9});
  });
}

/// Two of the machines to which a stream moves fail at any moment of the move. They stay away, or return
/// about when it is undone. In the end it moves all the same.
TEST(Members, AMoveThatLosesItsNewMajorityIsUndone) {
  size_t undone = 0;
  for_seeds(12, [&](uint64_t seed) {
    LoadedCluster cluster(seed, {.nodes = 5, .replicas = seed % 3 == 2 ? 0U : 3U});
    World& world = cluster.world;
    const StreamRecord first = cluster.clients.front().streams().front().checker.record().value();
    const NodeId drained = first.replicas[0];
    const auto record = [&] { return cluster.server(drained).status().value().catalog.streams.at(first.id); };
    cluster.server(drained).control().change({}, DrainNode{drained}, [](auto&&...) {});
    StreamRecord moving;
    while ((moving = record()).placement == first.placement) world.run_for(1ms);
    world.run_for(world.between(0ms, 300ms));
    std::vector<NodeId>& lost = moving.moving_to;  // A newcomer is first.
    while (lost.size() > 2) lost.erase(lost.begin() + 1 + world.below(lost.size() - 1));
    const Duration span = seed % 2 == 0 ? Duration::max() : world.between(3s, 9s);
    for (const NodeId id : lost) {
      Server& server = cluster.server(id);
      cluster.hold(span, world.chance(0.5) ? server.pause() : server.cut_off());
    }
    world.run_for(15s);
    if (record().is_on(drained)) {
      cluster.await_progress();
      undone++;
    }
    audit_disks(cluster, cluster.clients);
    cluster.release_faults();
    cluster.await_health();
    cluster.await(90s, "the drain", [&] {
      return std::ranges::none_of(cluster.change(DrainNode{drained}).streams,
                                  [&](const auto& stream) { return stream.second.is_on(drained); });
    });
    cluster.await_progress();
    audit_disks(cluster, cluster.clients);
    cluster.await(90s, "the nodes to keep just their streams",
                  [&] { return nodes_agree_with_users(cluster, cluster.clients, false); });
    for (const auto& [id, node] : cluster.status().nodes)
      require(node.reply->report.given_up_streams.empty(), "node {} reports a loss", id);
  });
  EXPECT_GT(undone, 0U);
}

}  // namespace
}  // namespace seamgrid::simulator
