#include "sweep/check/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>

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
