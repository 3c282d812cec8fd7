#pragma once

#include <mutex>

#include "decode/gap_decoder.h"
#include "noise/generator.h"

namespace seamgrid {

/// A point's `GapGraph`, which the first thread that needs it builds.
class SharedGapGraph {
 public:
  /// Every call has the same arguments.
  std::shared_ptr<const GapGraph> of(const Model& model, Rule rule, Round shot_length);

 private:
  std::once_flag built_;
  std::shared_ptr<const GapGraph> graph_;
};

/// Finds the gaps of a sweep's stream by drawing each shot again, so that it keeps nothing in mid-shot.
class ShotGaps {
 public:
  /// `device` must outlive this.
  ShotGaps(std::shared_ptr<const GapGraph> graph, const Device& device, const NoiseKey& key)
      : decoder_(std::move(graph)), device_(device), key_(key), gaps_(device.model.observable_count()) {}

  /// The least gap of the shot that starts there, whose `mistakes` are the observables predicted wrongly.
  Gap least_gap(const Position& start, std::span<const uint64_t> mistakes);

 private:
  GapDecoder decoder_;
  const Device& device_;
  const NoiseKey key_;
  Generator generator_;
  Sample sample_;
  std::vector<uint64_t> predicted_;
  std::vector<Gap> gaps_;
};

}  // namespace seamgrid
