#include "sweep/run/timeline.h"

#include <algorithm>
#include <span>

namespace seamgrid {

void Timeline::record(Sample counts) {
  if (counts.seconds < (samples_.empty() ? 0 : samples_.back().seconds) + interval_) return;
  counts.lag_p50 = lags_.quantile(0.5);
  counts.lag_p99 = lags_.quantile(0.99);
  counts.lag_max = lags_.max();
  lags_ = {};
  samples_.push_back(counts);
  if (samples_.size() < kMaxSamples) return;

  for (size_t i = 0; i < kMaxSamples / 2; ++i) {
    const Sample earlier = samples_[2 * i];
    Sample& joined = samples_[i] = samples_[2 * i + 1];
    joined.lag_p50 = std::max(joined.lag_p50, earlier.lag_p50);
    joined.lag_p99 = std::max(joined.lag_p99, earlier.lag_p99);
    joined.lag_max = std::max(joined.lag_max, earlier.lag_max);
  }
  samples_.resize(kMaxSamples / 2);
  interval_ = samples_.back().seconds / static_cast<double>(samples_.size());
}

double Timeline::backlog_slope() const {
  if (samples_.empty()) return 0;
  const std::span half(std::ranges::lower_bound(samples_, samples_.back().seconds / 2, {}, &Sample::seconds),
                       samples_.end());
  double mean_time = 0;
  for (const Sample& sample : half) mean_time += sample.seconds / static_cast<double>(half.size());
  double covariance = 0;
  double variance = 0;
  for (const Sample& sample : half) {
    covariance += (sample.seconds - mean_time) * (sample.backlog() - half.front().backlog());
    variance += (sample.seconds - mean_time) * (sample.seconds - mean_time);
  }
  return variance > 0 ? covariance / variance : 0;
}

}  // namespace seamgrid
