#include "sweep/splitting/fault_space.h"

#include "base/error.h"

namespace seamgrid::splitting {

FaultSpace::FaultSpace(const Device& device_, Round shot_length)
    : device(device_), tables(device.noise.begin(), device.noise.end()) {
  const uint64_t detectors = device.model.first_detector(shot_length, shot_length);
  if (detectors > INT32_MAX) throw Error("its shot has {} detectors, too many to split", detectors);
  for (Round round = 0; round < shot_length; ++round) {
    table_of.push_back(device.slot_tables[device.folding.slot(round, shot_length)]);
    first_detector.push_back(device.model.first_detector(round, shot_length));
    if (uint64_t{first_detector.back()} + device.noise_of(round, shot_length).target_span > detectors)
      throw Error("a device's noise doesn't fit its model");
  }
  first_detector.push_back(detectors);
}

}  // namespace seamgrid::splitting
