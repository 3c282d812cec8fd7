#pragma once

#include <atomic>

#include "base/guarded.h"
#include "control/control_machine.h"
#include "job/host/host_machine.h"
#include "job/host/messages.h"

namespace seamgrid {

/// A node's part in jobs. It answers users' `JobRequest`s, and serves the node's generator: it pushes that
/// its part of the catalog, saves its progress, and makes its changes. None of this runs on the node's loop.
class JobHost final : public JobService {
 public:
  JobHost(ClusterFile cluster, NodeId self, ControlBackend control, std::unique_ptr<HostMachine> machine);

  Bytes answer(const Caller& caller, const JobRequest& request) override;
  void add_to(NodeStatus& status) override;
  nlohmann::ordered_json jobs_json() override;

  void on_replicas(std::vector<JobReplica> changed, bool is_whole) override;
  void on_link(SendToGenerator send) override;
  void on_mail(Blob mail) override;

 private:
  /// One connection of the generator.
  struct Link {
    SendToGenerator send;
    // The stepper's.
    std::optional<uint64_t> revision;  ///< Of the last `HostNews`.
    Bytes catalog;                     ///< The last that was sent, without the next.
    std::vector<StreamRecord> streams;
  };

  void check_may_see(const Caller& caller, RunTag run) const;
  JobSurvey survey(const SurveyJobs& wanted);
  std::vector<StreamSighting> sightings(const SurveyJobs& wanted) const;
  /// Of that run, or with 0 of all.
  JobsProgress progress_of(RunTag run) const;

  void handle(const GeneratorPulse& pulse);
  void handle(const SavedProgress& progress) { machine_->add_progress(progress.run, progress.news); }
  void handle(ChangeOrder& order);
  void handle(const ReplaceReplica& move) const { control_.replace_replica(move); }

  Duration step();
  void follow_runs();
  void tell(Link& link);

  const ClusterFile cluster_;
  const NodeId self_;
  const ControlBackend control_;
  const CatalogCopy& catalog_ = *control_.catalog;
  const std::unique_ptr<HostMachine> machine_;

  /// Never held for long, since the node's loop sets it.
  Guarded<std::shared_ptr<Link>> link_;
  Guarded<std::optional<NodeId>> lead_;
  std::atomic<bool> is_slow_ = false;

  mutable std::mutex mutex_;  ///< Guards the two below.
  /// By run and index. Invariant: a cursor never goes back here, and stays until its run ends. So a count
  /// that someone has seen reaches the run's result, even if the stream is deleted before the lead's next
  /// look.
  std::map<std::pair<RunTag, uint32_t>, JobReplica> replicas_;
  std::optional<Time> whole_at_;  ///< When the node last told its replicas, once it has told all.

  std::optional<uint64_t> followed_;         ///< The stepper's: the revision that it last looked at.
  const std::unique_ptr<ThreadPool> inbox_;  ///< One thread, for all that the node's loop hands over.
  const std::unique_ptr<Repeater> stepper_;
};

/// The part of the catalog that this node's generator needs. It visits every stream.
JobCatalog job_catalog_of(const IndexedCatalog& catalog, const ClusterFile& cluster, NodeId self);

}  // namespace seamgrid
