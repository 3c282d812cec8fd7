#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/fields.h"

namespace seamgrid {

struct FlatDem;

/// What one of the detectors' coordinates would say of a shot, if it were time. No error plays a part.
struct Axis {
  uint32_t index = 0;
  uint64_t values = 0;  ///< Different ones, at least 2.
  /// The mean number of them from a detector to the next that agrees in its other coordinates: 1 in a surface
  /// code, and 3 in a honeycomb code. Nothing unless those tell checks apart.
  std::optional<double> check_spacing;
  bool never_falls = false;    ///< In the detectors' order.
  bool rises_alone = false;    ///< From most detectors to the next, as when they are listed check by check.
  bool moves_in_loop = false;  ///< In the longest.
  SG_FIELDS(index, values, check_spacing, never_falls, rises_alone, moves_in_loop)
};

/// Of each coordinate that varies, in their order.
std::vector<Axis> find_axes(const FlatDem& dem);

}  // namespace seamgrid
