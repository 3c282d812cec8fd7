#pragma once

#include "log/sim/cluster.testing.h"

namespace seamgrid::roundlog::sim {

struct Outcome {
  std::string violation;  ///< Empty if every promise held.
  Counters counters;
};

/// Whether disks may be rolled back though no peer could tell, and what then keeps the rounds.
enum class Rollbacks : uint8_t { kNone, kWithoutReboots, kResumingWithAll, kUnguarded };

struct SimulationOptions {
  Bug bug = Bug::kNone;
  bool trace = false;
  bool commits_wait = false;  ///< See `Writer::share_commits`.
  Rollbacks rollbacks = Rollbacks::kNone;
  bool sends_thin = false;    ///< See `Writer::send_thin_entries`.
  bool checks_disks = false;  ///< See `require_bytes_on_majority`.
};

/// Runs a cluster under random load and faults, heals it, and checks that it recovers and falls quiet. The
/// seed picks the cluster's shape too.
Outcome simulate(uint64_t seed, const SimulationOptions& options = {});

void print_disks(Cluster& cluster);

/// Whether each of the stream's replicas votes, and has committed and read all that is known to be saved.
bool is_level(Cluster& cluster, StreamId stream);

}  // namespace seamgrid::roundlog::sim
