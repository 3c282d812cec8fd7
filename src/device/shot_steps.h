#pragma once

#include <functional>
#include <optional>

#include "device/step.h"
#include "model/model.h"

namespace seamgrid::device {

/// If the rounds from `middle` on repeat with this period, it keeps only one period of them.
template <class Item>
std::optional<Folding> fold_rounds(std::vector<Item>& rounds, Round middle, Round period) {
  Round begin = middle;
  Round end = begin + period;
  if (end > rounds.size()) return std::nullopt;
  while (begin != 0 && rounds[begin - 1] == rounds[begin - 1 + period]) begin--;
  while (end != rounds.size() && rounds[end] == rounds[end - period]) end++;
  if (end - begin < 2 * period) return std::nullopt;
  const Folding folding{static_cast<uint32_t>(begin), static_cast<uint32_t>(period),
                        static_cast<uint32_t>(rounds.size() - end + (end - begin) % period)};
  rounds.erase(rounds.begin() + folding.head + folding.period, rounds.end() - folding.tail);
  return folding;
}

/// In one pass of its largest loop, or 0 if it has none.
uint64_t detectors_in_pass(const circuit::Circuit& circuit);

/// The model's rounds in a shot whose loop has so many passes. Throws `Error` if the circuit doesn't have
/// just one loop with detectors, or the model has no such shot.
Round rounds_in_passes(const circuit::Circuit& circuit, const Model& model, uint64_t passes);

/// Tells whether shots of a length would make a `rec` after the loop name another result. `ShotSteps` refuses
/// those.
std::function<bool(Round)> lengths_that_move_recs(const circuit::Circuit& circuit, const Model& model);

/// A shot of a circuit, perhaps with another number of passes.
struct UnrolledShot {
  circuit::Unrolled instructions;
  Round middle = 0;  ///< Of the loop whose passes vary, if there is one.
};
/// For a length that `ShotSteps` takes, but not kEndless.
UnrolledShot unroll_shot(const circuit::Circuit& circuit, const Model& model, Round shot_length);

/// A circuit's step for each round of its model, folded as a model's rounds are. Shots of another length than
/// the circuit's take more or fewer passes of its largest loop.
class ShotSteps {
 public:
  /// Throws `Error` unless the circuit fits the model, and both have shots of this length.
  ShotSteps(const circuit::Circuit& circuit, const Model& model, Round shot_length);

  const Folding& folding() const { return folding_; }
  /// By `Folding::slot`.
  std::span<const Step> slots() const { return slots_; }
  const Step& at(Round round, Round shot_length) const { return slots_[folding_.slot(round, shot_length)]; }
  uint32_t lookback() const { return lookback_; }
  uint32_t sweep_bits() const { return sweep_bits_; }
  /// Differs for steps that would give other events or observables.
  uint64_t fingerprint() const { return fingerprint_; }

  /// In a shot that isn't endless.
  uint64_t measurements(Round shot_length) const { return measurements_before(shot_length, shot_length); }
  uint64_t measurements_before(Round round, Round shot_length) const;
  /// A round of an endless shot is none of its last, which have steps or graphs of their own, once this many
  /// measurements follow its start. 0 for other shots.
  uint64_t endless_lookahead() const { return endless_lookahead_; }
  /// The length of an endless shot that ends after so many. Throws `Error` if none does.
  Round length_of(uint64_t measurements) const;
  /// Of the endless shots.
  Round shortest() const { return shortest_; }
  /// If the steps are folded: the length of a shot that showed all that more passes would add.
  Round sampled() const { return sampled_; }
  /// Makes endless shots long enough for this head and tail too, and holds that tail back.
  void make_room_for(const Folding& other);

 private:
  /// Finds all else from the slots and the folding.
  void summarise(const Model& model, Round shot_length);

  Folding folding_;
  std::vector<Step> slots_;
  uint32_t lookback_ = 0;
  uint32_t sweep_bits_;
  uint64_t fingerprint_ = 0;
  std::vector<uint64_t> starts_{0};  ///< The measurements in all earlier slots, and last the total.
  uint64_t in_period_ = 0;
  uint64_t endless_lookahead_ = 0;
  Round shortest_ = 0;
  Round sampled_ = 0;
};

}  // namespace seamgrid::device
