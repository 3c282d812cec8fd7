#pragma once

#include "control/control_client.h"
#include "job/job_plan.h"
#include "job/streams/stream_figures.h"

namespace seamgrid {

using Sightings = std::map<NodeId, std::vector<StreamSighting>>;

/// What the prompt nodes must have told of a run, for silent ones to be passed over. By default, nothing.
struct EnoughSightings {
  size_t streams = 0;
  size_t copies = 0;  ///< Of each.

  /// A majority of each stream's replicas, and so its last saved cursor. `replicas` is the cluster file's.
  static EnoughSightings quorums(size_t streams, size_t replicas, size_t nodes);
  bool are(const Sightings& told) const;
};

/// What the nodes hold of one run. Each stream and point has one count, the furthest that any node has, so
/// nothing is added twice however many nodes say it.
struct RunCounts {
  std::map<uint32_t, StreamSighting> streams;  ///< By index.
  JobProgress progress;

  void add(const StreamSighting& stream);
  /// Asks all nodes how far their cursors are, and then one node for each whole cursor. Returns those that
  /// answered. Throws `Unavailable` unless they are a majority, or it `makes_do` and they stand in for one.
  /// Once it has `enough`, it hardly waits for the rest.
  std::set<NodeId> gather(const ControlClient& client, const std::map<NodeId, Member>& nodes, RunTag run,
                          const EnoughSightings& enough, bool makes_do = false);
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

  /// Nothing if no correction has had a lag.
  std::optional<double> lag_p99_ms() const {
    const auto& lag = report.at("lag_ms");
    return lag.at("max") > 0 ? std::optional(lag.at("p99").get<double>()) : std::nullopt;
  }
  JobResult stored() const;
  static RunResults from(const JobResult& stored);
};

/// What a sweep would write, `seconds` after its clocks started. Hidden successors are only in one that
/// `is_final`.
RunResults results_of(const PlannedRun& run, const RunCounts& counts, double seconds, bool interrupted,
                      bool is_final = true);

}  // namespace seamgrid
