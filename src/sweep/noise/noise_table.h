#pragma once

#include <array>
#include <vector>

#include "model/compile.h"
#include "sweep/noise/alias_table.h"

namespace seamgrid {

/// One round's error mechanisms, arranged so that sampling costs by the errors that happen.
///
/// A mechanism of probability p is given a Poisson number of *events*, with the mean -ln(1 - 2p) / 2. That
/// number is odd with probability exactly p, and an even number cancels. So a round is one Poisson count of
/// events, each of which picks a mechanism by itself.
struct NoiseTable {
  /// The detectors that a mechanism flips, as kMargin plus a target of `RoundNoise`. Unused places point into
  /// the margin, so that flipping needs no branch. If the first is kListed, the last two hold an index into
  /// `listed`.
  using Flips = std::array<uint16_t, 4>;
  static constexpr uint32_t kMargin = 64;
  static constexpr uint16_t kListed = UINT16_MAX;

  /// Mechanisms of one probability: `count` of the `flips`, from `first`.
  struct Class {
    uint32_t first = 0;
    uint32_t count = 0;
    SG_FIELDS(first, count)
  };

  NoiseTable() = default;
  explicit NoiseTable(const RoundNoise& noise);

  PoissonTable event_count;
  AliasTable event_class;
  std::vector<Class> classes;
  Blob flips;  ///< An array of `Flips`.
  /// The mechanisms that `Flips` can't describe, and the frequent ones.
  RoundNoise listed;
  /// Those of `listed` that are too likely for events, and are drawn one by one.
  std::vector<uint32_t> frequent;
  uint32_t target_span = 0;  ///< Above every target.
  SG_FIELDS(event_count, event_class, classes, flips, listed, frequent, target_span)
};

/// How many defects a round of this kind has on average.
double expected_defects(const RoundKind& kind);

/// A simulated device: the graph that nodes decode, and the noise that a `Generator` draws.
struct Device {
  explicit Device(const NoisyModel& compiled);
  Device(Model model, std::vector<NoiseTable> noise);

  Model model;
  std::vector<NoiseTable> noise;  ///< By `Folding::slot`.
  uint32_t target_span = 0;       ///< Above every target and every round's detector count.
  Round reach = 0;                ///< No mechanism flips a detector more rounds than this after its own.
  double peak_defects = 0;        ///< Expected in the busiest round.
};

}  // namespace seamgrid
