#pragma once

#include <map>
#include <utility>
#include <vector>

#include "model/model.h"

namespace seamgrid {

/// Follows paths of nearly free edges through time. They run within rounds too, since a round may hold
/// several of a circuit's.
class FreePaths {
 public:
  /// An edge to the next round adds 1 to a path's length, and so much more if it meets one within its round.
  /// It goes on from the given `ends`.
  explicit FreePaths(uint32_t for_meeting, std::map<DetectorIndex, uint32_t> ends = {})
      : for_meeting_(for_meeting), ending_at_(std::move(ends)) {}

  /// An edge of the present round.
  void add(const Edge& edge);
  /// Returns the length of the longest path that goes on to the next round.
  uint32_t end_round(const RoundKind& kind);
  /// By detector of the present round: the length of the longest path that reaches it.
  const std::map<DetectorIndex, uint32_t>& ends() const { return ending_at_; }

 private:
  const uint32_t for_meeting_;
  std::vector<std::pair<DetectorIndex, DetectorIndex>> within_;
  std::vector<std::pair<DetectorIndex, DetectorIndex>> onwards_;
  std::map<DetectorIndex, uint32_t> ending_at_;
};

}  // namespace seamgrid
