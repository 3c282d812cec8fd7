#pragma once

#include <vector>

#include "model/graph/layers.h"
#include "model/stored_form.h"

namespace seamgrid {

struct Kinds {
  std::vector<KindArrays> distinct;  ///< In order of first use.
  std::vector<uint32_t> of_round;
  ModelTraits traits;
  /// By kind: the edges that weigh kMinWeight even without the errors that they share.
  std::vector<std::vector<EdgeIndex>> random_edges;
  uint64_t scale = 1;          ///< Of the weights.
  std::vector<bool> is_split;  ///< By edge of the graph.
  /// The omitted passes of a shortened loop may have other kinds than the sampled ones suggest.
  bool may_change_later = false;
  bool differs_from_former = false;  ///< In their weights.
};

/// Gives each round its order, weights and backers. Rounds that then decode alike share a kind, which takes
/// its points and defect chances from the first of them. `twins` is for `find_parts`, and `is_split` for
/// `weigh_graph`.
Kinds find_kinds(const FlatDem& dem, const ObservableSets& observables, const Graph& graph,
                 const Layers& layers, Edition edition, std::span<const uint32_t> twins = {},
                 const std::vector<bool>& is_split = {});

}  // namespace seamgrid
