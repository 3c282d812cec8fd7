#pragma once

// Under kRevisedVersion, the trials of `ensemble` take the offers of far backers, and shifts may make leaks
// and act on offers and windows (ensemble.md and devices.md in docs/internals). Only a model that needs one
// of those gets that version, so all others keep their ids (journal/decisions/revised-models.md).

#include "model/model.h"

namespace seamgrid {

/// A leaked qubit is a free string of edges in time, which the mean noise doesn't show. So *widened* windows
/// have this many more rounds in their buffers.
constexpr uint32_t kLongestLeak = 256;

constexpr uint32_t kMostDoublings = 4;

/// What the shifts of a steered model act on, besides start weights.
struct ShiftEffects {
  bool on_offers = false;
  bool on_windows = false;  ///< They are widened, if there are any and the limit leaves room.
  uint32_t doublings = 0;   ///< Of a widened core, as far as the limits allow.
};

/// The same graph under kRevisedVersion, with `model` as its `former`. That must suit the kernel.
Model revised(const Model& model, ShiftEffects effects = {});

/// The same graph under kErasureVersion, with `model` as its `former`. That must suit the kernel, unsteered.
/// With the `scale` of its weights, it merges dead checks.
Model under_erasure_version(const Model& model, uint64_t scale = 0);
/// That scale, rounded, or 0.
uint64_t scale_of_bundles(const Model& model);
/// Whether its half-passes match, with the weights of decode/bundles.h.
inline bool merges_dead_checks(const Model& model) { return scale_of_bundles(model) != 0; }

/// Whether every window is decoded as one with a long leak (decode/leaks.h), since a check is dead.
bool matches_by_costs(const Model& model);
bool shifts_offers(const Model& model);
/// The windows for rounds without shifts. Unless the model's were widened, they are just those.
Windowing narrow_windowing(const Model& model);
/// The windows that it would have without doublings.
Windowing undoubled_windowing(const Model& model);
/// Throws `Error` unless the model's header is one that `revised` can give.
void check_revised(const Model& model);

/// The trials of `ensemble` hold backers up to this many rounds from their region, under every version.
constexpr uint32_t kNearBackers = 2;
/// One without shifts needs it if it has a dead check, or further backers and isn't a program's.
Model revised_if_needed(const Model& model);

}  // namespace seamgrid
