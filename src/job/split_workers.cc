#include "job/split_workers.h"

#include "base/log.h"
#include "base/thread_rank.h"
#include "job/policy.h"
#include "sweep/check/reference_sampler.h"
#include "sweep/splitting/splitter.h"

namespace seamgrid {

/// It lasts while any of its tasks does.
struct SplitWorkers::Point {
  explicit Point(LeasedWork first) : work(std::move(first)) {}

  const Splitter& built() {
    const std::lock_guard lock(building);
    if (splitter) return *splitter;
    const PlannedRun::Point& point = work.run->points.at(work.lease.point);
    ShotSource source = point.shots.value();
    source.device = (*work.devices)[point.device];
    return splitter.emplace(source, work.devices->tables(point.device));
  }

  const LeasedWork work;
  std::mutex building;
  std::optional<Splitter> splitter;
};

void SplitWorkers::add(const LeasedWork& work) {
  const RangeLease& lease = work.lease;
  if (!lease.split_cores) return;  // A lead of 0.3.0 would add the run to those of its own method.
  const std::lock_guard lock(mutex_);
  User& user = users_[work.run->points.at(lease.point).user];
  user.budget.set_cores(*lease.split_cores);
  user.is_share = lease.is_share;
  try {
    for (; user.threads < most_threads_ &&
           static_cast<double>(user.threads) < std::max(*lease.split_cores, 1.0);
         ++user.threads)
      threads_.emplace_back([this, &user](const std::stop_token& stop) { this->work(user, stop); });
  } catch (const std::system_error& error) {
    if (user.threads == 0)
      return log_debug("a run of splitting is left for another machine: {}", error.what());
  }
  const auto sibling = tasks_.lower_bound({lease.run, lease.point, 0});
  const bool has_sibling = sibling != tasks_.upper_bound({lease.run, lease.point, UINT64_MAX});
  std::shared_ptr<Task>& task = tasks_[{lease.run, lease.point, lease.first}];
  if (!task) {
    task = std::make_shared<Task>();
    task->lease = lease;
    task->point = has_sibling ? sibling->second->point : std::make_shared<Point>(work);
    user.queue.push_back(task);
    added_.notify_all();
  }
  task->wanted_until = Clock::now() + JobPolicy::kLeaseLifetime;
  if (task->result) results_.push_back(*task->result);
}

void SplitWorkers::keep_only(const std::map<RunTag, uint32_t>& runs) {
  const std::lock_guard lock(mutex_);
  for (const auto& [key, task] : tasks_) {
    if (!runs.contains(task->lease.run)) task->wanted_until = Time::min();
  }
  drop_unwanted();
}

void SplitWorkers::drop_unwanted() {
  std::erase_if(tasks_, [](const auto& task) { return task.second->result && task.second->is_unwanted(); });
}

std::vector<RangeResult> SplitWorkers::take_results() {
  const std::lock_guard lock(mutex_);
  drop_unwanted();
  return std::exchange(results_, {});
}

double SplitWorkers::cpu_seconds() const { return cpu_seconds_; }

void SplitWorkers::work(User& user, const std::stop_token& stop) {
  set_thread_rank(ThreadRank::kSpare);
  for (std::unique_lock lock(mutex_); added_.wait(lock, stop, [&] { return !user.queue.empty(); });) {
    const std::shared_ptr task = std::move(user.queue.front());
    user.queue.pop_front();
    lock.unlock();
    std::optional<RangeResult> result = run(user, *task, stop);
    lock.lock();
    task->result = std::move(result);
    if (!task->result) tasks_.erase({task->lease.run, task->lease.point, task->lease.first});
  }
}

std::optional<RangeResult> SplitWorkers::run(User& user, const Task& task, const std::stop_token& stop) try {
  double noted = cpu_seconds_of(CLOCK_THREAD_CPUTIME_ID);
  Time noted_at = Clock::now();
  const auto gives_up = [&] {
    while (!stop.stop_requested() && !task.is_unwanted()) {
      const double total = cpu_seconds_of(CLOCK_THREAD_CPUTIME_ID);
      const double used = total - std::exchange(noted, total);
      const Time now = Clock::now();
      const double passed =
          to_seconds(std::min(now - std::exchange(noted_at, now), JobPolicy::kLongestCharge));
      cpu_seconds_ += used;
      if (user.budget.charge(user.is_share ? std::max(used, passed) : used, now)) return false;
      std::this_thread::sleep_for(CoreBudget::kRest);
      noted_at = Clock::now();
    }
    return true;
  };
  const auto outcome = task.point->built().run({task.lease.first, task.lease.split_size}, gives_up);
  return outcome ? std::optional(RangeResult{task.lease, {}, outcome}) : std::nullopt;
} catch (const Error& error) {
  return RangeResult{task.lease, {.failure = error.what()}};
} catch (const std::exception& error) {
  log_warning("a run of splitting is left for another machine: {}", error.what());
  return std::nullopt;
}

}  // namespace seamgrid
