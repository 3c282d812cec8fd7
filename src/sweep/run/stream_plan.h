#pragma once

#include <algorithm>
#include <atomic>
#include <cmath>
#include <memory>

#include "noise/simulated_device.h"
#include "rounds/batch.h"
#include "stripes/striping.h"
#include "sweep/check/shot_gaps.h"
#include "sweep/run/round_clock.h"
#include "sweep/run/users_rounds.h"

namespace seamgrid {

/// What a point's streams share.
struct PointCounts {
  std::atomic<uint64_t> errors{0};  ///< For its `max_errors`.
  uint64_t earlier_errors = 0;      ///< Those of them that earlier runs made.
  SharedGapGraph gap_graph;
};

/// All that is fixed about one stream of a run.
struct StreamPlan {
  StreamEntry entry;  ///< Its `max_shots` is this stream's share of the point's.
  std::shared_ptr<const SimulatedDevice> device;
  Round shot_length = kEndless;
  NoiseKey key;
  std::shared_ptr<PointCounts> point = std::make_shared<PointCounts>();
  bool resumable = false;  ///< It goes on in mid-shot after any pause, so the nodes seal none.
  /// Those of the point's other entries, each with this stream's share. It goes on while any wants more.
  std::vector<StopRules> other_rules;
  /// Set in a job's striped stream, for its head and for each substream. All else is the whole stream's.
  std::optional<Striping> striping;
  std::optional<uint32_t> substream;

  bool is_head() const { return striping && !substream; }

  /// How many shots it may start in all, by the errors that its point has now.
  uint64_t most_shots() const { return most_shots(point->errors); }
  uint64_t most_shots(uint64_t errors) const {
    const auto allowed_by = [&](const StopRules& rules) {
      return errors < rules.max_errors.value_or(UINT64_MAX) ? rules.max_shots.value_or(UINT64_MAX) : 0;
    };
    uint64_t most = allowed_by(entry.stop_rules);
    for (const StopRules& rules : other_rules) most = std::max(most, allowed_by(rules));
    return most;
  }
  /// The rounds of so many shots. It saturates, and an endless shot has as many.
  Round rounds_of(uint64_t shots) const {
    return shots != 0 && (shot_length == kEndless || shots > UINT64_MAX / shot_length) ? UINT64_MAX
                                                                                       : shots * shot_length;
  }
  /// Whether one more error of its point could lower that.
  bool awaits_errors() const {
    return entry.stop_rules.max_errors || std::ranges::any_of(other_rules, [&](const StopRules& rules) {
             return rules.max_errors > point->errors.load();
           });
  }

  /// How many more errors of its point will meet the next `max_errors`, if one is unmet.
  std::optional<uint64_t> errors_left() const {
    const uint64_t errors = point->errors;
    std::optional<uint64_t> left;
    const auto lower_by = [&](const StopRules& rules) {
      if (rules.max_errors > errors) left = std::min(left.value_or(UINT64_MAX), *rules.max_errors - errors);
    };
    lower_by(entry.stop_rules);
    std::ranges::for_each(other_rules, lower_by);
    return left;
  }

  /// Whether its `consumer_stall` covers this time from the start of the run.
  bool consumer_stalls(Duration elapsed) const {
    const std::optional<ConsumerStall>& stall = entry.consumer_stall;
    const double seconds = std::max(0.0, to_seconds(elapsed));
    return stall && seconds >= stall->at_s && seconds < stall->at_s + stall->for_s;
  }

  /// Errors are known only from corrections. So while its consumer stalls, this is how many shots may be
  /// unread for each that was read. If all of a point's streams keep to it, their unread shots are unlikely
  /// to meet `max_errors`. Nothing if there is none to meet. `uncounted` are errors that `point` may yet
  /// lack.
  std::optional<double> unread_per_read(double uncounted = 0) const {
    const std::optional<uint64_t> left = errors_left();
    if (!left || shot_length == kEndless) return std::nullopt;
    // The root of a count of errors has a standard deviation of about 1/2.
    const double made = std::sqrt(static_cast<double>(point->errors - point->earlier_errors) + uncounted) + 2;
    const double to_make = std::sqrt(std::max(static_cast<double>(*left) - uncounted, 1.0)) - 1;
    return to_make * to_make / (made * made);
  }
  /// The rounds, of those `sent`, that a stalled consumer reads nevertheless.
  Round read_in_a_stall(Round sent, double uncounted = 0) const {
    const std::optional<double> ratio = unread_per_read(uncounted);
    if (!ratio) return 0;
    const double shots = static_cast<double>(sent) / static_cast<double>(shot_length);
    return static_cast<Round>(std::ceil(shots / (1 + *ratio))) * shot_length;
  }
  /// The rounds that it may leave unread after those.
  Round unread_in_a_stall(Round read) const {
    constexpr double kNoBound = 1e15;
    const std::optional<double> ratio = unread_per_read();
    return static_cast<Round>(
        ratio ? std::min(*ratio * static_cast<double>(read - read % shot_length), kNoBound) : kNoBound);
  }

  /// If no shot before it was cut short.
  Position position_of(Round round) const { return Extent{.shot_length = shot_length}.at(round); }

  UsersRounds users_rounds() const { return {entry, shot_length}; }

  /// Nothing for a stream without a rate.
  std::optional<RoundClock> clock(Time run_start) const {
    if (!entry.rate) return std::nullopt;
    return RoundClock(run_start + from_seconds(entry.start_s), *entry.rate, entry.burst);
  }
};

}  // namespace seamgrid
