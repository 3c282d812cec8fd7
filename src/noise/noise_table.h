#pragma once

#include <array>
#include <vector>

#include "noise/alias_table.h"
#include "noise/circuit_noise.h"

namespace seamgrid {

/// One round's error mechanisms, arranged so that sampling costs by the errors that happen.
///
/// A mechanism of probability p is given a Poisson number of *events*, with the mean -ln(1 - 2p) / 2. That
/// number is odd with probability exactly p, and an even number cancels. So a round is one Poisson count of
/// events, each of which picks a mechanism by itself.
struct NoiseTable {
  /// The flags that a mechanism flips: kMargin plus a target of `RoundNoise`, or kSetFlags plus a set of
  /// observables. Unused places point below those, so that flipping needs no branch. If the first is kListed,
  /// the last two hold an index into `listed`.
  using Flips = std::array<uint16_t, 4>;
  static constexpr uint32_t kSetFlags = 4;
  static constexpr uint32_t kFlaggedSets = 8;
  static constexpr uint32_t kMargin = 64;
  static constexpr uint16_t kListed = UINT16_MAX;

  /// Mechanisms of one probability: `count` of the `flips`, from `first`.
  struct Class {
    uint32_t first = 0;
    uint32_t count = 0;
    SG_FIELDS(first, count)
  };

  NoiseTable() = default;
  explicit NoiseTable(const RoundErrors& errors);

  PoissonTable event_count;
  AliasTable event_class;
  std::vector<Class> classes;
  Blob flips;  ///< An array of `Flips`.
  /// The mechanisms that `Flips` can't describe, and the frequent ones.
  RoundNoise listed;
  /// Those of `listed` that are too likely for events, and are drawn one by one.
  std::vector<uint32_t> frequent;
  RoundErrors exclusive;     ///< Drawn group by group.
  uint32_t target_span = 0;  ///< Above every target.
  uint32_t last_flagged_set = 0;
  SG_FIELDS(event_count, event_class, classes, flips, listed, frequent, exclusive, target_span,
            last_flagged_set)
};

template <class T>
Blob blob_of(const std::vector<T>& items) {
  const auto* bytes = reinterpret_cast<const uint8_t*>(items.data());
  return Blob(Bytes(bytes, bytes + items.size() * sizeof(T)));
}

}  // namespace seamgrid
