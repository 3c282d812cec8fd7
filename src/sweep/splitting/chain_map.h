#pragma once

#include "sweep/splitting/shot_graph.h"

namespace seamgrid::splitting {

/// By detector, and last the boundary.
using Region = std::vector<bool>;

/// Where the chains that flip one observable lie, how likely they are, and what heat does to them.
class ChainMap {
 public:
  /// `graph` must outlive it.
  ChainMap(const ShotGraph& graph, uint32_t observable);

  /// As in `ShotGraph::edges`.
  std::vector<Link> links_at(double heat) const;

  // These are by detector, over the chains through it, and infinite if there are none.
  const std::vector<double>& least_lengths() const { return least_lengths_; }
  std::vector<double> least_costs() const;
  /// The logarithm of the factor by which this heat makes a chain likelier to fail.
  std::vector<double> least_gains(double heat) const;

  /// The faults that touch the region or guide the decoder in it, but none that only serves other components'
  /// chains.
  FaultProcess faults_of(const Region& region) const;

 private:
  std::vector<Link> links(const std::function<double(size_t edge)>& cost_of) const;
  double cost_at(size_t edge, double heat) const;
  void share_gains_among_guided_edges(const std::vector<Way>& shortest);

  const ShotGraph& graph_;
  const uint32_t observable_;
  std::vector<double> least_lengths_;
  std::vector<float> gain_shares_;  ///< By edge.
};

}  // namespace seamgrid::splitting
