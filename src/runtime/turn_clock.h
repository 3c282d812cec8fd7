#pragma once

#include <algorithm>
#include <utility>

#include "base/clock.h"

namespace seamgrid {

/// Chooses how often a loop turns. A turn costs a wake-up, a write to each link and in a node a journal
/// frame, however little it carries, and a round waits for several turns. So a quiet loop answers at once,
/// and the period grows with the number of batches that it would otherwise wake for. See
/// journal/decisions/node-loop.md.
class TurnClock {
 public:
  static constexpr Duration kLongestPeriod = std::chrono::milliseconds(2);
  /// A shorter sleep costs as much as the wake-ups that it saves.
  static constexpr Duration kShortestPeriod = std::chrono::microseconds(200);
  /// A batch may also wait for this share of the time between its stream's batches, if that saves a turn.
  static constexpr double kShareOfGap = 0.02;
  static constexpr Duration kHurryLasts = std::chrono::seconds(3);

  /// Of a loop that has only `may_wait_long` streams, if it has a clock at all. Their batches have gathered
  /// at their source, so a longer turn would save little. See journal/decisions/one-cadence.md.
  static constexpr Duration kPeriodForJobs = std::chrono::milliseconds(1);

  /// At `batches_for_millisecond` a second, the period is 1 ms.
  explicit TurnClock(double batches_for_millisecond) : batches_for_millisecond_(batches_for_millisecond) {}

  void count_batch() { batches_++; }
  /// It isn't for jobs alone for a while, since a stream that may not wait long is using the loop.
  void note_other_stream(Time now) { others_until_ = now + kHurryLasts; }
  /// There is no clock for a while, since a stream of low latency is using the loop.
  void hurry(Time now) { hurried_until_ = now + kHurryLasts; }

  /// From the batches since the last call, and the `streams` that are in use. Zero for no clock.
  Duration period(Time now, size_t streams = 0) {
    const double rate =
        static_cast<double>(std::exchange(batches_, 0)) / to_seconds(now - std::exchange(since_, now));
    const double in_a_turn = kShareOfGap * static_cast<double>(streams);
    const bool saves_turns = std::min(in_a_turn, rate * to_seconds(kLongestPeriod)) >= 2;
    const Duration period =
        from_seconds(std::max(1e-3 * rate / batches_for_millisecond_, saves_turns ? in_a_turn / rate : 0));
    if (period < kShortestPeriod || now < hurried_until_) return {};
    return is_for_jobs(now) ? kPeriodForJobs : std::min(period, kLongestPeriod);
  }
  bool is_for_jobs(Time now) const { return now >= others_until_; }

 private:
  const double batches_for_millisecond_;
  uint64_t batches_ = 0;
  Time since_;
  Time hurried_until_;
  Time others_until_;
};

}  // namespace seamgrid
