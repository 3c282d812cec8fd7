#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

namespace seamgrid {

/// The coordinates that rise with their detectors' last measurements, in whatever order a Stim circuit
/// declares those detectors. Nothing if only Stim can read the text.
std::optional<std::vector<uint32_t>> rising_axes(std::string_view circuit);

}  // namespace seamgrid
