#pragma once

#include <memory>

#include "pool/schedule/policy.h"

namespace seamgrid::pool {

/// Counts a pool's streams, which decide how readily it wakes units.
class OpenStreams {
 public:
  /// The stream counts while the result or a copy of it lives, which must not outlive this.
  std::shared_ptr<void> add(bool low_latency) {
    uint32_t& count = low_latency ? hurried_ : patient_;
    count++;
    return {&count, [](uint32_t* counted) { --*counted; }};
  }

  /// For `OwnUnits::set_parcel_wait`.
  Duration parcel_wait() const {
    return hurried_ == 0 && patient_ >= policy::kManyStreams ? policy::kWaitAmongMany : policy::kShortWait;
  }

 private:
  uint32_t hurried_ = 0;
  uint32_t patient_ = 0;
};

}  // namespace seamgrid::pool
