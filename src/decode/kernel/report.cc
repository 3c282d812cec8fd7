#include "decode/kernel/report.h"

namespace seamgrid::kernel {
namespace {

uint32_t reach_of(const Nodes& nodes, Node node, uint32_t tick) {
  const uint32_t state = nodes.state[node];
  const uint32_t reach = (state + ((state & kActive) != 0 ? tick : 0)) & kClockMask;
  return nodes.site[node] == kNoEdges ? kMaxWeight : std::min<uint32_t>(reach, kMaxWeight);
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

void report_growth(const Run& run, Growth& growth) {
  const Nodes nodes = run.nodes;
  const uint32_t defects = run.defects;
  const uint32_t tick = run.tick;
  growth.cluster.resize(defects);
  growth.reach.resize(defects);
  uint32_t* const cluster = growth.cluster.data();
  uint32_t* const reach = growth.reach.data();
  std::fill_n(cluster, defects, UINT32_MAX);
  for (Node node = 1; node <= defects; node++) {
    // A root's entry is borrowed for its cluster's first defect, which is what it will hold in the end.
    const Node root = nodes.state[node] >> kRootShift;
    uint32_t& first = cluster[(root == kBoundary ? nodes.owner[node] / 2 : root) - 1];
    cluster[node - 1] = first = std::min(first, node - 1);
    reach[node - 1] = reach_of(nodes, node, tick);
  }
  part_grounded_clusters(run, cluster);
  for (uint32_t defect = 0; defect < defects; defect++) cluster[defect] = cluster[cluster[defect]];

  growth.unfinished.clear();
  for (uint32_t defect = 0; growth.unfinished.size() < run.active_clusters; defect++) {
    if ((nodes.state[defect + 1] & kActive) != 0 && cluster[defect] == defect)
      growth.unfinished.push_back(defect);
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
