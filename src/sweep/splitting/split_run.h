#pragma once

#include <atomic>

#include "sweep/ranges/range_run.h"
#include "sweep/splitting/split_prefix.h"

namespace seamgrid {

/// A point whose rate is estimated by splitting.
struct SplitPoint {
  std::string name;  ///< For messages.
  ShotSource source;
  double max_relative_error = 0;  ///< The least of its entries'.
  SplitTally earlier;
};

struct SplitProgress {
  std::vector<SplitTally> tallies;  ///< By point, with the earlier runs.
  size_t points_done = 0;
  std::vector<std::string> failures;  ///< Of the points that could not go on.
  double seconds = 0;                 ///< Until now, or until the last thread ended.
  // These cover every run that ended, whether or not it came to count.
  uint64_t runs = 0;
  uint64_t decoded = 0;
  double cpu_seconds = 0;
};

/// Estimates points on threads of its own. The unfinished points get equal time.
class SplitRun {
 public:
  /// Starts at once, on fewer threads if the system has no more. Throws `Error` if it has none.
  SplitRun(const std::vector<SplitPoint>& points, RangeRun::Options options);
  SplitRun(const SplitRun&) = delete;
  SplitRun& operator=(const SplitRun&) = delete;
  /// Drops the runs under way.
  ~SplitRun();

  /// True once every thread has ended, and false if that takes longer than `time`.
  bool wait(Duration time);
  SplitProgress progress() const;

 private:
  struct Tools;
  struct Point {
    explicit Point(const SplitPoint& point);

    const std::string name;
    const ShotSource source;
    SplitPrefix prefix;
    uint64_t dealt;  ///< Runs below this have been handed out.
    size_t under_way = 0;
    double seconds = 0;  ///< Of the runs that have ended.
    std::atomic<bool> is_over = false;
    std::shared_ptr<Tools>
        tools;  ///< They are large, so it has them only from its first run until it is over.
  };

  void work();
  /// Null if no run should start now.
  Point* neediest();
  /// Called and returns with the lock held.
  void run_next(Point& point, std::unique_lock<std::mutex>& lock);
  bool is_over() const;

  const RangeRun::Options options_;
  const Time start_ = Clock::now();
  std::atomic<bool> is_dropped_ = false;
  mutable std::mutex mutex_;  ///< It guards all below but `threads_`, and a point's members that change.
  std::condition_variable changed_;
  std::deque<Point> points_;
  SplitProgress totals_;
  size_t running_ = 0;
  size_t under_way_ = 0;
  std::vector<std::jthread> threads_;  ///< Last, so that they end before the rest does.
};

}  // namespace seamgrid
