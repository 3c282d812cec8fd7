#pragma once

#include <deque>
#include <functional>

#include "decode/shot_decoder.h"
#include "noise/sampler.h"
#include "sweep/check/shot_gaps.h"
#include "sweep/workload.h"

namespace seamgrid {

/// The shots of one point of one run, numbered from 0. Each depends on nothing but these and its number.
struct ShotSource {
  std::shared_ptr<const SimulatedDevice> device;
  Rule rule = kDefaultRule;
  Round shot_length = 1;
  NoiseKey key;
  std::shared_ptr<SharedGapGraph> gap_graph;  ///< Null unless the shots are counted by their gaps.
  Postselection postselection;
  std::vector<Rule> rivals;  ///< They decode the same shots.
  Round sealed_off = 0;      ///< The rounds that seals cut from a stream's earlier shots.
  GapRoom* gap_room = nullptr;

  Position start_of(uint64_t shot) const { return {shot * shot_length - sealed_off, shot, 0}; }
};

/// The work that a shot is expected to take, in defects and rounds.
double work_of_shot(const Model& model, Round shot_length);
/// A thread holds one shot's defects and edges, at 4 bytes each.
constexpr double kMostShotWork = 4e6;

struct ShotRange {
  uint64_t first = 0;
  uint64_t shots = 0;
};

/// What became of a range's shots. Those that it doesn't name were predicted rightly.
struct RangeOutcome {
  ShotRange range;
  std::vector<uint64_t> failed;     ///< The shots with logical errors, in order.
  std::vector<uint64_t> mistakes;   ///< For each of those, `observable_words` with those predicted wrongly.
  std::vector<uint64_t> discarded;  ///< The shots that were postselected or unexplained, in order.
  uint64_t defects = 0;
  std::vector<Gap> least_gaps;  ///< By shot, if the source asks.
  uint64_t unexplained = 0;     ///< Shots that got no correction that cancels their syndrome.
  std::vector<std::vector<uint64_t>> rivals_failed;    ///< By the source's rival, as `failed`.
  std::vector<std::vector<uint64_t>> rivals_mistakes;  ///< The same, as `mistakes`.
};

/// How one segment compared with the reference decoder's.
struct Comparison {
  Round rounds = 0;
  bool agrees = true;
};

/// Draws, decodes and checks ranges of shots on the calling thread. It reads no clock and saves nothing.
class RangeDecoder {
 public:
  /// `tables` are those of the source's model. Both must outlive this.
  RangeDecoder(const ShotSource& source, const KernelModel& tables);

  RangeOutcome decode(ShotRange range);
  /// Decodes one of the outcome's shots again. Its edges must cancel its syndrome and give the outcome's
  /// verdict, and one segment's must be the reference's. `random` picks both. No rounds are compared if
  /// `gives_up`, which is asked now and then.
  Comparison compare_with_reference(
      const RangeOutcome& outcome, uint64_t random,
      const std::function<bool()>& gives_up = [] { return false; });

 private:
  void draw(ShotRange range);
  /// Adds what the errors of a shot in `sample_` flipped to its predicted observables. True if any are left.
  bool find_mistakes(uint64_t shot_in_sample, std::span<uint64_t> predicted) const;
  /// Of the shots in `sample_`, once the outcome has their discards.
  void decode_by_rivals(ShotRange drawn, RangeOutcome& outcome);
  bool fires_postselected(RoundsView defects) const;
  bool has_postselected(std::span<const uint64_t> mistakes) const;

  const ShotSource& source_;
  ShotDecoder decoder_;
  std::deque<ShotDecoder> rivals_;
  const size_t words_;
  const size_t together_;               ///< Shots that are drawn and decoded at once.
  std::vector<Bytes> is_postselected_;  ///< By round and detector, up to the last that is.
  NoiseSampler sampler_;
  Sample sample_;
  std::vector<uint64_t> predicted_;
  std::optional<GapDecoder> gap_decoder_;
  std::vector<Gap> gaps_;  ///< Of the shots in `sample_`.
};

}  // namespace seamgrid
