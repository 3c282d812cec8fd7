#pragma once

#include <vector>

#include "model/graph/layers.h"
#include "model/stored_form.h"

namespace seamgrid {

/// Places detectors in space: by their first two coordinates other than time, or else by graph distances.
class PointFinder {
 public:
  /// Both must outlive it.
  PointFinder(const FlatDem& dem, const Layers& layers);

  /// By its coordinates, or (0, 0) if detectors have none.
  Point at(uint32_t detector) const;
  /// Whether the omitted passes move points to where rounding may change their order.
  bool may_drift() const;
  /// `kind` has the round's edges.
  std::vector<Point> place(uint32_t round, const KindArrays& kind) const;

 private:
  const FlatDem& dem_;
  const Layers& layers_;
  std::vector<size_t> space_axes_;  ///< At most two, which all detectors have.
};

}  // namespace seamgrid
