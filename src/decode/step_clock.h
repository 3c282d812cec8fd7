#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace seamgrid {

/// The steps of a unit's parcel, in order.
enum class Step : uint8_t {
  kOther,
  kUnpack,
  kPlace,
  kGuide,
  kPair,
  kLook,
  kWake,
  kMerge,
  kRelabel,
  kPeel,
  kList,
  kJunction,
  kCheck,
  kPack,
};
constexpr size_t kStepCount = static_cast<size_t>(Step::kPack) + 1;

/// Adds up the time of each step, for the benchmark. Until `read` is set it costs one predicted branch.
struct StepClock {
  uint64_t (*read)() = nullptr;
  std::array<uint64_t, kStepCount> ticks{};
  std::array<uint64_t, kStepCount> turns{};  ///< How often the clock was read at the step's end.
  Step step = Step::kOther;
  uint64_t since = 0;

  /// Charges the time so far to the step before.
  void turn_to(Step next) {
    if (read == nullptr) [[likely]]
      return;
    const uint64_t now = read();
    ticks[static_cast<size_t>(step)] += now - since;
    turns[static_cast<size_t>(step)]++;
    step = next;
    since = now;
  }
};

}  // namespace seamgrid
