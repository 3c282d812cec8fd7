#include "catalog/spread.h"

#include <gmock/gmock.h>

#include <random>

#include "catalog/cells.h"

namespace seamgrid {
namespace {

using Members = std::map<NodeId, Member>;

Members any_members(std::mt19937& dice, NodeId count) {
  const uint32_t machines = 1 + dice() % count;
  const uint32_t racks = dice() % 7;
  std::vector<std::string> rack_of(machines);
  for (std::string& rack : rack_of)
    rack = racks == 0 || dice() % 10 == 0 ? "" : std::to_string(dice() % racks);
  Members members;
  for (NodeId id = 0; members.size() < count; id += 1 + dice() % 2) {
    const uint32_t machine = dice() % machines;
    members[id] = {.id = id, .host = std::to_string(machine), .rack = rack_of[machine]};
  }
  return members;
}

/// From the names alone.
Crowding counted(const Members& members, const std::vector<NodeId>& nodes) {
  Crowding pairs;
  for (const NodeId one : nodes) {
    for (const NodeId other : nodes) {
      if (one >= other) continue;
      const bool is_one_machine = members.at(one).host == members.at(other).host;
      pairs.in_machines += is_one_machine;
      pairs.in_racks +=
          is_one_machine || (!members.at(one).rack.empty() && members.at(one).rack == members.at(other).rack);
    }
  }
  return pairs;
}

std::vector<std::vector<NodeId>> subsets(const std::vector<NodeId>& nodes, int size) {
  std::vector<std::vector<NodeId>> all;
  for (uint32_t mask = 0; mask < 1U << nodes.size(); mask++) {
    if (std::popcount(mask) != size) continue;
    all.emplace_back();
    for (size_t i = 0; i < nodes.size(); i++) {
      if ((mask >> i & 1) != 0) all.back().push_back(nodes[i]);
    }
  }
  return all;
}

TEST(Topology, AgreesWithBruteForce) {
  std::mt19937 dice(0);
  for (int trial = 0; trial < 300; trial++) {
    const int size = trial % 2 == 0 ? 3 : 5;
    const Members members = any_members(dice, 5 + dice() % 7);
    std::vector<NodeId> nodes;
    for (const auto& [id, member] : members) nodes.push_back(id);
    const Topology topology(members);
    const auto crowding = [&](const std::vector<NodeId>& set) { return counted(members, set); };
    const Crowding least = crowding(std::ranges::min(subsets(nodes, size), {}, crowding));
    ASSERT_EQ(topology.least(nodes, size), least) << trial;
    for (const std::vector<NodeId>& set : subsets(nodes, size)) {
      ASSERT_EQ(topology.of(set), crowding(set));
      const auto improves = [&](NodeId node) { return topology.displaced_by(node, set).has_value(); };
      ASSERT_EQ(std::ranges::any_of(nodes, improves), crowding(set) != least) << trial;
    }
    for (size_t first = 0; first < nodes.size(); first++) {  // Any node may be a stream's first replica.
      std::vector<NodeId> order = nodes;
      std::swap(order[0], order[first]);
      topology.spread(order, size, /*kept=*/1);
      order.resize(size);
      ASSERT_EQ(crowding(order), least) << trial;
    }
  }
}

TEST(Topology, EveryCellCanSpreadAStreamAsWellAsTheCluster) {
  std::mt19937 dice(0);
  for (int trial = 0; trial < 300; trial++) {
    const size_t size = trial % 2 == 0 ? 3 : 5;
    const Members members = any_members(dice, 5 + dice() % 60);
    const Cells cells(members, size);
    for (size_t cell = 0; cell < cells.count(); cell++) {
      ASSERT_EQ(cells.topology().least(cells[cell], size), cells.least_crowding());
      for (const NodeId node : cells[cell]) {
        ASSERT_EQ(cells.index_of(node), cell);
        ASSERT_THAT(cells.neighbours_of(node), testing::IsSupersetOf(cells[cell]));
        ASSERT_GE(cells.neighbours_of(node).size(), 5);
      }
    }
  }
}

}  // namespace
}  // namespace seamgrid
