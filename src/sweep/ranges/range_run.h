#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "base/clock.h"
#include "sweep/ranges/prefix_count.h"

namespace seamgrid {

/// A point without a clock. Its rounds can be drawn again, so they go through no log.
struct UnloggedPoint {
  std::string name;  ///< For messages.
  ShotSource source;
  std::vector<StopRules> stop_rules;  ///< Of each of its entries.
  Tally earlier;                      ///< What other runs have counted.
};

/// The work that a shot is expected to take, in defects and rounds.
double work_of_shot(const Model& model, Round shot_length);
/// A thread holds one shot's defects and edges, at 4 bytes each.
constexpr double kMostShotWork = 4e6;

struct RangeProgress {
  std::vector<StreamCount> counts;  ///< By point.
  size_t points_done = 0;
  std::vector<std::string> failures;  ///< Of the points that could not go on.
  double seconds = 0;                 ///< Until now, or until the last thread ended.
  double seconds_left = 0;            ///< Infinite while there is no telling.
  // These cover all that was decoded, which near a stop is a little more than was counted.
  Round rounds = 0;
  uint64_t defects = 0;
  Round wrong = 0;
  Round compared_with_reference = 0;
  double cpu_seconds = 0;
  double reference_cpu_seconds = 0;  ///< Part of those.

  uint64_t shots() const;
};

/// Counts unlogged points on threads of its own, in ranges of shots. The unfinished points share them by
/// `worth_of_more_shots`.
class RangeRun {
 public:
  struct Options {
    size_t threads = 1;
    /// Whether they take only the cores that nothing else wants.
    bool low_priority = false;
    std::optional<double> seconds;
    size_t kept_failed_shots = 0;  ///< For each point.
    /// Asked before each range, on any thread.
    std::function<bool()> is_interrupted = [] { return false; };
  };

  /// Starts at once, on fewer threads if the system has no more. Throws `Error` if it has none.
  RangeRun(const std::vector<UnloggedPoint>& points, Options options);
  RangeRun(const RangeRun&) = delete;
  RangeRun& operator=(const RangeRun&) = delete;
  /// Waits only for the ranges under way.
  ~RangeRun() = default;

  /// True once every thread has ended, and false if that takes longer than `time`.
  bool wait(Duration time);
  RangeProgress progress() const;

 private:
  struct Point {
    Point(const UnloggedPoint& point, size_t kept_failed_shots);

    const std::string name;
    const ShotSource source;
    const double shot_work;
    PrefixCount prefix;
    uint64_t dealt = 0;  ///< Shots below this have been handed out.
    bool has_failed = false;
    /// Built by the first thread that needs them.
    std::once_flag tables_built;
    std::optional<KernelModel> tables;

    bool wants_more() const { return !has_failed && dealt < prefix.end(); }
    double work_dealt() const { return static_cast<double>(dealt) * shot_work; }
  };
  struct Task {
    Point* point;
    ShotRange range;
    bool compares;  ///< With the reference.
  };

  void work(const std::stop_token& stop);
  /// Nothing if the thread may end. `last` is the point whose decoder it has.
  std::optional<Task> deal(Point* last);
  void run(const Task& task, RangeDecoder& decoder, double& thread_seconds, const std::stop_token& stop);
  /// Whether no more ranges are to be started.
  bool is_over(const std::stop_token& stop) const;
  /// Gives up a moment after the run is over, or has no more to deal.
  Comparison compare(RangeDecoder& decoder, const RangeOutcome& outcome, const std::stop_token& stop) const;

  const Options options_;
  const Time start_ = Clock::now();
  mutable std::mutex mutex_;  ///< It guards all below but `threads_`, and a point's members that change.
  std::condition_variable ended_;
  std::deque<Point> points_;
  RangeProgress totals_;
  bool is_comparing_ = false;
  size_t running_ = 0;
  std::vector<std::jthread> threads_;  ///< Last, so that they end before the rest does.
};

}  // namespace seamgrid
