#pragma once

#include <cstdint>
#include <cstdlib>
#include <string>

namespace seamgrid {

/// A number from the environment, with which a test can be run longer or on other seeds.
inline uint64_t setting(const char* name, uint64_t fallback) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stoull(text) : fallback;
}

}  // namespace seamgrid
