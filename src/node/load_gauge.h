#pragma once

#include <cmath>

#include "protocol/messages.h"

namespace seamgrid {

/// Smooths samples of a node's load into what it tells its clients.
class LoadGauge {
 public:
  const wire::Load& load() const { return load_; }

  /// Of a delivery to a stream with a clock.
  void count_work(uint64_t work) { fresh_work_ += work; }
  /// Call it every 10 ms or so, with the figures of the moment.
  void sample(double busy, Duration queue, bool stalled, Time now) {
    const double elapsed = to_seconds(now - std::exchange(sampled_, now));
    if (elapsed <= 0) return;
    const double weight = 1 - std::exp(-elapsed / to_seconds(wire::kLoadMemory));
    load_.busy += weight * (busy - load_.busy);
    load_.queue_s += weight * (to_seconds(queue) - load_.queue_s);
    load_.work_per_s += weight * (double(std::exchange(fresh_work_, 0)) / elapsed - load_.work_per_s);
    load_.stalled = stalled;
    if (!stalled || !stalled_since_) stalled_since_ = now;
  }
  /// As in `NodeNews`.
  double speed() const { return load_.busy >= kLeastTellingLoad ? load_.work_per_s / load_.busy : 0; }
  /// For longer than a busy disk would be.
  bool is_disk_stuck() const { return load_.stalled && sampled_ - *stalled_since_ > std::chrono::seconds(3); }
  void set_unfit(bool is_unfit) { load_.is_unfit = is_unfit; }

 private:
  static constexpr double kLeastTellingLoad = 0.1;

  wire::Load load_;
  uint64_t fresh_work_ = 0;
  Time sampled_;
  std::optional<Time> stalled_since_;
};

}  // namespace seamgrid
