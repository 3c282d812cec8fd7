#pragma once

#include "catalog/copy.h"
#include "control/job_files.h"
#include "runtime/threads.h"

namespace seamgrid {

/// What a node keeps of jobs beside their records: the files that those name, and the progress of active
/// runs. A thread of its own fetches what is missing, and removes what no record names any more. For any
/// threads.
class JobStore {
 public:
  /// `catalog` and `peers` must outlive this. `down` gives the nodes that aren't worth asking.
  JobStore(const ClusterFile& cluster, NodeId self, const Path& data_dir, const CatalogCopy& catalog,
           const ControlClient& peers, Threads& threads, std::function<std::set<NodeId>()> down);

  const JobFiles& files() const { return files_; }
  /// Counts a piece that no record names against the caller's limit on models.
  void put(const Caller& caller, const PutJobPiece& put);

  /// The counts of unlogged points are on the disk a moment later.
  void add_progress(const JobsProgress& progress);
  JobsProgress progress() const;
  /// Rises with each `add_progress`.
  uint64_t progress_version() const { return progress_version_; }

 private:
  struct Upload {
    std::string user;
    uint64_t bytes = 0;
  };

  Duration step();
  /// False if some are still missing.
  bool fetch_missing(const JobRecords& jobs) const;
  void remove_unnamed(const JobRecords& jobs);
  void save_progress(const JobRecords& jobs);

  const UserLimits default_limits_;
  const NodeId self_;
  const JobFiles files_;
  const CatalogCopy& catalog_;
  const ControlClient& peers_;
  const std::function<std::set<NodeId>()> down_;

  mutable std::mutex mutex_;  ///< Guards the three below.
  std::map<RunTag, Upload> uploads_;
  JobsProgress progress_;
  std::set<RunTag> unsaved_;
  std::atomic<uint64_t> progress_version_{1};

  // The thread's.
  JobRecords jobs_;
  uint64_t revision_ = 0;
  std::set<RunTag> named_;  ///< By some record, since this node started.
  Time next_review_;
  const std::unique_ptr<Repeater> loop_;
};

}  // namespace seamgrid
