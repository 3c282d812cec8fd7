#pragma once

// The state of one pass of the rule. docs/kernel.md explains the steps that work on it.

#include "base/lanes/instruction_set.h"
#include "decode/kernel.h"
#include "decode/kernel/columns.h"
#include "decode/kernel/tables.h"

namespace seamgrid::kernel {

/// A vertex that has been reached. The boundary is 0, the defects follow in order, and then the others.
using Node = uint32_t;
constexpr Node kBoundary = 0;

// A node's state is root << kRootShift | kActive | clock. While its cluster rests, the clock is its reach.
// While the cluster is active, it is the reach less the tick, modulo 64: so growing writes nothing.
constexpr uint32_t kClockMask = kWeightMask;
constexpr uint32_t kActive = 1 << kWeightBits;
constexpr uint32_t kRootShift = kWeightBits + 1;
constexpr uint32_t kMaxNodes = 1 << (32 - kRootShift);

// A node's alarm is kSpent | kActive | count, and rings when its reach equals one of its edges' weights.
// While it rests, the count is the growth still needed. While it is active, it is that tick, modulo 64.
constexpr uint32_t kSpent = 2 * kActive;  ///< All of its edges are full. Its clock then means nothing.

/// An id that no reported edge has, since it is before the slab.
constexpr EdgeId kNoEdge = 0;

/// By node.
struct Nodes {
  Position* position = nullptr;
  uint32_t* stencil = nullptr;  ///< As `Site::stencil_and_lightest`, with the run's weights.
  EdgeId* first_edge = nullptr;
  uint32_t* state = nullptr;  ///< Its root is exact between ticks.
  Node* next = nullptr;       ///< A ring through its cluster, unless that holds the boundary.
  /// For the roots of the tick's start, which are defects: another's `link`, as they merge. A root's own has
  /// its number and kActive, laid out as in `state`.
  uint32_t* link = nullptr;
  /// The defect that stands for it in peeling, times 2. That one's own adds 1 if it stands for an odd number.
  uint32_t* owner = nullptr;
  Node* source = nullptr;        ///< If it is no defect: the node that it was reached from,
  EdgeId* entry_edge = nullptr;  ///< and by which edge.
  uint8_t* alarm = nullptr;
  uint8_t* flipped = nullptr;  ///< While peeling: whether an odd number of the chosen edges end here.

  auto tie() {
    return std::tie(position, stencil, first_edge, state, next, link, owner, source, entry_edge, alarm,
                    flipped);
  }
};

/// Edges between nodes.
struct Pairs {
  uint32_t* first_and_weight = nullptr;  ///< One end << kWeightBits | weight.
  Node* second = nullptr;
  EdgeId* edge = nullptr;

  auto tie() { return std::tie(first_and_weight, second, edge); }
};

/// All edges between two defects, in edge order.
struct DirectPairs : Pairs {
  static constexpr uint8_t kCoupled = 0;
  uint8_t* waiting = nullptr;  ///< Its weight, or kCoupled.

  auto tie() { return std::tuple_cat(Pairs::tie(), std::tie(waiting)); }
};

/// Edges that have filled.
struct Fills {
  Node* first = nullptr;
  Node* second = nullptr;
  EdgeId* edge = nullptr;

  auto tie() { return std::tie(first, second, edge); }
};

/// Edges that filled from one end alone.
struct Crossings {
  Node* from = nullptr;
  Position* to = nullptr;
  EdgeId* edge = nullptr;

  auto tie() { return std::tie(from, to, edge); }
};

/// By defect, while peeling: its edges in the forest.
struct Branches {
  uint32_t* degree = nullptr;  ///< Times 2, plus 1 if the defects that it has gathered are odd.
  uint64_t* joined = nullptr;  ///< The XOR, over those edges, of the fill's number << 32 | the other end.

  auto tie() { return std::tie(degree, joined); }
};

/// The edges of the result.
struct Chosen {
  EdgeId* edge = nullptr;
  Node* node = nullptr;  ///< One of its ends.

  auto tie() { return std::tie(edge, node); }
};

struct Run {
  /// Forgets the last run, and makes room for this one's defects. Throws `Error` if the slab is too large.
  void start(const KernelModel& kernel_model, const Slab& new_slab, size_t defect_count);
  /// Makes room for more nodes. Throws `Error` if there would be too many.
  void reserve_nodes(size_t more);

  Position round_position(uint32_t round) const { return (round + 1) * tables.stride + 1; }
  EdgeId round_edge(uint32_t round) const { return (round + 1) << tables.edge_bits; }
  uint32_t round_of(EdgeId edge) const { return (edge >> tables.edge_bits) - 1; }
  /// Where the sites of a round of the slab start.
  uint32_t first_site(uint32_t round) const {
    const Folding& folding = model->folding();
    const Round in_shot = slab.begin + round;
    const uint32_t slot = folding.slot(in_shot, slab.shot_length);
    return tables.first_site[slot == folding.head && in_shot != slot ? folding.slots() : slot];
  }
  SlabVertex vertex(Node node) const {
    const uint32_t round = round_of(nodes.first_edge[node]);
    return {round, nodes.position[node] - round_position(round)};
  }

  const Model* model = nullptr;
  Tables tables;
  Slab slab;
  GrowLimits limits;
  uint32_t defects = 0;
  uint32_t tick = 0;
  uint32_t active_clusters = 0;

  /// By position: `cell_base` plus its node. Anything up to `cell_base` is left from earlier runs, and means
  /// that the vertex is not reached, so cells need no clearing.
  Column<uint32_t> cells;
  uint32_t cell_base = 0;
  /// By edge id: kWeightMask less its lowered weight, or 0. Unused, and all 0, unless `has_discounts`.
  Column<uint8_t> discounts;
  bool has_discounts = false;

  Columns<Nodes> nodes;
  Columns<DirectPairs> direct;
  uint64_t direct_weights = 0;  ///< A bit for each weight that `direct` may have.
  /// Of `direct`, those that could fill by now and have not, by weight and then in edge order.
  Columns<Pairs> open_direct;
  Columns<Pairs> open_other;  ///< All other unfilled edges between two clusters.
  Columns<Crossings> crossings;
  Columns<Fills> fills;     ///< Those between two clusters, in the rule's order.
  Column<uint32_t> forest;  ///< The numbers of the fills that merged two clusters.
  Columns<Branches> branches;
  Columns<Chosen> chosen;

  // Any step may use these.
  Column<uint32_t> list;
  Column<uint32_t> other_list;
  Columns<Crossings> spare;
};

}  // namespace seamgrid::kernel

namespace seamgrid {

/// Grows and peels, after `Run::start`. The result is in `Run::chosen`.
SG_DECLARE_FOR_EACH_INSTRUCTION_SET(void flood(kernel::Run& run, RoundsView defects))

}  // namespace seamgrid
