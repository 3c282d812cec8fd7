#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "decode/rule.h"
#include "rounds/steering.h"

namespace seamgrid {

// The rule of docs/rule.md in plain, slow code, which the fast path is checked against. Each function
// returns nothing if no correction explains the defects. The model's version picks the rule's.

/// Called every so often in a long decoding. What it throws ends that.
using CheckIn = std::function<void()>;

/// The rule on one slab, last resort included. `defects` has the slab's rounds. The edges are sorted.
std::optional<std::vector<SlabEdge>> reference_slab(const Model& model, Rule rule, const Slab& slab,
                                                    RoundsView defects, const CheckIn& check_in = {},
                                                    Shifts shifts = {});

/// The last resort alone, for a slab on which some half-pass can't finish. The fast path has no other.
std::optional<std::vector<SlabEdge>> last_resort(const Model& model, const Slab& slab, RoundsView defects);

/// The corrections of the segment that starts at round `begin` of a shot. `defects` has the shot's rounds
/// from `first_round`, which is no later than `first_needed_round`. If they end before the segment's window
/// does, the shot was sealed there.
std::optional<RoundLists> reference_segment(const Model& model, Rule rule, Round shot_length, Round begin,
                                            Round first_round, RoundsView defects,
                                            const CheckIn& check_in = {});

/// The corrections of a shot. If `defects` has other than `shot_length` rounds, the shot was sealed.
std::optional<RoundLists> reference_shot(const Model& model, Rule rule, Round shot_length,
                                         RoundsView defects);

}  // namespace seamgrid
