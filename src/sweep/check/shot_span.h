#pragma once

#include "base/fields.h"
#include "rounds/batch.h"

namespace seamgrid {

/// Consecutive whole shots of a stream. A seal ends it, since it cuts a shot short.
struct ShotSpan {
  Round round = 0;  ///< Where the first starts.
  uint64_t shot = 0;
  uint64_t shots = 0;
  uint64_t skipped = 0;  ///< Its first so many are of no interest.
  SG_FIELDS(round, shot, shots, skipped)

  /// Lengthens it to the end of `next`, unless a seal lies between them.
  bool extend(const ShotSpan& next, Round shot_length) {
    if (next.round != round + (next.shot - shot) * shot_length) return false;
    shots = next.shot + next.shots - shot;
    return true;
  }
};

}  // namespace seamgrid
