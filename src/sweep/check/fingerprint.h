#pragma once

#include <array>

#include "noise/random.h"

namespace seamgrid {

constexpr uint64_t computed_fingerprint(DetectorIndex detector) {
  return RoundRandom::mix(uint64_t{detector} + 1);
}

inline constexpr auto kFirstFingerprints = [] {
  std::array<uint64_t, 8192> table{};
  for (DetectorIndex detector = 0; detector < table.size(); ++detector)
    table[detector] = computed_fingerprint(detector);
  return table;
}();

/// A set of detectors is known by the XOR of these. Flipping a detector twice cancels, as it does in a
/// syndrome, and two different sets agree with a chance of 2^-64.
inline uint64_t fingerprint(DetectorIndex detector) {
  return detector < kFirstFingerprints.size() ? kFirstFingerprints[detector] : computed_fingerprint(detector);
}

}  // namespace seamgrid
