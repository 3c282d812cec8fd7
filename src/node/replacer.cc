#include "node/replacer.h"

#include <algorithm>

#include "catalog/cells.h"

namespace seamgrid {

std::vector<ReplaceReplica> Replacer::review(const IndexedCatalog& catalog, const FailureDetector& detector,
                                             Time now) {
  candidates_.clear();
  const auto is_dead = [&](NodeId node) { return detector.is_dead(node, dead_after_, now); };
  const auto is_lively = [&](NodeId node) { return node == self_ || detector.is_lively(node, now); };
  const auto needs_replacing = [&](const auto& member) {
    return is_dead(member.first) && catalog.counts().held_by(member.first) != 0;
  };
  if (replicas_ == 0 || std::ranges::none_of(catalog->members, needs_replacing)) return {};

  std::vector<const StreamRecord*> waiting;
  size_t moving = 0;
  for (const auto& [id, stream] : catalog->streams) {
    const std::vector<NodeId>& nodes = stream.replicas;
    const auto acts_first = [&](NodeId node) { return node < self_ && is_lively(node); };
    if (std::ranges::count(nodes, self_) == 0 || std::ranges::none_of(nodes, is_dead) ||
        std::ranges::any_of(nodes, acts_first) ||
        2 * size_t(std::ranges::count_if(nodes, is_lively)) <= nodes.size())
      continue;
    if (candidates_.empty()) find_candidates(*catalog, *std::ranges::find_if(nodes, is_dead), detector, now);
    stream.moving_to.empty() ? waiting.push_back(&stream) : void(moving++);
  }

  const Cells cells(catalog->members, replicas_);
  std::vector<ReplaceReplica> moves;
  for (const StreamRecord* const stream : waiting) {
    if (moving + moves.size() >= kMostMoves) break;
    const NodeId dead = *std::ranges::find_if(stream->replicas, is_dead);
    std::vector<NodeId> spares = candidates_;
    std::erase_if(spares, [&](NodeId node) { return stream->is_on(node) || !is_lively(node); });
    if (spares.empty()) continue;
    const NodeId spare = std::ranges::min(spares, {}, [&](NodeId node) {
      return std::pair(
          cells.index_of(node) != cells.index_of(dead),
          catalog.counts().held_by(node) + std::ranges::count(moves, node, &ReplaceReplica::spare));
    });
    moves.push_back({stream->id, stream->placement, dead, spare});
  }
  return moves;
}

/// The dead node's cell, and the following ones until they have more nodes than a stream.
void Replacer::find_candidates(const Catalog& catalog, NodeId dead, const FailureDetector& detector,
                               Time now) {
  const Cells cells(catalog.members, replicas_);
  size_t present = 0;
  for (size_t step = 0; step < cells.count() && present <= replicas_; step++) {
    for (const NodeId node : cells[(cells.index_of(dead) + step) % cells.count()]) {
      candidates_.push_back(node);
      present += detector.is_absent(node, now) ? 0 : 1;
    }
  }
}

}  // namespace seamgrid
