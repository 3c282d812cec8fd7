#pragma once

// Every figure of docs/internals/ensemble.md, for the kernel and the reference. journal/decisions/ensemble.md
// says what each gains. A change to any of them changes edges, and so takes a new version of the rules.

#include <algorithm>
#include <array>
#include <cstdlib>
#include <vector>

#include "decode/rule.h"

namespace seamgrid::ensemble {

/// Later observables get no regions of their own.
constexpr uint32_t kMostObservables = 16;
/// A region's trials may use this many more rounds on each side.
constexpr int kSpareRounds = 2;

/// How hard the rule tries on an observable whose shortest logical path has `distance` edges.
struct Effort {
  static constexpr int kShortestDistance = 15;
  static constexpr int kLongestDistance = 51;
  explicit Effort(int distance) : size(std::clamp(distance, kShortestDistance, kLongestDistance) * 3 / 2) {}

  int size;
  int gate = 12 + size;             ///< The widest gap that gets a region.
  int margin = 15 + 9 * size / 10;  ///< A region's vertices have at most this over its gap.
  int trials = size / 4 * 4;

  /// The lead in score that ends the trials, after `done` of them.
  int sure_lead(int done) const { return 48 * size - 48 * size * (done - 1) / (2 * trials); }
};

// Trials.

/// The rule takes stock after each so many.
constexpr int kTrialsInTurn = 4;
/// It stops after so many, if none has shown a way to the other class.
constexpr int kTrialsWithoutRival = 8;
constexpr int kFirstNudge = 7;
constexpr int kLaterNudge = 5;
/// In a trial each edge weighs this much less, and one that took an offer `kOfferBonus` less again.
constexpr int kDiscount = 1;
constexpr int kOfferBonus = 3;

/// Each part's last half-pass under the rule, A's first.
std::vector<HalfPass> last_half_passes(const PartTraits& parts);
/// Those of a trial. Trials 2i and 2i + 1 have the same.
std::vector<HalfPass> trial_half_passes(const PartTraits& parts, int trial);

constexpr uint64_t mix(uint64_t x) {
  x = (x + 1) * 0x9E3779B97F4A7C15;
  x = (x ^ x >> 29) * 0xBF58476D1CE4E5B9;
  return x ^ x >> 32;
}

/// The bits that are set in every key.
constexpr uint16_t kKeyBits = 3;
constexpr uint16_t key_of(EdgeIndex edge) { return mix(edge) | kKeyBits; }

/// What one half-pass of one trial adds to the weights.
struct Nudge {
  Nudge(int trial, size_t half_pass)
      : factor(mix(4 * trial + half_pass) >> 16 | 1), most(half_pass == 0 ? kFirstNudge : kLaterNudge) {}
  int operator()(uint32_t key) const {
    return static_cast<int>((key * factor >> 8 & 255) * (2 * most + 1) >> 8) - most;
  }

  uint16_t factor;
  uint16_t most;
};

// Costs. 64 of them stand for a factor of e in the odds.

using Cost = int64_t;

constexpr int kCostOfWeight = 13;
/// A cycle isn't tried if it touches more linked edges, before or after.
constexpr size_t kMostLinked = 11;
/// A cycle that changes a cost by less is remembered.
constexpr int kRemembered = 320;
/// Those are tried again at the end, if the two classes' costs differ by less than this.
constexpr int kCloseCall = 512;

/// Of an edge that no other edge of the result shares an error with. `guides` are its part's last.
inline int lone_cost(const RoundKind& kind, EdgeIndex edge, PartSet guides) {
  // A start weight keeps a quarter of the shared errors. This takes that off too.
  constexpr std::array kByRise{0, 5, 13, 25, 44, 65};
  const int weight = kind.start_weight(edge, guides);
  const int rise = std::clamp<int>(weight - kind.guided_weights[edge][0], 0, kByRise.size() - 1);
  return kCostOfWeight * (weight - kMinWeight) + kByRise[rise];
}
/// Of an edge that a herald in the result backs.
inline int heralded_cost(int offer) { return kCostOfWeight * (offer - kMinWeight); }
/// Of the errors that two partners share, from the sum of their unguided weights and both offers.
inline int pair_cost(int sum) { return kCostOfWeight * (sum - 4 * kMinWeight + 1) / 2; }

/// How much less than the cheaper of two explanations they cost together.
int gain_of_both(Cost difference);
inline Cost cost_of_either(Cost a, Cost b) { return std::min(a, b) - gain_of_both(a - b); }
/// What a class's votes take off its score.
int worth_of_votes(int votes);
/// The same for the remembered cycles, from the sum of their `gain_of_both`.
inline Cost worth_of_alternatives(Cost gains) { return gains * 11 / 16; }

}  // namespace seamgrid::ensemble
