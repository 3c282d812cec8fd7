#pragma once

#include <map>
#include <vector>

#include "decode/rule.h"
#include "rounds/round_lists.h"

namespace seamgrid::reference {

/// A slab's detectors, numbered in the user's order, and then the boundary.
using Vertex = size_t;

/// An edge of a slab. An end outside the slab is the boundary.
struct Link {
  int64_t round;  ///< From the slab's first; -1 for an edge that enters from before it.
  EdgeIndex edge;
  Vertex lower;
  Vertex upper;
  int64_t weight;

  Vertex other(Vertex end) const { return end == lower ? upper : lower; }
  /// Its place in edge order.
  std::pair<int64_t, EdgeIndex> place() const { return {round, edge}; }
};

/// Finds a slab's edges from `RoundKind::edges` alone.
class SlabGraph {
 public:
  /// `model` must outlive it.
  SlabGraph(const Model& model, const Slab& slab);

  const Model& model() const { return model_; }
  int64_t rounds() const { return slab_.rounds(); }
  const RoundKind& kind(int64_t round) const { return model_.kind(slab_.begin + round, slab_.shot_length); }
  Vertex boundary() const { return first_.back(); }
  Vertex vertex(int64_t round, DetectorIndex detector) const {
    return round < 0 || round >= rounds() ? boundary() : first_[round] + detector;
  }

  /// The edges at a detector in edge order, with the model's own weights. That is 0 for some.
  std::vector<Link> links(Vertex v) const;
  /// The detectors that edges with a weight join it to, inside the slab or not.
  size_t neighbours(Vertex v) const;

 private:
  /// By detector: the edges of one kind of round that touch it.
  struct Touching {
    std::vector<std::vector<EdgeIndex>> in_round;
    std::vector<std::vector<EdgeIndex>> in_next_round;
  };

  /// Calls `visit(round, index, edge)` for the edges at a detector in the whole shot, in edge order.
  template <class Visit>
  void for_each_edge(Vertex v, const Visit& visit) const;

  const Model& model_;
  Slab slab_;
  std::vector<Vertex> first_{0};  ///< By round.
  std::map<const RoundKind*, Touching> touching_;
};

}  // namespace seamgrid::reference
