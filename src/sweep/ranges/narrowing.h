#pragma once

#include <cmath>
#include <cstdint>

namespace seamgrid {

/// Points get free cores in proportion to this. It is what doubling a point's shots would take off its
/// relative error, if that is 1 / sqrt(errors + 4) and a quarter of an error more is expected than was seen.
/// So a point with 8 errors gets six times as much as one with none, or with a thousand. See
/// journal/decisions/unlogged-points.md.
inline double worth_of_more_shots(uint64_t errors) {
  const auto seen = static_cast<double>(errors);
  return (seen + 0.25) / ((seen + 4) * std::sqrt(seen + 4));
}

}  // namespace seamgrid
