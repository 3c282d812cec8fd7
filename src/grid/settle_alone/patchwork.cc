#include "grid/settle_alone/patchwork.h"

#include <algorithm>
#include <utility>

namespace seamgrid {
namespace {

/// What one run of the kernel reads and writes. Nothing in it outlasts a call of the patchwork.
struct Scratch {
  RoundLists defects;
  std::vector<SlabEdge> edges;
  Growth growth;
  std::vector<BoxMask> meets;
  std::vector<uint8_t> clashes;
};

Scratch& scratch() {
  thread_local Scratch scratch;
  return scratch;
}

}  // namespace

Patchwork::Patchwork(const Box& box, std::span<const LoweredEdge> lowered, PassResult& result)
    : box_(box), result_(result), weights_(box.graph()), node_at_(box.graph()) {
  for (const LoweredEdge& edge : lowered) weights_.lower(edge.edge, edge.weight);
}

NodeId Patchwork::node_for(SlabVertex vertex) {
  if (const NodeId known = node_at_[vertex]) return known;
  node_at_.set(vertex, nodes_.size());
  nodes_.push_back({vertex});
  return nodes_.size() - 1;
}

void Patchwork::join_piece(NodeId node, NodeId piece, uint32_t reach) {
  Node& member = nodes_[node];
  member.piece = piece;
  member.run = run_;
  member.reach = reach;
  member.next = 0;
  if (node != piece) member.next = std::exchange(nodes_[piece].next, node);
}

std::vector<NodeId> Patchwork::grow_first(Kernel& kernel, RoundsView defects, uint32_t tick_limit) {
  auto& [unused, edges, growth, meets, clashes] = scratch();
  tick_limit_ = tick_limit;
  const RoundRange rounds = box_.input_rounds();
  Slab slab = box_.graph().slab();
  const bool ends_early = rounds.end < slab.rounds();
  slab.end = slab.begin + rounds.end;
  slab.begin += rounds.begin;
  std::vector<LoweredEdge> lowered;
  for (const LoweredEdge& edge : weights_.all()) {
    if (rounds.contains(edge.edge.round))
      lowered.push_back({{edge.edge.round - rounds.begin, edge.edge.edge}, edge.weight});
  }
  kernel.grow(box_.model(), slab, defects, lowered, edges, growth, {tick_limit, box_.tables().fence});
  result_.defects_grown += growth.cluster.size();

  // Node n is defect n - 1.
  constexpr BoxMask kRanOut = BoxMask{1} << 63;
  const uint32_t first_rim = rounds.begin > 0 ? rounds.begin : UINT32_MAX;
  const uint32_t last_rim = ends_early ? rounds.end - 1 : UINT32_MAX;
  meets.assign(growth.cluster.size() + 1, 0);
  nodes_.reserve((growth.cluster.size() + growth.reached.size()) * 5 / 4 + 1);
  const auto add = [&](SlabVertex vertex, uint32_t owner, uint32_t reach) {
    const NodeId piece = growth.cluster[owner] + 1;
    const NodeId node = nodes_.size();
    node_at_.set(vertex, node);
    nodes_.push_back({.vertex = vertex, .defect = node == owner + 1});
    join_piece(node, piece, reach);
    const bool ran_out = box_.tables().in_halo[box_.site(vertex)] == 0 ||
                         ((vertex.round == first_rim || vertex.round == last_rim) && reach > 0);
    meets[piece] |= box_.meets(vertex) | (ran_out ? kRanOut : 0);
  };
  for (uint32_t round = 0, defect = 0; round < defects.rounds(); round++) {
    for (const DetectorIndex detector : defects[round]) {
      add({rounds.begin + round, detector}, defect, growth.reach[defect]);
      defect++;
    }
  }
  for (const Growth::Reached& reached : growth.reached) {
    add({rounds.begin + reached.vertex.round, reached.vertex.detector}, reached.owner, reached.reach);
  }
  for (const uint32_t defect : growth.unfinished) {
    nodes_[defect + 1].unfinished = true;
    unfinished_.push_back(defect + 1);
  }
  edges_.reserve(edges.size() * 5 / 4);
  for (size_t e = 0; e < edges.size(); e++) {
    edges_.push_back(
        {{rounds.begin + edges[e].round, edges[e].edge}, growth.cluster[growth.edge_owner[e]] + 1, run_});
  }
  edges_when_pruned_ = edges_.size();
  run_++;

  std::vector<NodeId> on_border;
  for (NodeId piece = 1; piece < meets.size(); piece++) {
    if ((meets[piece] & ~box_.self()) == 0) continue;
    if ((meets[piece] & box_.self()) != 0) {
      on_border.push_back(piece);
      if ((meets[piece] & kRanOut) != 0) doom(piece);
    } else if ((meets[piece] & kRanOut) != 0) {
      nodes_[piece].unfinished = false;
      for (NodeId node = piece; node != 0; node = nodes_[node].next) {
        nodes_[node].piece = 0;
        nodes_[node].defect = false;
      }
    }
  }
  return on_border;
}

NodeId Patchwork::add_defect(SlabVertex vertex) {
  const NodeId node = node_for(vertex);
  if (std::exchange(nodes_[node].defect, true)) return node;
  if (nodes_[node].piece == 0) loose_.push_back(node);
  doom(node);
  return node;
}

LoweredWeights::Change Patchwork::lower(SlabEdge edge, Weight weight) {
  const LoweredWeights::Change change = weights_.lower(edge, weight);
  if (!change.lowered) return change;
  for (const SlabVertex end : {box_.graph().lower_end(edge), box_.graph().upper_end(edge)}) {
    const NodeId node = node_at_[end];
    if (nodes_[node].reach == 0) continue;
    doom(node);
    nodes_[node].reach = 0;
  }
  return change;
}

void Patchwork::doom(NodeId node) {
  const NodeId piece = nodes_[node].piece;
  if (piece != 0 && !std::exchange(nodes_[piece].doomed, true)) doomed_.push_back(piece);
}

void Patchwork::raise_tick_limit(uint32_t tick_limit) {
  tick_limit_ = tick_limit;
  for (const NodeId piece : std::exchange(unfinished_, {})) {
    if (nodes_[piece].unfinished) doom(piece);
  }
}

void Patchwork::take_apart_doomed() {
  for (const NodeId piece : doomed_) {
    nodes_[piece].doomed = nodes_[piece].unfinished = false;
    for (NodeId node = piece; node != 0; node = nodes_[node].next) {
      nodes_[node].piece = 0;
      nodes_[node].run = run_;
      if (nodes_[node].defect) loose_.push_back(node);
    }
  }
  doomed_.clear();
}

bool Patchwork::doom_touched(SlabVertex vertex, uint32_t reach) {
  bool touches = false;
  const auto touch = [&](NodeId node) {
    doom(node);
    touches = true;
  };
  const NodeId node = node_at_[vertex];
  if (nodes_[node].piece != 0) touch(node);
  const bool known = nodes_[node].piece == 0 && nodes_[node].run == run_;
  if (reach <= (known ? nodes_[node].reach : 0)) return touches;
  box_.graph().for_each_arc(vertex, [&](const Arc& arc) {
    const NodeId far = node_at_[arc.far];
    if (far != 0 && nodes_[far].piece != 0 && reach + nodes_[far].reach >= weights_.weight(vertex, arc))
      touch(far);
  });
  return touches;
}

void Patchwork::regrow(Kernel& kernel, std::vector<NodeId>& made) {
  auto& [defects, edges, growth, meets, clashes] = scratch();
  take_apart_doomed();
  std::vector<NodeId> grown = std::exchange(loose_, {});
  std::ranges::sort(grown, {}, [&](NodeId node) { return nodes_[node].vertex; });
  defects.clear();
  for (const NodeId node : grown) {
    while (defects.rounds() < nodes_[node].vertex.round) defects.end_round();
    defects.items.push_back(nodes_[node].vertex.detector);
  }
  while (defects.rounds() < box_.graph().slab().rounds()) defects.end_round();
  kernel.grow(box_.model(), box_.graph().slab(), defects, weights_.all(), edges, growth, {tick_limit_});
  result_.defects_grown += grown.size();

  const auto for_each_vertex = [&](auto visit) {
    const Growth& all = scratch().growth;
    for (size_t d = 0; d < grown.size(); d++) visit(nodes_[grown[d]].vertex, all.cluster[d], all.reach[d]);
    for (const Growth::Reached& at : all.reached) visit(at.vertex, all.cluster[at.owner], at.reach);
  };
  std::vector<uint8_t>& clash = clashes;
  clash.assign(grown.size(), 0);
  for_each_vertex([&](SlabVertex vertex, uint32_t cluster, uint32_t reach) {
    clash[cluster] |= doom_touched(vertex, reach);
  });

  // The pieces that clash go into the next run, with all that they touch.
  for_each_vertex([&](SlabVertex vertex, uint32_t cluster, uint32_t reach) {
    const NodeId node = node_for(vertex);
    if (clash[cluster] == 0) return join_piece(node, grown[cluster], reach);
    if (nodes_[node].piece != 0) return;
    nodes_[node].run = run_ + 1;
    nodes_[node].reach = reach;
    if (nodes_[node].defect) loose_.push_back(node);
  });
  for (size_t d = 0; d < grown.size(); d++) {
    if (growth.cluster[d] == d && clash[d] == 0) made.push_back(grown[d]);
  }
  for (const uint32_t cluster : growth.unfinished) {
    if (clash[cluster] != 0) continue;
    nodes_[grown[cluster]].unfinished = true;
    unfinished_.push_back(grown[cluster]);
  }
  for (size_t e = 0; e < edges.size(); e++) {
    const uint32_t cluster = growth.cluster[growth.edge_owner[e]];
    if (clash[cluster] == 0) edges_.push_back({edges[e], grown[cluster], run_});
  }
  run_++;
  if (edges_.size() > 2 * edges_when_pruned_) {
    std::erase_if(edges_, [&](const OwnEdge& edge) { return !is_current(edge); });
    edges_when_pruned_ = edges_.size();
  }
}

bool Patchwork::has_unfinished_piece_in_box() const {
  for (const NodeId piece : unfinished_) {
    if (!nodes_[piece].unfinished) continue;
    for (NodeId node = piece; node != 0; node = nodes_[node].next) {
      if (box_.owns(nodes_[node].vertex)) return true;
    }
  }
  return false;
}

void Patchwork::report_edges() {
  result_.edges.reserve(edges_.size());
  for (const OwnEdge& edge : edges_) {
    if (is_current(edge) && box_.owns(box_.graph().lower_end(edge.edge))) result_.edges.push_back(edge.edge);
  }
}

}  // namespace seamgrid
