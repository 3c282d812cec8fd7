#pragma once

#include "sweep/plan.h"
#include "sweep/results/out_directory.h"
#include "sweep/run/stream_service.h"

namespace seamgrid {

/// The cluster that a sweep runs on: the user's, or three local nodes that end with this process.
class SweepCluster {
 public:
  /// Reads `cluster_file`, unless it is empty, and starts nothing yet. `out` must outlive this.
  SweepCluster(Path cluster_file, const OutDirectory& out);
  SweepCluster(const SweepCluster&) = delete;
  SweepCluster& operator=(const SweepCluster&) = delete;
  ~SweepCluster();

  /// As in `RunIdentity`.
  const std::string& name() const { return name_; }
  /// Call it on the main thread. `tag` is the run's, and `check_interrupt` as in `ClientOptions`.
  const StreamService& connect(const std::vector<PreparedEntry>& entries, const std::string& tag,
                               std::function<void()> check_interrupt);
  /// For how long most nodes didn't answer. The log says when that starts and ends.
  double unreachable_seconds() const { return to_seconds(unreachable_); }
  /// Whether it started local nodes, and most of them have ended. Nothing starts them again.
  bool has_lost_own_nodes() const;
  /// Stops the local nodes, if any, and removes their journals and logs, which otherwise stay for a
  /// diagnosis.
  void discard_files();

 private:
  ClusterSurvey survey() const;
  void watch(size_t answering, size_t nodes);
  void disconnect();

  Path cluster_file_;
  const OutDirectory& out_;
  std::string name_;
  std::string local_name_;  ///< Of the local nodes' directory in `out_`, while they run.
  std::optional<Client> client_;
  StreamService service_;
  // These belong to the caller of `StreamService::cpu_seconds`.
  Time last_reached_;
  bool reachable_ = true;
  Duration unreachable_{};
};

}  // namespace seamgrid
