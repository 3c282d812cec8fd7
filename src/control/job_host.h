#pragma once

#include <nlohmann/json.hpp>

#include "control/job_store.h"

namespace seamgrid {

/// A node's part in jobs. It answers `JobRequest`s, and runs a generator process while any job is unfinished.
/// For any threads.
class JobHost {
 public:
  struct Hooks {
    /// The node's cores, CPU time and streams, each with its cursor's whole state in `JobCursor::rest`. It
    /// may block, and throw `Unavailable`.
    std::function<JobSurvey()> survey;
    std::function<bool()> follows_catalog;
    std::function<std::set<NodeId>()> down;
  };

  /// `catalog` and `peers` must outlive this.
  JobHost(const ClusterFile& cluster, NodeId self, const Path& data_dir, const CatalogCopy& catalog,
          const ControlClient& peers, Threads& threads, Hooks hooks);
  ~JobHost() { stop(); }

  /// Ends the generator, and answers nothing more. Call it once the node's loop has stopped, or requests
  /// would wait for that.
  void stop();

  /// The packed reply. Throws `Error` if the caller may not ask that.
  Bytes answer(const Caller& caller, const JobRequest& request);
  /// See `JobStore::add_to`. It also says if the generator can't run.
  NodeStatus completed(NodeStatus status);
  /// For the status page: every unfinished job and the latest others, with what a running one's run has
  /// counted.
  nlohmann::ordered_json jobs_json() const;

 private:
  void check_may_see(const Caller& caller, RunTag run) const;
  JobSurvey survey(const SurveyJobs& wanted);
  /// Notes the `streams`. If one run is wanted, it adds those of it that were noted and have gone since.
  void recall(RunTag run, std::vector<StreamSighting>& streams);
  GeneratorView poll(const GeneratorPoll& poll);
  LeadReply visit(const LeadVisit& visit);
  JobCatalog part_of(const IndexedCatalog& catalog) const;

  Duration supervise();
  void start_generator();
  void stop_generator();

  const ClusterFile cluster_;
  const NodeId self_;
  const Path data_dir_;
  const CatalogCopy& catalog_;
  const Hooks hooks_;
  JobStore store_;
  std::atomic<bool> has_stopped_ = false;

  mutable std::mutex mutex_;  ///< Guards all down to the next comment.
  GeneratorReport report_;
  UserLoads users_;  ///< As of that report.
  Time reported_at_;
  Time polled_at_;
  uint64_t polled_progress_ = 0;
  uint32_t silent_steps_ = 0;
  NodeId lead_ = 0;
  Time lead_seen_at_;
  Time no_lead_until_;          ///< A generator that keeps dying must leave another the time to take over.
  uint32_t failed_starts_ = 0;  ///< In a row. A generator that ends soon counts too.
  std::string last_failure_;
  std::vector<Blob> for_generator_;
  std::vector<Blob> for_lead_;
  /// By run and index: each stream as it was when its tally was last given out. A count that someone has seen
  /// must reach the run's result, even if the stream is deleted before the lead's next look.
  std::map<std::pair<RunTag, uint32_t>, StreamSighting> shown_;

  // The supervising thread's.
  pid_t generator_ = 0;
  uint64_t revision_ = 0;
  bool has_work_ = false;
  Time next_start_;
  Time ends_again_until_;
  Duration rest_{};  ///< After the generator last ended.
  std::unique_ptr<Repeater> supervisor_;
};

}  // namespace seamgrid
