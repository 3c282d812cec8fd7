#include "job/host/result_totals.h"

#include "base/log.h"
#include "catalog/record.h"
#include "job/job_plan.h"

namespace seamgrid {

CountsByRun ResultTotals::of(const JobRecords& jobs) {
  CountsByRun totals;
  for (const auto& [id, job] : jobs) {
    for (const JobRun& run : job.runs) {
      if (run.result.bytes == 0 || !run.shots || run.counts_splitting) continue;
      try {
        if (!by_pieces_.contains(run.result.pieces)) {
          const auto result = read_record<JobResult>(text_of(files_.load(run.tag, run.result).view()));
          by_pieces_.emplace(run.result.pieces,
                             shots_and_split_runs(tallies_from(nlohmann::json::parse(result.tallies))));
        }
        totals[key_of_result(run)] = by_pieces_.at(run.result.pieces);
      } catch (const std::exception& error) {
        log_debug("can't read a result of job {}: {}", id, error.what());
      }
    }
  }
  return totals;
}

EarlierSplitRuns ResultTotals::earlier_split_runs(const JobRecords& jobs, const std::set<RunTag>& runs) {
  EarlierSplitRuns found;
  for (const RunTag tag : runs) {
    const JobRecord* const job = job_with_run(jobs, tag);
    if (job == nullptr) continue;
    const JobRun* const earlier = job->last_result_before(*job->run(tag));
    const std::pair key(tag, earlier != nullptr ? key_of_result(*earlier) : 0);
    try {
      if (!split_runs_.contains(key)) {
        const PlannedRun planned(*job, *job->run(tag),
                                 [&](RunTag run, const JobFile& file) { return files_.load(run, file); });
        for (const PlannedRun::Point& point : planned.points)
          split_runs_[key].push_back(point.split ? point.split->tally().finished + point.outdated.finished
                                                 : 0);
      }
      found[tag] = split_runs_[key];
    } catch (const std::exception& error) {
      log_debug("can't read the plan of job {}: {}", job->id, error.what());
    }
  }
  return found;
}

}  // namespace seamgrid
