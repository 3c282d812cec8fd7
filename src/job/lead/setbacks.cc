#include "job/lead/setbacks.h"

#include <algorithm>

#include "job/lead/policy.h"

namespace seamgrid {

void Setbacks::on_failure(Time began, Time now) {
  if (began > last_ + LeadPolicy::kTimeout) first_ = now;
  last_ = std::max(last_, now);
}

bool Setbacks::are_lasting(Time now) const {
  return last_ >= first_ + LeadPolicy::kGiveWayAfter && now < last_ + LeadPolicy::kGiveWayAfter;
}

}  // namespace seamgrid
