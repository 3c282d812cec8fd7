#pragma once

// Replicas may hold batches that they never got to judge, and a subscription may name any position. These
// checks stand between both and the decoder. They throw `Error`, and take constant time.

#include "rounds/batch.h"

namespace seamgrid {

/// `check_follows`, as far as it can be done: `previous` counts only if `next` starts at its end.
void check_batch(const Model& model, const std::optional<Extent>& previous, const Extent& next);

/// Checks a stream's batches as they are read for the corrections from one position on.
class ReadCheck {
 public:
  ReadCheck(const Model& model, const Position& from);

  /// The first round to read.
  Round first_round() const { return first_needed_.round; }
  /// False for a batch that is wholly before what is needed.
  bool wanted(const Extent& extent);

 private:
  void check_start(const Extent& extent) const;

  const Model& model_;
  const Position from_;
  Position first_needed_;
  std::optional<Extent> previous_;
};

}  // namespace seamgrid
