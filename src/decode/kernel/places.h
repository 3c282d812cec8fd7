#pragma once

#include <vector>

#include "model/model.h"

namespace seamgrid::kernel {

/// The edges that one place has numbers for.
constexpr uint32_t kPlaceEdgeBits = 3;
constexpr uint32_t kPlaceEdges = 1 << kPlaceEdgeBits;

/// Where the kernel keeps the detectors of a round. The graph is cut into two *parts* with no edge between
/// them, such as a code's X and Z detectors; the second may be empty. Each part's detectors are in order, and
/// start at the same place in every kind of round. So a lattice looks alike from nearly all its detectors,
/// even where a round lacks one part. A detector takes a place for each kPlaceEdges that start at it.
struct Places {
  explicit Places(const Model& model);

  uint32_t second_part = 0;  ///< Where it starts.
  uint32_t count = 0;
  std::vector<std::vector<uint32_t>> of_detector;  ///< By kind and detector: its first place.
  /// By kind and edge: its lower end's first place * kPlaceEdges + its number among that end's edges.
  std::vector<std::vector<uint32_t>> of_edge;
};

/// The kinds of a round and of those beside it.
struct Succession {
  static constexpr uint32_t kNone = UINT32_MAX;
  uint32_t before;
  uint32_t kind;
  uint32_t after;
  auto operator<=>(const Succession&) const = default;
};

/// Numbers a round's succession, from its `Folding::slot` and those of the rounds beside it. Slots only
/// fail to rise where the body repeats.
inline uint32_t succession_index(int64_t before, int64_t slot, int64_t after) {
  return 4 * slot + (before >= slot ? 1 : 0) + (after <= slot ? 2 : 0);
}

/// By `succession_index`.
std::vector<Succession> successions(const Model& model);

}  // namespace seamgrid::kernel
