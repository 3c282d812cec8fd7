#pragma once

#include <cstdint>

#include "base/fields.h"

namespace seamgrid {

/// Complete shots, counted as sinter counts them.
struct Tally {
  uint64_t shots = 0;
  uint64_t errors = 0;    ///< Shots with any observable predicted wrongly.
  uint64_t discards = 0;  ///< Shots with a correction that failed a check.
  double seconds = 0;     ///< From the start of the stream to the end of its last shot.
  SG_FIELDS(shots, errors, discards, seconds)
  bool operator==(const Tally&) const = default;

  Tally& operator+=(const Tally& other) {
    shots += other.shots;
    errors += other.errors;
    discards += other.discards;
    seconds += other.seconds;
    return *this;
  }
};

}  // namespace seamgrid
