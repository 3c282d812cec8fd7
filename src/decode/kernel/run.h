#pragma once

// The state of one pass of the rule. docs/kernel.md explains the steps that work on it.

#include "base/lanes/divisor.h"
#include "decode/kernel.h"
#include "decode/kernel/columns.h"
#include "decode/kernel/node_map.h"

namespace seamgrid::kernel {

// A node's *state* is root << kRootShift | kActive | clock. While its cluster rests, the clock is its reach.
// While the cluster is active, it is the reach less the tick, modulo 64: so growing writes nothing.
// Its *alarm* is kActive | (clock - weight) modulo 64, for the next of its edges' weights: it rings when the
// reach gets there. One addition updates either of them, if kCarry is cleared afterwards.
constexpr uint32_t kClockMask = kWeightMask;
constexpr uint32_t kCarry = kClockMask + 1;
constexpr uint32_t kActive = 2 * kCarry;
constexpr uint32_t kRootShift = 8;
constexpr uint32_t kMaxNodes = 1 << (32 - kRootShift);

/// Of an active node.
constexpr uint8_t alarm_of(uint32_t state, uint32_t weight) {
  return kActive | ((state - weight) & kClockMask);
}

// A *link* is kResting | root, or 0 for the boundary's cluster. Of two clusters that merge, the lesser link's
// root survives, so that the nodes of an active cluster that stays active need no visit.
constexpr uint32_t kResting = 1U << 31;

/// An id that no reported edge has, since it is before the slab.
constexpr EdgeId kNoEdge = 0;

/// By node.
struct Nodes {
  Position* position = nullptr;
  /// Its lightest weight is the run's. It becomes kNoEdges once all are full, and then the clock means
  /// nothing.
  Site* site = nullptr;
  uint32_t* state = nullptr;  ///< Its root is exact between ticks.
  Node* next = nullptr;       ///< A ring through its cluster, unless that holds the boundary.
  /// For the roots of the tick's start, which are defects: a link to the root that it has merged into.
  uint32_t* link = nullptr;
  /// The defect that stands for it in peeling, times 2. That one's own adds 1 if it stands for an odd number.
  uint32_t* owner = nullptr;
  Node* source = nullptr;        ///< If it is no defect: the node that it was reached from,
  EdgeId* entry_edge = nullptr;  ///< and by which edge.
  uint8_t* alarm = nullptr;
  uint8_t* flipped = nullptr;  ///< While peeling: whether an odd number of the chosen edges end here.

  auto tie() {
    return std::tie(position, site, state, next, link, owner, source, entry_edge, alarm, flipped);
  }
};

/// Defects that are not yet nodes.
struct Placed {
  Position* position = nullptr;
  uint32_t* entry = nullptr;  ///< In `Tables::sites`.

  auto tie() { return std::tie(position, entry); }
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

/// Edges that may yet fill. All are polled every few ticks, and in between only those that are nearly full.
struct OpenPairs {
  Columns<Pairs> all;
  uint32_t polled = 0;         ///< Of `all`. The rest are new.
  Columns<Pairs> nearly_full;  ///< Of those polled: copies of all that could fill before `next_sweep`.
  uint32_t next_sweep = 0;     ///< A tick.

  void clear() { all.size = polled = nearly_full.size = next_sweep = 0; }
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

/// The fills that merged two clusters.
struct Forest {
  uint32_t* fill = nullptr;
  /// While peeling: its ends' `Nodes::owner`.
  uint32_t* first = nullptr;
  uint32_t* second = nullptr;

  auto tie() { return std::tie(fill, first, second); }
};

/// How far peeling has come.
struct Peeling {
  size_t leaves = 0;    ///< Listed in `Run::list`, as their `Nodes::owner`.
  size_t stripped = 0;  ///< Of those.
  size_t chosen = 0;    ///< Numbers of fills, in `Run::other_list`.
};

/// The edges of the result.
struct Chosen {
  EdgeId* edge = nullptr;
  Node* node = nullptr;  ///< One of its ends.

  auto tie() { return std::tie(edge, node); }
};

/// Edges with lowered weights. One may come several times.
struct Lowered {
  EdgeId* edge = nullptr;
  uint32_t* discount = nullptr;

  /// For a loop that writes each entry's byte of `discounts`, and has come to entry `i`.
  [[gnu::always_inline]] void prefetch(const uint8_t* discounts, size_t i) const {
    constexpr size_t kAhead = 96;
    static_assert(kAhead <= Column<EdgeId>::kSlack);
    __builtin_prefetch(discounts + edge[i + kAhead], 1);
  }

  auto tie() { return std::tie(edge, discount); }
};

struct Run {
  /// Comes before any number of passes over the same defects of a slab. Throws `Error` if it is too large.
  void set_slab(const KernelModel& kernel_model, const Slab& new_slab);
  /// Forgets the last pass, and makes room for this one's defects.
  void start_pass(size_t most_defects, GraphPart part);
  void clear_map();
  /// Takes `applied` out of `discounts`, and empties it.
  void clear_discounts();
  /// Makes room for more nodes. Throws `Error` if there would be too many.
  void reserve_nodes(size_t more);
  /// Makes room in `map` for more nodes that are no defects.
  void reserve_lists(size_t more) {
    list_memory.reserve((nodes.size - defects + more) * kGroup);
    list_memory.size = (nodes.size - defects + more) * kGroup;
    map.lists = list_memory.at;
  }

  Position round_position(uint32_t round) const { return (round + 1) * tables.stride; }
  EdgeId round_edge(uint32_t round) const { return round_position(round) * kPlaceEdges; }
  EdgeId edge_id(SlabEdge edge) const {
    return round_edge(edge.round) + tables.edge_ids[layers.at[edge.round] + edge.edge];
  }
  SlabVertex vertex(Node node) const {
    const uint32_t round = by_stride.divide(nodes.position[node]) - 1;
    return {round, tables.detectors[layers.at[round] + nodes.position[node] - round_position(round)]};
  }

  const Model* model = nullptr;
  Tables tables;
  Slab slab;
  Divisor by_stride;
  Column<uint32_t> layers;  ///< By round of the slab.
  GrowLimits limits;
  uint32_t defects = 0;
  uint32_t tick = 0;
  uint32_t active_clusters = 0;

  NodeMap map;
  Column<uint8_t> bit_memory;
  size_t bit_bytes = 0;  ///< Of those, how many the last pass used.
  Column<uint32_t> group_memory;
  Column<Node> list_memory;
  /// By edge id. It is 0 for all but the edges of `applied`, and unused if there are none.
  uint8_t* discounts = nullptr;
  Column<uint8_t> discount_memory;
  Columns<Lowered> lowered;  ///< For the next passes.
  Columns<Lowered> applied;  ///< Those of this pass.

  Columns<Placed> second_defects;  ///< Of the second part, once a pass over the first has found them.
  Columns<Nodes> nodes;
  Columns<DirectPairs> direct;
  uint64_t direct_weights = 0;  ///< A bit for each weight that `direct` may have.
  /// Of `direct`, those that could fill by now and have not, by weight and then in edge order.
  OpenPairs open_direct;
  OpenPairs open_other;  ///< All other unfilled edges between two clusters.
  Columns<Crossings> crossings;
  Columns<Fills> fills;  ///< Those between two clusters, in the rule's order.
  Columns<Forest> forest;
  Columns<Chosen> chosen;

  // Any step may use these.
  Column<uint32_t> list;
  Column<uint32_t> other_list;
  Column<uint64_t> wide_list;
  Columns<Crossings> spare;
};

}  // namespace seamgrid::kernel
