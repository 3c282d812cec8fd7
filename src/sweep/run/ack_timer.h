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
  void on_acknowledged(Round end, Time now) {
    for (; (oldest_ || (oldest_ = offered_.pop())) && oldest_->end <= end; oldest_.reset()) {
      const Duration delay = now - oldest_->due;
      delays_.add(delay, oldest_->rounds);
      last_delay_.store(delay, std::memory_order_relaxed);
    }
    if (delays_.count() != 0 && is_wanted_.exchange(false)) handed_.push(std::exchange(delays_, {}));
  }
  /// For any thread.
  Duration last_delay() const { return last_delay_.load(std::memory_order_relaxed); }

  /// The delays that it has handed over since the last call, by round, from when the round's batch was due.
  /// It hands over the rest with the next acknowledgement. For one thread at a time.
  Histogram take_handed() {
    Histogram taken;
    handed_.pop_all([&](const Histogram& delays) { taken.add(delays); });
    is_wanted_ = true;
    return taken;
  }
  /// With the rest. Call it only once no more acknowledgements can come.
  Histogram take_all() {
    delays_.add(take_handed());
    return std::exchange(delays_, {});
  }

 private:
  struct Batch {
    Round end = 0;
    Round rounds = 0;
    Time due;
  };

  Mailbox<Batch> offered_;
  std::optional<Batch> oldest_;
  Histogram delays_;
  Mailbox<Histogram> handed_;
  std::atomic<bool> is_wanted_{true};
  std::atomic<Duration> last_delay_{};
};

}  // namespace seamgrid
