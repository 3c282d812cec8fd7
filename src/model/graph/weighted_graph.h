#pragma once

#include <span>
#include <vector>

#include "model/graph/weights.h"

namespace seamgrid {

/// An error with several pieces.
struct JointError {
  double chance;   ///< Above 0, and at most a half.
  uint32_t begin;  ///< In `WeightedGraph::pieces`.
  uint32_t end;
};

/// A graph's edges and errors as the rule sees them. Pieces have been split and rejoined (docs/models.md),
/// and an error that is likelier than not counts as its own absence.
struct WeightedGraph {
  // By edge of the graph.
  std::vector<double> chances;       ///< At most a half. It may be 0.
  std::vector<double> lone_chances;  ///< Of the errors that aren't among `joint_errors`.
  std::vector<bool> is_counted;      ///< See `find_counted_edges`.
  std::vector<bool> is_split;
  std::vector<uint32_t> weights;  ///< With no upper limit, and 0 for an edge that is certain.

  std::vector<JointError> joint_errors;
  std::vector<uint32_t> pieces;  ///< Edges. The ranges of `joint_errors` hold no absent ones.
  WeightScale scale;
  bool differs_from_former = false;  ///< `Edition::kFormer` has another scale.

  bool is_absent(uint32_t edge) const { return chances[edge] == 0 || weights[edge] > kMaxWeight; }
  std::span<const uint32_t> pieces_of(const JointError& error) const {
    return {pieces.data() + error.begin, pieces.data() + error.end};
  }
};

/// Throws `Error` past a limit. `is_split` is empty, or that of a graph with the same edges and observables.
WeightedGraph weigh_graph(const FlatDem& dem, const ObservableSets& observables, const Graph& graph,
                          const Layers& layers, Edition edition, const std::vector<bool>& is_split = {});

}  // namespace seamgrid
