#pragma once

// The tables' bytes are 32-bit words: for each kind of round, the word at which its tables start. Those are a
// `Vertex` for each of its vertices and one more, and then its `Step`s.

#include <array>

#include "decode/rule.h"

namespace seamgrid::junction {

constexpr uint32_t kNone = UINT32_MAX;

/// An edge within the round, seen from one end.
struct Step {
  VertexIndex to = kNone;  ///< kNone for the boundary.
  EdgeIndex edge = kNone;
};

struct Vertex {
  std::array<uint32_t, kJunctionLandmarks> from_landmarks;
  uint32_t depth;
  VertexIndex component;  ///< Its first vertex, which is its first landmark.
  Step to_boundary;       ///< The first of a shortest path.
  Step to_landmark;       ///< The same, to the first landmark. That has none.
  uint32_t first_step;    ///< Its steps to other vertices go up to the next vertex's first, in edge order.
};

}  // namespace seamgrid::junction
