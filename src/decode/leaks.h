#pragma once

// A check that stays leaked is a free path in time. Union-find would pay kMinWeight and a stride for each of
// its edges, so a window with a long one matches exactly, by `weight_by_costs` (docs/rule.md).

#include <algorithm>

#include "decode/rule.h"
#include "rounds/steering.h"

namespace seamgrid {

/// In edges. A shorter one weighs under half a usual edge.
constexpr uint32_t kLongLeak = 8;

/// What an edge weighs in such a matching. One backer's offers to two edges count it twice, so under guides
/// each edge that isn't free pays a toll, as it does in union-find.
constexpr Weight weight_by_costs(Weight weight, bool is_guided) {
  constexpr int kToll = 4;
  const int cost = weight - kMinWeight;
  return is_guided ? std::min<int>(cost + std::min(cost / 2, kToll), kMaxWeight) : cost;
}

/// Whether all half-passes match by those weights, with or without a leak.
bool matches_by_costs(const Model& model, Rule rule);

/// Whether some rounds, from `first` of a shot and perhaps on into later shots, have a leak of so many edges.
/// Only a model of kRevisedVersion has any, and no program's.
bool has_leak(const Model& model, Round first, Round shot_length, Shifts shifts, uint32_t edges = kLongLeak);

/// The trials of `ensemble` are union-find, so beside a dead check they would outvote a better result.
bool trials_vote(const Model& model);

}  // namespace seamgrid
