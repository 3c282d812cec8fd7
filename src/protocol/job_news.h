#pragma once

// What a node pushes to its own generator. Both are the same program, on one machine.

#include "base/clock.h"
#include "base/error.h"
#include "control/job_messages.h"
#include "rounds/batch.h"

namespace seamgrid {

/// A replica of a job's stream that has been used or has changed. Its cursor has no `rest`, and a `tally`
/// only if that hasn't been told before.
struct StreamNews : StreamSighting {
  Round committed = 0;
  bool is_cold = false;  ///< The replica is catching up, or its model isn't loaded yet.
  SG_FIELDS(run, index, id, round, unused_ms, cursor, committed, is_cold)
};

/// What a user's streams take of one node.
struct UserLoad {
  uint64_t unread_bytes = 0;  ///< Held or set aside, by those that belong to no job.
  double cores = 0;           ///< Of the units, by all.
  SG_FIELDS(unread_bytes, cores)
};
using UserLoads = std::map<std::string, UserLoad>;

struct NodeLoad {
  uint32_t cores = 0;
  double cpu_seconds = 0;  ///< Of the node, its units and its etcd.
  UserLoads users;
  std::map<RunTag, double> runs;  ///< The units' cores that each takes. Streams of no job are under 0.
  SG_FIELDS(cores, cpu_seconds, users, runs)
};

/// It comes at each of the node's ticks. A new link gets all replicas again.
struct NodeNews {
  int64_t made_at_ns = 0;  ///< By the machine's monotonic clock.
  uint64_t revision = 0;   ///< Of the catalog that has placed them.
  std::vector<StreamNews> streams;
  bool is_whole = false;         ///< Every replica has been told on this link.
  std::optional<NodeLoad> load;  ///< In the first, and then a few times a second.
  double write_s = 0;            ///< How long its disk now takes for a write and its sync.
  double busy = 0;               ///< The share of its units' time that streams with a clock take.
  double speed = 0;  ///< The work a second that would fill its units. 0 if they are too idle to tell.
  SG_FIELDS(made_at_ns, revision, streams, is_whole, load, write_s, busy, speed)

  Time made_at() const { return Time(Duration(made_at_ns)); }
};

}  // namespace seamgrid
