#pragma once

#include "job/files/job_files.h"
#include "job/host/job_memory.h"

namespace seamgrid {

/// Reads how much a node's results hold, where their records may understate it. It reads each only once.
class ResultTotals {
 public:
  /// `files` must outlive this.
  explicit ResultTotals(const JobFiles& files) : files_(files) {}

  /// For `note_counts`. It leaves out results that the node lacks or can't read.
  CountsByRun of(const JobRecords& jobs);
  /// For the runs that have split something. It leaves out those whose files the node lacks or can't read.
  EarlierSplitRuns earlier_split_runs(const JobRecords& jobs, const std::set<RunTag>& runs);

 private:
  const JobFiles& files_;
  std::map<std::vector<std::string>, uint64_t> by_pieces_;
  /// By the run, and the `key_of_result` that it adds to.
  std::map<std::pair<RunTag, RunTag>, std::vector<uint64_t>> split_runs_;
};

}  // namespace seamgrid
