#pragma once

#include <map>
#include <set>
#include <string>

#include "catalog/job.h"

namespace seamgrid {

/// A generator that may be dealt work without a clock.
struct LeaseTaker {
  NodeId node = 0;
  uint32_t cores = 1;
  std::set<RunTag> runs;                     ///< That it may be given.
  std::map<std::string, double> most_cores;  ///< That the points of the users who have a limit may take.
  bool can_split = true;                     ///< By this release's method.
};

}  // namespace seamgrid
