#include "job/streams/error_share.h"

#include <utility>

#include "job/policy.h"

namespace seamgrid {

void ErrorShare::on_errors(uint64_t made, Time now) {
  if (std::exchange(made_, made) != made) uncounted_.emplace_back(now, made);
  // The next word covers all of these.
  while (uncounted_.size() > 1 && uncounted_[1].first + JobPolicy::kCountsAge <= now) uncounted_.pop_front();
}

void ErrorShare::on_word(Time now) {
  heard_at_ = now;
  for (; !uncounted_.empty() && uncounted_[0].first + JobPolicy::kCountsAge <= now; uncounted_.pop_front())
    counted_ = uncounted_[0].second;
}

Leeway ErrorShare::leeway(uint64_t errors_left, size_t here, size_t streams, Time now) const {
  const bool hears_lead = now < heard_at_ + JobPolicy::kLeadTimeout;
  const double each = static_cast<double>(errors_left) / static_cast<double>(streams);
  if (here == streams) return {each, hears_lead};  // Its own count is the point's.
  // The others may have met the limit by now.
  if (now >= heard_at_ + JobPolicy::kLongestWithoutCounts) return {};
  const double uncounted_each = static_cast<double>(made_ - counted_) / static_cast<double>(here);
  // Half, since the others may still be using parts of an earlier, larger rest.
  return {each / 2 - uncounted_each, hears_lead, uncounted_each * static_cast<double>(streams)};
}

}  // namespace seamgrid
