#include "job/streams/stream_statistics.h"

#include "job/policy.h"

namespace seamgrid {

StreamStatistics::StreamStatistics(const StreamPlan& plan, const StreamClock& clock, Checker& checker,
                                   StreamFigures earlier, NodeId generator, std::optional<Time> vacant_since)
    : plan_(plan),
      clock_(clock),
      checker_(checker),
      vacant_since_(vacant_since),
      earlier_offers_(earlier.offers),
      figures_(std::move(earlier)) {
  if (figures_.generators.empty() || figures_.generators.back() != generator)
    figures_.generators.push_back(generator);
  figures_.moves += is_excused_ ? 1 : 0;
}

void StreamStatistics::note(Time now, const Work& work) {
  const Offers& offers = work.offers;
  const std::vector<std::pair<Duration, Round>> lags = checker_.take_recent_lags();
  const Round delivered = checker_.deliveries().delivered;
  pace_.backlog = plan_.users_rounds()(offers.due - std::min(offers.due, delivered));
  for (const auto& [lag, rounds] : lags) pace_.lag = std::max(pace_.lag, lag);
  const std::lock_guard lock(mutex_);
  figures_.checking_cpu_seconds += work.checking_cpu_seconds - work_.checking_cpu_seconds;
  if (is_excused_) figures_.refused_after_moves += offers.refused - work_.offers.refused;
  work_ = work;
  start_ = clock_.times().start;
  uint64_t& worst_us = figures_.timeline.later_worst_lag_us;
  for (const auto& [lag, rounds] : lags)
    worst_us = std::max<uint64_t>(worst_us, std::max(lag, Duration()) / std::chrono::microseconds(1));
  if (!lags.empty() && std::exchange(awaits_first_, false))
    figures_.longest_move =
        std::max(figures_.longest_move, std::min(now - *vacant_since_, lags.front().first));
  if (is_excused_ && now >= *vacant_since_ + JobPolicy::kMoveExcuse) {
    take_delays();
    is_excused_ = false;
  }
  const Time until = std::min(clock_.own_time(now), clock_.stop());
  if (work.is_feeding) figures_.clocked_seconds = to_seconds(until - start_);
  if (clock_.own_time(now) <= clock_.stop()) figures_.delivered_by_stop = delivered;
  add_samples(until, offers, delivered);
}

void StreamStatistics::add_samples(Time now, const Offers& offers, Round delivered) {
  StreamTimeline& timeline = figures_.timeline;
  const std::optional<RoundClock> rounds = clock_.rounds();
  for (Time end; (end = start_ + from_seconds(timeline.next_s())) <= now;) {
    // While no generator had the stream, the clock went on and nothing was delivered.
    const bool is_missed = rounds && vacant_since_ && now - end > 2 * JobPolicy::kPoll;
    const Round due = is_missed ? std::min(rounds->due_by(end), offers.due) : offers.due;
    timeline.add({due, due - std::min(due, delivered), earlier_offers_.refused + offers.refused,
                  std::exchange(timeline.later_worst_lag_us, 0)});
  }
}

Time StreamStatistics::next_look() const {
  const std::lock_guard lock(mutex_);
  if (is_excused_) return Time();
  // At each sample's time, and just before the stop.
  return std::min(start_ + from_seconds(figures_.timeline.next_s()), clock_.stop() - JobPolicy::kPoll);
}

void StreamStatistics::finish(std::string failure) {
  const std::lock_guard lock(mutex_);
  figures_.done = true;
  figures_.failure = std::move(failure);
}

void StreamStatistics::take_delays() {
  const Delays delays = checker_.take_delays();
  (is_excused_ ? figures_.lag_after_moves : figures_.lag).add(delays.lag);
  figures_.age.add(delays.age);
  figures_.late.add(delays.late);
  for (Recent& recent : recent_) {
    recent.worst_lag = std::max(recent.worst_lag, delays.lag.max());
    recent.late.add(delays.late);
  }
  figures_.longest_gap = std::max(figures_.longest_gap, delays.longest_gap);
  figures_.last_arrival_s = std::max(figures_.last_arrival_s, to_seconds(delays.last_arrival - start_));
}

BriefFigures StreamStatistics::brief() {
  const std::lock_guard lock(mutex_);
  take_delays();
  const Recent& recent = recent_.front();
  return {checker_.save(), earlier_offers_.refused + work_.offers.refused, recent.worst_lag.count(),
          recent.late.spells(), figures_.clocked_seconds};
}

StreamFigures StreamStatistics::figures(const Histogram& making_delays, const Histogram& ack_delays) {
  const std::lock_guard lock(mutex_);
  take_delays();
  recent_ = {std::move(recent_.back()), {}};
  if (Checker::Saved checked = checker_.save();
      checked.deliveries.position >= figures_.checker.deliveries.position)
    figures_.checker = std::move(checked);
  Offers& offers = figures_.offers = earlier_offers_;
  offers += work_.offers;
  // These two count from the start of the stream, and may be a tick behind the checker.
  offers.acknowledged = std::max(work_.offers.acknowledged, figures_.checker.deliveries.position.round);
  offers.due = std::max(work_.offers.due, offers.acknowledged);
  figures_.making.add(making_delays);
  figures_.ack.add(ack_delays);
  return figures_;
}

}  // namespace seamgrid
