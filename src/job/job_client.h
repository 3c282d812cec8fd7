#pragma once

#include "control/administration.h"
#include "job/job_report.h"

namespace seamgrid {

/// A user's view of their jobs, from any machine. Each call throws `Error` if there is no such job of theirs,
/// and `Unavailable` if too few nodes answer.
class JobClient {
 public:
  using OnProgress = std::function<void(const std::string&)>;

  /// `cluster` must outlive this.
  explicit JobClient(const Administration& cluster) : cluster_(cluster) {}

  /// A line for each job that is unfinished or ended within that time, oldest first.
  nlohmann::ordered_json list(std::chrono::duration<double> within);
  JobRecord find(const std::string& id);
  /// Its state, lag and pace, and each point's shots, errors and time left.
  nlohmann::ordered_json show(const std::string& id);
  /// Until its last run has ended, through any outage. `on_progress` gets a line now and then.
  JobRecord wait(const std::string& id, const OnProgress& on_progress);
  /// The `strong_id` of each point that any of its runs names.
  std::set<std::string> points_of(const std::string& id);
  /// For a job from `find`.
  PriorRuns prior_runs_of(const JobRecord& job);
  /// Writes what a sweep writes, as of now, and returns the last run's report. `out` must be new, or hold an
  /// earlier fetch of this job, or the results that it went on from.
  nlohmann::ordered_json fetch(const std::string& id, const Path& out, bool with_failed_shots);

 private:
  struct Outlook {
    std::map<std::string, double> seconds_left;  ///< By `strong_id`.
    std::optional<RunPace> pace;
  };

  /// Without its streams.
  const Catalog& read_catalog();
  /// It gives up only if most nodes refuse this client.
  JobRecord find_after_outage(const std::string& id, const OnProgress& on_progress);
  ReadJobFile reader() const;
  /// What the run has counted so far.
  RunResults results_now(const JobRecord& job, const JobRun& run, Outlook* outlook = nullptr);

  const Administration& cluster_;
  Catalog catalog_;
};

/// Calls `gather`, and returns the job if the run has ended meanwhile. Its streams may then have gone, so
/// neither what was gathered counts, nor a failure to gather.
std::optional<JobRecord> ended_during(const std::function<void()>& gather, RunTag run,
                                      const std::function<JobRecord()>& find_job);

}  // namespace seamgrid
