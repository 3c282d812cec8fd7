#pragma once

#include "control/job_messages.h"

namespace seamgrid {

/// For each point of a run, the runs of splitting that it went on from.
using EarlierSplitRuns = std::map<RunTag, std::vector<uint64_t>>;

/// The jobs that a node has seen, so that it can tell a deleted one from one that a recovery has missed.
struct JobMemory {
  Catalog seen;                                ///< Only its metadata and its jobs.
  std::map<std::string, uint64_t> changed_at;  ///< By job: the revision at which its record was last seen to.
  /// Records of an earlier history that have a run, or a run's end, which the catalog lacks.
  std::vector<JobRecord> unlisted;
  SG_FIELDS(seen, changed_at, unlisted)

  /// Takes in a catalog, of which it needs what `seen` has. Returns the runs that have been deleted.
  /// Invariant: those are only of jobs whose last state here the catalog's own history has had.
  std::vector<RunTag> follow(Catalog catalog, const CountsByRun& counted = {});
  /// What each run has surely added to its job's earlier results, and the `totals` of ended ones.
  /// That is exact for the runs in `begun`. For the others it takes all earlier counts for splitting's.
  CountsByRun counted(const JobsProgress& progress, const CountsByRun& totals = {},
                      const EarlierSplitRuns& begun = {}) const;
  bool is_unlisted(RunTag run) const;
  using HoldsPiece = std::function<bool(RunTag, const std::string& id)>;
  /// `unlisted`, for `recover`. An end whose result this node never got mustn't displace the one in `jobs`.
  std::vector<JobRecord> offer(const JobRecords& jobs, const HoldsPiece& holds) const;
};

}  // namespace seamgrid
