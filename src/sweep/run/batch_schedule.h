#pragma once

#include <optional>

#include "rounds/batch.h"
#include "sweep/run/stream_plan.h"

namespace seamgrid {

/// Decides which rounds of a stream go in each batch, when that is due, and where the stream ends. It is told
/// the time.
///
/// No correction can be made before the last round of a window, so batches end there and go at once, with the
/// earlier parts of a large window ahead of them. Only windows too small to pay for a message wait for the
/// next ones, and those of a stream that lags.
class BatchSchedule {
 public:
  /// How long a small window may wait for others.
  static constexpr Duration kLinger = std::chrono::milliseconds(8);
  /// Any window may wait for this share of the stream's present lag, if that is longer. So a cluster that
  /// falls behind gets fewer batches.
  static constexpr double kShareOfLag = 0.15;
  /// How long any round may wait, for that or for the end of its window.
  static constexpr Duration kLongestWait = std::chrono::seconds(1);

  /// What a job's generator tells a stream as it goes.
  struct Pace {
    Round hold_from = UINT64_MAX;  ///< Shots that start there or later wait.
    /// A stream without a clock stops by this, in place of the time.
    std::optional<Time> time_used;
  };

  /// `plan` must outlive this. `run_stop` is when the run's clock will stop, if that is known.
  BatchSchedule(const StreamPlan& plan, Time run_start, std::optional<Time> run_stop);

  /// When to `claim` next. Nothing once the stream has no more rounds, and while its next shot is held.
  std::optional<Time> next_due(Time now, Round delivered) const;
  /// Takes the next batch, if one is due.
  std::optional<Extent> claim(Time now, Round delivered);
  /// Stops the clock. What has just fallen due still goes, but not a backlog.
  void stop(Time time);
  /// Goes back to where the stream was sealed, and on from there with a new shot.
  void restart(const Position& sealed_end);
  /// Goes on after `last`, which another process sent by the same plan. Call it first, if at all.
  void resume(const Extent& last);
  /// Keeps to those rounds, such as a stripe's. Call it first, if at all.
  void keep_to(Round from, Round until);
  void set_pace(const Pace& pace) { pace_ = pace; }
  /// The `batch_rate` of all streams on one of its nodes. Small windows wait longer among very many.
  void set_nodes_batches(double per_second);

  /// Rounds that the clock has called for. Without a clock, those claimed.
  Round due_by(Time now) const;
  /// When a claimed batch fell due. `now`, for a stream without a clock.
  Time due(const Extent& extent, Time now) const;
  /// About how many batches a second a stream with a clock has.
  double batch_rate() const;
  /// About the share of a client's loop that those take.
  double client_load(size_t replicas, bool has_tls) const;
  /// Of the whole of a striped stream, which no count of errors moves.
  Round planned_end() const { return end_; }
  bool finished() const { return next_ >= std::min(end_, until_); }

 private:
  /// Ends the stream where the stops that are known ahead say.
  void plan_end();
  Round window_end_after(Round round) const;
  Duration linger() const;
  // Of a window.
  Duration shortest_part() const;
  Round largest_part() const;
  /// For how long the correction of round `delivered` has been owed.
  Duration lag(Time now, Round delivered) const;
  /// Where the first shot starts that is held.
  Round first_held() const;
  /// Where a batch that is claimed at `now`, or as soon after as it is due, ends.
  Round batch_end(Time now, Round delivered) const;
  /// Rounds without a clock that may be ahead of their corrections.
  Round allowed_ahead(Round delivered) const;
  /// Ends the stream at `rounds` or sooner, but an endless shot goes on until its tail fits.
  void end_at(Round rounds);
  /// Ends the stream with the shot that is under way after `rounds`.
  void finish_shot(Round rounds);
  /// Ends the stream sooner if the stop rules don't allow the shots that start before `end`.
  void start_shots(Round end);

  const StreamPlan& plan_;
  const Model& model_;
  std::optional<RoundClock> clock_;
  Time start_;
  Time stream_stop_ = Time::max();
  Time run_stop_ = Time::max();
  Pace pace_;
  Duration linger_ = kLinger;
  Round small_batch_;  ///< In rounds, like the next.
  Round largest_batch_;
  Position origin_;  ///< The start of a shot. The clock and the counts below begin there.
  Round next_ = 0;
  Round end_ = UINT64_MAX;    ///< At least `next_`.
  Round until_ = UINT64_MAX;  ///< See `keep_to`.
  Round abandoned_ = 0;       ///< Rounds past `end_` that were due when the clock stopped.
  bool length_declared_ = false;
  uint64_t shots_started_ = 0;
  uint64_t shots_before_origin_ = 0;  ///< Complete ones. Invariant: with those started, at most `max_shots`.
};

}  // namespace seamgrid
