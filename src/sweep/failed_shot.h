#pragma once

#include <nlohmann/json.hpp>

#include "sweep/ranges/range_decoder.h"

namespace seamgrid {

/// One shot's faults as they were drawn, its defects, its correction, and where their detectors lie.
/// docs/sweeps.md has the keys.
nlohmann::ordered_json describe_shot(const ShotSource& source, uint64_t shot);

}  // namespace seamgrid
