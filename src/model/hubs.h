#pragma once

#include "model/model.h"

namespace seamgrid {

/// A detector with more neighbours is a *hub*.
constexpr uint32_t kMostNeighboursOfNoHub = 14;

/// Union-find makes up to several times matching's errors where most edges end in hubs (journal/hubs.md). So
/// such a model gets kMatchedVersion, with itself as its `former`. Any other is returned as it is.
Model matched_if_mostly_hubs(const Model& model);

/// They do if it `is_matched`, and under kSteeredVersion if most edges end in hubs.
bool half_passes_match(const Model& model);

/// The same arrays, under kModelVersion or kMatchedVersion.
Model with_version(const Model& model, uint32_t version);

}  // namespace seamgrid
