#pragma once

// Under kRevisedVersion, the trials of `ensemble` reach as far as the backers do (docs/rule-ensemble.md), and
// offers follow a round's shifts (docs/rule.md). Only a model that needs one of those gets it, so all others
// keep their ids (journal/revised-models.md).

#include "model/model.h"

namespace seamgrid {

/// The same graph under kRevisedVersion, with `model` as its `former`. That must suit the kernel, and its
/// rounds must not name their slots.
Model revised(const Model& model);

}  // namespace seamgrid
