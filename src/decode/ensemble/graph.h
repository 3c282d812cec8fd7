#pragma once

#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "decode/ensemble/lattice.h"
#include "decode/kernel_model.h"

namespace seamgrid::ensemble {

/// A list for each of some things, in flat arrays.
template <class Item>
struct Lists {
  std::vector<Item> items;
  std::vector<uint32_t> starts{0};

  void end_list() { starts.push_back(items.size()); }
  std::span<const Item> operator[](size_t i) const {
    return {items.data() + starts[i], items.data() + starts[i + 1]};
  }
};

/// By lane of a kernel's row: its edge's `key_of`, with these in place of `kKeyBits`.
struct alignas(32) RowKeys : std::array<uint16_t, 16> {};
constexpr uint16_t kToEarlierRound = 1;
constexpr uint16_t kToLaterRound = 2;

/// What the rule needs to know of a round, among given neighbours. Other rounds are counted from this one.
/// Edges that leave the slab have only keys and offers.
struct RoundFacts {
  struct Partner {
    EdgeIndex edge;
    int32_t round;
    int32_t cost;  ///< Of both together, in the form of `pair_cost`'s sum. For a herald, its offer.
  };
  struct Offer {
    uint32_t slot;  ///< From the round's `Lattice::first_slot`. It may wrap around.
    Weight weight;
  };
  struct Nearby {
    uint32_t cell;  ///< From the round's `Lattice::first_cell`. It may wrap around.
    int32_t round;
    auto operator<=>(const Nearby&) const = default;
  };
  struct Place {
    uint32_t place;  ///< The kernel's.
    uint32_t cell;
  };

  Lists<Partner> partners;  ///< By edge.
  Lists<Partner> heralds;   ///< By edge: those that back it.
  Lists<Offer> offers;      ///< By edge: what the lattice's edges weigh at most while it is in the result.
  Lists<Nearby> nearby;     ///< By detector: it is in a region if one of these is.
  std::array<std::vector<Place>, kPartCount> places;  ///< Of the lattice's detectors.
  std::array<std::vector<RowKeys>, kPartCount> keys;  ///< By the kernel's place.
};

/// The rule's tables for all slabs with the same kinds of round. Once complete, it is immutable, and shared
/// by threads.
struct Graph {
  Graph(const KernelModel& model, const Slab& slab);
  Graph(const Graph&) = delete;
  Graph& operator=(const Graph&) = delete;

  /// Adds the `facts`, which takes tens of milliseconds. If it is interrupted, the next call goes on from
  /// there.
  void complete(const Slab& slab);

  const KernelModel model;  ///< Without the cache that holds this.
  const SlabKinds kinds;
  const Lattice lattice;
  std::array<PartSet, kPartCount> guides{};           ///< By part: those of its last half-pass.
  std::array<std::vector<HalfPass>, 2> trial_passes;  ///< Of trials 0 and 2, and so of all.
  std::vector<const RoundFacts*> facts;               ///< By round.
  std::deque<RoundFacts> distinct_facts;
  std::map<std::vector<const void*>, const RoundFacts*> facts_by_neighbours;
};

/// The graphs of one model's latest slabs. Threads may share it.
class GraphCache {
 public:
  std::shared_ptr<const Graph> find(const KernelModel& model, const Slab& slab);

 private:
  /// The kernel's tables for each round.
  using Key = std::vector<const void*>;

  std::mutex mutex_;
  std::vector<std::pair<Key, std::shared_ptr<Graph>>> latest_;  ///< The last is the latest.
};

}  // namespace seamgrid::ensemble
