#pragma once

#include <array>
#include <span>
#include <vector>

#include "noise/noise_table.h"

namespace seamgrid::splitting {

/// One round's noise as a Poisson process. Every mechanism has a mean number of *faults*, its rate, as in
/// `NoiseTable`. A frequent error or group becomes a group too, of the departures from its likeliest outcome.
/// So the process is exact for all noise that a sweep draws, and any multiple of its rates is noise as well.
struct Mechanisms {
  struct Mechanism {
    uint32_t first_target = 0;
    uint32_t target_count = 0;
    /// Of a round's faults in one group, only the first counts. 0 if it is independent.
    uint32_t group = 0;
    std::array<uint32_t, 2> observable_sets{};  ///< The device's. It flips both.
  };

  explicit Mechanisms(const NoiseTable& table);

  /// Detectors, counted from the round's first. Two of the same cancel.
  std::span<const uint32_t> targets_of(const Mechanism& mechanism) const {
    return {targets.data() + mechanism.first_target, mechanism.target_count};
  }

  std::vector<Mechanism> all;
  std::vector<double> rates;  ///< As in `all`.
  /// As in `all`, and far smaller. One is special unless it only flips its places, and is in no group.
  /// Invariant: an unused place is below `kUnusedPlaces` but for its top bit.
  std::vector<Flips> flips;
  static constexpr uint32_t kUnusedPlaces = 64 * kPlaces;
  std::vector<Mechanism> usual;  ///< They happen in a round without faults.
  /// By how much the rates that are too small for the table's 64 bits may be off, in all.
  double rounding = 0;
  std::vector<uint32_t> targets;
};

}  // namespace seamgrid::splitting
