#include "job/host/job_memory.h"

#include <algorithm>

#include "catalog/history.h"

namespace seamgrid {

std::vector<RunTag> JobMemory::follow(Catalog catalog, const CountsByRun& counted) {
  // After a restart, the node's copy may be behind.
  const Ancestry backwards = ancestry(catalog, seen);
  if (catalog.revision < seen.revision &&
      (backwards == Ancestry::kDescendant || backwards == Ancestry::kRecovered))
    return {};
  const Ancestry forwards = ancestry(seen, catalog);
  if (forwards == Ancestry::kForeign) *this = {};

  const auto has_passed = [&](uint64_t revision) {
    return forwards == Ancestry::kDescendant ||
           (forwards == Ancestry::kRecovered && catalog.deleted(seen.with_origin({revision})));
  };
  if (!has_passed(seen.revision)) note_counts(seen.jobs, counted);
  std::vector<RunTag> deleted;
  for (const auto& [id, job] : seen.jobs) {
    // One that hasn't ended counts on, with no change to its record.
    const bool is_deleted =
        !catalog.jobs.contains(id) && has_passed(job.current().has_ended() ? changed_at[id] : seen.revision);
    if (forwards != Ancestry::kDescendant || is_deleted) unlisted.push_back(job);
    if (!is_deleted) continue;
    std::erase_if(unlisted, [&, &id = id](const JobRecord& kept) {
      if (kept.id != id) return false;
      for (const JobRun& run : kept.runs) deleted.push_back(run.tag);
      return true;
    });
  }
  std::erase_if(unlisted, [&](const JobRecord& kept) {
    const auto listed = catalog.jobs.find(kept.id);
    return listed != catalog.jobs.end() && merged(listed->second, kept) == listed->second;
  });
  std::erase_if(changed_at, [&](const auto& job) { return !catalog.jobs.contains(job.first); });
  for (const auto& [id, job] : catalog.jobs) {
    if (!seen.jobs.contains(id) || seen.jobs.at(id) != job) changed_at[id] = catalog.revision;
  }
  seen = std::move(catalog);
  return deleted;
}

std::vector<JobRecord> JobMemory::offer(const JobRecords& jobs, const HoldsPiece& holds) const {
  std::vector<JobRecord> offered = unlisted;
  for (JobRecord& job : offered) {
    for (JobRun& run : job.runs) {
      const JobRecord* const listed = job_with_run(jobs, run.tag);
      if (listed != nullptr && !std::ranges::all_of(run.result.pieces, std::bind_front(holds, run.tag)))
        run = *listed->run(run.tag);
    }
  }
  return offered;
}

CountsByRun JobMemory::counted(const JobsProgress& progress, const CountsByRun& totals,
                               const EarlierSplitRuns& begun) const {
  CountsByRun counts = totals;
  for (const auto& [run, saved] : progress) {
    const JobRecord* const job = job_with_run(seen.jobs, run);
    const JobRun* const earlier = job != nullptr ? job->last_result_before(*job->run(run)) : nullptr;
    uint64_t split_runs = 0;  // Unlike shots, they include the earlier runs'.
    for (const PointProgress& point : saved.points) split_runs += point.split_runs;
    uint64_t before = job != nullptr ? job->run(run)->prior_shots : 0;
    if (earlier != nullptr)
      before = totals.contains(key_of_result(*earlier)) ? totals.at(key_of_result(*earlier))
                                                        : earlier->shots.value_or(0);
    if (const auto known = begun.find(run); known != begun.end()) {
      before = 0;
      for (size_t i = 0; i < std::min(saved.points.size(), known->second.size()); ++i)
        before += std::min(saved.points[i].split_runs, known->second[i]);
    }
    counts[run] = saved.total().shots + split_runs - std::min(split_runs, before);
  }
  return counts;
}

bool JobMemory::is_unlisted(RunTag run) const {
  return std::ranges::any_of(unlisted, [&](const JobRecord& job) { return job.run(run) != nullptr; });
}

}  // namespace seamgrid
