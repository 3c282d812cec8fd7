#include "node/replacer.h"

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "catalog/placement_policy.h"

namespace seamgrid {

struct Replacer::Review {
  const Replacer& replacer;
  const IndexedCatalog& catalog;
  const FailureDetector& detector;
  const Time now;
  const Cells& cells = replacer.cells_;
  const size_t home = cells.index_of(replacer.self_);
  std::vector<ReplaceReplica> moves;

  bool is_dead(NodeId node) const { return detector.is_dead(node, replacer.dead_after_, now); }
  bool is_lively(NodeId node) const { return node == replacer.self_ || detector.is_lively(node, now); }

  std::optional<NodeId> dead_one(const std::vector<NodeId>& nodes) const {
    const auto found = std::ranges::find_if(nodes, [&](NodeId node) { return is_dead(node); });
    return found != nodes.end() ? std::optional(*found) : std::nullopt;
  }

  /// So a move doesn't wait for its newcomer.
  bool can_spare(const StreamRecord& stream, std::optional<NodeId> leaving) const {
    const auto stays = [&](NodeId node) { return node != leaving && is_lively(node); };
    return 2 * size_t(std::ranges::count_if(stream.replicas, stays)) > stream.replicas.size();
  }

  /// Streams are spread evenly by their first replica, so all nodes share the work.
  bool acts_for(const StreamRecord& stream) const {
    auto lively = stream.replicas | std::views::filter([&](NodeId node) { return is_lively(node); });
    SG_CHECK(!lively.empty());  // This node is one.
    return lively.front() == replacer.self_ && can_spare(stream, std::nullopt);
  }

  void consider(const StreamRecord& stream) {
    const std::optional<NodeId> dead = dead_one(stream.replicas);
    // Of two that share a rack, the later leaves. So the stream ends up in its first replica's cell.
    std::vector<NodeId> by_claim = stream.replicas;
    std::ranges::stable_sort(
        by_claim, {}, [&](NodeId node) { return std::pair(!is_lively(node), cells.distance(home, node)); });
    std::optional<std::tuple<Crowding, size_t, size_t>> best;
    ReplaceReplica move{.stream = stream.id, .placement = stream.placement, .is_dead = dead.has_value()};
    for (const NodeId spare : replacer.candidates_) {
      if (stream.is_on(spare) || !is_lively(spare)) continue;
      const std::optional<NodeId> leaving = dead ? dead : cells.topology().displaced_by(spare, by_claim);
      if (!leaving || !can_spare(stream, leaving)) continue;
      const std::tuple rank(
          cells.topology().of(swapped(stream.replicas, *leaving, spare)), cells.distance(home, spare),
          catalog.counts().held_by(spare) + size_t(std::ranges::count(moves, spare, &ReplaceReplica::spare)));
      if (!best || rank < *best) std::tie(best, move.leaving, move.spare) = std::tie(rank, *leaving, spare);
    }
    if (best) moves.push_back(move);
  }
};

void Replacer::follow(const Catalog& catalog, const std::vector<StreamId>& changed) {
  if (replicas_ == 0) return;
  if (catalog.members != members_) {
    members_ = catalog.members;
    cells_ = Cells(catalog, replicas_);
    least_crowding_.clear();
    for (const StreamId id : std::set(own_)) classify(catalog, id);
  }
  for (const StreamId id : changed) classify(catalog, id);
}

void Replacer::classify(const Catalog& catalog, StreamId id) {
  own_.erase(id);
  crowded_.erase(id);
  const StreamRecord* const stream = catalog.stream(id);
  if (stream == nullptr || std::ranges::count(stream->replicas, self_) == 0) return;
  own_.insert(id);
  // One from before `replicas` changed keeps its own number of copies.
  if (cells_.topology().of(stream->replicas) > least_crowding(stream->replicas.size())) crowded_.insert(id);
}

Crowding Replacer::least_crowding(size_t copies) {
  const auto [known, is_new] = least_crowding_.try_emplace(copies);
  if (!is_new) return known->second;
  std::vector<NodeId> working;
  for (const auto& [id, member] : members_) {
    if (!member.draining) working.push_back(id);
  }
  return known->second = cells_.topology().least(working, copies);
}

std::vector<ReplaceReplica> Replacer::review(const IndexedCatalog& catalog, const FailureDetector& detector,
                                             Time now) {
  candidates_.clear();
  Review review{*this, catalog, detector, now};
  const bool any_dead =
      std::ranges::any_of(members_ | std::views::keys, [&](NodeId node) { return review.is_dead(node); });
  std::vector<const StreamRecord*> waiting;
  size_t moving = 0;
  for (const StreamId id : any_dead ? own_ : crowded_) {
    const StreamRecord* const stream = catalog->stream(id);
    SG_CHECK(stream != nullptr);
    if ((!crowded_.contains(id) && !review.dead_one(stream->replicas)) || !review.acts_for(*stream)) continue;
    stream->moving_to.empty() ? waiting.push_back(stream) : void(moving++);
  }
  if (waiting.empty() && moving == 0) return {};

  size_t copies = replicas_;
  for (const StreamRecord* const stream : waiting) copies = std::max(copies, stream->replicas.size());
  find_candidates(copies, detector, now);
  std::ranges::stable_partition(
      waiting, [&](const StreamRecord* stream) { return review.dead_one(stream->replicas).has_value(); });
  std::set<std::vector<NodeId>> hopeless;  // While a rack is away, many streams are alike in that.
  for (const StreamRecord* const stream : waiting) {
    const size_t before = review.moves.size();
    if (moving + before >= PlacementPolicy::kMostMoves) break;
    if (hopeless.contains(stream->replicas)) continue;
    review.consider(*stream);
    if (review.moves.size() == before) hopeless.insert(stream->replicas);
  }
  return std::move(review.moves);
}

/// This node's cell, and those that stand in for it, until they have more nodes than `copies`. Of the further
/// cells, only the nodes that let a stream spread more.
void Replacer::find_candidates(size_t copies, const FailureDetector& detector, Time now) {
  const Topology& topology = cells_.topology();
  const size_t home = cells_.index_of(self_);
  const size_t least_distance = topology.is_flat() ? 0 : 1;
  std::vector<NodeId> present;
  const auto add = [&](NodeId node) {
    candidates_.push_back(node);
    if (!detector.is_absent(node, now)) present.push_back(node);
  };
  for (size_t step = 0; step < cells_.count(); step++) {
    const std::vector<NodeId>& cell = cells_[(home + step) % cells_.count()];
    if (present.size() <= copies || cells_.distance(home, cell.front()) <= least_distance) {
      std::ranges::for_each(cell, add);
      continue;
    }
    for (const NodeId node : cell) {
      const Crowding reached = topology.least(present, copies);
      if (reached <= least_crowding(copies)) return;
      std::vector<NodeId> with_it = present;
      with_it.push_back(node);
      if (topology.least(std::move(with_it), copies) < reached) add(node);
    }
  }
}

}  // namespace seamgrid
