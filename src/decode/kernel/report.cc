#include "decode/kernel/report.h"

namespace seamgrid::kernel {
namespace {

uint32_t reach_of(const Nodes& nodes, Node node, uint32_t tick) {
  const uint32_t state = nodes.state[node];
  const uint32_t reach = (state + ((state & kActive) != 0 ? tick : 0)) & kClockMask;
  return (nodes.alarm[node] & kSpent) != 0 ? kMaxWeight : std::min<uint32_t>(reach, kMaxWeight);
}

/// The run has all clusters that reached the boundary as one. This tells them apart again, in `first`, where
/// each of their owners starts out naming itself. A defect names one that is no later.
void part_grounded_clusters(const Run& run, uint32_t* first) {
  const Nodes nodes = run.nodes;
  const auto find = [&](Node node) {
    uint32_t defect = nodes.owner[node] / 2 - 1;
    while (first[defect] != defect) defect = first[defect] = first[first[defect]];
    return defect;
  };
  for (uint32_t i = 0; i < run.fills.size; i++) {
    const Node second = run.fills.second[i];
    if (nodes.state[second] >> kRootShift != kBoundary || second == kBoundary) continue;
    const uint32_t a = find(run.fills.first[i]);
    const uint32_t b = find(second);
    first[std::max(a, b)] = std::min(a, b);
  }
}

}  // namespace

void report_edges(const Run& run, std::vector<SlabEdge>& edges) {
  edges.resize(run.chosen.size);
  const uint32_t bits = run.tables.edge_bits;
  const EdgeId* id = run.chosen.edge;
  for (SlabEdge& edge : edges) {
    edge = {(*id >> bits) - 1, *id & ((1U << bits) - 1)};
    id++;
  }
}

void report_growth(Run& run, Growth& growth) {
  const Nodes nodes = run.nodes;
  const uint32_t defects = run.defects;
  const uint32_t tick = run.tick;
  growth.cluster.resize(defects);
  growth.reach.resize(defects);
  uint32_t* const cluster = growth.cluster.data();
  uint32_t* const reach = growth.reach.data();
  for (Node node = 1; node <= defects; node++) {
    const Node root = nodes.state[node] >> kRootShift;
    cluster[node - 1] = (root == kBoundary ? nodes.owner[node] / 2 : root) - 1;
    reach[node - 1] = reach_of(nodes, node, tick);
  }
  part_grounded_clusters(run, cluster);
  for (uint32_t defect = 0; defect < defects; defect++) cluster[defect] = cluster[cluster[defect]];

  growth.unfinished.clear();
  for (Node node = 1; growth.unfinished.size() < run.active_clusters; node++) {
    if ((nodes.state[node] & ~kClockMask) == (node << kRootShift | kActive))
      growth.unfinished.push_back(node - 1);
  }

  growth.reached.resize(run.nodes.size - 1 - defects);
  for (Node node = defects + 1; node < run.nodes.size; node++) {
    const Node source = nodes.source[node];
    const uint32_t owner = source <= defects ? source - 1 : growth.reached[source - 1 - defects].owner;
    growth.reached[node - 1 - defects] = {run.vertex(node), owner, reach_of(nodes, node, tick)};
  }

  growth.edge_owner.resize(run.chosen.size);
  for (uint32_t i = 0; i < run.chosen.size; i++)
    growth.edge_owner[i] = nodes.owner[run.chosen.node[i]] / 2 - 1;
}

}  // namespace seamgrid::kernel
