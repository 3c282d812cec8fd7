#pragma once

#include <deque>
#include <mutex>

#include "runtime/threads.h"

namespace seamgrid {

/// How fast this process writes to disks, by the kernel's count of blocks. For any threads.
class WriteMeter {
 public:
  explicit WriteMeter(Threads& threads);

  /// At the rate of the last minute.
  uint64_t bytes_a_day() const;

 private:
  struct Sample {
    Time time;
    double bytes = 0;
  };
  static Sample sample();

  mutable std::mutex mutex_;
  std::deque<Sample> samples_{sample()};  ///< Invariant: not empty.
  const std::unique_ptr<Repeater> sampler_;
};

}  // namespace seamgrid
