#include "sweep/leases/lease_workers.h"

#include <cmath>

#include "base/log.h"
#include "base/thread_rank.h"
#include "sweep/check/reference_sampler.h"
#include "sweep/leases/policy.h"
#include "sweep/ranges/prefix_count.h"
#include "sweep/splitting/splitter.h"

namespace seamgrid {
namespace {

/// Defects and rounds between two looks at `max_errors`.
constexpr double kPartWork = 200e3;
constexpr double kPartSeconds = 0.1;

}  // namespace

RangeCount count_lease(const RangeLease& lease, const ShotSource& source, double shot_work,
                       RangeDecoder& decoder, const LeaseChecks& checks) {
  const auto clock = [] { return cpu_seconds_of(CLOCK_THREAD_CPUTIME_ID); };
  const double start = clock();
  PrefixCount prefix(source, {{lease.first + lease.shots, lease.max_errors}}, {}, lease.kept_failed_shots);
  prefix.add_counted({.shots = lease.first});
  RangeEffort effort;
  const bool is_sampled = suits_reference(source.device->model, source.shot_length);
  for (double seconds = 0; !prefix.is_done() && seconds < checks.most_seconds && !checks.gives_up();
       seconds = effort.cpu_seconds - effort.reference_cpu_seconds) {
    const uint64_t first = prefix.count().shots;
    // `shot_work` knows nothing of gaps, rivals or slow rules.
    const double by_time =
        seconds > 0 ? kPartSeconds / seconds * static_cast<double>(first - lease.first) : 1;
    const ShotRange part{
        first, std::min<uint64_t>(std::ceil(std::min(kPartWork / shot_work, by_time)), prefix.end() - first)};
    const RangeOutcome outcome = decoder.decode(part);
    effort += {part.shots * source.shot_length, outcome.defects, outcome.unexplained * source.shot_length};
    if (is_sampled && checks.compares(effort)) {
      const double before = clock();
      const auto gives_up = [&] { return checks.gives_up() || checks.drops_comparison(clock() - before); };
      const auto [rounds, agrees] = decoder.compare_with_reference(
          outcome, RoundRandom::mix(Clock::now().time_since_epoch().count()), gives_up);
      effort += {.wrong = agrees ? 0 : rounds,
                 .compared_with_reference = rounds,
                 .reference_cpu_seconds = clock() - before};
    }
    prefix.add(outcome);
    effort.cpu_seconds = clock() - start;
  }
  RangeCount count{prefix.count(), effort};
  for (const Position& start : prefix.count().failed_shots) count.failed_shots.push_back(start.shot);
  count.tally.shots -= lease.first;
  count.tally.seconds = effort.cpu_seconds - effort.reference_cpu_seconds;
  return count;
}

/// It lasts while any task of its point does.
struct LeaseWorkers::SharedSplitter {
  std::mutex building;
  std::optional<Splitter> splitter;
};

struct LeaseWorkers::Task : Work {
  std::shared_ptr<SharedSplitter> shared;  ///< Null for a range.
  std::atomic<Time> wanted_until;          ///< `Time::min()` once its run has ended.
  std::optional<RangeResult> result;

  bool is_unwanted() const { return Clock::now() > wanted_until.load(); }
  ShotSource source() const {
    ShotSource source = point->shots.value();
    source.device = device->device;
    source.gap_room = gap_room;
    return source;
  }
};

void LeaseWorkers::start_threads(Queue& queue, double cores) try {
  for (; queue.threads < options_.threads && static_cast<double>(queue.threads) < std::max(cores, 1.0);
       ++queue.threads)
    threads_.emplace_back([this, &queue](const std::stop_token& stop) { work(queue, stop); });
} catch (const std::system_error& error) {
  if (queue.threads == 0) throw Error("can't start a thread to count shots: {}", error.what());
}

void LeaseWorkers::add(Work work) {
  const RangeLease lease = work.lease;
  const bool is_run = lease.split_size != 0;
  const std::lock_guard lock(mutex_);
  Queue& queue = is_run ? runs_by_user_[work.point->user] : ranges_;
  queue.budget.set_cores(lease.split_cores.value_or(INFINITY));
  queue.is_share = lease.is_share;
  try {
    start_threads(queue, lease.split_cores.value_or(INFINITY));
  } catch (const Error& error) {
    return results_.push_back(result_of_trouble(lease, error));
  }
  const std::tuple key{lease.run, lease.point, lease.first};
  auto found = is_run ? tasks_.find(key) : tasks_.end();
  if (found == tasks_.end()) {
    const auto sibling = tasks_.lower_bound({lease.run, lease.point, 0});
    const bool has_sibling = sibling != tasks_.upper_bound({lease.run, lease.point, UINT64_MAX});
    auto shared = has_sibling ? sibling->second->shared : nullptr;
    if (!shared) shared = std::make_shared<SharedSplitter>();
    found = tasks_.emplace(key, std::shared_ptr<Task>(new Task{std::move(work), is_run ? shared : nullptr}));
    queue.tasks.insert(lease.urgent ? queue.tasks.begin() : queue.tasks.end(), found->second);
    queue.added.notify_one();
  }
  Task& task = *found->second;
  task.wanted_until = end_of_lease(Clock::now(), options_.is_in_process && !task.result);
  if (task.result) results_.push_back(*task.result);
}

void LeaseWorkers::keep_only(const std::function<bool(RunTag)>& is_kept) {
  const std::lock_guard lock(mutex_);
  for (const auto& [key, task] : tasks_) {
    if (!is_kept(task->lease.run)) task->wanted_until = Time::min();
  }
}

void LeaseWorkers::finish() {
  for (std::jthread& thread : threads_) thread.request_stop();
  threads_.clear();
}

void LeaseWorkers::await_result(Duration longest) {
  std::unique_lock lock(mutex_);
  answered_.wait_for(lock, longest, [&] { return !results_.empty(); });
}

std::vector<RangeResult> LeaseWorkers::take_results() {
  const std::lock_guard lock(mutex_);
  std::erase_if(tasks_, [](const auto& task) { return task.second->result && task.second->is_unwanted(); });
  return std::exchange(results_, {});
}

double LeaseWorkers::cpu_seconds() const {
  const std::lock_guard lock(mutex_);
  return of_ranges_.cpu_seconds + split_seconds_;
}

void LeaseWorkers::work(Queue& queue, const std::stop_token& stop) {
  if (options_.low_priority) set_thread_rank(ThreadRank::kSpare);
  std::unique_lock lock(mutex_);
  while (queue.added.wait(lock, stop, [&] { return !queue.tasks.empty(); }) && !stop.stop_requested()) {
    const std::shared_ptr task = std::move(queue.tasks.front());
    queue.tasks.pop_front();
    lock.unlock();
    std::optional<RangeResult> result;
    try {
      if (!task->is_unwanted()) result = task->shared ? split(queue, *task, stop) : count(*task);
    } catch (const Error& error) {
      result = {task->lease, {.failure = error.what()}};
    } catch (const std::exception& error) {
      result = result_of_trouble(task->lease, error);
    }
    lock.lock();
    if (result) results_.push_back(*result);
    if (result && task->shared && (result->split || !result->count.failure.empty())) {
      task->result = std::move(result);
      task->wanted_until = std::min(task->wanted_until.load(), Clock::now() + LeasePolicy::kLeaseLifetime);
    } else {
      std::erase_if(tasks_, [&](const auto& each) { return each.second == task; });
    }
    answered_.notify_all();
  }
}

RangeResult LeaseWorkers::result_of_trouble(const RangeLease& lease, const std::exception& error) const {
  if (options_.is_in_process) return {lease, {.failure = error.what()}};
  log_warning("some shots are left for another machine: {}", error.what());
  return {lease};  // A result with no shots is ignored.
}

RangeResult LeaseWorkers::count(const Task& task) {
  const ShotSource source = task.source();
  RangeDecoder decoder(source, task.device->tables());
  // One thread at a time compares, within the share of all threads' time.
  const std::unique_lock comparing(comparing_, std::try_to_lock);
  std::unique_lock lock(mutex_);
  const auto compares = [&, all = of_ranges_](const RangeEffort& lease) {
    return comparing && all.reference_cpu_seconds + lease.reference_cpu_seconds <=
                            ReferenceSampler::kShareOfCpu * (all.cpu_seconds + lease.cpu_seconds);
  };
  lock.unlock();
  const auto has_ended = [&] { return task.wanted_until.load() == Time::min(); };
  const RangeCount count =
      count_lease(task.lease, source, task.point->shot_work, decoder,
                  {compares, has_ended, options_.drops_comparison, LeasePolicy::kLongestLeaseSeconds});
  if (count.effort.wrong != 0) {
    log_error("the point {:.16}: a correction among {} shots from {} is wrong", task.point->strong_id,
              task.lease.shots, task.lease.first);
  }
  lock.lock();
  of_ranges_ += count.effort;
  return {task.lease, count};
}

std::optional<RangeResult> LeaseWorkers::split(Queue& queue, const Task& task, const std::stop_token& stop) {
  double noted = cpu_seconds_of(CLOCK_THREAD_CPUTIME_ID);
  Time noted_at = Clock::now();
  const auto gives_up = [&] {
    while (!stop.stop_requested() && !task.is_unwanted()) {
      const double total = cpu_seconds_of(CLOCK_THREAD_CPUTIME_ID);
      const double used = total - std::exchange(noted, total);
      const Time now = Clock::now();
      const double passed =
          to_seconds(std::min(now - std::exchange(noted_at, now), LeasePolicy::kLongestCharge));
      split_seconds_ += used;
      if (queue.budget.charge(queue.is_share ? std::max(used, passed) : used, now)) return false;
      std::this_thread::sleep_for(CoreBudget::kRest);
      noted_at = Clock::now();
    }
    return true;
  };
  std::optional<Splitter>& splitter = task.shared->splitter;
  if (const std::lock_guard lock(task.shared->building); !splitter)
    splitter.emplace(task.source(), task.device->tables());
  const auto outcome = splitter->run({task.lease.first, task.lease.split_size}, gives_up);
  return outcome ? std::optional(RangeResult{task.lease, {}, outcome}) : std::nullopt;
}

}  // namespace seamgrid
