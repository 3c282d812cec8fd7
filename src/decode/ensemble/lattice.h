#pragma once

#include <map>
#include <vector>

#include "base/lanes/instruction_set.h"
#include "decode/ensemble/slab_kinds.h"

namespace seamgrid::ensemble {

/// The inner edges of the parts of a slab that flip observables, laid out for shortest paths in all rounds at
/// once.
///
/// The detectors with the same place in their rounds' order are a *site*, and the edges between the same
/// sites a *column*. Each has a run of `pitch` bytes, one for each layer. A detector's byte is its *cell*,
/// and an edge's its *slot*. If the rounds are so unlike that most slots would be empty, the pitch is 1, and
/// each detector is a site.
class Lattice {
 public:
  /// Of a vector. Any pitch but 1 is a multiple of it. So many spare bytes lie before and after the runs.
  static constexpr uint32_t kWidth = 32;
  /// The weight in a slot without an edge.
  static constexpr Weight kNoEdge = 255;

  Lattice(const Model& model, const SlabKinds& kinds, InstructionSet instructions);
  Lattice(const Lattice&) = delete;
  Lattice& operator=(const Lattice&) = delete;

  bool has(Part part) const { return (parts_ & bit_of(part)) != 0; }
  uint32_t first_cell(int64_t round) const {
    return kWidth + (pitch == 1 ? kinds_.first_detector(round) : round);
  }
  uint32_t first_slot(int64_t round) const {
    return kWidth + (pitch == 1 ? kinds_.first_edge(round) : round);
  }
  uint32_t cell(int64_t round, DetectorIndex detector) const {
    return first_cell(round) + (pitch == 1 ? detector : (*round_cells_[round])[detector]);
  }
  uint32_t slot(int64_t round, EdgeIndex edge) const {
    return first_slot(round) + (pitch == 1 ? edge : (*round_slots_[round])[edge]);
  }

  /// The cells at the ends of its first slot. `to` is `boundary` for that.
  struct Column {
    uint32_t from;
    uint32_t to;
    auto operator<=>(const Column&) const = default;
  };
  /// For a site's first cell: a neighbour's cell, and the slot between them.
  struct Arc {
    uint32_t cell;
    uint32_t slot;
    uint32_t site;  ///< The neighbour's, in `sites`.
  };
  struct Site {
    uint32_t cell;
    uint32_t first_arc;
    uint32_t end_arc;
  };
  /// An edge to the boundary.
  struct Exit {
    uint32_t cell;
    uint32_t slot;
  };
  struct Observable {
    /// The paths that flip it lead from one side's exits to the other's. Unused if it `has_loop`.
    std::array<std::vector<Exit>, 2> exits;
    bool has_loop = false;  ///< Whether a cycle flips it without the boundary.
    int distance = 0;
  };

  uint32_t pitch = 1;
  uint32_t boundary = 0;  ///< The first of a run of cells that no detector has.
  uint32_t cells = 0;
  std::vector<Weight> weights;  ///< By slot: the start weight in its part's last half-pass.
  std::vector<Column> columns;  ///< In the slots' order.
  std::vector<Site> sites;      ///< By their distance from one side, which paths then tend to follow.
  std::vector<Arc> arcs;
  std::vector<Observable> observables;  ///< The first `kMostObservables`.

 private:
  /// Calls `visit(round, end, number, edge)` for each edge, and the rounds in which its slots follow on.
  void for_each_run(const auto& visit) const;
  /// False if that would waste too much.
  bool fold();
  std::vector<uint32_t> place_detectors(const RoundKind& kind, uint32_t& site_count) const;
  void unfold();
  void find_sides(const Model& model);
  void order_sites();

  const SlabKinds& kinds_;
  PartSet parts_;
  // If the pitch isn't 1: each round's cells and slots, from its first.
  std::map<const RoundKind*, std::vector<uint32_t>> cells_by_kind_;
  std::map<std::array<const RoundKind*, 2>, std::vector<uint32_t>> slots_by_kinds_;
  std::vector<const std::vector<uint32_t>*> round_cells_;
  std::vector<const std::vector<uint32_t>*> round_slots_;
};

}  // namespace seamgrid::ensemble
