#include "job/range_workers.h"

#include <cmath>

#include "base/log.h"
#include "base/thread_rank.h"
#include "job/policy.h"
#include "sweep/check/reference_sampler.h"

namespace seamgrid {
namespace {

/// Defects and rounds between two looks at `max_errors`.
constexpr double kPartWork = 200e3;
constexpr double kPartSeconds = 0.1;

}  // namespace

RangeCount count_lease(const RangeLease& lease, const ShotSource& source, double shot_work,
                       RangeDecoder& decoder, const std::function<bool(const RangeEffort&)>& compares,
                       const std::function<bool()>& gives_up, double most_seconds) {
  const auto clock = [] { return cpu_seconds_of(CLOCK_THREAD_CPUTIME_ID); };
  const double start = clock();
  PrefixCount prefix(source, {{lease.first + lease.shots, lease.max_errors}}, {}, lease.kept_failed_shots);
  prefix.add_counted({.shots = lease.first});
  RangeEffort effort;
  const bool is_sampled = suits_reference(source.device->model, source.shot_length);
  for (double seconds = 0; !prefix.is_done() && seconds < most_seconds && !gives_up();
       seconds = effort.cpu_seconds - effort.reference_cpu_seconds) {
    const uint64_t first = prefix.count().shots;
    // `shot_work` knows nothing of gaps, rivals or slow rules.
    const double by_time =
        seconds > 0 ? kPartSeconds / seconds * static_cast<double>(first - lease.first) : 1;
    const ShotRange part{
        first, std::min<uint64_t>(std::ceil(std::min(kPartWork / shot_work, by_time)), prefix.end() - first)};
    RangeOutcome outcome = decoder.decode(part);
    effort += {part.shots * source.shot_length, outcome.defects, outcome.unexplained * source.shot_length};
    if (is_sampled && compares(effort)) {
      const double before = clock();
      const auto [rounds, agrees] = decoder.compare_with_reference(
          outcome, RoundRandom::mix(Clock::now().time_since_epoch().count()), gives_up);
      effort += {.wrong = agrees ? 0 : rounds,
                 .compared_with_reference = rounds,
                 .reference_cpu_seconds = clock() - before};
    }
    prefix.add(std::move(outcome));
    effort.cpu_seconds = clock() - start;
  }
  RangeCount count{prefix.count(), effort};
  for (const Position& start : prefix.count().failed_shots) count.failed_shots.push_back(start.shot);
  count.tally.shots -= lease.first;
  count.tally.seconds = effort.cpu_seconds - effort.reference_cpu_seconds;
  return count;
}

RangeWorkers::RangeWorkers(size_t threads) : splits_(threads) {
  while (threads_.size() < threads)
    threads_.emplace_back([this](const std::stop_token& stop) { work(stop); });
}

void RangeWorkers::add(Work work) {
  if (work.lease.split_size != 0) return splits_.add(work);
  const std::lock_guard lock(mutex_);
  queue_.emplace(work.lease.urgent ? queue_.begin() : queue_.end(), Clock::now(), std::move(work));
  added_.notify_one();
}

void RangeWorkers::keep_only(const std::map<RunTag, uint32_t>& runs) {
  splits_.keep_only(runs);
  const std::lock_guard lock(mutex_);
  runs_ = runs;
  std::erase_if(queue_, [&](const auto& each) { return !runs.contains(each.second.lease.run); });
}

std::vector<RangeResult> RangeWorkers::take_results() {
  const std::lock_guard lock(mutex_);
  std::ranges::move(splits_.take_results(), std::back_inserter(results_));
  return std::exchange(results_, {});
}

double RangeWorkers::cpu_seconds() const {
  const std::lock_guard lock(mutex_);
  return total_.cpu_seconds + splits_.cpu_seconds();
}

void RangeWorkers::work(const std::stop_token& stop) {
  set_thread_rank(ThreadRank::kSpare);
  for (std::unique_lock lock(mutex_); added_.wait(lock, stop, [&] { return !queue_.empty(); });) {
    const auto [added, work] = std::move(queue_.front());
    queue_.pop_front();
    if (Clock::now() > added + JobPolicy::kLeaseLifetime) continue;  // It has been dealt again.
    // One thread at a time compares, within the share of all threads' time.
    const bool may_compare = !std::exchange(is_comparing_, true);
    const auto has_ended = [this, run = work.lease.run] {
      const std::lock_guard guard(mutex_);
      return !runs_.contains(run);
    };
    const auto compares = [may_compare, all = total_](const RangeEffort& lease) {
      return may_compare && all.reference_cpu_seconds + lease.reference_cpu_seconds <=
                                ReferenceSampler::kShareOfCpu * (all.cpu_seconds + lease.cpu_seconds);
    };
    lock.unlock();
    RangeResult result{work.lease};
    try {
      const PlannedRun::Point& point = work.run->points.at(work.lease.point);
      ShotSource source = point.shots.value();
      source.device = (*work.devices)[point.device];
      source.gap_room = work.gap_room;
      RangeDecoder decoder(source, work.devices->tables(point.device));
      result.count = count_lease(work.lease, source, point.shot_work, decoder, compares, has_ended,
                                 JobPolicy::kLongestLeaseSeconds);
    } catch (const Error& error) {
      result.count.failure = error.what();
    } catch (const std::exception& error) {
      log_warning("a range is left for another machine: {}",
                  error.what());  // A result with no shots is ignored.
    }
    if (result.count.effort.wrong != 0) {
      log_error("job {}: a correction among {} shots from {} of its point {} is wrong", work.run->job_id,
                work.lease.shots, work.lease.first, work.lease.point);
    }
    lock.lock();
    if (may_compare) is_comparing_ = false;
    total_ += result.count.effort;
    results_.push_back(std::move(result));
  }
}

}  // namespace seamgrid
