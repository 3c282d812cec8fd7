#pragma once

#include "noise/simulated_device.h"

namespace seamgrid {

/// Whether edges of the device's model can cancel each set of errors that it draws. Sets that flip a detector
/// of `postselected`, which is sorted, need none. If there are any, a shot must be within `kMostShotWork`.
bool corrects_all_errors(const SimulatedDevice& device, std::span<const uint64_t> postselected);

}  // namespace seamgrid
