#include "decode/reference/half_pass.h"

#include <algorithm>
#include <deque>
#include <map>

#include "decode/interruption.h"
#include "decode/reference/forest.h"
#include "model/erasures.h"

namespace seamgrid::reference {
namespace {

class HalfPassRun {
 public:
  HalfPassRun(const SlabGraph& graph, const Weigh& weigh, const std::function<void()>& check_in)
      : graph_(graph),
        weigh_(weigh),
        check_in_(check_in),
        forest_(graph.boundary()),
        place_(graph.boundary() + 1) {
    met_.push_back({.state = State::kEmpty});
    met_.push_back({.vertex = graph.boundary(), .state = State::kAwake});
    place_[graph.boundary()] = 1;
  }

  std::optional<std::vector<SlabEdge>> run(Strides strides, std::span<const Vertex> defects,
                                           std::span<int64_t> reaches, std::span<const Link> erased) && {
    for (const Vertex v : defects)
      meet(v, State::kUnpaired).may_pair =
          hubs_pair(graph_.model()) || graph_.neighbours(v) <= kMaxPairingNeighbours;
    for (const Link& link : erased) {
      for (const Vertex v : {link.lower, link.upper}) {
        if (at(v).state != State::kAwake)
          wake(at(v).state == State::kEmpty ? meet(v, State::kEmpty) : at(v), 0);
      }
    }
    for (uint32_t pairing = 0; pairing < kPairings; pairing++) pair(defects);
    for (const Vertex v : defects) {
      forest_.add_defect(v, at(v).state != State::kAsleep);
      if (at(v).state == State::kUnpaired) wake(at(v), 0);
    }
    for (const Link& link : erased) forest_.merge(link);
    for (int64_t stride = strides.first; grow(stride); stride = strides.later) {
      if (!fill() && tick_ > kLastWaitingTick && !skip_quiet_strides(strides.later)) return std::nullopt;
    }
    for (size_t i = 1; i < met_.size() && !reaches.empty(); i++) reaches[met_[i].vertex] = met_[i].reach;
    std::ranges::sort(couples_);
    std::vector<SlabEdge> result;
    std::ranges::set_symmetric_difference(std::move(forest_).peel(), couples_, std::back_inserter(result));
    return result;
  }

 private:
  enum class State : uint8_t { kEmpty, kUnpaired, kAsleep, kAwake };

  struct Met {
    Vertex vertex = 0;
    State state = State::kEmpty;
    bool may_pair = false;
    bool is_growing = false;  ///< In this stride.
    int64_t reach = 0;
    std::vector<Link> links;       ///< In edge order, with this half-pass's weights.
    const Link* choice = nullptr;  ///< A sleeper's edge to its mate.
  };

  Met& at(Vertex v) { return met_[place_[v]]; }
  int64_t reach_of(const Met& met) const { return std::min(met.reach, tick_); }

  Met& meet(Vertex v, State state) {
    if (check_in_ && met_.size() % 1024 == 0) check_in_();
    place_[v] = met_.size();
    Met& met = met_.emplace_back(Met{.vertex = v, .state = state, .links = graph_.links(v)});
    for (Link& link : met.links) link.weight = weigh_(link);
    std::erase_if(met.links, [](const Link& link) { return link.weight == 0; });
    return met;
  }

  void wake(Met& met, int64_t reach) {
    met.state = State::kAwake;
    met.reach = reach;
    awake_.push_back(&met);
  }

  static bool is_free(const Met& met) { return met.state == State::kUnpaired && met.may_pair; }

  void choose(Met& own) {
    own.choice = nullptr;
    for (const Link& link : own.links) {
      if (is_free(at(link.other(own.vertex))) && (own.choice == nullptr || link.weight < own.choice->weight))
        own.choice = &link;
    }
    if (own.choice == nullptr) return;
    const int64_t lightest = std::ranges::min(own.links, {}, &Link::weight).weight;
    own.reach = sleeping_reach(own.choice->weight, lightest);
    if (!may_pair(own.choice->weight, lightest)) own.choice = nullptr;
  }

  void pair(std::span<const Vertex> defects) {
    for (const Vertex v : defects) {
      if (is_free(at(v))) choose(at(v));
    }
    for (const Vertex v : defects) {
      Met& own = at(v);
      if (!is_free(own) || own.choice == nullptr) continue;
      Met& mate = at(own.choice->other(v));
      if (mate.choice == nullptr || mate.choice->place() != own.choice->place()) continue;
      own.state = mate.state = State::kAsleep;
      couples_.push_back({static_cast<uint32_t>(own.choice->round), own.choice->edge});
    }
  }

  /// False if no cluster is active.
  bool grow(int64_t stride) {
    if (check_in_) check_in_();
    if (tick_ >= kLongGrowth) allow_interruption(Pause::kInLongGrowth);
    tick_ += stride;
    bool any_active = false;
    for (Met* met : awake_) {
      const bool is_active = forest_.is_active(met->vertex);
      met->is_growing =
          is_active && grows(forest_.defects_with(met->vertex), std::min<int64_t>(tick_, UINT32_MAX));
      met->reach += met->is_growing ? stride : 0;
      any_active |= is_active;
    }
    return any_active;
  }

  /// Calls `visit(link, its other end, what it lacks of being full)` for the edges out of growing clusters.
  template <class Visit>
  void for_each_edge_out(const Visit& visit) {
    for (const Met* own : awake_) {
      if (!own->is_growing) continue;
      const Vertex root = forest_.root(own->vertex);
      for (const Link& link : own->links) {
        const Vertex other = link.other(own->vertex);
        if (forest_.root(other) != root)
          visit(link, other, link.weight - reach_of(*own) - reach_of(at(other)));
      }
    }
  }

  /// False if no edge filled.
  bool fill() {
    std::vector<Link> filled;
    std::map<Vertex, Link> entries;  // The first filled edge of each vertex that isn't awake.
    for_each_edge_out([&](const Link& link, Vertex other, int64_t lacking) {
      if (lacking > 0) return;
      filled.push_back(link);
      if (at(other).state == State::kAwake) return;
      Link& first = entries.try_emplace(other, link).first->second;
      if (link.place() < first.place()) first = link;
    });
    std::vector<Vertex> mates;
    for (const auto& [v, link] : entries) {
      Met& met = at(v).state == State::kEmpty ? meet(v, State::kEmpty) : at(v);
      if (met.state == State::kAsleep) {
        filled.push_back(*met.choice);
        mates.push_back(met.choice->other(v));
      }
      wake(met, std::max<int64_t>(reach_of(met) - kWakingLoss, 0));
      forest_.merge(link);
    }
    for (const Vertex v : mates) {
      if (at(v).state == State::kAsleep) wake(at(v), reach_of(at(v)));
    }
    std::ranges::sort(filled, {}, &Link::place);
    for (const Link& link : filled) forest_.merge(link);
    return !filled.empty();
  }

  /// Takes all strides before the next that fills an edge, at once. False if none ever will. No cluster may
  /// be waiting.
  bool skip_quiet_strides(int64_t stride) {
    int64_t quiet = INT64_MAX;
    for_each_edge_out([&](const Link&, Vertex other, int64_t lacking) {
      quiet = std::min(quiet, (lacking - 1) / (at(other).is_growing ? 2 * stride : stride));
    });
    return quiet != INT64_MAX && grow(quiet * stride);
  }

  const SlabGraph& graph_;
  const Weigh& weigh_;
  const std::function<void()>& check_in_;
  Forest forest_;
  std::deque<Met> met_;          ///< The first stands for all empty vertices, and never changes.
  std::vector<uint32_t> place_;  ///< By vertex: its place in `met_`.
  std::vector<Met*> awake_;      ///< But for the boundary.
  std::vector<SlabEdge> couples_;
  int64_t tick_ = 0;
};

}  // namespace

std::optional<std::vector<SlabEdge>> run_half_pass(const SlabGraph& graph, const Weigh& weigh,
                                                   Strides strides, std::span<const Vertex> defects,
                                                   const std::function<void()>& check_in,
                                                   std::span<int64_t> reaches, std::span<const Link> erased) {
  return HalfPassRun(graph, weigh, check_in).run(strides, defects, reaches, erased);
}

std::vector<Link> erased_edges(const SlabGraph& graph, Part part, const HasFired& has_fired) {
  std::vector<Link> erased;
  for (int64_t round = 0; round < graph.rounds(); round++) {
    const RoundKind& kind = graph.kind(round);
    for (EdgeIndex index = 0; index < kind.first_absent(); index++) {
      const Edge& edge = kind.edges[index];
      const int64_t far_round = edge.far == Far::kNextRound ? round + 1 : round;
      if (edge.part != part || far_round == graph.rounds() ||
          !is_heralded(kind, round, index, has_fired, kErasedOffer))
        continue;
      erased.push_back({round, index, graph.vertex(round, edge.from),
                        edge.far == Far::kBoundary ? graph.boundary() : graph.vertex(far_round, edge.to),
                        edge.weight});
    }
  }
  return erased;
}

}  // namespace seamgrid::reference
