#pragma once

#include <atomic>
#include <cmath>
#include <mutex>
#include <optional>

#include "runtime/loop.h"

namespace seamgrid {

/// Lets threads average no more than so many cores between them, if they rest while it has no credit. For any
/// threads.
class CoreBudget {
 public:
  /// How long a thread rests before it asks again.
  static constexpr Duration kRest = std::chrono::milliseconds(20);

  void set_cores(double cores);
  /// Takes that CPU time from the credit, and returns whether any is left.
  bool charge(double seconds, Time now = Clock::now());
  /// It takes no lock.
  bool is_limited() const { return !std::isinf(cores_.load()); }
  /// Charges that, and returns how long it will then take to have credit again.
  Duration wait_after(double seconds, Time now);
  /// All that has been charged.
  double cpu_seconds() const;

 private:
  mutable std::mutex mutex_;
  std::atomic<double> cores_ = INFINITY;
  double credit_ = 0;
  std::optional<Time> credited_at_;
  double cpu_seconds_ = 0;
};

}  // namespace seamgrid
