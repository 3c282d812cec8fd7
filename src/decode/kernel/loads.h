#pragma once

// Plans the wide loads and shuffles that read scattered bytes, for one instruction set.

#include <optional>
#include <span>
#include <vector>

#include "decode/kernel/arena.h"

namespace seamgrid::kernel {

/// What a `Shape` says, whatever the instructions.
struct Neighbours {
  std::array<int32_t, 16> steps{0, kOwnLane};
  uint32_t row = 0;
  uint32_t rows = 1;
  auto operator<=>(const Neighbours&) const = default;
};

Shape plan_shape(const Neighbours& neighbours, InstructionSet instructions, uint32_t load_bytes);
/// The kernel has code for only a few numbers of loads. This is the least of them that has `loads`.
uint32_t compiled_loads(uint32_t loads);
/// It can be read with `least_loads` loads, or more if it needs them.
Offset add_shape(Arena& arena, const Shape& shape, uint32_t least_loads);

struct BackerPlan {
  Backers backers;
  std::vector<uint8_t> slots;  ///< Of the first bits, as many as fit. At least one does.
};

/// `bits` are sorted and distinct, and count from the row's first bit in the plane.
BackerPlan plan_backers(std::span<const int32_t> bits, InstructionSet instructions);
Offset add_backers(Arena& arena, const Backers& backers, InstructionSet instructions, uint32_t least_loads);

/// For AVX-512. `wanted` has each byte's offset. Returns 0 if no form holds them all.
Offset add_blend(Arena& arena, const std::array<int32_t, 64>& wanted);

// For AVX2, if narrow loads can hold all.
std::optional<Shape> plan_narrow_shape(const Neighbours& neighbours);
std::optional<BackerPlan> plan_narrow_backers(std::span<const int32_t> bits);

}  // namespace seamgrid::kernel
