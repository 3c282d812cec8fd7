#pragma once

#include <cstdint>
#include <vector>

#include "base/clock.h"

namespace seamgrid {

/// Counts delays in a few kilobytes, to within 1% or a microsecond.
class Histogram {
 public:
  /// A negative delay counts as 0.
  void add(Duration delay, uint64_t count = 1);
  void add(const Histogram& other);

  uint64_t count() const { return count_; }
  Duration max() const { return max_; }
  /// The delay that this fraction of all were within, rounded up. 0 if there are none.
  Duration quantile(double fraction) const;

 private:
  std::vector<uint64_t> buckets_;
  uint64_t count_ = 0;
  Duration max_{};
};

}  // namespace seamgrid
