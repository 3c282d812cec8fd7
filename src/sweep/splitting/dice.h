#pragma once

#include "noise/random.h"

namespace seamgrid::splitting {

/// The random words of one run, in order.
class Dice {
 public:
  Dice(const NoiseKey& key, uint64_t run) : random_(key, run) {}

  uint64_t word() { return random_.word(used_++); }
  uint64_t below(uint64_t count) { return Scaled(word(), count).choice; }
  /// At least 0, and below 1.
  double fraction() { return static_cast<double>(word() >> 11) * 0x1p-53; }

 private:
  RoundRandom random_;
  uint64_t used_ = 0;
};

}  // namespace seamgrid::splitting
