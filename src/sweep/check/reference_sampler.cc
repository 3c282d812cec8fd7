#include "sweep/check/reference_sampler.h"

#include <algorithm>
#include <ctime>

#include "base/parallel.h"

namespace seamgrid {
namespace {

constexpr Duration kIdleRest = std::chrono::milliseconds(10);

/// The share of one core's time that it works.
double duty() { return std::clamp(static_cast<double>(usable_cores()) / 128, 0.1, 1.0); }

}  // namespace

double cpu_seconds_of(clockid_t clock) {
  timespec used{};
  clock_gettime(clock, &used);
  return static_cast<double>(used.tv_sec) + static_cast<double>(used.tv_nsec) * 1e-9;
}

ReferenceSampler::ReferenceSampler(std::vector<Checker*> checkers)
    : checkers_(std::move(checkers)), workers_("reference", 1, Workers::Priority::kLow) {
  workers_.post([this] { take_turn(); });
}

void ReferenceSampler::take_turn() {
  const Time start = Clock::now();
  bool found = false;
  for (size_t tried = 0; tried < checkers_.size() && !found; ++tried) {
    found = compare(*checkers_[next_++ % checkers_.size()]);
  }
  const Duration with_rest = from_seconds(to_seconds(Clock::now() - start) / duty());
  workers_.post_at(start + (found ? with_rest : std::max(with_rest, kIdleRest)), [this] { take_turn(); });
}

bool ReferenceSampler::compare(Checker& checker) {
  const double before = cpu_seconds_of(CLOCK_THREAD_CPUTIME_ID);
  if (!checker.compare_with_reference()) return false;
  cpu_seconds_ += cpu_seconds_of(CLOCK_THREAD_CPUTIME_ID) - before;
  return true;
}

void ReferenceSampler::finish(Duration time) {
  workers_.stop();
  const Time deadline = Clock::now() + time;
  parallel_for(checkers_.size(), (usable_cores() + 1) / 2, [&](size_t turn) {
    if (Clock::now() < deadline) compare(*checkers_[(next_ + turn) % checkers_.size()]);
  });
}

}  // namespace seamgrid
