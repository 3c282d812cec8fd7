#include "grid/lock_step/peeling.h"

namespace seamgrid {
namespace {

struct LeafItem {
  uint64_t edge;
  uint64_t odd;
};

}  // namespace

Peeling::Peeling(const Box& box, const Region& region, PassResult& result)
    : box_(box), region_(region), result_(result), stems_(region.nodes.size()) {
  for (uint32_t place = 0; place < region.edges.size(); place++) {
    const FilledEdge& edge = region.edges[place];
    if (!edge.in_forest) continue;
    if (region.is_cut(edge)) cut_edges_[edge.turn.edge] = place;
    for (const NodeIndex end : {edge.near, edge.far}) {
      stems_[end].degree++;
      stems_[end].edges ^= place;
    }
  }
  for (NodeIndex node = 0; node < region.nodes.size(); node++) {
    stems_[node].odd = region.nodes[node].defect;
    if (stems_[node].degree == 1) leaves_.push_back(node);
  }
}

void Peeling::peel(uint32_t place, bool odd) {
  const FilledEdge& edge = region_.edges[place];
  for (const NodeIndex end : {edge.near, edge.far}) {
    stems_[end].edges ^= place;
    stems_[end].odd ^= odd;
    if (--stems_[end].degree == 1) leaves_.push_back(end);
  }
  if (odd && edge.edge.round != Arc::kBeforeSlab && box_.owns(box_.graph().lower_end(edge.edge))) {
    result_.edges.push_back(edge.edge);
  }
}

void Peeling::receive(BoxIndex /*from*/, MessageReader message) {
  while (!message.at_end()) {
    const auto item = message.get<LeafItem>();
    // The last edge of a tree may be peeled from both ends at once.
    if (const auto edge = cut_edges_.extract(item.edge)) peel(edge.mapped(), item.odd != 0);
  }
}

bool Peeling::work(Kernel& /*kernel*/, Mail& mail) {
  while (!leaves_.empty()) {
    const NodeIndex leaf = leaves_.back();
    leaves_.pop_back();
    const Stem stem = stems_[leaf];
    if (leaf == kBoundaryNode || region_.nodes[leaf].owner != region_.box || stem.degree != 1) continue;
    const FilledEdge& edge = region_.edges[stem.edges];
    if (cut_edges_.erase(edge.turn.edge) != 0)
      put(mail[region_.far_owner(edge)], LeafItem{edge.turn.edge, stem.odd});
    peel(stem.edges, stem.odd);
  }
  return false;
}

}  // namespace seamgrid
