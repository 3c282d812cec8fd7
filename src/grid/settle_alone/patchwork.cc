#include "grid/settle_alone/patchwork.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace seamgrid {

Patchwork::Scratch& Patchwork::scratch() {
  thread_local Scratch scratch;
  return scratch;
}

Patchwork::Patchwork(const PassInput& input, PassResult& result, uint32_t tick_limit)
    : box_(input.box),
      first_defects_(input.defects),
      result_(result),
      weights_(box_.graph()),
      node_at_(box_.graph().slab().rounds()),
      unindexed_(box_.graph().slab().rounds()),
      tick_limit_(tick_limit) {
  for (const LoweredEdge& edge : input.lowered) weights_.lower(edge.edge, edge.weight);
}

void Patchwork::index_round(uint32_t round) {
  const NodeId first = std::exchange(unindexed_[round], 0);
  size_t count = 0;
  for (NodeId node = first; node != 0; node = next_unindexed_[node]) count++;
  node_at_.reserve(round, count);
  for (NodeId node = first; node != 0; node = next_unindexed_[node]) node_at_.set(nodes_[node].vertex, node);
}

NodeId Patchwork::node_for(SlabVertex vertex) {
  if (const NodeId known = find(vertex)) return known;
  node_at_.set(vertex, nodes_.size());
  nodes_.emplace_back().vertex = vertex;
  return nodes_.size() - 1;
}

void Patchwork::join_piece(NodeId node, NodeId piece, uint32_t reach) {
  Node& member = nodes_[node];
  member.piece = piece;
  member.run = run_;
  member.reach = reach;
  member.next = node == piece ? 0 : std::exchange(nodes_[piece].next, node);
}

NodeId Patchwork::merge(NodeId a, NodeId b) {
  if (a == b) return a;
  // Finds the smaller in as many steps as it has nodes, and moves it into the other.
  NodeId in_b = b;
  for (NodeId in_a = a; in_a != 0 && in_b != 0; in_a = nodes_[in_a].next) in_b = nodes_[in_b].next;
  if (in_b != 0) std::swap(a, b);
  NodeId last = b;
  for (NodeId node = b; node != 0; node = nodes_[node].next) {
    nodes_[node].piece = a;
    last = node;
  }
  nodes_[last].next = std::exchange(nodes_[a].next, b);
  nodes_[b].doomed = nodes_[b].unfinished = false;
  return a;
}

void Patchwork::doom(NodeId node) {
  const NodeId piece = nodes_[node].piece;
  if (piece != 0 && !std::exchange(nodes_[piece].doomed, true)) doomed_.push_back(piece);
}

void Patchwork::add_defects(std::span<const SlabVertex> defects, std::vector<NodeId>& nodes) {
  bool is_news = false;
  for (const SlabVertex vertex : defects) {
    const NodeId known = find_first_defect(vertex);
    const NodeId node = nodes.emplace_back(known != 0 ? known : node_for(vertex));
    is_news |= !std::exchange(nodes_[node].defect, true);
    if (nodes_[node].piece == 0) join_piece(node, node, 0);
  }
  if (!is_news) return;
  NodeId piece = nodes_[nodes.back()].piece;
  for (const NodeId node : std::span(nodes).last(defects.size())) piece = merge(piece, nodes_[node].piece);
  doom(piece);
}

LoweredWeights::Change Patchwork::lower(SlabEdge edge, Weight weight) {
  const LoweredWeights::Change change = weights_.lower(edge, weight);
  if (!change.lowered) return change;
  for (const SlabVertex end : {box_.graph().lower_end(edge), box_.graph().upper_end(edge)}) {
    const NodeId node = find(end);
    if (std::exchange(nodes_[node].reach, 0) != 0) doom(node);
  }
  return change;
}

void Patchwork::raise_tick_limit(uint32_t tick_limit) {
  tick_limit_ = tick_limit;
  for (const NodeId piece : std::exchange(unfinished_, {})) {
    if (nodes_[piece].unfinished) doom(piece);
  }
}

std::vector<NodeId> Patchwork::take_apart_doomed() {
  RoundLists& lists = scratch().defects;
  lists.starts.assign(box_.graph().slab().rounds() + 1, 0);
  std::vector<NodeId> defects;
  for (const NodeId piece : std::exchange(doomed_, {})) {
    if (!is_piece(piece)) continue;
    nodes_[piece].doomed = nodes_[piece].unfinished = false;
    for (NodeId node = piece; node != 0; node = nodes_[node].next) {
      nodes_[node].piece = 0;
      nodes_[node].run = run_;
      if (!nodes_[node].defect) continue;
      defects.push_back(node);
      lists.starts[nodes_[node].vertex.round]++;
    }
  }

  std::partial_sum(lists.starts.begin(), lists.starts.end(), lists.starts.begin());
  std::vector<uint64_t> keys(defects.size());
  for (const NodeId node : defects) {
    const auto [round, detector] = nodes_[node].vertex;
    keys[--lists.starts[round]] = uint64_t{detector} << 32 | node;
  }
  for (size_t round = 0; round < lists.rounds(); round++) {
    std::sort(keys.begin() + lists.starts[round], keys.begin() + lists.starts[round + 1]);
  }
  lists.items.resize(keys.size());
  for (size_t i = 0; i < keys.size(); i++) {
    lists.items[i] = keys[i] >> 32;
    defects[i] = static_cast<NodeId>(keys[i]);
  }
  return defects;
}

bool Patchwork::doom_touched(SlabVertex vertex, uint32_t reach) {
  bool touches = false;
  const auto touch = [&](NodeId node) {
    doom(node);
    touches = true;
  };
  const NodeId node = find(vertex);
  if (nodes_[node].piece != 0) touch(node);
  const bool was_here = nodes_[node].piece == 0 && nodes_[node].run == run_;
  if (reach <= (was_here ? nodes_[node].reach : 0)) return touches;
  box_.graph().for_each_arc(vertex, [&](const Arc& arc) {
    const NodeId far = find(arc.far);
    if (nodes_[far].piece != 0 && reach + nodes_[far].reach >= weights_.weight(vertex, arc)) touch(far);
  });
  return touches;
}

size_t Patchwork::regrow(Kernel& kernel, std::vector<NodeId>& made) {
  Scratch& run = scratch();
  const Growth& growth = run.growth;
  const std::vector<NodeId> grown = take_apart_doomed();
  kernel.grow(box_.model(), box_.graph().slab(), run.defects, weights_.all(), run.edges, run.growth,
              {tick_limit_});
  result_.defects_grown += grown.size();

  const auto for_each_vertex = [&](auto visit) {
    for (size_t d = 0; d < grown.size(); d++)
      visit(nodes_[grown[d]].vertex, growth.cluster[d], growth.reach[d]);
    for (const Growth::Reached& at : growth.reached) visit(at.vertex, growth.cluster[at.owner], at.reach);
  };
  std::vector<bool> touches(grown.size());
  for_each_vertex([&](SlabVertex vertex, uint32_t cluster, uint32_t reach) {
    if (doom_touched(vertex, reach)) touches[cluster] = true;
  });
  for_each_vertex([&](SlabVertex vertex, uint32_t cluster, uint32_t reach) {
    const NodeId node = node_for(vertex);
    if (nodes_[node].piece == 0) join_piece(node, grown[cluster], reach);
  });
  for (size_t d = 0; d < grown.size(); d++) {
    if (growth.cluster[d] == d) touches[d] ? doom(grown[d]) : made.push_back(grown[d]);
  }
  for (const uint32_t cluster : growth.unfinished) {
    nodes_[grown[cluster]].unfinished = true;
    unfinished_.push_back(grown[cluster]);
  }
  for (size_t e = 0; e < run.edges.size(); e++) {
    const uint32_t cluster = growth.cluster[growth.edge_owner[e]];
    if (touches[cluster] || !box_.owns(box_.graph().lower_end(run.edges[e]))) continue;
    edges_.push_back({run.edges[e], grown[cluster], run_});
  }
  if (edges_.size() > 2 * edges_when_pruned_) {
    std::erase_if(edges_, [&](const OwnEdge& edge) { return !is_current(edge); });
    edges_when_pruned_ = edges_.size();
  }
  run_++;
  return grown.size() + growth.reached.size();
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
  result_.edges.resize(edges_.size());
  size_t count = 0;
  for (const OwnEdge& edge : edges_) {
    result_.edges[count] = edge.edge;
    count += is_current(edge);
  }
  result_.edges.resize(count);
}

}  // namespace seamgrid
