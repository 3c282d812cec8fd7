#include "job/host/job_page.h"

#include <cmath>

#include "base/log.h"
#include "catalog/record.h"
#include "sweep/leases/range_lease.h"

namespace seamgrid {
namespace {

uint64_t discards_of(const PointProgress& point) {
  if (point.unlogged.size() != 0) return unpack<RangeCount>(point.unlogged.view()).tally.discards;
  return point.logged.size() != 0 ? unpack<Tally>(point.logged.view()).discards : 0;
}

void add_progress(const JobProgress& progress, const JobCurves& curves, nlohmann::ordered_json& job) {
  for (size_t i = 0; i < std::min(progress.points.size(), curves.points.size()); ++i) {
    const auto& [curve, x] = curves.points[i];
    const PointProgress& point = progress.points[i];
    if (std::isfinite(x))
      job["points"].push_back({{"curve", curve},
                               {"x", x},
                               {"shots", point.shots},
                               {"errors", point.errors},
                               {"discards", discards_of(point)}});
  }
  const PointProgress total = progress.total();
  job.update({{"x_name", curves.x_name}, {"shots", total.shots}, {"errors", total.errors}});
}

}  // namespace

nlohmann::ordered_json jobs_page(const std::vector<JobRecord>& jobs, const JobsProgress& progress,
                                 const ReadJobFile& read) {
  auto shown = nlohmann::ordered_json::object();
  for (const JobRecord& job : jobs) {
    const JobRun& run = job.current();
    if (run.state != RunState::kRunning || !progress.contains(run.tag)) continue;
    try {
      const auto curves = read_record<JobCurves>(text_of(read(run.tag, run.curves).view()));
      add_progress(progress.at(run.tag), curves, shown[job.id]);
    } catch (const Error& error) {
      log_debug("can't draw job {}: {}", job.id, error.what());
    }
  }
  return shown;
}

}  // namespace seamgrid
