#include "job/setbacks.h"

#include <algorithm>

#include "job/policy.h"

namespace seamgrid {

void Setbacks::on_failure(Time began, Time now) {
  const std::lock_guard lock(mutex_);
  if (began > last_ + JobPolicy::kLeadTimeout) first_ = now;
  last_ = std::max(last_, now);
}

bool Setbacks::are_lasting(Time now) const {
  const std::lock_guard lock(mutex_);
  return last_ >= first_ + JobPolicy::kGiveWayAfter && now < last_ + JobPolicy::kGiveWayAfter;
}

}  // namespace seamgrid
