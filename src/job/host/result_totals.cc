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

}  // namespace seamgrid
