#pragma once

#include <map>

#include "base/parallel.h"
#include "job/streams/gap_threads.h"
#include "sweep/run/run_workers.h"

namespace seamgrid {

/// The threads that run all of a generator's streams, so that their number doesn't grow with the jobs'.
struct SharedThreads {
  /// For `calls_at_once`: one machine's streams are taken over in a wave or two.
  static constexpr size_t kMostStreams = 1024;

  SharedThreads() = default;
  explicit SharedThreads(Loop& loop) : streams(loop), ticks(loop), reference(loop) {}

  RunWorkers streams{kMostStreams, Workers::Priority::kClockedForJobs};
  Workers ticks{"ticks", 2};
  Workers reference{"reference", 1, Workers::Priority::kLow};
  UsersGapThreads gaps;
  UsersCores streams_cores;  ///< For drawing and checking.
};

}  // namespace seamgrid
