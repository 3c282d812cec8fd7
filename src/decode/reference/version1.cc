#include "decode/reference/version1.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <unordered_map>
#include <utility>

#include "decode/interruption.h"
#include "decode/reference/forest.h"

namespace seamgrid::reference {
namespace {

/// An edge with a weight, as one of its ends sees it.
struct Arc {
  EdgeIndex edge;
  DetectorIndex other;
  Weight weight;
  int8_t step;  ///< The other end's round, less this one's.
  bool to_boundary;
};

/// Lists of arcs by detector, in one array.
class ArcLists {
 public:
  /// Those of a round's own edges at its own detectors, or else at the next round's.
  ArcLists(const RoundKind& kind, bool in_next_round) {
    const auto for_each_arc = [&](const auto& visit) {
      for (EdgeIndex index = 0; index < kind.edges.size(); index++) {
        const Edge& edge = kind.edges[index];
        if (edge.weight == 0) continue;
        const bool leaves = edge.far == Far::kNextRound;
        if (!in_next_round)
          visit(edge.from, Arc{index, edge.to, edge.weight, leaves, edge.far == Far::kBoundary});
        if (edge.far == (in_next_round ? Far::kNextRound : Far::kSameRound))
          visit(edge.to, Arc{index, edge.from, edge.weight, static_cast<int8_t>(leaves ? -1 : 0)});
      }
    };
    for_each_arc([&](DetectorIndex at, const Arc&) {
      if (first_.size() < at + 2) first_.resize(at + 2);
      first_[at]++;
    });
    std::partial_sum(first_.begin(), first_.end(), first_.begin());
    arcs_.resize(first_.back());
    for_each_arc([&](DetectorIndex at, const Arc& arc) { arcs_[--first_[at]] = arc; });
  }

  std::span<const Arc> at(DetectorIndex detector) const {
    if (detector + 1 >= first_.size()) return {};
    return {arcs_.data() + first_[detector], arcs_.data() + first_[detector + 1]};
  }

 private:
  std::vector<uint32_t> first_{0};
  std::vector<Arc> arcs_;
};

struct Graph {
  struct Layer {
    size_t first = 0;  ///< Its first vertex.
    const ArcLists* own = nullptr;
    const ArcLists* arriving = nullptr;  ///< Null in a shot's first round.
  };

  Graph(const Model& model, const Slab& slab) : is_closed(slab.sides == Sides::kClosed) {
    const auto lists_of = [&](Round round, bool in_next_round) {
      const RoundKind& kind = model.kind(round, slab.shot_length);
      return &lists.try_emplace({&kind, in_next_round}, kind, in_next_round).first->second;
    };
    for (Round round = slab.begin; round < slab.end; round++) {
      layers.push_back({boundary, lists_of(round, false), round == 0 ? nullptr : lists_of(round - 1, true)});
      boundary += model.kind(round, slab.shot_length).detectors;
    }
  }

  const bool is_closed;
  size_t boundary = 0;  ///< The last vertex.
  std::vector<Layer> layers;
  std::map<std::pair<const RoundKind*, bool>, ArcLists> lists;
};

/// An edge's place in edge order. Its round is from -1.
uint64_t place_of(int64_t round, EdgeIndex edge) { return static_cast<uint64_t>(round + 1) << 32 | edge; }

/// The weights that the first pass's result lowers.
struct Lowered {
  std::unordered_map<uint64_t, Weight> by_place;
  std::vector<bool> near;  ///< By vertex: it is an end of such an edge. Empty if there are none.
};

/// Only reached vertices are in the forest, numbered as they come. The boundary is its first.
class Pass {
 public:
  Pass(const Graph& graph, const Lowered& lowered, RoundsView defects)
      : graph_(graph), lowered_(lowered), cells_(graph.boundary + 1), numbers_(graph.boundary + 1) {
    for (uint32_t round = 0; round < defects.rounds(); round++) {
      for (const DetectorIndex detector : defects[round]) {
        active_.push_back(reach(round, detector));
        forest_.add_defect(active_.back());
      }
    }
    last_defect_ = active_.size();
  }

  std::optional<std::vector<SlabEdge>> run() && {
    for (; grow(); tick_++) {
      if (growing_.empty()) return std::nullopt;
      if (tick_ >= kLongGrowth) allow_interruption(Pause::kInLongGrowth);
      for (const uint32_t number : growing_) {
        if (reached_[number].due <= tick_) find_filled(number);
      }
      merge_in_order();
    }
    return std::move(forest_).peel();
  }

 private:
  /// A cell is a vertex's reach, and this while it grows. The reach stops once all its edges have filled.
  static constexpr uint8_t kGrowing = 128;
  static constexpr uint32_t kNever = UINT32_MAX;

  struct Reached {
    size_t vertex = 0;
    uint32_t round = 0;
    uint32_t next = 0;  ///< In its cluster's list of those that may have an edge to fill.
    uint32_t due = 0;   ///< No edge of it fills before this tick.
    uint32_t list = 0;  ///< At a root: that list's first. Like `next`, 0 for none.
    uint32_t last = 0;
  };
  struct Filled {
    uint64_t order;  ///< Its weight in this pass, or the most unless it joins two defects, above its place.
    uint32_t from;   ///< A number.
    uint32_t other_round;
    size_t other;  ///< A vertex.
  };
  static constexpr int kPlaceBits = 56;

  uint32_t reach(uint32_t round, DetectorIndex detector) {
    const auto number = static_cast<uint32_t>(forest_.add_vertex());
    reached_.push_back(
        {.vertex = graph_.layers[round].first + detector, .round = round, .list = number, .last = number});
    return numbers_[reached_.back().vertex] = number;
  }

  /// False if no cluster is active.
  bool grow() {
    for (const uint32_t number : growing_) cells_[reached_[number].vertex] &= ~kGrowing;
    growing_.clear();
    // Only a growing cluster fills edges, so every active one holds one that was active before.
    for (uint32_t& number : active_) number = forest_.root(number);
    std::erase_if(active_, [&](uint32_t root) { return !forest_.is_active(root) || !grow_cluster(root); });
    return !active_.empty();
  }

  /// False if it has grown in this tick already.
  bool grow_cluster(uint32_t root) {
    Reached& cluster = reached_[root];
    if (cluster.list != 0 && (cells_[reached_[cluster.list].vertex] & kGrowing) != 0) return false;
    uint32_t* link = &cluster.list;
    for (uint32_t number = *link; number != 0; number = reached_[number].next) {
      Reached& end = reached_[number];
      if (end.due == kNever) continue;
      cells_[end.vertex] += kGrowing + 1;
      growing_.push_back(cluster.last = *link = number);
      link = &end.next;
    }
    *link = 0;
    return true;
  }

  void find_filled(uint32_t number) {
    Reached& end = reached_[number];
    const Graph::Layer& layer = graph_.layers[end.round];
    const int own_reach = cells_[end.vertex] - kGrowing;
    const bool is_near = !lowered_.near.empty() && lowered_.near[end.vertex];
    int least_ticks = kGrowing;
    for (const ArcLists* lists : {layer.arriving, layer.own}) {
      for (const Arc& arc : lists != nullptr ? lists->at(end.vertex - layer.first) : std::span<const Arc>()) {
        const uint32_t round = end.round + arc.step;
        const bool is_outside = round >= graph_.layers.size();
        if (is_outside && graph_.is_closed) continue;
        const size_t other =
            is_outside || arc.to_boundary ? graph_.boundary : graph_.layers[round].first + arc.other;
        const uint64_t place = place_of(int64_t{end.round} + std::min<int>(arc.step, 0), arc.edge);
        const Weight weight = is_near ? weight_of(place, arc) : arc.weight;
        const int other_grows = cells_[other] / kGrowing;
        const int left = weight - own_reach - cells_[other] % kGrowing;
        if (left > 0) {
          // A neighbour that has never grown counts as still, and says so when it starts.
          const int ticks = cells_[other] == 0 ? left : (left + 1) / 2;
          least_ticks = std::min(least_ticks, ticks);
          if (own_reach == 1 && tick_ != 0 && cells_[other] != 0) {
            uint32_t& due = reached_[numbers_[other]].due;
            due = std::min(due, tick_ + ticks);
          }
        } else if (left + other_grows >= 0) {
          const bool between_defects = number <= last_defect_ && numbers_[other] - 1 < last_defect_;
          filled_.push_back(
              {uint64_t{between_defects ? weight : kGrowing} << kPlaceBits | place, number, round, other});
        }
      }
    }
    end.due = least_ticks == kGrowing ? kNever : tick_ + least_ticks;
  }

  Weight weight_of(uint64_t place, const Arc& arc) const {
    const auto found = lowered_.by_place.find(place);
    return found == lowered_.by_place.end() ? arc.weight : found->second;
  }

  void merge_in_order() {
    const size_t first_new = reached_.size();
    entries_.clear();
    for (const Filled& edge : filled_) {
      if (edge.other == graph_.boundary) continue;
      if (numbers_[edge.other] == 0) {
        reach(edge.other_round, edge.other - graph_.layers[edge.other_round].first);
        entries_.push_back(&edge);
      } else if (numbers_[edge.other] >= first_new) {
        const Filled*& best = entries_[numbers_[edge.other] - first_new];
        if (reached_[edge.from].vertex > reached_[best->from].vertex) best = &edge;
      }
    }
    for (const Filled* edge : entries_) merge(*edge);
    std::erase_if(filled_, [&](const Filled& edge) {
      return forest_.root(edge.from) == forest_.root(numbers_[edge.other]);
    });
    std::ranges::sort(filled_, {}, &Filled::order);
    for (const Filled& edge : filled_) merge(edge);
    filled_.clear();
  }

  void merge(const Filled& edge) {
    const uint32_t other = numbers_[edge.other];
    const Reached& joining = reached_[forest_.root(other)];
    Reached& root = reached_[forest_.root(edge.from)];
    if (&joining == &root) return;
    const int64_t round = static_cast<int64_t>(edge.order % (uint64_t{1} << kPlaceBits) >> 32) - 1;
    forest_.merge({round, static_cast<EdgeIndex>(edge.order), other, edge.from});
    if (joining.list == 0) return;
    (root.list == 0 ? root.list : reached_[root.last].next) = joining.list;
    root.last = joining.last;
  }

  const Graph& graph_;
  const Lowered& lowered_;
  Forest forest_{0};
  uint32_t tick_ = 0;
  uint32_t last_defect_ = 0;       // The defects are numbered from 1 to this.
  std::vector<uint8_t> cells_;     // By vertex.
  std::vector<uint32_t> numbers_;  // By vertex. 0 unless it is a reached detector.
  std::vector<Reached> reached_{Reached{}};
  std::vector<uint32_t> active_;  // One or more in each active cluster, among others.
  std::vector<uint32_t> growing_;
  std::vector<Filled> filled_;          // In this tick. An edge may be listed from both ends.
  std::vector<const Filled*> entries_;  // Of the detectors that were reached in this tick.
};

}  // namespace

std::optional<std::vector<SlabEdge>> run_version_1(const Model& model, Rule rule, const Slab& slab,
                                                   RoundsView defects) {
  const Graph graph(model, slab);
  Lowered lowered;
  auto first = Pass(graph, lowered, defects).run();
  if (!first || rule == Rule::kPlain) return first;
  const auto kind_of = [&](size_t round) -> const RoundKind& {
    return model.kind(slab.begin + round, slab.shot_length);
  };
  lowered.near.resize(graph.boundary);
  for (const SlabEdge& edge : *first) {
    const RoundKind::Version1& kind = kind_of(edge.round).version1;
    for (uint32_t p = kind.first_partner[edge.edge]; p < kind.first_partner[edge.edge + 1]; p++) {
      const Partner& partner = kind.partners[p];
      const uint32_t round = edge.round + partner.round_offset;
      if (round >= slab.rounds()) continue;
      Weight& least =
          lowered.by_place.try_emplace(place_of(round, partner.edge), partner.weight).first->second;
      least = std::min(least, partner.weight);
      const Edge& ends = kind_of(round).edges[partner.edge];
      lowered.near[graph.layers[round].first + ends.from] = true;
      const uint32_t far_round = round + (ends.far == Far::kNextRound ? 1 : 0);
      if (ends.far != Far::kBoundary && far_round < slab.rounds())
        lowered.near[graph.layers[far_round].first + ends.to] = true;
    }
  }
  return Pass(graph, lowered, defects).run();
}

}  // namespace seamgrid::reference
