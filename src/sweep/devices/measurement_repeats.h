#pragma once

#include <cstdint>
#include <string_view>

namespace seamgrid {

/// How often a Stim circuit measures the same product of Paulis, for its median result. In a memory that is
/// its rounds, and in a Floquet code its periods. 0 if only Stim can read the text.
uint64_t measurement_repeats(std::string_view circuit);

}  // namespace seamgrid
