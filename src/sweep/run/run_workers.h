#pragma once

#include <algorithm>

#include "sweep/run/workers.h"
#include "sweep/workload.h"

namespace seamgrid {

/// How many calls that wait for the cluster to make at once. Calls that come together share a commit.
inline size_t calls_at_once(size_t streams) {
  return std::min(streams, std::clamp<size_t>(streams / 16, 32, 256));
}

/// The threads that all streams of a run share.
struct RunWorkers {
  explicit RunWorkers(size_t streams, Workers::Priority of_clocked = Workers::Priority::kClocked);
  explicit RunWorkers(Loop& loop) : clocked(loop), prompt(loop), unclocked(loop), blocking(loop) {}

  void stop();
  Workers& of(const StreamEntry& entry) {
    return !entry.rate ? unclocked : entry.low_latency ? prompt : clocked;
  }

  Workers clocked;    ///< Makes and checks rounds that have a clock.
  Workers prompt;     ///< The same for those of low latency.
  Workers unclocked;  ///< The same for the others, at a lower priority.
  Workers blocking;   ///< Makes the calls that wait for the cluster.
};

}  // namespace seamgrid
