#pragma once

#include <string>
#include <unordered_set>

#include "decode/ensemble/known_edges.h"

namespace seamgrid::ensemble {

/// Keeps the best result of each logical class for one region, and splices the trials' cycles into them.
/// Class 0 is that of the result that it starts from.
class Splicer {
 public:
  /// `graph` must last until `finish`.
  void start(const Graph& graph, uint32_t observable, RoundsView result, std::span<const SlabEdge> freed);
  const KnownEdges& known() const { return known_; }
  /// Takes a trial's edges, which begin at this round of the slab.
  void add_trial(uint32_t first_round, RoundsView edges);
  /// Splices the bests with each other. Returns by how much their scores differ, if there are two.
  std::optional<Cost> take_stock();
  /// The edges in which the winner differs from the first result, sorted.
  std::span<const SlabEdge> finish();

 private:
  using Id = KnownEdges::Id;
  using Sets = KnownEdges::Sets;

  /// Some of `differing_`.
  struct Cycle {
    uint32_t first_number;  ///< Of its first edge.
    uint32_t last;          ///< In `differing_`. `next_` leads to the others.
    bool flips;             ///< The observable.
  };

  void learn_of_new_edges();
  uint32_t root(uint32_t index);
  void splice(int best);
  /// Tries the sets of `parents_` among `chosen`, which are places in `differing_` whose parents are roots.
  void try_cycles(int best, std::span<const uint32_t> chosen);
  void try_cycle(int best, const Cycle& cycle);
  /// Makes set `to` the same as set `from`.
  void copy_set(Sets from, Sets to);
  Cost score(int best) const { return costs_[best] - worth_of_votes(votes_[best]); }

  const Graph* graph_ = nullptr;
  uint32_t observable_ = 0;
  KnownEdges known_;
  Bytes flips_;  ///< By id: 1 if it flips the observable.
  bool do_freed_flip_ = false;
  bool has_rival_ = false;  ///< Whether class 1 has a best.
  std::array<Cost, 2> costs_{};
  std::array<int, 2> votes_{};
  /// By class: the cycles that were tried. Each edge is twice its id, plus 1 if the best had it.
  std::array<std::unordered_set<std::u32string>, 2> tried_;
  std::unordered_set<std::u32string> is_remembered_;  ///< Their ids, which fall.
  Lists<Id> remembered_;

  // Scratch.
  std::vector<Id> differing_;
  std::vector<uint32_t> parents_;
  std::vector<uint32_t> next_;
  std::vector<uint32_t> chosen_;
  Bytes is_joined_;
  std::vector<uint32_t> by_end_;
  std::vector<uint32_t> by_id_;
  std::vector<Cycle> by_root_;
  std::vector<Cycle> cycles_;
  std::vector<Id> edges_;
  std::u32string key_;
  std::vector<SlabEdge> changes_;
};

}  // namespace seamgrid::ensemble
