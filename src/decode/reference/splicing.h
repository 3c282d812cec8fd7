#pragma once

#include "decode/ensemble/policy.h"
#include "decode/reference/ensemble.h"

namespace seamgrid::reference {

Edges toggled(Edges edges, const Edges& toggles);

/// An edge's detectors. It must not leave the slab.
std::vector<Vertex> ends_of(const SlabGraph& graph, SlabEdge edge);

/// The partners of an edge that doesn't leave the slab, each with the pair's cost.
std::map<SlabEdge, ensemble::Cost> partners_of(const SlabGraph& graph, SlabEdge edge);

/// The two bests of one region, as "Splicing" of docs/internals/ensemble.md has them.
class Bests {
 public:
  Bests(const Model& model, const SlabGraph& graph, uint32_t observable, const Edges& result);

  void add_trial(const Edges& candidate);
  /// Returns by how much the scores differ, if both classes have a best.
  std::optional<ensemble::Cost> take_stock();
  Edges winner() &&;

 private:
  using Cost = ensemble::Cost;

  bool flips(const Edges& edges) const;
  Cost score(int k) const { return costs_[k] - ensemble::worth_of_votes(votes_[k]); }
  Cost cost_of_group(Edges group) const;
  /// Of the groups of `edges` that have one of the cycle's edges or of their partners.
  std::optional<Cost> cost_around(const Edges& cycle, const std::function<bool(SlabEdge)>& has) const;
  std::optional<Cost> change(int k, const Edges& cycle) const;
  void splice(int k, const Edges& candidate);
  /// Returns whether best k took it.
  bool try_cycle(int k, const Edges& cycle);
  bool take_if_cheaper(int k, const Edges& cycle, Cost change);

  const Model& model_;
  const SlabGraph& graph_;
  uint32_t observable_;
  std::array<PartSet, kPartCount> guides_{};
  std::vector<Edges> bests_;  ///< By class.
  std::array<Cost, 2> costs_{};
  std::array<int, 2> votes_{};
  std::array<std::set<std::pair<Edges, Edges>>, 2> tried_;  ///< What each cycle would add and remove.
  std::vector<Edges> remembered_;
};

}  // namespace seamgrid::reference
