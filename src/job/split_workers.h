#pragma once

#include <condition_variable>
#include <deque>

#include "job/files/run_devices.h"
#include "job/range_lease.h"
#include "sweep/run/core_budget.h"

namespace seamgrid {

struct LeasedWork {
  RangeLease lease;
  std::shared_ptr<const PlannedRun> run;
  std::shared_ptr<const RunDevices> devices;
  GapRoom* gap_room = nullptr;
};

/// Does the runs that `SplitDealer` gives a generator, at the lowest priority. They are long, so each user's
/// have threads of their own, and hold up nothing else. They rest so as to keep to their `split_cores`. For
/// any threads.
class SplitWorkers {
 public:
  /// They start with the first work.
  explicit SplitWorkers(size_t threads) : most_threads_(threads) {}

  /// Work that isn't added again within `JobPolicy::kLeaseLifetime` is dropped. If it is added again once it
  /// is done, its result comes again.
  void add(const LeasedWork& work);
  /// Work for any other run is dropped at once.
  void keep_only(const std::map<RunTag, uint32_t>& runs);
  std::vector<RangeResult> take_results();
  double cpu_seconds() const;

 private:
  struct Point;
  struct Task {
    RangeLease lease;
    std::shared_ptr<Point> point;
    std::atomic<Time> wanted_until;
    std::optional<RangeResult> result;

    bool is_unwanted() const { return Clock::now() > wanted_until.load(); }
  };

  struct User {
    std::deque<std::shared_ptr<Task>> queue;
    size_t threads = 0;
    CoreBudget budget;
    std::atomic<bool> is_share = false;  ///< Her runs then pay for waiting for a core too.
  };

  void drop_unwanted();
  void work(User& user, const std::stop_token& stop);
  std::optional<RangeResult> run(User& user, const Task& task, const std::stop_token& stop);

  const size_t most_threads_;
  std::atomic<double> cpu_seconds_ = 0;
  mutable std::mutex mutex_;  ///< Guards all below, and a task's result.
  std::condition_variable_any added_;
  /// By run, point and number. Invariant: each is queued, under way or has its result.
  std::map<std::tuple<RunTag, uint32_t, uint64_t>, std::shared_ptr<Task>> tasks_;
  std::map<std::string, User> users_;
  std::vector<RangeResult> results_;
  std::vector<std::jthread> threads_;
};

}  // namespace seamgrid
