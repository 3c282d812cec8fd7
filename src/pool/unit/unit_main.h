#pragma once

#include <sys/types.h>

#include <cstdint>

namespace seamgrid::pool {

/// The descriptors that a unit inherits from its pool.
enum UnitDescriptor : int {
  kBackplaneFd = 3,
  kPoolDoorbellFd,
  kModelStoreFd,
  kOrderStoreFd,
  kLifelineFd,  ///< A pipe that the unit never writes. The pool sees it close.
  kUnitDescriptorsEnd,
};

struct UnitArguments {
  uint32_t index = 0;
  pid_t pool_pid = 0;
  uint32_t spin_us = 0;
};

/// The whole life of a unit process. It ends when its pool does.
[[noreturn]] void run_unit(const UnitArguments& arguments);

}  // namespace seamgrid::pool
