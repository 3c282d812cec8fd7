#include "job/host/job_page.h"

#include <spdlog/spdlog.h>

#include <cmath>

#include "catalog/record.h"

namespace seamgrid {
namespace {

void add_progress(const JobProgress& progress, const JobCurves& curves, nlohmann::ordered_json& job) {
  for (size_t i = 0; i < std::min(progress.points.size(), curves.points.size()); ++i) {
    const auto& [curve, x] = curves.points[i];
    const PointProgress& point = progress.points[i];
    if (std::isfinite(x))
      job["points"].push_back({{"curve", curve}, {"x", x}, {"shots", point.shots}, {"errors", point.errors}});
  }
  const PointProgress total = progress.total();
  job.update({{"x_name", curves.x_name}, {"shots", total.shots}, {"errors", total.errors}});
  if (total.seconds_left < 1e15) job["seconds_left"] = std::llround(total.seconds_left);
}

}  // namespace

nlohmann::ordered_json jobs_page(std::vector<JobRecord> jobs, const JobsProgress& progress,
                                 const ReadJobFile& read) {
  constexpr size_t kMostEnded = 20;
  std::ranges::sort(jobs, {}, [](const JobRecord& job) {
    const JobRun& run = job.current();
    return std::tuple(run.has_ended(), -run.ended_ms, run.submitted_ms);
  });
  auto shown = nlohmann::ordered_json::array();
  for (size_t ended = 0; const JobRecord& job : jobs) {
    const JobRun& run = job.current();
    if (run.has_ended() && ++ended > kMostEnded) break;
    shown.push_back({{"id", job.id},
                     {"user", job.owner},
                     {"name", job.name},
                     {"state", job.state_name()},
                     {"seconds", std::llround(seconds_run(run))},
                     {"seconds_left", nullptr},
                     {"shots", nullptr},
                     {"errors", nullptr},
                     {"x_name", ""},
                     {"points", nlohmann::ordered_json::array()}});
    try {
      if (run.state != RunState::kRunning || !progress.contains(run.tag)) continue;
      const Blob curves = read(run.tag, run.curves);
      add_progress(progress.at(run.tag), read_record<JobCurves>(text_of(curves.view())), shown.back());
    } catch (const Error& error) {
      spdlog::debug("can't draw job {}: {}", job.id, error.what());
    }
  }
  return shown;
}

}  // namespace seamgrid
