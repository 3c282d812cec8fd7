#include "model/free_paths.h"

#include <algorithm>

#include "base/disjoint_sets.h"

namespace seamgrid {

void FreePaths::add(const Edge& edge) {
  if (edge.far == Far::kSameRound) within_.emplace_back(+edge.from, +edge.to);
  if (edge.far == Far::kNextRound) onwards_.emplace_back(+edge.from, +edge.to);
}

uint32_t FreePaths::end_round(const RoundKind& kind) {
  std::map<DetectorIndex, uint32_t> before = std::exchange(ending_at_, {});
  if (!within_.empty() && !onwards_.empty()) {
    DisjointSets joined(kind.detectors);
    for (const auto& [from, to] : within_) joined.join(from, to);
    std::map<DetectorIndex, uint32_t> by_root;
    for (const auto& [from, to] : within_) {
      uint32_t& most = by_root[joined.root(from)];
      most = std::max({most, before[from], before[to]});
    }
    for (const auto& [from, to] : within_)
      before[from] = before[to] = by_root[joined.root(from)] + for_meeting_;
  }
  uint32_t longest = 0;
  for (const auto& [from, to] : onwards_) {
    uint32_t& length = ending_at_[to];
    length = std::max(length, before[from] + 1);
    longest = std::max(longest, length);
  }
  within_.clear();
  onwards_.clear();
  return longest;
}

}  // namespace seamgrid
