#pragma once

#include "decode/gap/search.h"
#include "decode/ratios/gaps.h"
#include "decode/segment_steps.h"

namespace seamgrid {

/// Finds the cluster gaps of docs/gap.md, by decoding each shot as one slab. One for each thread.
class GapDecoder {
 public:
  explicit GapDecoder(std::shared_ptr<const GapGraph> graph);
  GapDecoder(const GapDecoder&) = delete;
  GapDecoder& operator=(const GapDecoder&) = delete;

  Round shot_length() const { return graph_.shot_length; }

  /// `ShotDecoder::predict_together`, with a gap for each shot and observable too. It returns false for shots
  /// of several segments and under `ensemble` as well: then predict each alone, and use `find`.
  bool predict(RoundsView shots, std::span<uint64_t> observables, std::span<Gap> gaps);
  /// The gaps of one shot of any length, whose observables have been `predicted` elsewhere.
  void find(RoundsView defects, std::span<const uint64_t> predicted, std::span<Gap> gaps);
  /// The same, from its correction alone, which must have only edges of the model.
  void find_for_correction(RoundsView correction, std::span<Gap> gaps);

 private:
  /// False if any shot needs the last resort or has no correction.
  bool decode_whole(RoundsView shots, std::span<uint64_t> observables, std::span<Gap> gaps);
  /// Into `corrections_`. False if any shot has none.
  bool correct(RoundsView shots);
  /// `decode_whole`, for a model of kRatiosVersion.
  bool decode_by_ratios(RoundsView shots, std::span<uint64_t> observables, std::span<Gap> gaps);
  /// Keeps the cells of a half-pass.
  void observe(const HalfPass& pass, const kernel::State& state);

  const std::shared_ptr<const GapGraph> shared_graph_;
  const GapGraph& graph_ = *shared_graph_;
  const Model& model_;
  const bool has_likely_edges_;
  SegmentSteps steps_;
  size_t finished_passes_ = 0;
  std::array<Bytes, kPartCount> cells_;  ///< Of all the shots. Empty for a part without defects.
  Corrections corrections_;
  RoundLists renumbered_;
  RoundLists result_;
  RoundLists defects_;
  std::vector<uint64_t> whole_;  ///< The observables of a shot that is decoded as one slab.
  std::vector<uint64_t> predicted_;
  std::vector<Gap> quiet_gaps_;  ///< Those of every shot without a result, once there has been one.
  gap::Scratch scratch_;
  std::optional<ratios::GapSearch> search_by_ratios_;  ///< In place of the graph's rows, for kRatiosVersion.
};

}  // namespace seamgrid
