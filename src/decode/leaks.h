#pragma once

// A check that stays leaked is a free path in time. Union-find would pay kMinWeight and a stride for each of
// its edges, so a window with a long one matches exactly, by its weights less kMinWeight (docs/rule.md).

#include "decode/rule.h"
#include "rounds/steering.h"

namespace seamgrid {

/// In edges. A shorter one weighs under half a usual edge.
constexpr uint32_t kLongLeak = 8;

/// Whether some rounds, from `first` of a shot and perhaps on into later shots, have a leak of so many edges.
/// Only a model of kRevisedVersion has any, and no program's.
bool has_leak(const Model& model, Round first, Round shot_length, Shifts shifts, uint32_t edges = kLongLeak);

/// The trials of `ensemble` are union-find, so beside a dead check they would outvote a better result.
bool has_trials(Rule rule, const Model& model);

}  // namespace seamgrid
