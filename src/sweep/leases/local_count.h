#pragma once

#include "sweep/leases/lease_workers.h"
#include "sweep/leases/range_dealer.h"

namespace seamgrid {

/// Counts or estimates unlogged points in this process, with the dealer and the workers that jobs use. For
/// any threads.
class LocalCount {
 public:
  struct Options {
    size_t threads = 1;
    bool low_priority = false;  ///< See `LeaseWorkers`.
    std::optional<double> seconds;
    std::function<bool()> is_interrupted = [] { return false; };  ///< Asked on any thread.
  };
  struct Progress {
    std::vector<RangeCount> counts;  ///< By point.
    size_t points_done = 0;
    double seconds = 0;       ///< Until now, or until it ended.
    double seconds_left = 0;  ///< Infinite while there is no telling.
  };

  /// Starts at once. The points' `shots` have their devices. The destructor waits only for ranges under way.
  LocalCount(const std::vector<PlannedPoint>& points, Options options);

  /// True once it has ended, and false if that takes longer than `time`.
  bool wait(Duration time);
  Progress progress() const;
  double cpu_seconds() const { return workers_.cpu_seconds(); }

 private:
  void deal_until_over(const std::stop_token& stop);
  void take_results();
  bool is_done(RunTag point) const;

  const Options options_;
  const Time start_ = Clock::now();
  std::atomic<bool> has_more_to_deal_ = true;
  mutable std::mutex mutex_;  ///< Guards all below but the workers and the thread.
  std::condition_variable ended_;
  /// Each point is a run of its own, tagged by its index, so that its work is dropped as soon as it is done.
  RangeDealer dealer_;
  std::vector<LeaseWorkers::Work> points_;  ///< With no lease. One that is done gives up its tables.
  std::map<RunTag, LeasedPoint*> counted_;  ///< Those that aren't split.
  LeaseTaker taker_;                        ///< Its runs are the points that aren't done.
  std::optional<Time> ended_at_;
  LeaseWorkers workers_;
  std::jthread dealing_;
};

}  // namespace seamgrid
