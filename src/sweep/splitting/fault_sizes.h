#pragma once

#include "sweep/splitting/judge.h"

namespace seamgrid::splitting {

/// How much one fault does. Faults of one size and rate are about equally harmful.
enum class FaultSize : uint8_t {
  kFatal,     ///< It alone makes a shot fail.
  kShortcut,  ///< It has an unlikely edge, whose ends no few likelier ones join.
  kEdge,      ///< At most one edge in each part of the graph.
  // Any other is a burst. Its size is that of an edge, plus the binary logarithm of its correction's edges.
};

FaultSize size_of_burst(int64_t edges);

/// By table of the space, and by mechanism.
using FaultSizes = std::vector<std::vector<FaultSize>>;

FaultSizes fault_sizes(const FaultSpace& space, Judge& judge);

}  // namespace seamgrid::splitting
