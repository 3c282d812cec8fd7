#pragma once

#include <condition_variable>
#include <deque>

#include "job/split_workers.h"

namespace seamgrid {

/// Draws, decodes and checks a lease's shots on the calling thread. `compares` is asked before each part
/// whether to compare one of its shots with the reference, and `gives_up` then and during that. If that says
/// so, or once they have taken `most_seconds`, it returns the shots so far.
RangeCount count_lease(
    const RangeLease& lease, const ShotSource& source, double shot_work, RangeDecoder& decoder,
    const std::function<bool(const RangeEffort& so_far)>& compares,
    const std::function<bool()>& gives_up = [] { return false; }, double most_seconds = INFINITY);

/// Counts leases at the lowest priority, so on the cores that streams leave free. For any threads.
class RangeWorkers {
 public:
  using Work = LeasedWork;

  explicit RangeWorkers(size_t threads);

  void add(Work work);
  /// Work for any other run is dropped.
  void keep_only(const std::map<RunTag, uint32_t>& runs);
  std::vector<RangeResult> take_results();
  double cpu_seconds() const;

 private:
  void work(const std::stop_token& stop);

  SplitWorkers splits_;
  mutable std::mutex mutex_;  ///< Guards all below but the threads.
  std::condition_variable_any added_;
  std::deque<std::pair<Time, Work>> queue_;
  std::vector<RangeResult> results_;
  RangeEffort total_;
  bool is_comparing_ = false;
  std::map<RunTag, uint32_t> runs_;  ///< That are active.
  std::vector<std::jthread> threads_;
};

}  // namespace seamgrid
