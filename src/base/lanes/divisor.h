#pragma once

#include <bit>
#include <cstdint>

namespace seamgrid {

/// Divides numbers below 2^31 exactly, by a multiplication and a shift.
struct Divisor {
  Divisor() = default;
  /// `value` is from 1 to 2^31.
  explicit Divisor(uint32_t value)
      : shift(31 + std::bit_width(value - 1)), multiplier(((uint64_t{1} << shift) + value - 1) / value) {}

  uint32_t divide(uint32_t number) const { return uint64_t{number} * multiplier >> shift; }

  uint32_t shift = 0;
  uint32_t multiplier = 0;
};

}  // namespace seamgrid
