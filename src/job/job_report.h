#pragma once

#include "control/control_client.h"
#include "job/job_plan.h"
#include "job/stream_figures.h"

namespace seamgrid {

/// What the nodes hold of one run. Each stream and point has one count, the furthest that any node has, so
/// nothing is added twice however many nodes say it.
struct RunCounts {
  std::map<uint32_t, StreamSighting> streams;  ///< By index.
  JobProgress progress;

  void add(const StreamSighting& stream);
  /// Asks all nodes how far their cursors are, and then one node for each whole cursor. Returns those that
  /// answered. Throws `Unavailable` unless they are a majority. If it `is_a_glance`, it hardly waits for the
  /// rest.
  std::set<NodeId> gather(const ControlClient& client, const std::map<NodeId, Member>& nodes, RunTag run,
                          bool is_a_glance = false);
  /// The tallies of the run's streams, by point. If `progress` has more, a stream is away or deleted, and
  /// that is given.
  std::vector<Tally> logged_tallies(const PlannedRun& run) const;
  bool all_streams_done(const PlannedRun& run) const;
};

struct RunResults {
  Tallies tallies;  ///< Of all runs so far.
  nlohmann::ordered_json report;
  // See `JobResult`.
  std::string basis;
  std::map<std::string, Tally> own;

  JobResult stored() const;
  static RunResults from(const JobResult& stored);
};

/// What a sweep would write, `seconds` after its clocks started.
RunResults results_of(const PlannedRun& run, const RunCounts& counts, double seconds, bool interrupted);

}  // namespace seamgrid
