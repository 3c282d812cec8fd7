#pragma once

#include "job/files/job_files.h"

namespace seamgrid {

/// Reads how much a node's results hold, where their records may understate it. It reads each only once.
class ResultTotals {
 public:
  /// `files` must outlive this.
  explicit ResultTotals(const JobFiles& files) : files_(files) {}

  /// For `note_counts`. It leaves out results that the node lacks or can't read.
  CountsByRun of(const JobRecords& jobs);

 private:
  const JobFiles& files_;
  std::map<std::vector<std::string>, uint64_t> by_pieces_;
};

}  // namespace seamgrid
