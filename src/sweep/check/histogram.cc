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
    add_to_spread(bucket, summary.counts[i]);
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
  for (size_t word = 0; word < filled_.size(); ++word) {
    for (uint64_t filled = filled_[word]; filled != 0; filled &= filled - 1) {
      const size_t place = 64 * word + std::countr_zero(filled);
      visit(first_bucket_ + place, buckets_[place]);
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
    add_to_spread(bucket, count);
  } else if (!few_.empty() && few_.back().bucket == bucket) {
    few_.back().count += count;
  } else {
    few_.push_back({bucket, count});
  }
}

void Histogram::add_to_spread(size_t bucket, uint64_t count) {
  if (buckets_.empty()) first_bucket_ = bucket / 64 * 64;
  if (bucket < first_bucket_) {
    const size_t words = first_bucket_ / 64 - bucket / 64;
    filled_.insert(filled_.begin(), words, 0);
    buckets_.reserve(64 * filled_.size());
    buckets_.insert(buckets_.begin(), 64 * words, 0);
    first_bucket_ -= 64 * words;
  }
  const size_t place = bucket - first_bucket_;
  if (place >= buckets_.size()) {
    filled_.resize(place / 64 + 1);
    buckets_.reserve(64 * filled_.size());
    buckets_.resize(64 * filled_.size());
  }
  buckets_[place] += count;
  filled_[place / 64] |= uint64_t{count != 0} << place % 64;
}

void Histogram::spread() {
  for (const auto& [bucket, count] : std::exchange(few_, {})) add_to_spread(bucket, count);
}

void Histogram::add(Duration delay, uint64_t count) {
  delay = std::max(delay, Duration::zero());
  add_to(bucket_of(std::chrono::duration_cast<Microseconds>(delay).count()), count);
  count_ += count;
  max_ = std::max(max_, delay);
}

void Histogram::add(const Histogram& other) {
  if (other.count_ != 0) spread();
  if (other.few_.empty())
    other.for_each([this](size_t bucket, uint64_t count) { add_to_spread(bucket, count); });
  for (const auto& [bucket, count] : other.few_) add_to_spread(bucket, count);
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
