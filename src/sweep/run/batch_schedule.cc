#include "sweep/run/batch_schedule.h"

#include <algorithm>

#include "decode/schedule.h"

namespace seamgrid {
namespace {

constexpr double kSmallBatchDefects = 16 << 10;
constexpr double kLargestBatchDefects = 192 << 10;
/// Keeps a batch of quiet rounds from taking long to make.
constexpr Round kLargestBatchRounds = 8192;
/// A batch that has been overdue for this long when the clock stops is not sent.
constexpr Duration kBacklog = std::chrono::milliseconds(500);
/// A larger window goes in parts, so that little is left to draw, send and save at its end.
constexpr double kPartDefects = 32 << 10;
constexpr double kPartDefectsForLowLatency = 8 << 10;
constexpr Duration kShortestPart = std::chrono::microseconds(300);
/// The last part of a window of several is this short, if that is half a part or less, so that the units
/// decode the others meanwhile. journal/decisions/legs.md.
constexpr Duration kLastPart = std::chrono::milliseconds(60);
constexpr Duration kCorrectionsPoll = std::chrono::milliseconds(2);
/// A window that waits because its stream lags looks this often whether that is still so.
constexpr Duration kLagPoll = 2 * BatchSchedule::kLinger;

Round rounds_with(double defects, const SimulatedDevice& device) {
  return std::clamp<Round>(defects / std::max(device.peak_defects, 1.0), 1, kLargestBatchRounds);
}

Round tail_of(const Model& model) { return std::max(model.folding().tail, 1U); }

}  // namespace

BatchSchedule::BatchSchedule(const StreamPlan& plan, Time run_start, std::optional<Time> run_stop)
    : plan_(plan),
      model_(plan.device->model),
      clock_(plan.clock(run_start)),
      start_(run_start + from_seconds(plan.entry.start_s)),
      run_stop_(run_stop.value_or(Time::max())),
      small_batch_(rounds_with(kSmallBatchDefects, *plan.device)),
      largest_batch_(rounds_with(kLargestBatchDefects, *plan.device)) {
  if (plan.entry.stop_s) stream_stop_ = run_start + from_seconds(*plan.entry.stop_s);
  plan_end();
}

void BatchSchedule::restart(const Position& sealed_end) {
  const Round saved = sealed_end.round - origin_.round;
  const uint64_t complete = plan_.shot_length == kEndless ? 0 : saved / plan_.shot_length;
  shots_before_origin_ += complete;
  origin_ = sealed_end;
  next_ = abandoned_ = shots_started_ = 0;
  end_ = UINT64_MAX;
  length_declared_ = false;
  if (clock_) clock_->count_from(origin_.round);
  plan_end();
}

void BatchSchedule::resume(const Extent& last) {
  const Position end = last.end();
  next_ = end.round;
  shots_started_ = end.shot + (end.round_in_shot != 0 ? 1 : 0);
  length_declared_ = last.shot_length != plan_.shot_length;
  end_ = last.sealed ? next_ : length_declared_ ? last.shot_length : std::max(end_, next_);
}

void BatchSchedule::plan_end() {
  if (start_ >= run_stop_) end_at(0);
  if (clock_ && stream_stop_ != Time::max()) finish_shot(clock_->due_by(stream_stop_));
  if (clock_ && run_stop_ != Time::max()) end_at(clock_->due_by(run_stop_));
  if (!plan_.striping) return;
  if (const Round most = plan_.rounds_of(plan_.most_shots()); most != UINT64_MAX) end_at(most);
}

void BatchSchedule::keep_to(Round from, Round until) {
  next_ = from;
  until_ = until;
  if (plan_.shot_length != kEndless) shots_started_ = from / plan_.shot_length;
}

std::optional<Time> BatchSchedule::next_due(Time now, Round delivered) const {
  if (finished() || next_ == first_held()) return std::nullopt;
  const Round end = batch_end(now, delivered);
  if (clock_) {
    const Time first_window = clock_->due(window_end_after(next_) - 1);
    return std::min({clock_->due(end - 1), std::max(first_window, now) + kLagPoll, run_stop_});
  }
  return end > next_ ? start_ : now + kCorrectionsPoll;
}

std::optional<Extent> BatchSchedule::claim(Time now, Round delivered) {
  if (!clock_ && pace_.time_used.value_or(now) >= stream_stop_) finish_shot(next_);
  if (!clock_ && pace_.time_used.value_or(now) >= run_stop_) end_at(next_);
  if (next_due(now, delivered).value_or(Time::max()) > now) return std::nullopt;
  const Round wanted = batch_end(now, delivered);
  start_shots(wanted);
  const Round end = std::min(wanted, end_);
  if (end == next_) return std::nullopt;

  Extent extent{.first = Extent{.first = origin_, .shot_length = plan_.shot_length}.at(next_),
                .rounds = static_cast<uint32_t>(end - next_),
                .shot_length = plan_.shot_length};
  if (plan_.shot_length == kEndless && end + tail_of(model_) > end_) {
    extent.shot_length = end_;
    length_declared_ = true;
  }
  extent.sealed = end == end_ && extent.at(extent.rounds).round_in_shot != 0;
  // Noise goes by the round, so a seal would give every later shot other noise than the seed promises.
  extent.resumable = plan_.resumable || (plan_.entry.stop_rules.max_shots && plan_.shot_length != kEndless);
  next_ = end;
  return extent;
}

void BatchSchedule::stop(Time time) {
  run_stop_ = std::min(run_stop_, time);
  if (finished()) return;
  const Round due = due_by(run_stop_) - origin_.round;
  const bool keeping_up =
      clock_ &&
      std::min(clock_->due(next_) + kLongestWait, clock_->due(window_end_after(next_) - 1)) + kBacklog >=
          run_stop_;
  end_at(keeping_up ? due : next_);
  abandoned_ = due - std::min(due, end_);
}

Round BatchSchedule::due_by(Time now) const {
  if (!clock_) return origin_.round + next_;
  const uint64_t shots =
      std::max(plan_.most_shots(), shots_before_origin_ + shots_started_) - shots_before_origin_;
  return origin_.round + std::max(next_, std::min({clock_->due_by(std::min(now, run_stop_)),
                                                   end_ + abandoned_, plan_.rounds_of(shots)}));
}

Time BatchSchedule::due(const Extent& extent, Time now) const {
  return clock_ ? std::min(clock_->due(extent.first.round + extent.rounds - 1 - origin_.round), now) : now;
}

double BatchSchedule::batch_rate() const {
  const double rate = plan_.entry.rate.value_or(0);
  const auto window = static_cast<double>(std::min(window_end_after(0), largest_part()));
  const double gathered = std::min(static_cast<double>(small_batch_), rate * to_seconds(linger()));
  return rate / std::max({1.0, std::min(window, rate * to_seconds(kLongestWait)), gathered});
}

double BatchSchedule::client_load(size_t replicas, bool has_tls) const {
  // In CPU seconds. All but the first are for each copy that is sent, with its replies.
  constexpr double kForABatch = 14e-6;
  constexpr double kForACopy = 3e-6;
  const double for_a_defect = has_tls ? 0.8e-9 : 0.3e-9;
  const double defects = plan_.entry.rate.value_or(0) * plan_.device->peak_defects;
  return kForABatch * batch_rate() +
         static_cast<double>(replicas) * (kForACopy * batch_rate() + for_a_defect * defects);
}

Round BatchSchedule::window_end_after(Round round) const {
  const Windowing& windowing = model_.windowing();
  const Round in_shot = plan_.shot_length == kEndless ? round : round % plan_.shot_length;
  const bool in_first = windowing.core == 0 || in_shot < windowing.buffer;
  const Round begin = in_first ? 0 : (in_shot - windowing.buffer) / windowing.core * windowing.core;
  return round - in_shot + segment_at(windowing, plan_.shot_length, begin).window.end;
}

Duration BatchSchedule::linger() const { return plan_.entry.low_latency ? Duration() : linger_; }

void BatchSchedule::set_nodes_batches(double per_second) {
  // Those take about half of a node's loop. journal/decisions/cold-streams.md has the trade-off.
  constexpr double kBatchesForLinger = 20'000;
  linger_ = from_seconds(to_seconds(kLinger) * std::clamp(per_second / kBatchesForLinger, 1.0, 3.0));
}

Duration BatchSchedule::shortest_part() const { return std::max(linger(), kShortestPart); }

Round BatchSchedule::largest_part() const {
  const double defects = plan_.entry.low_latency ? kPartDefectsForLowLatency : kPartDefects;
  const auto in_shortest = static_cast<Round>(plan_.entry.rate.value_or(0) * to_seconds(shortest_part()));
  return std::min(std::max(rounds_with(defects, *plan_.device), in_shortest), largest_batch_);
}

Duration BatchSchedule::lag(Time now, Round delivered) const {
  const Windowing& windowing = model_.windowing();
  const Round round = delivered - std::min(delivered, origin_.round);
  const Round in_shot = plan_.shot_length == kEndless ? round : round % plan_.shot_length;
  const Round begin = windowing.core == 0 ? 0 : in_shot - in_shot % windowing.core;
  return now - clock_->due(round - in_shot + segment_at(windowing, plan_.shot_length, begin).window.end - 1);
}

Round BatchSchedule::first_held() const {
  const Round length = plan_.shot_length;
  if (length == kEndless || pace_.hold_from >= end_) return UINT64_MAX;
  return (std::max(pace_.hold_from, next_) + length - 1) / length * length;
}

Round BatchSchedule::batch_end(Time now, Round delivered) const {
  Round end = window_end_after(next_);
  Round most = std::min({end_, until_, next_ + largest_batch_, first_held()});
  Round gather_until = next_ + 4 * small_batch_;
  if (clock_) {
    const Round due = clock_->due_by(now);
    most = std::min(most, std::max({next_ + 1, due, clock_->due_by(clock_->due(next_) + kLongestWait)}));
    const Duration paced = std::chrono::duration_cast<Duration>(kShareOfLag * lag(now, delivered));
    gather_until = clock_->due_by(clock_->due(end - 1) + std::max(paced, linger()));
    if (paced <= linger()) gather_until = std::min(gather_until, next_ + small_batch_);
    gather_until = std::max(gather_until, due);
    if (paced <= shortest_part()) {
      const Round part = largest_part();
      const auto last = static_cast<Round>(*plan_.entry.rate * to_seconds(kLastPart)) + 1;
      const bool ends_short = 2 * last <= std::min(part, end - next_) && window_end_after(0) > 2 * part;
      const Round rounds = end - next_ - (ends_short ? last : 0);
      const Round parts = (rounds - 1) / part + 1;
      if (parts > 1 || ends_short) most = std::min(most, std::max(due, next_ + rounds / parts));
    }
  } else if (plan_.awaits_errors() && !length_declared_) {
    const bool stalls =
        plan_.consumer_stalls(pace_.time_used.value_or(now) - start_ + from_seconds(plan_.entry.start_s));
    const Round ahead = allowed_ahead(delivered) + (stalls ? plan_.unread_in_a_stall(delivered) : 0);
    most = std::clamp(delivered + ahead, origin_.round + next_, origin_.round + most) - origin_.round;
  }
  while (window_end_after(end) <= std::min(gather_until, most)) end = window_end_after(end);
  return std::min(end, most);
}

Round BatchSchedule::allowed_ahead(Round delivered) const {
  // Errors are known only as corrections come, so whatever is ahead of them overshoots `max_errors`.
  constexpr Round kAtFirst = 1024;
  return std::max({kAtFirst, delivered / 4, 4 * window_end_after(0)});
}

void BatchSchedule::end_at(Round rounds) {
  rounds = std::max(rounds, next_);
  if (plan_.shot_length == kEndless && rounds > 0) {
    if (length_declared_) return;
    rounds = std::min(std::max(rounds, next_ + tail_of(model_)), kMaxShotLength - model_.folding().period);
    while (!model_.allows_length(rounds)) ++rounds;
  }
  end_ = std::min(end_, rounds);
}

void BatchSchedule::finish_shot(Round rounds) {
  const Round length = std::max<Round>(plan_.shot_length, 1);
  end_at((rounds + length - 1) / length * length);
}

void BatchSchedule::start_shots(Round end) {
  const Round length = plan_.shot_length;
  const uint64_t wanted = (length == kEndless ? 1 : (end + length - 1) / length) - shots_started_;
  if (wanted == 0) return;
  const uint64_t most = plan_.most_shots();
  const uint64_t granted = std::min(wanted, most - std::min(most, shots_before_origin_ + shots_started_));
  shots_started_ += granted;
  if (granted < wanted) end_at(shots_started_ * length);
}

}  // namespace seamgrid
