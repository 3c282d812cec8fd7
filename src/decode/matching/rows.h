#pragma once

// A graph as the matcher reads it, in the words of kernel/tables.h: each vertex has one or more rows at
// consecutive positions, and an edge's name is 16 * position + lane.

#include <array>
#include <cstdint>
#include <span>

#include "base/lanes/instruction_set.h"

namespace seamgrid::matching {

struct Row {
  /// By lane: a name in any row of the other end, less 16 * this row's position.
  const int32_t* steps;
  std::array<uint8_t, 16> weights;  ///< Above kHeaviest in a lane without an edge.
};

constexpr uint32_t kHeaviest = 127;
/// It needs no step, and its edge counts as its vertex's first, in whichever row it is.
constexpr uint32_t kBoundaryLane = 0;

struct Vertex {
  uint32_t position = 0;
  uint32_t rows = 0;  ///< 0 if it counts as the boundary, as position 0 must.
};

/// Only the order of a vertex's edges can change a result, and not how they are dealt to rows.
class Graph {
 public:
  virtual ~Graph() = default;
  virtual size_t positions() const = 0;
  virtual Vertex vertex_at(uint32_t position) const = 0;
  virtual void read(std::span<const uint32_t> positions, Row* rows) = 0;
};

// Lengths and reaches are in halves of a weight, so that two regions meet at a whole time. A position's
// *word* has its vertex's region, whether that grows or shrinks, and its reach at time 0. That is modulo 256,
// since it only matters at an edge out of the region, which is shorter. The word of an empty vertex is 0.

constexpr uint32_t kGrows = 1 << 8;
constexpr uint32_t kShrinks = 1 << 9;
constexpr uint32_t kRegionShift = 10;

/// What a vertex sees of other regions, of empty vertices and of the boundary.
struct Survey {
  static constexpr uint32_t kNoWait = 255;

  /// Of the vertex's full edges, 16 * row + lane. Only if it grows.
  uint32_t* full;
  uint32_t full_count;
  uint32_t wait;  ///< Until the next of its other edges fills, if it grows.
  /// Its neighbours that grow, and how long it is until the edge to each fills.
  uint32_t* growing;
  uint32_t* waits;
  uint32_t growing_count;
};

/// The parts that are vector code.
struct Scans {
  static constexpr uint32_t kNoChoice = INT32_MAX;
  static constexpr uint32_t kWeightShift = 24;

  /// Gives each defect its first lightest edge to a position with a word, as weight << kWeightShift | 16 *
  /// row
  /// + lane, unless that is over twice its lightest of all. `rows` has all their rows in turn.
  void (*choose)(std::span<const Vertex> defects, const Row* rows, const uint32_t* words, uint32_t* choices);
  /// The vertex must not shrink. Each list needs room for its lanes.
  void (*survey)(Vertex vertex, const Row* rows, const uint32_t* words, uint32_t now, Survey& survey);
};

}  // namespace seamgrid::matching

namespace seamgrid {
SG_DECLARE_FOR_EACH_INSTRUCTION_SET(matching::Scans matching_scans())
}
