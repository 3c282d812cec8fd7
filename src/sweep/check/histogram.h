#pragma once

#include <cstdint>
#include <vector>

#include "base/clock.h"
#include "base/fields.h"

namespace seamgrid {

/// Counts delays in a few kilobytes, to within 1% or a microsecond.
class Histogram {
 public:
  /// A histogram in a few hundred bytes.
  struct Summary {
    std::vector<uint32_t> steps;  ///< From each bucket that has a count to the next.
    std::vector<uint64_t> counts;
    int64_t max_ns = 0;
    SG_FIELDS(steps, counts, max_ns)
  };

  Histogram() = default;
  /// Throws `Error` if it is malformed.
  explicit Histogram(const Summary& summary);
  /// Moves counts up to later buckets, but only so far that the delay which a share s of all exceed becomes
  /// at most the one which s * (1 - slack) exceed.
  Summary summary(double slack) const;

  /// A negative delay counts as 0.
  void add(Duration delay, uint64_t count = 1);
  void add(const Histogram& other);

  uint64_t count() const { return count_; }
  Duration max() const { return max_; }
  /// The delay that this fraction of all were within, rounded up. 0 if there are none.
  Duration quantile(double fraction) const;

 private:
  struct Count {
    size_t bucket;
    uint64_t count;
  };

  void add_to(size_t bucket, uint64_t count);
  void add_to_spread(size_t bucket, uint64_t count);
  /// Moves `few_` to `buckets_`.
  void spread();
  /// Calls `visit(bucket, count)` for each that has a count, in order.
  void for_each(const auto& visit) const;

  /// Most histograms are new, and soon added to a sum. So the first counts are only listed, as they come.
  /// Invariant: one of these two is empty.
  std::vector<Count> few_;
  std::vector<uint64_t> buckets_;  ///< From `first_bucket_` on. A job copies five for each cursor.
  size_t first_bucket_ = 0;        ///< A multiple of 64.
  std::vector<uint64_t> filled_;   ///< Invariant: a bit is set for each of `buckets_` that has a count.
  uint64_t count_ = 0;
  Duration max_{};
};

}  // namespace seamgrid
