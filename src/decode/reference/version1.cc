#include "decode/reference/version1.h"

#include <algorithm>
#include <tuple>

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
      }
    }
  }

  std::optional<std::vector<SlabEdge>> run() && {
    while (grow()) {
      std::vector<Link> filled;
      if (!find_filled(filled)) return std::nullopt;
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
  };
  struct Reached {
    Vertex vertex;
    std::vector<Link> links;
  };

  void reach(Vertex v) {
    std::vector<Link> links = graph_.links(v);
    std::erase_if(links, [](const Link& link) { return link.weight == 0; });
    for (Link& link : links) {
      const auto found = link.round < 0 ? lowered_.end() : lowered_.find({uint32_t(link.round), link.edge});
      if (found != lowered_.end()) link.weight = found->second;
    }
    at_[v].reached = true;
    reached_.push_back({v, std::move(links)});
  }

  /// False if no cluster is active.
  bool grow() {
    bool any = false;
    for (const auto& [v, links] : reached_) {
      at_[v].growing = forest_.is_active(v);
      at_[v].reach += at_[v].growing;
      any |= at_[v].growing;
    }
    return any;
  }

  /// False if the active clusters had no edge left to fill. An edge may be listed from both ends.
  bool find_filled(std::vector<Link>& filled) const {
    bool any_left = false;
    for (const auto& [v, links] : reached_) {
      if (!at_[v].growing) continue;
      for (const Link& link : links) {
        const State& other = at_[link.other(v)];
        const int sum = at_[v].reach + other.reach;
        if (sum - 1 - other.growing >= link.weight) continue;
        any_left = true;
        if (sum >= link.weight) filled.push_back(link);
      }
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
      forest_.merge(link);
    }
    std::ranges::sort(filled, {}, [&](const Link& link) {
      const bool between_defects = at_[link.lower].defect && at_[link.upper].defect;
      return std::tuple(!between_defects, between_defects ? link.weight : 0, link.place());
    });
    for (const Link& link : filled) forest_.merge(link);
  }

  const SlabGraph& graph_;
  const Lowered& lowered_;
  Forest forest_;
  std::vector<State> at_;
  std::vector<Reached> reached_;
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
