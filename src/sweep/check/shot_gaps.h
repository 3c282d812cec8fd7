#pragma once

#include <mutex>

#include "decode/gap_decoder.h"
#include "noise/sampler.h"
#include "sweep/check/gap_room.h"

namespace seamgrid {

/// A point's `GapGraph`, which the first thread that needs it builds.
class SharedGapGraph {
 public:
  /// Every call has the same arguments. Null while there is a `room`, and that is too full to keep it.
  std::shared_ptr<const GapGraph> kept(const Model& model, Rule rule, Round shot_length, GapRoom* room);
  /// That, or else one for the caller alone.
  std::shared_ptr<const GapGraph> of(const Model& model, Rule rule, Round shot_length, GapRoom* room);

 private:
  std::mutex mutex_;
  GapRoom::Claim claim_;
  std::shared_ptr<const GapGraph> graph_;
};

/// Finds the gaps of a sweep's stream by drawing each shot again, so that it keeps nothing in mid-shot.
class ShotGaps {
 public:
  /// `graph`, `device` and any `room` must outlive this.
  ShotGaps(SharedGapGraph& graph, const SimulatedDevice& device, Rule rule, Round shot_length,
           const NoiseKey& key, GapRoom* room);

  /// The least gap of the shot that starts there, whose `mistakes` are the observables predicted wrongly.
  Gap least_gap(const Position& start, std::span<const uint64_t> mistakes);
  /// Frees what it has no room to keep until the next shots.
  void rest();

 private:
  SharedGapGraph& graph_;
  const SimulatedDevice& device_;
  const Rule rule_;
  const Round shot_length_;
  GapRoom* const room_;
  GapRoom::Claim claim_;
  std::optional<GapDecoder> decoder_;
  const NoiseKey key_;
  NoiseSampler sampler_;
  Sample sample_;
  std::vector<uint64_t> predicted_;
  std::vector<Gap> gaps_;
};

}  // namespace seamgrid
