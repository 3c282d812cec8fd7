#pragma once

#include "decode/gap/gap.h"
#include "decode/gap/graph.h"
#include "decode/kernel/buffer.h"
#include "rounds/round_lists.h"

namespace seamgrid {

namespace gap {

/// What the rule left of one shot.
struct Decoded {
  /// By part: the kernel's cells after its last half-pass, from the shot's first position on, and a vector's
  /// worth more. Null if the part had no defects.
  std::array<const uint8_t*, kPartCount> cells{};
  RoundsView result;  ///< The half-passes' edges.
};

/// Vertices, each with the *label* of a path to it: its length << 8 | whether it flips the observable << 7.
struct Paths {
  kernel::Column vertex;
  kernel::Column label;
  size_t size = 0;
  void reserve(size_t paths) { reserve_together(paths, vertex, label); }
};

/// One thread's memory for one graph.
struct Scratch {
  explicit Scratch(const GapGraph& graph) : offered(graph.stencil_of.size() * kLanes, GapGraph::kNoEdge) {}

  std::vector<Weight> offered;  ///< By slot: its least offer. Invariant: between shots, all are kNoEdge.
  kernel::Column offers;        ///< Those that hold in this shot.
  kernel::Column vertices;      ///< The label of the shortest path so far | the reach.
  kernel::Column queue;         ///< Each vertex whose label was lowered, in turn.
  Paths near;                   ///< Shorter than the horizon.
  Paths far;
};

}  // namespace gap

/// Sets a gap for each observable.
SG_DECLARE_FOR_EACH_INSTRUCTION_SET(void find_gaps(const GapGraph& graph, const gap::Decoded& shot,
                                                   gap::Scratch& scratch, std::span<Gap> gaps))

}  // namespace seamgrid
