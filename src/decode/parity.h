#pragma once

#include "decode/rule.h"
#include "rounds/round_lists.h"

namespace seamgrid {

enum class UsableEdges : uint8_t { kPresent, kLastResort };

/// Whether those edges join an odd number of the defects into a set that has no way to the boundary or out of
/// the open `window`. Then they hold no correction. Growth finds that out only once a cluster has swallowed
/// the set, in time that grows with the square of its length, and this takes linear time. The model has the
/// defects, and a window from round 0 may hold several whole shots.
bool has_odd_closed_set(const Model& model, const Slab& window, RoundsView defects, UsableEdges usable);

}  // namespace seamgrid
