#pragma once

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
    for (; (oldest_ || (oldest_ = offered_.pop())) && oldest_->end <= end; oldest_.reset())
      delays_.add(Clock::now() - oldest_->due, oldest_->rounds);
  }

  /// By round, from when its batch was due. Read it only once that thread is done.
  const Histogram& delays() const { return delays_; }

 private:
  struct Batch {
    Round end = 0;
    Round rounds = 0;
    Time due;
  };

  Mailbox<Batch> offered_;
  std::optional<Batch> oldest_;
  Histogram delays_;
};

}  // namespace seamgrid
