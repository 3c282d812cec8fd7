#pragma once

// What a node pushes to its own generator. Both are the same program, on one machine.

#include "control/job_messages.h"
#include "rounds/batch.h"

namespace seamgrid {

/// A replica of a job's stream that has been used or has changed. Its cursor has no `rest`, and a `tally`
/// only if that hasn't been told before.
struct StreamNews : StreamSighting {
  Round committed = 0;
  SG_FIELDS(run, index, id, round, unused_ms, cursor, committed)
};

struct NodeLoad {
  uint32_t cores = 0;
  double cpu_seconds = 0;  ///< Of the node, its units and its etcd.
  UserLoads users;
  uint64_t revision = 0;  ///< `users` counts the streams of this catalog.
  SG_FIELDS(cores, cpu_seconds, users, revision)
};

/// It comes at each of the node's ticks. A new link gets all replicas again.
struct NodeNews {
  int64_t made_at_ns = 0;  ///< By the machine's monotonic clock.
  std::vector<StreamNews> streams;
  bool is_whole = false;         ///< Every replica has been told on this link.
  std::optional<NodeLoad> load;  ///< In the first, and then a few times a second.
  SG_FIELDS(made_at_ns, streams, is_whole, load)

  Time made_at() const { return Time(Duration(made_at_ns)); }
};

}  // namespace seamgrid
