#pragma once

#include <optional>

#include "decode/ensemble/graph.h"
#include "decode/ensemble/policy.h"
#include "rounds/round_lists.h"

namespace seamgrid::ensemble {

/// A number for each of a few of many things, and 0 for the others.
class SparseNumbers {
 public:
  /// Sets all to 0.
  void reset(size_t things) {
    for (const uint32_t block : used_) blocks_[block] = 0;
    used_.clear();
    blocks_.resize(std::max(blocks_.size(), things / kBlock + 1));
    numbers_.assign(1, {});
  }
  uint32_t get(uint32_t thing) const { return numbers_[blocks_[thing / kBlock]][thing % kBlock]; }
  /// Valid until the next call.
  uint32_t& at(uint32_t thing) {
    uint32_t& block = blocks_[thing / kBlock];
    if (block == 0) {
      block = numbers_.size();
      numbers_.emplace_back();
      used_.push_back(thing / kBlock);
    }
    return numbers_[block][thing % kBlock];
  }

 private:
  static constexpr uint32_t kBlock = 8;
  std::vector<uint32_t> blocks_;
  std::vector<uint32_t> used_;
  std::vector<std::array<uint32_t, kBlock>> numbers_;
};

/// The few edges that have come up in one region, as a small graph of partners, and the cost of sets of them.
/// Invariant: a known edge's partners in the slab's result are known.
class KnownEdges {
 public:
  /// From 1. The arrays' first items belong to no edge.
  using Id = uint32_t;
  /// A bit for each of the caller's sets.
  using Sets = uint8_t;
  static constexpr Sets kAllSets = 15;

  struct Link {
    Id other;
    int32_t cost;
  };
  struct Known {
    uint32_t number;  ///< In the slab, and so in edge order.
    int32_t lone_cost;
    uint32_t first_link;
    uint32_t end_link;
    std::array<uint32_t, 2> ends;  ///< Below `end_count`. An edge to the boundary has its one end twice.
    SlabEdge edge;
  };

  /// Forgets all edges. Those of `result` are in all sets when they become known, and the others in none.
  void start(const Graph& graph, RoundsView result);
  Id id_of(SlabEdge edge) {
    const Id id = ids_.get(graph_->kinds.first_edge(edge.round) + edge.edge);
    return id != 0 ? id : add_with_partners(edge);
  }

  bool is_in_result(uint32_t number) const { return (result_[number / 64] >> number % 64 & 1) != 0; }
  Id end_id() const { return known_.size(); }
  uint32_t end_count() const { return end_count_; }
  const Known& operator[](Id id) const { return known_[id]; }
  std::span<const Link> links(Id id) const {
    return {links_.data() + known_[id].first_link, links_.data() + known_[id].end_link};
  }

  void toggle(std::span<const Id> edges, Sets set) {
    Sets* const all = sets.data();
    for (const Id id : edges) all[id] ^= set;
  }
  /// What toggling these would add to a set's cost. Nothing if that touches more than `kMostLinked`.
  std::optional<Cost> change(std::span<const Id> edges, Sets set);

  /// By id, and then 0 up to a multiple of eight.
  std::vector<Sets> sets;

 private:
  Id add_with_partners(SlabEdge edge);
  void add(SlabEdge edge);
  /// Of the set's groups of linked edges that hold any of `seeds`.
  std::optional<Cost> cost_around(std::span<const Id> seeds, Sets set);
  Cost cost_of_group(std::span<Id> edges);

  const Graph* graph_ = nullptr;
  std::vector<uint64_t> result_;  ///< A bit for each of the slab's edges.
  SparseNumbers ids_;
  SparseNumbers ends_;
  uint32_t end_count_ = 0;
  std::vector<Known> known_;
  std::vector<Link> links_;  ///< Each edge has room for all its partners.
  uint32_t link_count_ = 0;

  // Scratch.
  std::vector<SlabEdge> pending_;
  std::vector<Id> seeds_;
  std::vector<Id> grouped_;
  Bytes places_;  ///< By id: in its group.
};

}  // namespace seamgrid::ensemble
