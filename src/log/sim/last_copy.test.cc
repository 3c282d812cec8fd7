// Two of a stream's three disks are wiped, and an operator lets it go on.

#include "log/sim/scenario.testing.h"

namespace seamgrid::roundlog::sim {
namespace {

constexpr NodeId kSurvivor = 2;

/// Returns the rounds, which the survivor has on its disk. It may not know that they are committed.
Round write_to_survivor(Cluster& cluster, StreamId stream) {
  World& world = cluster.world;
  Producer producer(cluster, stream);
  require(producer.reaches(Writer::State::kOpen), "the stream didn't open");
  const Round rounds = producer.shot_length * (1 + world.below(8));
  for (Round round = 0; round < rounds; ++round) require(!producer.offer(1), "a round was refused");
  if (world.chance(0.5)) producer.close();
  const Node& survivor = cluster.nodes[kSurvivor];
  const auto has_saved_all = [&] {
    return survivor.service->view(stream).value_or(StreamView{}).end.round == rounds &&
           survivor.disk->is_idle();
  };
  require(world.run_until(5s, has_saved_all), "the survivor never had the rounds");
  return rounds;
}

void disturb(Cluster& cluster, Node& node) {
  World& world = cluster.world;
  if (world.chance(0.2)) node.run([&node] { node.service->accept_losses({}); });
  if (world.chance(0.01)) node.paused_until = world.now() + world.between(0s, 600ms);
  if (world.chance(0.01)) node.crash();
  if (world.chance(0.2)) node.start();
  if (world.chance(0.02)) world.cuts.emplace(world.below(3), world.below(3));
  if (world.chance(0.02)) world.cuts.clear();
}

void recover_from_survivor(uint64_t seed) {
  Cluster cluster(seed, {.longest_catalog_delay = seed % 2 == 0 ? 5ms : 400ms});
  World& world = cluster.world;
  world.run_for(1s);
  std::vector<NodeId> replicas{0, 1, 2};
  for (uint64_t left = world.below(6); left != 0; --left) std::ranges::next_permutation(replicas);
  const StreamId stream = cluster.create_stream(replicas);
  const Round rounds = write_to_survivor(cluster, stream);
  if (world.chance(0.5)) world.run_for(world.between(0s, 600ms));
  for (Node& node : cluster.nodes) node.crash();
  world.run_for(100ms);
  for (const NodeId wiped : {0, 1}) {
    cluster.nodes[wiped].platter = {};
    cluster.nodes[wiped].saved_cluster = {};
  }
  cluster.info.recovered_until = cluster.revision = 100;
  world.mishap = world.chance(0.5) ? 0.02 : 0;

  const auto all_serve = [&] {
    return 3 == std::ranges::count_if(cluster.nodes, [&](const Node& node) {
             const auto view = node.is_up() ? node.service->view(stream) : std::nullopt;
             if (!view || view->catching_up) return false;
             require(view->end.round == rounds, "a node serves {} of {} rounds", view->end.round, rounds);
             return true;
           });
  };
  for (int steps = 0; !world.run_until(world.between(0s, 40ms), all_serve); ++steps) {
    require(steps < 10'000, "the nodes never served");
    for (Node& node : cluster.nodes) disturb(cluster, node);
  }

  // What they say must last: power fails at once, and the survivor doesn't return.
  for (Node& node : cluster.nodes) node.crash();
  world.cuts.clear();
  for (const NodeId wiped : {0, 1}) cluster.nodes[wiped].start();
  world.run_until(5s, all_serve);
}

TEST(LastCopy, NoWipedNodeServesWithoutIt) {
  for (uint64_t seed = 0; seed < 200; ++seed) EXPECT_NO_THROW(recover_from_survivor(seed)) << "seed " << seed;
}

}  // namespace
}  // namespace seamgrid::roundlog::sim
