#pragma once

// How a unit gets out of a window that takes long.

#include <cstdint>
#include <functional>

namespace seamgrid {

/// Ordinary noise never makes a half-pass grow for this many ticks. From then on, the number of defects says
/// nothing of the time that is left.
constexpr uint32_t kLongGrowth = 1024;

enum class Pause : uint8_t { kBetweenSteps, kInLongGrowth };

/// It may throw. The window is then lost, and its decoder can start another.
using Interrupter = std::function<void(Pause)>;

/// For the calling thread. At first it has none.
void set_interrupter(Interrupter interrupter);
/// Calls that.
void allow_interruption(Pause pause);

}  // namespace seamgrid
