#include "decode/reference/version1.h"

#include <algorithm>
#include <limits>
#include <tuple>
#include <utility>

#include "decode/reference/forest.h"

namespace seamgrid::reference {
namespace {

/// The weights that the first pass's result lowers.
using Lowered = std::map<SlabEdge, Weight>;

class Pass {
 public:
  Pass(const SlabGraph& graph, const Lowered& lowered, RoundsView defects)
      : graph_(graph), lowered_(lowered), forest_(graph.boundary()), at_(graph.boundary() + 1) {
    for (size_t round = 0; round < defects.rounds(); round++) {
      for (const DetectorIndex detector : defects[round]) {
        const Vertex v = graph.vertex(round, detector);
        at_[v].defect = true;
        forest_.add_defect(v);
        reach(v);
        active_.push_back(v);
      }
    }
  }

  std::optional<std::vector<SlabEdge>> run() && {
    for (int64_t tick = 0; grow(); tick++) {
      std::vector<Link> filled;
      if (!find_filled(tick, filled)) return std::nullopt;
      merge_in_order(filled);
    }
    return std::move(forest_).peel();
  }

 private:
  struct State {
    int reach = 0;
    bool defect = false;
    bool reached = false;
    bool growing = false;  // In this tick.
    uint32_t place = 0;    // In `reached_`.
  };
  struct Reached {
    Vertex vertex;
    std::vector<Link> links;  // All that have not filled, and some that filled from their other end.
    uint32_t next;            // A ring through the places of its cluster, unless that has the boundary.
    int64_t due = 0;          // None of `links` can fill before this tick.
  };

  void reach(Vertex v) {
    std::vector<Link> links = graph_.links(v);
    std::erase_if(links, [](const Link& link) { return link.weight == 0; });
    for (Link& link : links) {
      const auto found = link.round < 0 ? lowered_.end() : lowered_.find({uint32_t(link.round), link.edge});
      if (found != lowered_.end()) link.weight = found->second;
    }
    at_[v].reached = true;
    at_[v].place = reached_.size();
    reached_.push_back({v, std::move(links), at_[v].place});
  }

  void merge(const Link& link) {
    if (forest_.root(link.lower) == forest_.root(link.upper)) return;
    forest_.merge(link);
    if (link.lower != graph_.boundary() && link.upper != graph_.boundary())
      std::swap(reached_[at_[link.lower].place].next, reached_[at_[link.upper].place].next);
  }

  /// False if no cluster is active.
  bool grow() {
    for (const uint32_t place : growing_) at_[reached_[place].vertex].growing = false;
    growing_.clear();
    // Only a growing cluster fills edges, so every active one holds one that was active before.
    for (const Vertex start : std::exchange(active_, {})) {
      if (at_[start].growing || !forest_.is_active(start)) continue;
      active_.push_back(start);
      for (uint32_t place = at_[start].place; !at_[reached_[place].vertex].growing;
           place = reached_[place].next) {
        State& state = at_[reached_[place].vertex];
        state.growing = true;
        state.reach++;
        growing_.push_back(place);
      }
    }
    return !active_.empty();
  }

  /// False if the active clusters had no edge left to fill. An edge may be listed from both ends.
  bool find_filled(int64_t tick, std::vector<Link>& filled) {
    bool any_left = false;
    for (const uint32_t place : growing_) {
      Reached& end = reached_[place];
      if (tick < end.due) {
        any_left |= !end.links.empty();
        continue;
      }
      int64_t least_left = std::numeric_limits<Weight>::max();
      std::erase_if(end.links, [&](const Link& link) {
        const State& other = at_[link.other(end.vertex)];
        const int64_t left = link.weight - at_[end.vertex].reach - other.reach;
        if (left + 1 + other.growing <= 0) return true;
        any_left = true;
        if (left <= 0) filled.push_back(link);
        if (left > 0) least_left = std::min(least_left, left);
        return left <= 0;
      });
      end.due = tick + (least_left + 1) / 2;
    }
    return any_left;
  }

  void merge_in_order(std::vector<Link>& filled) {
    std::map<Vertex, Link> entries;
    for (const Link& link : filled) {
      for (const Vertex v : {link.lower, link.upper}) {
        if (v == graph_.boundary() || at_[v].reached) continue;
        Link& best = entries.try_emplace(v, link).first->second;
        if (link.other(v) > best.other(v)) best = link;
      }
    }
    for (const auto& [v, link] : entries) {
      reach(v);
      merge(link);
    }
    std::ranges::sort(filled, {}, [&](const Link& link) {
      const bool between_defects = at_[link.lower].defect && at_[link.upper].defect;
      return std::tuple(!between_defects, between_defects ? link.weight : 0, link.place());
    });
    for (const Link& link : filled) merge(link);
  }

  const SlabGraph& graph_;
  const Lowered& lowered_;
  Forest forest_;
  std::vector<State> at_;
  std::vector<Reached> reached_;
  std::vector<Vertex> active_;     // One or more in each active cluster, among others.
  std::vector<uint32_t> growing_;  // The places that grow in this tick.
};

}  // namespace

std::optional<std::vector<SlabEdge>> run_version_1(const SlabGraph& graph, Rule rule, RoundsView defects) {
  Lowered lowered;
  auto first = Pass(graph, lowered, defects).run();
  if (!first || rule == Rule::kPlain) return first;
  for (const SlabEdge& edge : *first) {
    const RoundKind::Version1& kind = graph.kind(edge.round).version1;
    for (uint32_t p = kind.first_partner[edge.edge]; p < kind.first_partner[edge.edge + 1]; p++) {
      const Partner& partner = kind.partners[p];
      const int64_t round = int64_t{edge.round} + partner.round_offset;
      if (round < 0 || round >= graph.rounds()) continue;
      Weight& least = lowered.try_emplace({uint32_t(round), partner.edge}, partner.weight).first->second;
      least = std::min(least, partner.weight);
    }
  }
  return Pass(graph, lowered, defects).run();
}

}  // namespace seamgrid::reference
