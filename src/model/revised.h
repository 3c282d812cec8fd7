#pragma once

// Under kRevisedVersion, the trials of `ensemble` take the offers of far backers (docs/rule-ensemble.md), and
// offers follow a round's shifts (docs/rule.md). Only a model that needs one of those gets it, so all others
// keep their ids (journal/revised-models.md).

#include "model/model.h"

namespace seamgrid {

/// The same graph under kRevisedVersion, with `model` as its `former`. That must suit the kernel, and its
/// rounds must not name their slots.
Model revised(const Model& model);

/// The trials of `ensemble` hold backers up to this many rounds from their region, under every version.
constexpr uint32_t kNearBackers = 2;
inline Model revised_if_backers_are_far(const Model& model) {
  return model.backer_reach() > kNearBackers ? revised(model) : model;
}

}  // namespace seamgrid
