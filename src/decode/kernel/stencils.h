#pragma once

#include <map>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "decode/kernel/loads.h"

namespace seamgrid::kernel {

/// An edge of another round or part that may lower one of a row's lanes.
struct RowBacker {
  int32_t bit;  ///< In its part's plane, from the row's own first bit.
  Part part;
  uint8_t lane;
  Weight offer;
  uint8_t padding = 0;
};

/// Everything that half-passes need to know about a row.
struct RowFacts {
  Neighbours neighbours;
  std::array<Weights, 5> weights;  ///< Unguided, and then as in `GuidedWeights`.
  std::vector<RowBacker> backers;

  RowFacts() { clear(); }
  void clear();
};

/// The distinct rows of one part.
class Stencils {
 public:
  /// Stencil 0 has no edges. It pads lists, and fills the places that no vertex has.
  explicit Stencils(InstructionSet instructions) : instructions_(instructions) { number(RowFacts()); }

  uint32_t number(const RowFacts& row);
  uint32_t size() const { return rows_.size(); }

  /// How many loads of this size would do for nearly all rows.
  uint32_t usual_loads(uint32_t load_bytes) const;
  /// Returns an array of their offsets, by stencil.
  Offset add_shapes(Arena& arena, uint32_t load_bytes, uint32_t least_loads) const;
  /// `may_share` says whether one `Backers` could serve all rows.
  Weighting add_weighting(Arena& arena, const HalfPass& pass, bool may_share) const;

 private:
  struct Stencil {
    RowFacts facts;
    uint64_t rows = 0;  ///< How many have it.
  };

  Guidance add_guidance(Arena& arena, const HalfPass& pass, Part guide, bool may_share) const;

  InstructionSet instructions_;
  std::vector<Stencil> rows_;
  std::unordered_multimap<uint64_t, uint32_t> by_hash_;
};

}  // namespace seamgrid::kernel
