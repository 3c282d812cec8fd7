#pragma once

#include <atomic>
#include <vector>

#include "sweep/check/checker.h"
#include "sweep/run/workers.h"

namespace seamgrid {

/// Compares one segment of each stream in turn with the reference decoder, which is far too slow for all of
/// them. It runs at a low priority, within a share of the CPU time of the run.
class ReferenceSampler {
 public:
  static constexpr double kShareOfCpu = 0.03;
  /// How the sample is chosen, for reports.
  static constexpr const char* kMethod =
      "one random segment of each stream in turn, for the whole run, in 0.5 s and 3% of the sweep's CPU time";

  /// The checkers must outlive this. `run_cpu_seconds` says what the run has used, this included.
  /// Given a `pool` of one thread, it runs on that.
  ReferenceSampler(std::vector<Checker*> checkers, std::function<double()> run_cpu_seconds,
                   Workers* pool = nullptr);
  ~ReferenceSampler() { deadline_ = Time(); }

  /// For any thread.
  void add(Checker& checker) {
    workers_.post([this, &checker] { checkers_.push_back(&checker); });
  }
  /// For any thread. It keeps the checker until it can no longer use it.
  void remove(std::shared_ptr<Checker> checker) {
    workers_.post([this, checker = std::move(checker)] { std::erase(checkers_, checker.get()); });
  }
  /// Stops, after a last turn through the streams. A comparison that isn't over in `time` is given up.
  void finish(Duration time);
  double cpu_seconds() const { return cpu_seconds_; }

 private:
  void take_turn();
  bool has_time_left() const;
  /// Compares the segment of the next stream that has one waiting. False if none has.
  bool compare_next();

  std::vector<Checker*> checkers_;
  const std::function<double()> run_cpu_seconds_;
  size_t next_ = 0;
  std::optional<Time> first_sample_at_;
  std::atomic<double> cpu_seconds_{0};
  std::atomic<Time> deadline_{Time::max()};
  Workers workers_;
};

/// What the calling thread, or the process, has used. `clock` is one of clock_gettime(2)'s CPU clocks.
double cpu_seconds_of(clockid_t clock);

}  // namespace seamgrid
