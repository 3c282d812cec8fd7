#pragma once

#include <algorithm>
#include <utility>

#include "base/clock.h"
#include "catalog/move_plans.h"

namespace seamgrid {

/// Finds the streams of one replica that stand still only because they move.
class StuckMoves {
 public:
  explicit StuckMoves(NodeId self) : self_(self) {}

  /// Call it often. A node counts as down once it has been so for a whole period.
  std::vector<StreamRecord> review(const Catalog& catalog, const std::set<NodeId>& down, Time now) {
    std::erase_if(long_down_, [&](NodeId node) { return !down.contains(node); });
    if (now < next_review_) return {};
    next_review_ = now + kPeriod;
    const std::set<NodeId> gone = std::exchange(long_down_, down);
    if (gone.empty()) return {};
    std::vector<StreamRecord> stuck;
    for (const auto& [id, stream] : catalog.streams) {
      if (std::ranges::count(stream.replicas, self_) != 0 && is_stopped_by_move(stream, gone))
        stuck.push_back(stream);
    }
    return stuck;
  }

 private:
  static constexpr Duration kPeriod = std::chrono::seconds(3);

  const NodeId self_;
  std::set<NodeId> long_down_;
  Time next_review_;
};

}  // namespace seamgrid
