#pragma once

#include "model/model.h"

namespace seamgrid {

/// A detector with more neighbours is a *hub*.
constexpr uint32_t kMostNeighboursOfNoHub = 14;

/// An edge in time that weighs no more is a check that tells nothing.
constexpr Weight kNearlyFree = 2 * kMinWeight;

bool has_hubs(const Model& model);

/// As in decode/leaks.h, but by the model's own weights. A period counts as if it went on for ever.
bool has_dead_check(const Model& model);
/// It is as likely as not, so it says nothing, and its ends are in effect one detector.
constexpr bool is_dead(const Edge& edge) { return edge.weight == kMinWeight && edge.observables == 0; }
/// Whether such edges make a path that lasts a few rounds.
bool has_dead_edges(const Model& model);
/// Union-find makes several times matching's errors where most edges end in hubs (journal/decisions/hubs.md),
/// or a check is dead.
bool needs_matching(const Model& model);
/// Such a model gets kMatchedVersion, with itself as its `former`. Any other is returned as it is.
Model matched_if_needed(const Model& model);

/// They do if it `is_matched`, and under kSteeredVersion if most edges end in hubs.
bool half_passes_match(const Model& model);

/// The same arrays, under kModelVersion or kMatchedVersion.
Model with_version(const Model& model, uint32_t version);

}  // namespace seamgrid
