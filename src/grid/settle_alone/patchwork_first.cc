// A patchwork's first run. It handles nearly all the defects, so it does as little for each as it can.

#include <algorithm>
#include <utility>

#include "grid/settle_alone/patchwork.h"

namespace seamgrid {
namespace {

/// A bit that no box has. It says that a piece may have been stopped by the end of the halo.
constexpr BoxMask kRanOut = BoxMask{1} << 3 * kMaxAdjacentColumns;

}  // namespace

std::vector<NodeId> Patchwork::grow_first(Kernel& kernel) {
  run_first(kernel);
  make_first_pieces();
  keep_first_edges();
  run_++;

  const std::vector<BoxMask>& meets = scratch().meets;
  std::vector<NodeId> on_border;
  for (NodeId piece = 1; piece < meets.size(); piece++) {
    if ((meets[piece] & ~box_.self()) == 0) continue;
    const bool ran_out = (meets[piece] & kRanOut) != 0;
    if ((meets[piece] & box_.self()) != 0) {
      on_border.push_back(piece);
      if (ran_out) doom(piece);
    } else if (ran_out) {
      for (NodeId node = piece; node != 0; node = nodes_[node].next) {
        nodes_[node].piece = 0;
        nodes_[node].defect = nodes_[node].unfinished = false;
      }
    }
  }
  return on_border;
}

/// The kernel's slab is the known rounds alone, so its open sides stop clusters in time as the fence does in
/// space.
void Patchwork::run_first(Kernel& kernel) {
  Scratch& run = scratch();
  const RoundRange known = box_.known_rounds();
  Slab slab = box_.graph().slab();
  slab.end = slab.begin + known.end;
  slab.begin += known.begin;
  run.lowered.clear();
  for (const auto& [edge, weight] : weights_.all()) {
    if (known.contains(edge.round)) run.lowered.push_back({{edge.round - known.begin, edge.edge}, weight});
  }
  kernel.grow(box_.model(), slab, first_defects_, run.lowered, run.edges, run.growth,
              {tick_limit_, box_.tables().fence});
  result_.defects_grown += run.growth.cluster.size();
}

/// Defect d becomes node d + 1. Leaves in the scratch the boxes that each piece meets.
void Patchwork::make_first_pieces() {
  const Growth& growth = scratch().growth;
  const RoundRange known = box_.known_rounds();
  const uint32_t first_rim = known.begin > 0 ? known.begin : UINT32_MAX;
  const uint32_t last_rim = known.end < box_.graph().slab().rounds() ? known.end - 1 : UINT32_MAX;
  const size_t size = 1 + growth.cluster.size() + growth.reached.size();
  nodes_.reserve(size + size / 4);
  nodes_.resize(size);
  next_unindexed_.resize(size);
  scratch().meets.assign(growth.cluster.size() + 1, 0);

  // Local copies, since the compiler must assume that storing a byte changes any member.
  Node* const nodes = nodes_.data();
  NodeId* const next_unindexed = next_unindexed_.data();
  BoxMask* const meets = scratch().meets.data();
  const uint32_t* const cluster = growth.cluster.data();
  NodeId node = 0;
  const auto add =
      [&, run = run_ ](SlabVertex vertex, uint32_t owner, uint32_t reach) __attribute__((always_inline)) {
    const NodeId piece = cluster[owner] + 1;
    const bool on_rim = (vertex.round == first_rim) | (vertex.round == last_rim);
    const bool ran_out = (box_.tables().in_halo[box_.site(vertex)] == 0) | (on_rim & (reach > 0));
    meets[piece] |= box_.meets(vertex) | (ran_out ? kRanOut : 0);
    node++;
    next_unindexed[node] = std::exchange(unindexed_[vertex.round], node);
    Node& added = nodes[node];
    added.vertex = vertex;
    added.piece = piece;
    added.run = run;
    added.reach = reach;
    added.defect = node == owner + 1;
    added.next = nodes[piece].next;
    nodes[piece].next = node == piece ? 0 : node;
  };
  for (uint32_t round = 0; round < first_defects_.rounds(); round++) {
    for (const DetectorIndex detector : first_defects_[round])
      add({known.begin + round, detector}, node, growth.reach[node]);
  }
  for (const Growth::Reached& at : growth.reached) {
    add({known.begin + at.vertex.round, at.vertex.detector}, at.owner, at.reach);
  }
  for (const uint32_t defect : growth.unfinished) {
    nodes_[defect + 1].unfinished = true;
    unfinished_.push_back(defect + 1);
  }
}

NodeId Patchwork::find_first_defect(SlabVertex vertex) const {
  if (!box_.known_rounds().contains(vertex.round)) return 0;
  const std::span<const DetectorIndex> round = first_defects_[vertex.round - box_.known_rounds().begin];
  const auto found = std::ranges::lower_bound(round, vertex.detector);
  if (found == round.end() || *found != vertex.detector) return 0;
  return 1 + (&*found - first_defects_.all_items().data());
}

void Patchwork::keep_first_edges() {
  const Scratch& run = scratch();
  edges_.reserve(run.edges.size() + run.edges.size() / 4);
  edges_.resize(run.edges.size());
  size_t kept = 0;
  for (size_t e = 0; e < run.edges.size(); e++) {
    const NodeId piece = run.growth.cluster[run.growth.edge_owner[e]] + 1;
    const SlabEdge edge{box_.known_rounds().begin + run.edges[e].round, run.edges[e].edge};
    edges_[kept] = {edge, piece, run_};
    bool own = (run.meets[piece] & box_.self()) != 0;
    if (own & (run.meets[piece] != box_.self())) own = box_.owns(box_.graph().lower_end(edge));
    kept += own;
  }
  edges_.resize(kept);
  edges_when_pruned_ = kept;
}

}  // namespace seamgrid
