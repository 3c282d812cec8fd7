#include "sweep/check/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

#include "base/error.h"

namespace seamgrid {
namespace {

using Microseconds = std::chrono::microseconds;

/// Each doubling of the delay has 2^kFineBits buckets.
constexpr uint64_t kFineBits = 7;

size_t bucket_of(uint64_t microseconds) {
  const uint64_t shift = std::max<uint64_t>(std::bit_width(microseconds), kFineBits + 1) - (kFineBits + 1);
  return (shift << kFineBits) + (microseconds >> shift);
}

Duration end_of(size_t bucket) {
  const uint64_t shift = std::max<uint64_t>(bucket >> kFineBits, 1) - 1;
  return Microseconds((bucket - (shift << kFineBits) + 1) << shift);
}

}  // namespace

Histogram::Histogram(const Summary& summary) : max_(summary.max_ns) {
  size_t bucket = 0;
  for (size_t i = 0; i < summary.steps.size(); ++i) {
    bucket += summary.steps[i];
    if (i >= summary.counts.size() || bucket > bucket_of(INT64_MAX)) throw Error("a histogram is malformed");
    buckets_.resize(bucket + 1);
    buckets_[bucket] += summary.counts[i];
    count_ += summary.counts[i];
  }
}

Histogram::Summary Histogram::summary(double slack) const {
  Summary summary{.max_ns = max_.count()};
  uint64_t above = count_;  // From the last group's first bucket on.
  size_t last = 0;
  for (size_t bucket = 0; bucket < buckets_.size(); ++bucket) {
    const uint64_t count = buckets_[bucket];
    if (count == 0) continue;
    const auto step = static_cast<uint32_t>(bucket - std::exchange(last, bucket));
    if (summary.counts.empty() ||
        static_cast<double>(summary.counts.back() + count) > slack * static_cast<double>(above)) {
      above -= summary.counts.empty() ? 0 : summary.counts.back();
      summary.steps.push_back(0);
      summary.counts.push_back(0);
    }
    summary.steps.back() += step;
    summary.counts.back() += count;
  }
  return summary;
}

void Histogram::add(Duration delay, uint64_t count) {
  delay = std::max(delay, Duration::zero());
  const size_t bucket = bucket_of(std::chrono::duration_cast<Microseconds>(delay).count());
  if (bucket >= buckets_.size()) buckets_.resize(bucket + 1);
  buckets_[bucket] += count;
  count_ += count;
  max_ = std::max(max_, delay);
}

void Histogram::add(const Histogram& other) {
  buckets_.resize(std::max(buckets_.size(), other.buckets_.size()));
  for (size_t i = 0; i < other.buckets_.size(); ++i) buckets_[i] += other.buckets_[i];
  count_ += other.count_;
  max_ = std::max(max_, other.max_);
}

Duration Histogram::quantile(double fraction) const {
  const auto wanted = static_cast<uint64_t>(std::ceil(fraction * static_cast<double>(count_)));
  uint64_t seen = 0;
  for (size_t bucket = 0; bucket < buckets_.size(); ++bucket) {
    seen += buckets_[bucket];
    if (seen >= wanted) return std::min(end_of(bucket), max_);
  }
  return max_;
}

}  // namespace seamgrid
