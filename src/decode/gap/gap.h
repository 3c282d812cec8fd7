#pragma once

#include <cstdint>
#include <limits>

namespace seamgrid {

/// The cluster gap of docs/gap.md: the confidence in one observable's prediction, in the model's weights.
/// Higher is surer.
using Gap = uint16_t;
/// No cycle flips the observable.
constexpr Gap kInfiniteGap = UINT16_MAX;
/// It also stands for any that is higher.
constexpr Gap kHighestGap = kInfiniteGap - 1;

/// As users see it.
constexpr double to_number(Gap gap) {
  return gap == kInfiniteGap ? std::numeric_limits<double>::infinity() : gap;
}

}  // namespace seamgrid
