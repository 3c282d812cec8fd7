#pragma once

#include <span>

#include "model/limits.h"
#include "model/ratios.h"

namespace seamgrid::ratios {

/// A weight, a reach or a tick.
__extension__ using Length = __int128;

/// The weight of a ratio of 1. It makes that of every float whole.
constexpr float kUnitLength = 0x1p24F;
/// What a lone defect's reach gains in a tick.
constexpr uint32_t kFastestRate = 64;
constexpr Length kNever = Length{1} << 126;
static_assert(8 * kFastestRate * (double{kMaxRatio} * kUnitLength) * kMaxUnrolledTargets < 0x1p126);

constexpr uint32_t kBoundary = UINT32_MAX;

/// An edge, seen from one of its detectors.
struct Arc {
  DetectorIndex to;  ///< Or kBoundary.
  EdgeIndex edge;
  uint32_t mantissa;
  uint32_t shift;

  Length length() const { return Length{mantissa} << shift; }
};

/// From the edge's first end, with that stored ratio.
Arc arc_of(const RoundKind& kind, EdgeIndex index, uint32_t stored);

/// Where each detector's arcs start, and then the arcs. Certain edges have none.
Bytes build_tables(const Model& model);

/// A view of a model of ratios and of its tables.
class Graph {
 public:
  Graph(const Model& model, ByteView tables)
      : detectors_(model.kinds()[0].detectors),
        first_arc_(reinterpret_cast<const uint32_t*>(tables.data())),
        arcs_(reinterpret_cast<const Arc*>(first_arc_ + detectors_ + 1)) {}

  uint32_t detectors() const { return detectors_; }
  /// In edge order.
  std::span<const Arc> arcs(DetectorIndex at) const {
    return {arcs_ + first_arc_[at], arcs_ + first_arc_[at + 1]};
  }

 private:
  uint32_t detectors_;
  const uint32_t* first_arc_;
  const Arc* arcs_;
};

}  // namespace seamgrid::ratios
