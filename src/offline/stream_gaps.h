#pragma once

#include "decode/gap_decoder.h"
#include "offline/shot_tracker.h"

namespace seamgrid {

/// Finds the gaps of a stream's shots from their corrections, on the consumer's own thread. So they cost the
/// cluster nothing.
class StreamGaps {
 public:
  /// `rule` is the stream's.
  StreamGaps(const Model& model, Rule rule) : kernel_model_(model), rule_(rule) { check_model(model); }
  /// Throws `Error` if the stream's rounds have weights of their own, which no correction shows.
  static void check_model(const Model& model);

  /// Takes each of a `ShotTracker`'s parts, and returns the gap of each observable if it completes a shot.
  /// There are none for a shot that failed or was sealed, or that began before the first part. Throws as
  /// `check_has_gaps` does.
  std::optional<std::vector<Gap>> add(const ShotPart& part);

 private:
  KernelModel kernel_model_;
  Rule rule_;
  std::optional<GapDecoder> decoder_;  ///< For the length of the latest shot.
  RoundLists edges_;                   ///< Of the shot under way.
};

}  // namespace seamgrid
