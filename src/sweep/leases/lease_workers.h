#pragma once

#include <condition_variable>
#include <deque>
#include <thread>

#include "sweep/leases/planned_point.h"
#include "sweep/leases/range_lease.h"
#include "sweep/run/core_budget.h"

namespace seamgrid {

/// A device, and its kernel's tables. For any threads.
class DeviceTables {
 public:
  std::shared_ptr<const SimulatedDevice> device;
  /// The first call builds them.
  const KernelModel& tables() const {
    std::call_once(built_, [&] { tables_.emplace(device->model); });
    return *tables_;
  }

 private:
  mutable std::once_flag built_;
  mutable std::optional<KernelModel> tables_;
};

/// What `count_lease` asks as it goes.
struct LeaseChecks {
  /// Before each part: whether to compare one of its shots with the reference.
  std::function<bool(const RangeEffort& so_far)> compares = [](const RangeEffort&) { return true; };
  /// Before each part, and during a comparison: whether to return the shots so far.
  std::function<bool()> gives_up = [] { return false; };
  /// During a comparison: whether to go on without it, once it has taken so much CPU time.
  std::function<bool(double seconds)> drops_comparison = [](double) { return false; };
  double most_seconds = INFINITY;  ///< It returns the shots so far once they have taken this long.
};

/// Draws, decodes and checks a lease's shots on the calling thread.
RangeCount count_lease(const RangeLease& lease, const ShotSource& source, double shot_work,
                       RangeDecoder& decoder, const LeaseChecks& checks = {});

/// Does what `RangeDealer` deals. Runs of splitting are long, so each user's have threads of their own and
/// hold up nothing else. They rest so as to keep to their `split_cores`. For any threads.
class LeaseWorkers {
 public:
  struct Options {
    size_t threads = 1;          ///< For ranges, and for each user's runs. They start with the first work.
    bool low_priority = true;    ///< Whether they take only the cores that nothing else wants.
    bool is_in_process = false;  ///< See `LeaseTaker`. Nobody else could do what they can't.
    std::function<bool(double seconds)> drops_comparison = [](double) { return false; };
  };
  struct Work {
    RangeLease lease;
    std::shared_ptr<const PlannedPoint> point;
    std::shared_ptr<const DeviceTables> device;
    GapRoom* gap_room = nullptr;
  };

  explicit LeaseWorkers(Options options) : options_(std::move(options)) {}
  ~LeaseWorkers() { finish(); }

  /// It is dropped at `end_of_lease`, unless it is a range under way, or a run that has been added again. If
  /// a run is added again once it is done, its result comes again.
  void add(Work work);
  /// Work for any other run is dropped at once.
  void keep_only(const std::function<bool(RunTag)>& is_kept);
  /// Waits for the ranges under way, and drops all else. Nothing may be added during or after this.
  void finish();
  void await_result(Duration longest);
  std::vector<RangeResult> take_results();
  double cpu_seconds() const;

 private:
  struct SharedSplitter;
  struct Task;
  struct Queue {
    std::deque<std::shared_ptr<Task>> tasks;
    std::condition_variable_any added;
    size_t threads = 0;
    CoreBudget budget;
    std::atomic<bool> is_share = false;  ///< Its runs then pay for waiting for a core too.
  };

  void start_threads(Queue& queue, double cores);
  void work(Queue& queue, const std::stop_token& stop);
  RangeResult count(const Task& task);
  std::optional<RangeResult> split(Queue& queue, const Task& task, const std::stop_token& stop);
  /// For trouble that is this machine's, and not the point's.
  RangeResult result_of_trouble(const RangeLease& lease, const std::exception& error) const;

  const Options options_;
  std::atomic<double> split_seconds_ = 0;
  std::mutex comparing_;
  mutable std::mutex mutex_;  ///< Guards all below, and a task's result.
  std::condition_variable answered_;
  /// By run, point and first shot or number. Invariant: each is queued or under way, or is a run that has its
  /// result. Only a range may be there twice.
  std::multimap<std::tuple<RunTag, uint32_t, uint64_t>, std::shared_ptr<Task>> tasks_;
  Queue ranges_;
  std::map<std::string, Queue> runs_by_user_;
  std::vector<RangeResult> results_;
  RangeEffort of_ranges_;
  std::vector<std::jthread> threads_;
};

}  // namespace seamgrid
