#pragma once

#include <algorithm>
#include <array>
#include <compare>
#include <string_view>
#include <vector>

#include "base/fields.h"
#include "model/model.h"

namespace seamgrid {

/// The decode rules of docs/rule.md. Streams store these numbers.
enum class Rule : uint8_t { kPlain, kCorrelated, kAccurate, kEnsemble, kMatching };

inline constexpr std::array kRules{Rule::kPlain, Rule::kCorrelated, Rule::kAccurate, Rule::kEnsemble,
                                   Rule::kMatching};
constexpr Rule kDefaultRule = Rule::kCorrelated;

/// That of error models. A stream records its own model's version. Any change to a rule's edges takes a new
/// one.
constexpr uint32_t kRuleVersion = kModelVersion;

constexpr bool has_rule(uint32_t version, Rule rule) {
  if (version < 1 || version > kHighestModelVersion || rule > kRules.back()) return false;
  if (version == 1) return rule <= Rule::kCorrelated;
  if (rule == Rule::kMatching) return version != kRatiosVersion && version != kRatiosWithRivalsVersion;
  return rule != Rule::kEnsemble || version != kSteeredVersion;
}

inline bool has_rule(const Model& model, Rule rule) {
  return has_rule(model.steering() != Steering::kNone ? kSteeredVersion : model.version(), rule);
}

/// Throws `Error`, with the reason, unless `has_rule`.
void check_has_rule(const Model& model, Rule rule);

/// Whether several units can share a window. The matcher, and the trials of `ensemble`, need all of it at
/// once.
constexpr bool suits_grids(Rule rule) { return rule != Rule::kEnsemble && rule != Rule::kMatching; }

std::string_view rule_name(Rule rule);
/// Ignores letter case. Throws `Error` for an unknown name.
Rule parse_rule(std::string_view name);

/// How many ticks clusters grow at once.
struct Strides {
  uint32_t first;
  uint32_t later;
};
constexpr Strides kUnguidedStrides{9, 3};
constexpr Strides kGuidedStrides{6, 2};
/// Among erasures, the first of those would fill too many edges at once.
constexpr Strides kErasureStrides{4, 2};

/// One run of union-find over one part of a slab. Its result replaces that part's last.
struct HalfPass {
  Part part;       ///< Never kHeralds.
  PartSet guides;  ///< The parts whose latest results lower its weights. It may hold `part` itself.
  bool operator==(const HalfPass&) const = default;

  /// Both take the model's `has_erasures`.
  bool takes_erasures(bool has_erasures) const {
    return has_erasures && (guides & bit_of(Part::kHeralds)) != 0;
  }
  Strides strides(bool has_erasures) const {
    return guides == 0 ? kUnguidedStrides : takes_erasures(has_erasures) ? kErasureStrides : kGuidedStrides;
  }
};

/// The half-passes of a rule, in order; `ensemble` starts with those of `accurate`, and `matching` has those
/// of `correlated`. Each part that is present, but for the heralds, has one or more.
std::vector<HalfPass> half_passes(const PartTraits& parts, Rule rule);

/// A detector with more neighbours in the model is a hub, which only pairs under kErasureVersion. The
/// boundary is no neighbour.
constexpr uint32_t kMaxPairingNeighbours = 14;
constexpr uint32_t kPairings = 2;
/// Whether a defect pairs, and with which, depends on the defects and weights within this many edges.
constexpr uint32_t kPairingEdges = 2 * kPairings;
constexpr uint32_t kMaxSleepingReach = 14;
/// A sleeper that a filled edge wakes loses this much reach, down to 0. One that only its mate wakes doesn't.
constexpr uint32_t kWakingLoss = 6;
/// No cluster waits in a stride that ends after this tick.
constexpr uint32_t kLastWaitingTick = 40;

/// Whether a defect may choose an edge of this weight, when its lightest edge of all weighs `lightest`.
constexpr bool may_pair(uint32_t weight, uint32_t lightest) { return weight <= 2 * lightest; }
/// The reach of a defect that sleeps on an edge of this weight, or the tick while that is less.
constexpr uint32_t sleeping_reach(uint32_t weight, uint32_t lightest) {
  return std::min(kMaxSleepingReach, std::min(weight + 2, 2 * lightest - 1) / 4 * 2);
}
/// Whether an odd cluster of this many defects, without the boundary, grows in the stride that ends at
/// `tick`.
constexpr bool grows(uint32_t defects, uint32_t tick) {
  return defects == 1 || tick > kLastWaitingTick || tick > 18 + 2 * uint64_t{defects};
}

// A junction's constants.
constexpr size_t kJunctionLandmarks = 8;
constexpr size_t kMostMatchedExactly = 8;
/// A component's defects are matched in groups of this many, which keeps the time linear.
constexpr size_t kLargestJunctionGroup = 256;

/// What becomes of the edges that leave a slab in time.
enum class Sides : uint8_t {
  kOpen,    ///< Their outer ends count as the boundary.
  kClosed,  ///< They are absent.
};

/// The part of a shot's graph that one run of the rule works on: rounds `begin` up to `end`.
struct Slab {
  Round shot_length = kEndless;
  Round begin = 0;
  Round end = 0;
  Sides sides = Sides::kOpen;
  SG_FIELDS(shot_length, begin, end, sides)
  bool operator==(const Slab&) const = default;

  size_t rounds() const { return end - begin; }
};

/// An edge whose earlier end is in a slab. Edges that enter from before the slab are never reported.
struct SlabEdge {
  uint32_t round;  ///< From the slab's `begin`.
  EdgeIndex edge;
  auto operator<=>(const SlabEdge&) const = default;
};

}  // namespace seamgrid
