#pragma once

#include <nlohmann/json.hpp>

#include "job/job_plan.h"

namespace seamgrid {

/// See `JobService::jobs_json`.
nlohmann::ordered_json jobs_page(const std::vector<JobRecord>& jobs, const JobsProgress& progress,
                                 const ReadJobFile& read);

}  // namespace seamgrid
