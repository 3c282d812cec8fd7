#pragma once

#include <optional>
#include <span>
#include <vector>

#include "decode/kernel.h"
#include "decode/syndrome_hash/hash.h"

namespace seamgrid {

/// Predicts the observables of small shots that are one window each. Their rounds are mostly empty, and would
/// cost more than their defects, so it takes each shot as one round. It checks each correction, as
/// `SegmentSteps` does.
class FlatShots {
 public:
  /// Whether the model's shots of this length are such.
  static bool suit(const KernelModel& model, Round shot_length);

  /// `model` must outlive it.
  FlatShots(const KernelModel& model, Round shot_length);

  Round shot_length() const { return first_detectors_.size(); }

  /// Whole shots, as lists for `predict`. They last until the next call. Nothing if the model lacks a
  /// detector.
  std::optional<RoundsView> flatten(RoundsView shots);

  /// `shots` has a list for each, of its detectors' numbers in the shot. It replaces their `observables`.
  /// Returns false if any needs the last resort or has no correction.
  bool predict(Kernel& kernel, Rule rule, RoundsView shots, std::span<uint64_t> observables);

 private:
  const KernelModel& model_;
  Blob tables_;
  std::vector<uint32_t> first_detectors_;  ///< By round.
  std::vector<uint32_t> round_detectors_;
  /// By the shot's edge. They come from the model alone.
  std::vector<uint32_t> ends_;
  std::vector<uint32_t> observable_sets_;

  RoundLists flat_;
  RoundLists edges_;
  std::vector<uint32_t> zeros_;
  syndrome_hash::Scratch scratch_;
};

}  // namespace seamgrid
