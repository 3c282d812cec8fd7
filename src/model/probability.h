#pragma once

#include <bit>
#include <cstdint>

namespace seamgrid {

/// The chance that exactly one of two independent events happens.
inline double either(double p, double q) { return p * (1 - q) + q * (1 - p); }

/// The chance that an event happens an odd number of times in `tries`.
inline double odd_times(double p, uint64_t tries) {
  double odd = 0;
  for (; tries != 0; tries /= 2, p = either(p, p)) {
    if (tries % 2 != 0) odd = either(odd, p);
  }
  return odd;
}

/// Rounds to `bits` binary digits after the first, which hides the order in which a chance was summed.
inline double coarsen(double p, int bits) {
  const uint64_t step = uint64_t{1} << (52 - bits);
  // A threshold of a third of a step keeps short binary fractions away from it.
  return std::bit_cast<double>((std::bit_cast<uint64_t>(p) + step / 3) & ~(step - 1));
}

}  // namespace seamgrid
