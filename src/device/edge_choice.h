#pragma once

#include "device/note.h"

namespace seamgrid::device {

/// An edge whose errors differ in their observables, so that each shot's chances must choose among them.
struct EdgeChoice {
  /// The errors with one set of observables.
  struct Option {
    Words flips;                        ///< Those in which it differs from the edge.
    double rest = 0;                    ///< The chance of those that are no wrong results.
    std::vector<int32_t> measurements;  ///< As negative offsets from the end of the round's step.
    bool operator==(const Option&) const = default;
  };

  EdgeIndex edge = 0;
  std::vector<Option> options;  ///< The first is the edge's own, and wins a tie.
  bool operator==(const EdgeChoice&) const = default;
};

/// For one round. `end` is past the chances of its step.
std::vector<EdgeChange> choose_observables(std::span<const EdgeChoice> choices, const float* end);
/// Adds to a prediction what they change for a round's correction.
void apply_changes(std::span<const EdgeChange> changes, std::span<const EdgeIndex> correction,
                   std::span<uint64_t> prediction);

}  // namespace seamgrid::device
