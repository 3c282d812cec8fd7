#pragma once

#include "job/job_plan.h"

namespace seamgrid {

/// Draws the points against whichever of `p_seam`, `p_bulk`, `p` and `d` first varies, or else any other
/// number in their metadata. Points that agree in everything else are one curve.
JobCurves curves_of(const JobPlan& plan);

}  // namespace seamgrid
