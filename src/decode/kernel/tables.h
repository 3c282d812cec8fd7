#pragma once

// A model's graph, as the kernel reads it: each detector's edges in one vector, relative to the detector, so
// that detectors with like surroundings share them.

#include <cstdint>

#include "base/lanes/target.h"
#include "model/model.h"

namespace seamgrid::kernel {

/// A detector of a slab: (round + 1) * `Tables::stride` + detector + 1. Rounds -1 and one past the last have
/// positions too, and 0 stands for the boundary.
using Position = uint32_t;
/// An edge of a slab: (round + 1) << `Tables::edge_bits` | its index. These sort in edge order.
using EdgeId = uint32_t;

/// Many words hold a weight or a reach in their low bits.
constexpr uint32_t kWeightBits = 6;
constexpr uint32_t kWeightMask = (1 << kWeightBits) - 1;
/// Stands for the lightest of no edges.
constexpr uint32_t kNoWeight = kMaxWeight + 1;
static_assert(kNoWeight < kWeightMask);

/// Some of a detector's edges, one to a lane. The first half has those that it is the lower end of, in edge
/// order, and the second has those that it is the upper end of. Unused lanes have weight 0.
struct Stencil {
  static constexpr uint32_t kHalf = kLanes / 2;

  /// (The other end's position less this one's) << kWeightBits | weight. The difference is 0 for the
  /// boundary.
  uint32_t steps[kLanes];
  /// The edge's id, less that of the detector's first edge.
  uint32_t edges[kLanes];
};

/// A detector of a round.
struct Site {
  uint32_t stencil_and_lightest;  ///< Its first stencil << kWeightBits | the least weight of its edges.
  EdgeIndex first_edge;
};

/// A view of the bytes of `build_tables`.
struct Tables {
  explicit Tables(ByteView bytes);
  Tables() = default;

  uint32_t stride = 0;
  uint32_t edge_bits = 0;
  uint32_t widest = 0;  ///< The most stencils of any one detector.
  const Stencil* stencils = nullptr;
  const uint8_t* continues = nullptr;  ///< By stencil: 1 if the next one has more of the detector's edges.
  const Site* sites = nullptr;
  /// By `Folding::slot`: where its round's sites start. One more entry is for the body's first round when it
  /// follows the body's last.
  const uint32_t* first_site = nullptr;
};

Blob build_tables(const Model& model);

}  // namespace seamgrid::kernel
