#pragma once

#include "catalog/copy.h"
#include "job/host/job_memory.h"
#include "job/host/job_pieces.h"
#include "job/host/result_totals.h"
#include "job/progress_news.h"
#include "runtime/threads.h"

namespace seamgrid {

/// What a node keeps of jobs beside their records: the files that those name, and the progress of active
/// runs. A thread of its own fetches what is missing, and removes what has been deleted. For any
/// threads.
class JobStore {
 public:
  /// `catalog` and `peers` must outlive this. `down` gives the nodes that aren't worth asking.
  JobStore(const ClusterFile& cluster, NodeId self, const Path& data_dir, const CatalogCopy& catalog,
           const ControlClient& peers, Threads& threads, std::function<std::set<NodeId>()> down,
           std::function<bool()> follows_catalog);

  const JobFiles& files() const { return files_; }
  /// Counts a piece that no record names against the caller's limit on models, and share of the disk.
  void put(const Caller& caller, const PutJobPiece& put);
  /// Adds what the node lacks of the jobs in the status's catalog, and what it has besides.
  void add_to(NodeStatus& status);
  /// See `JobPieces`, for the next too.
  void want(const WantedPieces& wanted) {
    if (pieces_.want(wanted)) loop_->wake();
  }
  std::set<RunTag> hopeless_runs() const { return pieces_.hopeless_runs(); }
  bool can_save_pieces() const { return !pieces_.is_stuck(); }

  /// It is on the disk a moment later.
  void add_progress(RunTag run, const ProgressNews& news);
  JobsProgress progress() const;

 private:
  struct Upload {
    std::string user;
    uint64_t bytes = 0;
  };

  Blob bytes_for(const PutJobPiece& put) const;
  Duration step();
  /// These two need `memory_mutex_`.
  CountsByRun counted();
  void follow_catalog();
  void clean(const JobMemory& memory);
  Duration save_progress();

  const UserLimits default_limits_;
  const JobFiles files_;
  const CatalogCopy& catalog_;
  const ControlClient& peers_;
  const std::function<bool()> follows_catalog_;
  JobPieces pieces_;

  std::mutex memory_mutex_;  ///< Guards the five below, and is taken before `mutex_`.
  ResultTotals totals_{files_};
  JobMemory memory_;
  uint64_t revision_ = 0;
  bool has_news_ = true;  ///< For the thread.
  std::vector<RunTag> deleted_;

  mutable std::mutex mutex_;  ///< Guards the three below.
  std::map<RunTag, Upload> uploads_;
  JobsProgress progress_;
  std::set<RunTag> unsaved_;

  // The thread's.
  JobMemory known_;  ///< `memory_`, as of its jobs' last change.
  bool is_memory_saved_ = true;
  /// How long the node has followed etcd. Only that shows that no record is going to name a folder.
  Duration followed_for_{};
  std::map<RunTag, Duration> unnamed_since_;  ///< By that clock.
  Time next_cleaning_;
  const std::unique_ptr<Repeater> loop_;
  const std::unique_ptr<Repeater> saver_;  ///< Of the progress, which mustn't wait for a fetch.
};

}  // namespace seamgrid
