#pragma once

#include "base/clock.h"
#include "pool/messages.h"

namespace seamgrid::pool {

/// Measures what its thread's orders cost, one after another.
class WorkMeter {
 public:
  void start();
  /// Polling included.
  Duration cpu_so_far() const;
  /// Waits for other units are not the order's work.
  void add_polling(Duration time) { polled_ += time; }
  /// Sets the answer's times.
  void stop(Answer& answer);

 private:
  Time started_;
  Duration cpu_at_start_{};
  Duration polled_{};
  // At the last `stop`.
  int64_t page_faults_ = 0;
  Duration system_time_{};
};

}  // namespace seamgrid::pool
