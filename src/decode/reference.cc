// One pass of the rule over a slab, and the two rules made of passes. reference_windows.cc has the windows.

#include "decode/reference.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <tuple>

namespace seamgrid {
namespace {

using Vertex = size_t;

struct Link {
  int64_t round;  // From the slab's first; -1 for an edge that enters from before it.
  EdgeIndex edge;
  Vertex lower;
  Vertex upper;
  int weight;

  Vertex other(Vertex end) const { return end == lower ? upper : lower; }
};

/// A slab's detectors, numbered in order, and then the boundary.
class SlabGraph {
 public:
  SlabGraph(const Model& model, const Slab& slab) : model_(model), slab_(slab) {
    for (size_t round = 0; round < slab.rounds(); round++)
      first_.push_back(first_.back() + kind(round).detectors);
    for (int64_t round = slab.begin == 0 ? 0 : -1; round < rounds(); round++) {
      const auto [entry, fresh] = arriving_.try_emplace(&kind(round));
      for (EdgeIndex e = 0; fresh && e < kind(round).edges.size(); e++) {
        const Edge& edge = kind(round).edges[e];
        if (edge.far == Far::kBoundary) continue;
        if (entry->second.size() <= edge.to) entry->second.resize(edge.to + 1);
        entry->second[edge.to].push_back(e);
      }
    }
  }

  int64_t rounds() const { return slab_.rounds(); }
  const RoundKind& kind(int64_t round) const { return model_.kind(slab_.begin + round, slab_.shot_length); }
  Vertex boundary() const { return first_.back(); }
  Vertex vertex(int64_t round, DetectorIndex detector) const {
    return round < 0 || round >= rounds() ? boundary() : first_[round] + detector;
  }

  void lower(SlabEdge edge, Weight weight) {
    Weight& least = lowered_.try_emplace(edge, weight).first->second;
    least = std::min(least, weight);
  }

  /// The edges at a detector that can fill.
  std::vector<Link> links(Vertex v) const {
    const int64_t round = std::ranges::upper_bound(first_, v) - first_.begin() - 1;
    const DetectorIndex detector = v - first_[round];
    std::vector<Link> found;
    for (EdgeIndex e = kind(round).first_edge[detector]; e < kind(round).first_edge[detector + 1]; e++) {
      add(round, e, found);
    }
    for (const auto& [from, far] :
         {std::pair(round, Far::kSameRound), std::pair(round - 1, Far::kNextRound)}) {
      if (from < 0 && slab_.begin == 0) continue;
      const auto& arriving = arriving_.at(&kind(from));
      if (detector >= arriving.size()) continue;
      for (const EdgeIndex e : arriving[detector]) {
        if (kind(from).edges[e].far == far) add(from, e, found);
      }
    }
    return found;
  }

 private:
  void add(int64_t round, EdgeIndex e, std::vector<Link>& links) const {
    const Edge& edge = kind(round).edges[e];
    const int64_t far_round = edge.far == Far::kNextRound ? round + 1 : round;
    const bool leaves = round < 0 || far_round == rounds();
    if (edge.weight == 0 || (leaves && slab_.sides == Sides::kClosed)) return;
    const auto lowered = round < 0 ? lowered_.end() : lowered_.find({uint32_t(round), e});
    links.push_back({round, e, vertex(round, edge.from),
                     edge.far == Far::kBoundary ? boundary() : vertex(far_round, edge.to),
                     lowered == lowered_.end() ? edge.weight : lowered->second});
  }

  const Model& model_;
  Slab slab_;
  std::vector<Vertex> first_{0};                                              // By round.
  std::map<const RoundKind*, std::vector<std::vector<EdgeIndex>>> arriving_;  // By `Edge::to`.
  std::map<SlabEdge, Weight> lowered_;
};

class Pass {
 public:
  Pass(const SlabGraph& graph, RoundsView defects) : graph_(graph), at_(graph.boundary() + 1) {
    for (Vertex v = 0; v < at_.size(); v++) at_[v].parent = v;
    for (size_t round = 0; round < defects.rounds(); round++) {
      for (const DetectorIndex detector : defects[round]) {
        const Vertex v = graph.vertex(round, detector);
        at_[v].defect = at_[v].odd = true;
        reach(v);
      }
    }
  }

  std::optional<std::vector<SlabEdge>> run() {
    while (grow()) {
      std::vector<Link> filled;
      if (!find_filled(filled)) return std::nullopt;
      merge_in_order(filled);
    }
    return peel();
  }

 private:
  struct State {
    Vertex parent = 0;
    int reach = 0;
    int degree = 0;     // In the forest.
    uint32_t link = 0;  // XOR of the indices of its forest edges.
    bool defect = false;
    bool reached = false;
    bool growing = false;  // In this tick.
    bool odd = false;      // Of the cluster, at its root.
  };
  struct Reached {
    Vertex vertex;
    std::vector<Link> links;
  };

  void reach(Vertex v) {
    at_[v].reached = true;
    reached_.push_back({v, graph_.links(v)});
  }

  Vertex root(Vertex v) {
    while (at_[v].parent != v) v = at_[v].parent = at_[at_[v].parent].parent;
    return v;
  }

  /// False if no cluster is active.
  bool grow() {
    bool any = false;
    for (const auto& [v, links] : reached_) {
      at_[v].growing = at_[root(v)].odd && root(v) != root(graph_.boundary());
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
      merge(link);
    }
    std::ranges::sort(filled, {}, [&](const Link& link) {
      const bool between_defects = at_[link.lower].defect && at_[link.upper].defect;
      return std::tuple(!between_defects, between_defects ? link.weight : 0, link.round, link.edge);
    });
    for (const Link& link : filled) merge(link);
  }

  void merge(const Link& link) {
    const Vertex a = root(link.lower);
    const Vertex b = root(link.upper);
    if (a == b) return;
    at_[a].parent = b;
    at_[b].odd ^= at_[a].odd;
    for (const Vertex v : {link.lower, link.upper}) {
      at_[v].degree++;
      at_[v].link ^= forest_.size();
    }
    forest_.push_back(link);
  }

  std::vector<SlabEdge> peel() {
    std::vector<SlabEdge> edges;
    for (const Reached& start : reached_) {
      for (Vertex leaf = start.vertex; leaf != graph_.boundary() && at_[leaf].degree == 1;) {
        const Link& link = forest_[at_[leaf].link];
        State& next = at_[link.other(leaf)];
        if (at_[leaf].defect && link.round >= 0) edges.push_back({uint32_t(link.round), link.edge});
        next.defect ^= at_[leaf].defect;
        next.link ^= at_[leaf].link;
        next.degree--;
        at_[leaf].degree = 0;
        leaf = link.other(leaf);
      }
    }
    std::ranges::sort(edges);
    return edges;
  }

  const SlabGraph& graph_;
  std::vector<State> at_;
  std::vector<Reached> reached_;
  std::vector<Link> forest_;
};

}  // namespace

std::optional<std::vector<SlabEdge>> reference_slab(const Model& model, Rule rule, const Slab& slab,
                                                    RoundsView defects) {
  SlabGraph graph(model, slab);
  auto first = Pass(graph, defects).run();
  if (!first || rule == Rule::kPlain) return first;
  for (const SlabEdge& edge : *first) {
    const RoundKind& kind = graph.kind(edge.round);
    for (uint32_t p = kind.first_partner[edge.edge]; p < kind.first_partner[edge.edge + 1]; p++) {
      const Partner& partner = kind.partners[p];
      const int64_t round = int64_t{edge.round} + partner.round_offset;
      if (round >= 0 && round < graph.rounds()) graph.lower({uint32_t(round), partner.edge}, partner.weight);
    }
  }
  return Pass(graph, defects).run();
}

}  // namespace seamgrid
