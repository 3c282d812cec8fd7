#pragma once

// A model's graph, as the kernel reads it: each detector's edges in one vector, relative to the detector, so
// that detectors with like surroundings share them.

#include <cstdint>

#include "base/lanes/target.h"
#include "decode/kernel/places.h"

namespace seamgrid::kernel {

/// A detector of a slab: (round + 1) * `Tables::stride` + its place. The rounds beside the slab have them
/// too.
using Position = uint32_t;
/// An edge of a slab: its lower end's position * kPlaceEdges + its number among that end's edges. Within a
/// part these sort in edge order, and the order between parts changes nothing.
using EdgeId = uint32_t;
/// Vector code compares and indexes edges with signed words.
constexpr uint32_t kMaxPositions = INT32_MAX / kPlaceEdges;

/// Many words hold a weight in their low bits.
constexpr uint32_t kWeightBits = 6;
constexpr uint32_t kWeightMask = (1 << kWeightBits) - 1;
/// Stands for the lightest of no edges.
constexpr uint32_t kNoWeight = kMaxWeight + 1;
static_assert(kNoWeight < kWeightMask);

/// How a lowered weight is kept: the greatest discount wins, and 0 is none. It is its own inverse.
constexpr uint32_t discount_for(uint32_t weight) { return weight ^ kWeightMask; }
/// Added to a partner's discount.
constexpr uint32_t kInSecondPart = 1 << kWeightBits;

/// Some of a detector's edges, one to a lane. The first half has those that it is the lower end of, in edge
/// order, and the second has those that it is the upper end of. Unused lanes are 0.
struct Stencil {
  /// (The other end's position less this one's) << kWeightBits | weight. The difference is 0 for the
  /// boundary.
  uint32_t steps[kLanes];
  /// The edge's id, less this position * kPlaceEdges. The first half's are consecutive, and lane 0 has its
  /// own even if it is unused.
  uint32_t edges[kLanes];
};
static_assert(kLanes == 2 * kPlaceEdges);

/// A detector's first stencil << kWeightBits | the least weight of its edges.
using Site = uint32_t;
/// Stencil 0 is empty.
constexpr Site kNoEdges = kNoWeight;

/// A view of the bytes of `build_tables`.
struct Tables {
  explicit Tables(ByteView bytes);
  Tables() = default;

  uint32_t stride = 0;       ///< The places of a round. At least 1.
  uint32_t second_part = 0;  ///< Its first place.
  uint32_t widest = 0;       ///< The most stencils of any one detector.
  uint32_t lightest = 0;     ///< The least weight of any edge that can fill, or kNoWeight.
  const Stencil* stencils = nullptr;
  const uint8_t* continues = nullptr;  ///< By stencil: 1 if the next one has more of the detector's edges.

  /// By `succession_index`: the round's *layer*, which is where its entries start in the arrays below.
  const uint32_t* layers = nullptr;
  const uint32_t* places = nullptr;          ///< By detector.
  const Site* sites = nullptr;               ///< By a detector's first place.
  const DetectorIndex* detectors = nullptr;  ///< By a detector's first place.
  const EdgeIndex* first_edges = nullptr;    ///< By place.
  const uint32_t* partner_groups = nullptr;  ///< By place: where its edges' `partner_starts` start.
  const EdgeId* edge_ids = nullptr;          ///< By edge, as if its round's positions started at 0.

  const uint32_t* partner_starts = nullptr;     ///< An edge's partners end where the next one's start.
  const uint32_t* partner_steps = nullptr;      ///< By partner: its id less the edge's.
  const uint32_t* partner_discounts = nullptr;  ///< By partner.
};

/// Throws `Error` if the model is past the limits of docs/kernel.md.
Blob build_tables(const Model& model);

}  // namespace seamgrid::kernel
