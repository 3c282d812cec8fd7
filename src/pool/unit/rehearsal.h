#pragma once

#include "pool/job.h"

namespace seamgrid::pool {

/// A job of made-up errors, a little harder than the model's longest usual window.
Job rehearsal_job(const Model& model);

}  // namespace seamgrid::pool
