#include "sweep/run/lag_spikes.h"

#include <algorithm>

namespace seamgrid {

void LagSpikes::add(double seconds, size_t stream, Duration lag) {
  // Late corrections whose waits overlap, or nearly, belong to one spike.
  constexpr double kGapSeconds = 0.1;
  if (lag <= kLate) return;
  if (kept_.empty() || seconds - to_seconds(lag) > kept_.back().end_s + kGapSeconds) {
    if (kept_.size() == kMostKept) kept_.erase(std::ranges::min_element(kept_, {}, &Spike::longest));
    kept_.push_back({seconds});
    touched_.clear();
    ++count_;
  }
  touched_.insert(stream);
  Spike& spike = kept_.back();
  spike = {spike.start_s, seconds, std::max(spike.longest, lag), touched_.size()};
}

}  // namespace seamgrid
