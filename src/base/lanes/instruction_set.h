#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

namespace seamgrid {

/// What vector code is compiled for, slowest first. All give the same results.
enum class InstructionSet : uint8_t { kPortable, kAvx2, kAvx512 };

std::string_view instruction_set_name(InstructionSet set);

/// Those that this processor has, slowest first.
std::vector<InstructionSet> supported_instruction_sets();

/// The fastest that this processor has, or the one that the environment variable SEAMGRID_SIMD names.
/// Throws `Error` if that is unknown or unsupported.
InstructionSet default_instruction_set();

}  // namespace seamgrid

/// Picks among the three copies of a function that was written with lanes/lanes.h.
#define SG_FOR_INSTRUCTION_SET(set, function)                                  \
  ((set) == ::seamgrid::InstructionSet::kAvx512 ? ::seamgrid::avx512::function \
   : (set) == ::seamgrid::InstructionSet::kAvx2 ? ::seamgrid::avx2::function   \
                                                : ::seamgrid::portable::function)

/// Declares those copies. Use it in namespace seamgrid.
#define SG_DECLARE_FOR_EACH_INSTRUCTION_SET(...) \
  namespace portable {                           \
  __VA_ARGS__;                                   \
  }                                              \
  namespace avx2 {                               \
  __VA_ARGS__;                                   \
  }                                              \
  namespace avx512 {                             \
  __VA_ARGS__;                                   \
  }
