#pragma once

#include <optional>
#include <vector>

#include "model/graph/graph.h"

namespace seamgrid {

/// A flat model cut into rounds, so that no edge skips one.
struct Layers {
  /// Round r has detectors starts[r] up to starts[r + 1]. There is at least one round.
  std::vector<uint32_t> starts;
  std::optional<size_t> time_axis;   ///< The coordinate that gave the rounds, if one did.
  bool differs_from_former = false;  ///< `Edition::kFormer` takes another coordinate for time.
  bool passes_over_heralds = false;  ///< The earlier editions give them rounds of their own.

  uint32_t rounds() const { return starts.size() - 1; }
};

/// Of the compiler, newest first. The earlier ones give `Model::former`, and its own.
enum class Edition { kCurrent, kWithRoundsOfHeralds, kFormer };

/// Throws `Error` past a limit.
Layers find_layers(const FlatDem& dem, const Graph& graph, Edition edition);

}  // namespace seamgrid
