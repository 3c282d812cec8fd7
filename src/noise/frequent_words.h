#pragma once

#include <cstdint>

namespace seamgrid {

/// Frequent errors take a round's random words from here on, which no count of events reaches.
constexpr uint64_t kFirstFrequentWord = uint64_t{1} << 32;

}  // namespace seamgrid
