#pragma once

// Hubs that pair, under kErasureVersion. They are few, and have several rows, so plain code works on them
// between the vector steps, which see them only as defects that never choose back.

#include "decode/kernel/state.h"

namespace seamgrid::kernel {

/// All pairings of `unpaired`, which are marked, and of the free hubs. Those that sleep leave `aside`.
void pair_with_hubs(State& state);
/// Gives this cell to the vertex at which an edge has this name, so that it sleeps on that edge.
void put_to_sleep(State& state, uint32_t name, uint8_t cell);
/// Gives each hub among the new `sleepers` the name of the edge to its mate, and shows all its rows as
/// claimed.
void claim_sleeping_hubs(State& state);
/// After `rouse_sleepers`, which gives a reach to only one row of each.
void rouse_hubs(State& state);

}  // namespace seamgrid::kernel
