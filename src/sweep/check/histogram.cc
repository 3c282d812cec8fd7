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
constexpr size_t kFew = 256;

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

void Histogram::for_each(const auto& visit) const {
  std::vector<Count> sorted = few_;
  std::ranges::sort(sorted, {}, &Count::bucket);
  uint64_t count = 0;
  for (size_t i = 0; i < sorted.size(); ++i) {
    count += sorted[i].count;
    if (i + 1 == sorted.size() || sorted[i + 1].bucket != sorted[i].bucket)
      visit(sorted[i].bucket, std::exchange(count, 0));
  }
  // A branch on each bucket would be mispredicted all through the tails.
  for (size_t first = 0; first < buckets_.size(); first += 64) {
    uint64_t filled = 0;
    for (size_t i = std::min(first + 64, buckets_.size()); i-- > first;)
      filled = 2 * filled + (buckets_[i] != 0 ? 1 : 0);
    for (; filled != 0; filled &= filled - 1) {
      const size_t bucket = first + std::countr_zero(filled);
      visit(bucket, buckets_[bucket]);
    }
  }
}

Histogram::Summary Histogram::summary(double slack) const {
  constexpr size_t kUsualGroups = 128;
  Summary summary{.max_ns = max_.count()};
  summary.steps.reserve(kUsualGroups);
  summary.counts.reserve(kUsualGroups);
  uint64_t above = count_;  // From the group's first bucket on.
  Count group{};
  size_t group_before = 0;
  uint64_t most = 0;
  const auto end_group = [&] {
    if (group.count != 0) {
      summary.steps.push_back(group.bucket - std::exchange(group_before, group.bucket));
      summary.counts.push_back(group.count);
    }
    above -= std::exchange(group.count, 0);
    most = static_cast<uint64_t>(std::min(slack * static_cast<double>(above), 1e19));
  };
  for_each([&](size_t bucket, uint64_t count) {
    if (group.count + count > most) end_group();
    group = {bucket, group.count + count};
  });
  end_group();
  return summary;
}

void Histogram::add_to(size_t bucket, uint64_t count) {
  if (count == 0) return;
  if (few_.size() == kFew) spread();
  if (!buckets_.empty()) {
    if (bucket >= buckets_.size()) buckets_.resize(bucket + 1);
    buckets_[bucket] += count;
  } else if (!few_.empty() && few_.back().bucket == bucket) {
    few_.back().count += count;
  } else {
    few_.push_back({bucket, count});
  }
}

void Histogram::spread() {
  if (!buckets_.empty()) return;
  buckets_.resize(few_.empty() ? 1 : std::ranges::max(few_, {}, &Count::bucket).bucket + 1);
  for (const auto& [bucket, count] : std::exchange(few_, {})) buckets_[bucket] += count;
}

void Histogram::add(Duration delay, uint64_t count) {
  delay = std::max(delay, Duration::zero());
  add_to(bucket_of(std::chrono::duration_cast<Microseconds>(delay).count()), count);
  count_ += count;
  max_ = std::max(max_, delay);
}

void Histogram::add(const Histogram& other) {
  if (other.count_ != 0) spread();
  buckets_.resize(std::max(buckets_.size(), other.buckets_.size()));
  for (size_t i = 0; i < other.buckets_.size(); ++i) buckets_[i] += other.buckets_[i];
  for (const auto& [bucket, count] : other.few_) add_to(bucket, count);
  count_ += other.count_;
  max_ = std::max(max_, other.max_);
}

Duration Histogram::quantile(double fraction) const {
  const auto wanted = static_cast<uint64_t>(std::ceil(fraction * static_cast<double>(count_)));
  uint64_t seen = 0;
  size_t reached = 0;
  for_each([&](size_t bucket, uint64_t count) {
    if (std::exchange(seen, seen + count) < wanted) reached = bucket;
  });
  return std::min(end_of(reached), max_);
}

}  // namespace seamgrid
