#include "sweep/run/run.h"

#include <algorithm>
#include <deque>
#include <thread>

#include "base/log.h"
#include "base/parallel.h"
#include "sweep/check/reference_sampler.h"
#include "sweep/run/sweep_stream.h"

namespace seamgrid {
namespace {

using std::chrono::milliseconds;

constexpr Duration kTick = milliseconds(50);
constexpr Duration kProgressEvery = milliseconds(1000);
/// Time to set every stream going before its first round is due.
constexpr Duration kHeadStart = milliseconds(50);
/// Slow streams send their last round a little before a planned stop, which does not shorten the run.
constexpr Duration kNearlyOver = milliseconds(1000);
constexpr Duration kLongestUnstored = std::chrono::seconds(10);
constexpr Duration kLastCursors = std::chrono::seconds(5);
constexpr Duration kLastComparisons = milliseconds(500);
/// All ledgers together keep the digests of this many rounds, at 24 bytes each.
constexpr Round kKeptRounds = 16 << 20;

struct Snapshot {
  std::vector<StreamState> streams;
  std::vector<size_t> drained;  ///< The streams whose tallies are final in it.
};

class Run {
 public:
  Run(const std::vector<NamedPlan>& plans, const StreamService& service, const RunOptions& options)
      : service_(service), options_(options), workers_(plans.size()), stored_(plans.size()) {
    for (const NamedPlan& named : plans) streams_.emplace_back(named.name, named.plan, service, workers_);
  }
  ~Run() {
    workers_.stop();
    storer_.stop();
  }

  RunOutcome run() {
    ServerCpuMeter servers(service_.cpu_seconds);
    parallel_for(streams_.size(), calls_at_once(streams_.size()), [&](size_t i) {
      if (streams_[i].opens_early() && options_.stop_requests() == 0) streams_[i].open();
    });
    options_.on_start();
    servers.reset();
    const auto own_cpu = [this] {
      return cpu_seconds_of(CLOCK_PROCESS_CPUTIME_ID) - options_.other_cpu_seconds();
    };
    const auto client_cpu_seconds = [own_cpu, before = own_cpu()] { return own_cpu() - before; };
    ReferenceSampler sampler(start_clock(), client_cpu_seconds);
    run_clock();
    const bool drained = wait_for_all(&SweepStream::drained);
    outcome_.server_cpu_seconds = servers.finish();
    outcome_.client_cpu_seconds = client_cpu_seconds();
    outcome_.reference_cpu_seconds = sampler.cpu_seconds();
    storer_.stop();
    next_store_ = Time::max();
    deleting_ = true;
    if (store(snapshot()) && drained) wait_for_all(&SweepStream::finished);
    sampler.finish(kLastComparisons);
    workers_.stop();
    const Time deadline = Clock::now() + (options_.stop_requests() < 2 ? kLastCursors : Duration());
    record_lags_after_stop(Clock::now());
    for (SweepStream& stream : streams_) {
      stream.leave(deadline);
      outcome_.checking_cpu_seconds += stream.runner().reader().cpu_seconds();
      outcome_.making_delays.add(stream.runner().feeder().take_making_delays());
      const Time last = outcome_.streams.emplace_back(outcome_of(stream)).delays.last_arrival;
      outcome_.drain_seconds =
          std::max(outcome_.drain_seconds, to_seconds(last - start_) - outcome_.clocked_seconds);
    }
    return std::move(outcome_);
  }

 private:
  std::vector<Checker*> start_clock() {
    start_ = Clock::now() + kHeadStart;
    outcome_.started_unix_s = to_seconds(std::chrono::system_clock::now().time_since_epoch() + kHeadStart);
    if (options_.seconds) planned_stop_ = start_ + from_seconds(*options_.seconds);
    std::vector<Checker*> checkers;
    for (SweepStream& stream : streams_) {
      stream.start({.name = stream.name().name,
                    .run_start = start_,
                    .kept_rounds = kKeptRounds / streams_.size(),
                    .kept_failed_shots = options_.kept_failed_shots},
                   planned_stop_);
      checkers.push_back(&stream.runner().checker());
    }
    return checkers;
  }

  void run_clock() {
    const Time planned_stop = planned_stop_.value_or(Time::max());
    Time now = start_;
    while (now < planned_stop && !(outcome_.interrupted = options_.stop_requests() > 0)) {
      std::this_thread::sleep_until(std::min(now + kTick, planned_stop));
      now = Clock::now();
      deleting_ = now + kNearlyOver < planned_stop;
      tick(now);
      if (now < planned_stop) record_timeline(now);
      if (std::ranges::all_of(streams_, &SweepStream::fed) && now + kNearlyOver < planned_stop) break;
    }
    const Time stop = std::min(now, planned_stop);
    outcome_.clocked_seconds = to_seconds(stop - start_);
    for (SweepStream& stream : streams_) {
      stream.runner().stop_clock(stop);
      outcome_.delivered_by_stop += stream.plan().users_rounds()(stream.deliveries().delivered);
    }
    draining_ = true;
    deleting_ = false;
  }

  /// False if the user or the timeout ends the wait.
  bool wait_for_all(bool (SweepStream::*done)() const) {
    Time last_change = Clock::now();
    uint64_t last_mark = 0;
    while (!std::ranges::all_of(streams_, done)) {
      if (options_.stop_requests() >= 2) return false;
      std::this_thread::sleep_for(kTick);
      const Time now = Clock::now();
      tick(now);
      record_lags_after_stop(now);
      uint64_t mark = 0;
      for (const SweepStream& stream : streams_) mark += stream.deliveries().delivered + (stream.*done)();
      if (std::exchange(last_mark, mark) != mark) last_change = now;
      if (now > last_change + options_.stall_timeout) {
        log_error("giving up: the cluster has done nothing for {:.0f} s", to_seconds(options_.stall_timeout));
        return false;
      }
    }
    return true;
  }

  void tick(Time now) {
    for (size_t i = 0; i < streams_.size(); ++i) {
      streams_[i].tick(now);
      if (deleting_ && stored_[i]) streams_[i].delete_if_drained();
    }
    if (now < next_report_) return;
    next_report_ = now + kProgressEvery;
    Snapshot taken = snapshot();
    options_.on_progress(
        {to_seconds(now - start_), draining_, taken.streams, std::exchange(recent_lags_, {}).quantile(0.99)});
    if (now < next_store_ || storing_.exchange(true)) return;
    next_store_ = now + std::min((now - start_) / 60, kLongestUnstored - kProgressEvery);
    storer_.post([this, taken = std::move(taken)] {
      store(taken);
      storing_ = false;
    });
  }

  Snapshot snapshot() {
    Snapshot taken;
    for (SweepStream& stream : streams_) {
      if (stream.drained()) taken.drained.push_back(taken.streams.size());
      taken.streams.push_back(state_of(stream));
    }
    return taken;
  }

  bool store(const Snapshot& taken) try {
    options_.store(taken.streams);
    for (size_t i = 0; i < streams_.size(); ++i)
      streams_[i].note_stored(taken.streams[i].deliveries.position.round);
    for (const size_t i : taken.drained) stored_[i] = true;
    if (!std::exchange(store_failure_, "").empty()) log_info("the results are being saved again");
    return true;
  } catch (const std::exception& error) {
    if (std::exchange(store_failure_, error.what()) != error.what())
      log_warning("the results can't be saved for now: {}", error.what());
    return false;
  }

  void record_timeline(Time now) {
    Timeline::Sample counts{.seconds = to_seconds(now - start_)};
    for (size_t i = 0; i < streams_.size(); ++i) {
      SweepStream& stream = streams_[i];
      const UsersRounds users = stream.plan().users_rounds();
      counts.due += users(stream.offers().due);
      counts.refused += users(stream.offers().refused);
      counts.delivered += users(stream.deliveries().delivered);
      for (const auto& [lag, rounds] : stream.runner().checker().take_recent_lags()) {
        outcome_.timeline.add_lag(lag, rounds);
        recent_lags_.add(lag, rounds);
        if (stream.plan().entry.rate) outcome_.spikes.add(counts.seconds, i, lag);
      }
    }
    outcome_.timeline.record(counts);
  }

  void record_lags_after_stop(Time now) {
    for (size_t i = 0; i < streams_.size(); ++i) {
      for (const auto& [lag, rounds] : streams_[i].runner().checker().take_recent_lags()) {
        outcome_.lag_after_stop.add(lag, rounds);
        if (streams_[i].plan().entry.rate) outcome_.spikes.add(to_seconds(now - start_), i, lag);
      }
    }
  }

  static StreamState state_of(SweepStream& stream) {
    return {stream.offers(), stream.deliveries(), stream.on_cluster(),
            stream.runner().checker().failed_shots()};
  }

  static StreamOutcome outcome_of(SweepStream& stream) {
    stream.runner().look(Clock::now());
    StreamOutcome outcome{state_of(stream), stream.runner().checker().delays(),
                          stream.runner().acks().take_all(), stream.failure()};
    if (!stream.drained()) outcome.failure = "the sweep stopped waiting for the cluster";
    return outcome;
  }

  const StreamService& service_;
  const RunOptions& options_;
  RunWorkers workers_;
  Workers storer_{"tallies", 1};  ///< A slow disk must not hold up the streams.
  std::deque<SweepStream> streams_;
  Time start_;
  std::optional<Time> planned_stop_;
  bool draining_ = false;
  bool deleting_ = false;  ///< Not around the stop, where that would delay the last corrections.
  Time next_report_;
  Histogram recent_lags_;  ///< Since the last report.
  Time next_store_;
  std::atomic<bool> storing_{false};
  std::string store_failure_;  ///< Of the last try, or "". It belongs to whoever stores.
  /// By stream: whether its last tally has been stored.
  std::vector<std::atomic<bool>> stored_;
  RunOutcome outcome_;
};

}  // namespace

RunOutcome run_streams(const std::vector<NamedPlan>& plans, const StreamService& service,
                       const RunOptions& options) {
  return Run(plans, service, options).run();
}

}  // namespace seamgrid
