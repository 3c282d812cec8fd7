#pragma once

#include <deque>

#include "rounds/batch.h"

namespace seamgrid {

/// Gathers a stream's rounds into batches. It cuts within a shot only if the shot is too large for one.
class BatchCutter {
 public:
  explicit BatchCutter(Position start) : open_{.first = start} {}

  /// Where the next round goes.
  Position next() const { return open_.end(); }

  /// `defects` are the next rounds of one shot.
  void add(Round shot_length, RoundsView defects);
  /// Makes a batch of all rounds that are in none yet.
  void cut();

  /// Finished batches, for the caller to take from the front.
  std::deque<RoundBatch>& batches() { return batches_; }

 private:
  bool has_room_for(RoundsView defects) const;

  Extent open_;  ///< Of the rounds in `defects_`.
  RoundLists defects_;
  std::deque<RoundBatch> batches_;
};

}  // namespace seamgrid
