#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/clock.h"
#include "protocol/readiness.h"

namespace seamgrid {

/// The least that a waiting consumer's lag can be, by its reports to any replica. Timing corrections as they
/// leave tells nothing while none does, or while the stream moves from one overloaded node to the next.
class WaitingLag {
 public:
  /// The consumer waits for `next`, and the stream is saved up to `committed`.
  void on_waiting(const Windowing& windowing, const Position& next, const Position& committed, Time now) {
    if (timed_ && segment_ready(windowing, next, timed_->committed)) {
      so_far_ = now - timed_->since;
      return;
    }
    last_ = std::exchange(so_far_, {});
    timed_ = {committed, now};
  }
  Duration least() const { return std::max(last_, so_far_); }

 private:
  struct Timed {
    Position committed;
    Time since;
  };

  std::optional<Timed> timed_;
  Duration so_far_{};  ///< For which a window that was saved by `timed_` is known to have been awaited.
  Duration last_{};    ///< The same for the one before, once it had come.
};

}  // namespace seamgrid
