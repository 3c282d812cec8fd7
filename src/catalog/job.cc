#include "catalog/job.h"

#include <algorithm>
#include <array>

namespace seamgrid {

size_t JobRun::stream_count() const {
  size_t count = 0;
  for (const auto& [user, own] : streams) count += own;
  return count;
}

const JobRun& JobRecord::current() const {
  const auto found = std::ranges::find(runs, false, &JobRun::has_ended);
  return found != runs.end() ? *found : runs.back();
}

const JobRun* JobRecord::run(RunTag tag) const {
  const auto found = std::ranges::find(runs, tag, &JobRun::tag);
  return found != runs.end() ? &*found : nullptr;
}

const char* JobRecord::state_name() const {
  constexpr std::array kNames{"queued", "running", "running", "done", "cancelled", "failed"};
  return kNames.at(static_cast<size_t>(current().state));
}

const JobRecord* job_with_run(const JobRecords& jobs, RunTag tag) {
  for (const auto& [id, job] : jobs) {
    if (job.run(tag) != nullptr) return &job;
  }
  return nullptr;
}

}  // namespace seamgrid
