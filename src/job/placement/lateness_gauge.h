#pragma once

#include "job/placement/peer_health.h"

namespace seamgrid {

/// Measures how late a machine is, and compares that with its mates. When all are slow, none is late.
class LatenessGauge {
 public:
  using Bound = TakeoverPolicy::Bound;

  struct Sample {
    Duration gap;        ///< Since the last tick.
    double streams = 0;  ///< The mean `lateness_of` their delays.
    Duration write_time{};
    bool counts = true;  ///< While no run has started, machines load models, and their delays say nothing.
  };

  /// `peers` must outlive this.
  explicit LatenessGauge(const PeerHealth& peers) : peers_(peers) {}

  static double lateness_of(Duration delay, Duration prompt);
  /// Call it at each tick, with the machine's health as of the last.
  void measure(const Sample& sample, Health health, Time now);

  const Lateness& own() const { return own_; }
  /// The median machine's. Nothing unless a majority is present.
  const std::optional<Lateness>& usual() const { return usual_; }
  /// Whether its own lateness is over that bound. Only with `usual`.
  bool passes(const Bound& bound) const { return passes(own_, bound); }
  /// The same for the last sample alone, which shows at once when the trouble has ended.
  bool just_passed(const Bound& bound) const { return passes(last_, bound); }
  /// It stops far more than the second best machine. So three of five may, which the median would hide.
  bool stalls() const { return stalls_; }
  /// In the last sample. `stalls` goes by a mean, which stays high for seconds after the last stall.
  bool just_stalled() const { return last_.machine > 0; }
  /// That is no reason to move streams, which need only a majority's disks. Clients decode elsewhere.
  bool has_slow_disk() const { return has_slow_disk_; }

  double jitter_ms() const { return jitter_ms_; }
  /// Of the machines that have streams and are fit. Infinite if there is none.
  double least_jitter_ms() const { return least_jitter_ms_; }
  bool is_unsteady() const { return jitter_ms_ > TakeoverPolicy::kUnsteady.at(least_jitter_ms_); }
  /// By its last few seconds.
  bool is_crowded() const { return recent_jitter_ms_ > TakeoverPolicy::kCrowded.at(least_jitter_ms_); }

 private:
  bool passes(const Lateness& lateness, const Bound& bound) const;
  void compare(Health health, Time now);

  const PeerHealth& peers_;
  Lateness own_;
  Lateness last_;
  std::optional<Lateness> usual_;
  bool stalls_ = false;
  bool has_slow_disk_ = false;
  double jitter_ms_ = 0;
  double recent_jitter_ms_ = 0;
  double least_jitter_ms_ = HUGE_VAL;
  Duration measured_for_{};
};

}  // namespace seamgrid
