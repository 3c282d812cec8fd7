#include "sweep/check/reference_sampler.h"

#include <ctime>

namespace seamgrid {
namespace {

/// They let a short sweep compare a segment of every stream.
constexpr double kFreeSeconds = 0.5;
/// They come at this rate, or they would take a core from the run's start, when all is cold.
constexpr double kFreeShareOfACore = 0.05;

constexpr Duration kRest = std::chrono::milliseconds(50);
/// A stream's sample is renewed this many turns before its own, or a slow lap would see only the run's start.
constexpr size_t kTurnsAhead = 4;

}  // namespace

double cpu_seconds_of(clockid_t clock) {
  timespec used{};
  clock_gettime(clock, &used);
  return static_cast<double>(used.tv_sec) + static_cast<double>(used.tv_nsec) * 1e-9;
}

ReferenceSampler::ReferenceSampler(std::vector<Checker*> checkers, std::function<double()> run_cpu_seconds,
                                   Workers* pool)
    : checkers_(std::move(checkers)),
      run_cpu_seconds_(std::move(run_cpu_seconds)),
      workers_(pool != nullptr ? Workers(pool) : Workers("reference", 1, Workers::Priority::kLow)) {
  workers_.post([this] { take_turn(); });
}

void ReferenceSampler::take_turn() {
  const bool found = has_time_left() && compare_next();
  workers_.post_at(Clock::now() + (found ? Duration::zero() : kRest), [this] { take_turn(); });
}

bool ReferenceSampler::has_time_left() const {
  const bool is_over = deadline_.load() != Time::max();
  const double earned =
      is_over ? kFreeSeconds
              : kFreeShareOfACore * to_seconds(Clock::now() - first_sample_at_.value_or(Time()));
  return cpu_seconds_ < std::min(earned, kFreeSeconds) + kShareOfCpu * run_cpu_seconds_();
}

bool ReferenceSampler::compare_next() {
  const double before = cpu_seconds_of(CLOCK_THREAD_CPUTIME_ID);
  bool found = false;
  for (size_t tried = 0; tried < checkers_.size() && !found; ++tried) {
    checkers_[(next_ + kTurnsAhead) % checkers_.size()]->renew_sample();
    found = checkers_[next_++ % checkers_.size()]->compare_with_reference(
        [this] { return Clock::now() >= deadline_.load(); });
  }
  if (found && !first_sample_at_) first_sample_at_ = Clock::now();
  cpu_seconds_ += cpu_seconds_of(CLOCK_THREAD_CPUTIME_ID) - before;
  return found;
}

void ReferenceSampler::finish(Duration time) {
  const Time deadline = deadline_ = Clock::now() + time;
  workers_.stop();
  while (Clock::now() < deadline && has_time_left() && compare_next()) {
  }
}

}  // namespace seamgrid
