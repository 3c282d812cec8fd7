#pragma once

#include <atomic>

#include "model/model.h"
#include "runtime/mailbox.h"
#include "sweep/check/histogram.h"

namespace seamgrid {

/// Times one stream's acknowledgements. The thread that offers and the one that hears them share no lock.
class AckTimer {
 public:
  /// Call it for each batch in order, before it is offered. It has `rounds`, up to `end`.
  void expect(Round end, Round rounds, Time due) { offered_.push({end, rounds, due}); }

  /// For one thread: all rounds below `end` are saved.
  void on_acknowledged(Round end) {
    for (; (oldest_ || (oldest_ = offered_.pop())) && oldest_->end <= end; oldest_.reset()) {
      const Duration delay = Clock::now() - oldest_->due;
      delays_.add(delay, oldest_->rounds);
      last_delay_.store(delay, std::memory_order_relaxed);
    }
  }
  /// For any thread.
  Duration last_delay() const { return last_delay_.load(std::memory_order_relaxed); }

  /// By round, from when its batch was due. Read it only once that thread is done.
  const Histogram& delays() const { return delays_; }
  /// For that thread. They start again.
  Histogram take_delays() { return std::exchange(delays_, {}); }

 private:
  struct Batch {
    Round end = 0;
    Round rounds = 0;
    Time due;
  };

  Mailbox<Batch> offered_;
  std::optional<Batch> oldest_;
  Histogram delays_;
  std::atomic<Duration> last_delay_{};
};

}  // namespace seamgrid
