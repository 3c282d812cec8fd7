#pragma once

#include <cmath>
#include <numbers>

// From IEEE arithmetic alone, so that every machine compiles the same model: libraries differ in the last
// digit.

namespace seamgrid {

/// The natural logarithm of x > 0.
inline double logarithm(double x) {
  int exponent = 0;
  double mantissa = std::frexp(x, &exponent);
  if (mantissa < std::numbers::sqrt2 / 2) {
    mantissa *= 2;
    exponent--;
  }
  const double z = (mantissa - 1) / (mantissa + 1);
  double series = 0;
  for (int power = 21; power > 0; power -= 2) series = series * (z * z) + 1.0 / power;
  return exponent * std::numbers::ln2 + 2 * z * series;
}

/// e to the power of x, for |x| below a billion.
inline double exponential(double x) {
  const double twos = std::round(x / std::numbers::ln2);
  const double rest = x - twos * std::numbers::ln2;
  double series = 1;
  for (int power = 16; power > 0; power--) series = 1 + series * rest / power;
  return std::ldexp(series, static_cast<int>(twos));
}

}  // namespace seamgrid
