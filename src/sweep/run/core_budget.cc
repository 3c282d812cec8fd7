#include "sweep/run/core_budget.h"

#include <algorithm>
#include <utility>

namespace seamgrid {

void CoreBudget::set_cores(double cores) {
  const std::lock_guard lock(mutex_);
  cores_ = cores;
}

bool CoreBudget::charge(double seconds, Time now) {
  constexpr double kLongestSavingSeconds = 0.5;
  const std::lock_guard lock(mutex_);
  cpu_seconds_ += seconds;
  const double passed = to_seconds(now - std::exchange(credited_at_, now).value_or(now));
  credit_ = is_limited() ? std::min(credit_ + cores_ * passed - seconds, cores_ * kLongestSavingSeconds) : 0;
  return credit_ > 0 || !is_limited();
}

Duration CoreBudget::wait_after(double seconds, Time now) {
  constexpr double kLongestSeconds = 1e6;
  charge(seconds, now);
  const std::lock_guard lock(mutex_);
  return credit_ < 0 ? from_seconds(std::min(-credit_ / cores_, kLongestSeconds)) : Duration();
}

double CoreBudget::cpu_seconds() const {
  const std::lock_guard lock(mutex_);
  return cpu_seconds_;
}

}  // namespace seamgrid
