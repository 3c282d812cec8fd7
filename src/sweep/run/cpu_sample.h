#pragma once

#include "noise/random.h"
#include "sweep/check/reference_sampler.h"

namespace seamgrid {

/// Times one step in sixteen by the thread's CPU clock, which takes a system call. Its `seconds` are an
/// estimate for all steps, since those that are timed count sixteen times.
class CpuSample {
 public:
  /// On a loop it times nothing, so that a simulation can be replayed.
  explicit CpuSample(const Workers& workers) : timed_(!workers.is_on_a_loop() && draw()) {}

  double seconds() const { return timed_ ? kOneIn * (cpu_seconds_of(CLOCK_THREAD_CPUTIME_ID) - start_) : 0; }

 private:
  static constexpr uint32_t kOneIn = 16;
  static bool draw() {
    thread_local uint64_t steps = 0;
    return RoundRandom::mix(++steps) % kOneIn == 0;
  }

  const bool timed_;
  const double start_ = timed_ ? cpu_seconds_of(CLOCK_THREAD_CPUTIME_ID) : 0;
};

}  // namespace seamgrid
