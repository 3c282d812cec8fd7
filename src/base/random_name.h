#pragma once

#include <fmt/core.h>

#include <random>
#include <string>

namespace seamgrid {

/// Sixteen hexadecimal digits that nothing else will have drawn.
inline std::string random_name() {
  std::random_device device;
  return fmt::format("{:08x}{:08x}", device(), device());
}

}  // namespace seamgrid
