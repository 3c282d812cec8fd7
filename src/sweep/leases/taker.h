#pragma once

#include <map>
#include <set>
#include <string>

#include "catalog/cluster.h"
#include "catalog/job.h"

namespace seamgrid {

/// A job's generator, or a sweep's own threads, that may be dealt work without a clock.
struct LeaseTaker {
  NodeId node = 0;
  uint32_t cores = 1;
  std::set<RunTag> runs;                     ///< That it may be given.
  std::map<std::string, double> most_cores;  ///< That the points of the users who have a limit may take.

  /// It is the dealer's only taker. No lease is lost or late, and it asks again as soon as one ends.
  bool is_in_process = false;
};

}  // namespace seamgrid
