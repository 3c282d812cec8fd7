#include "decode/reference/splicing.h"

#include <algorithm>

#include "decode/leaks.h"

namespace seamgrid::reference {
namespace {

using ensemble::Cost;

const Edge& edge_at(const SlabGraph& graph, SlabEdge edge) { return graph.kind(edge.round).edges[edge.edge]; }

/// Its backers that don't leave the slab, with their offers.
std::map<SlabEdge, int> offers_to(const SlabGraph& graph, SlabEdge edge) {
  std::map<SlabEdge, int> offers;
  for (const Backer& backer : graph.kind(edge.round).backers_of(edge.edge)) {
    const int64_t round = int64_t{edge.round} + backer.round_offset;
    if (round < 0 || round >= graph.rounds()) continue;
    const SlabEdge other{static_cast<uint32_t>(round), backer.edge};
    if (round + 1 < graph.rounds() || edge_at(graph, other).far != Far::kNextRound)
      offers[other] = backer.offer;
  }
  return offers;
}

/// The edges that steps to `neighbours(edge)` reach.
Edges component_of(SlabEdge first, const auto& neighbours) {
  Edges reached{first};
  for (std::vector<SlabEdge> open{first}; !open.empty();) {
    const SlabEdge edge = open.back();
    open.pop_back();
    for (const SlabEdge other : neighbours(edge)) {
      if (reached.insert(other).second) open.push_back(other);
    }
  }
  return reached;
}

/// Those that hold any of `edges`, in the order of the first that each holds.
std::vector<Edges> components_of(Edges edges, const auto& neighbours) {
  std::vector<Edges> components;
  while (!edges.empty()) {
    for (const SlabEdge edge : components.emplace_back(component_of(*edges.begin(), neighbours)))
      edges.erase(edge);
  }
  return components;
}

}  // namespace

Edges toggled(Edges edges, const Edges& toggles) {
  for (const SlabEdge edge : toggles) {
    if (!edges.insert(edge).second) edges.erase(edge);
  }
  return edges;
}

std::vector<Vertex> ends_of(const SlabGraph& graph, SlabEdge place) {
  const Edge& edge = edge_at(graph, place);
  std::vector<Vertex> ends{graph.vertex(place.round, edge.from)};
  if (edge.far != Far::kBoundary)
    ends.push_back(graph.vertex(place.round + (edge.far == Far::kNextRound ? 1 : 0), edge.to));
  return ends;
}

std::map<SlabEdge, Cost> partners_of(const SlabGraph& graph, SlabEdge edge) {
  std::map<SlabEdge, Cost> partners;
  const Edge& own = edge_at(graph, edge);
  for (const auto& [other, offer] : offers_to(graph, edge)) {
    const Edge& its = edge_at(graph, other);
    if (other == edge || own.part == Part::kHeralds || its.part == Part::kHeralds) continue;
    for (const Backer& back : graph.kind(other.round).backers_of(other.edge)) {
      if (SlabEdge{other.round + back.round_offset, back.edge} == edge)
        partners[other] = ensemble::pair_cost(own.weight + its.weight + offer + back.offer);
    }
  }
  return partners;
}

Bests::Bests(const Model& model, const SlabGraph& graph, uint32_t observable, const Edges& result)
    : model_(model), graph_(graph), observable_(observable), bests_{result} {
  for (const HalfPass& pass : ensemble::last_half_passes(model.parts()))
    guides_[index_of(pass.part)] = pass.guides;
}

bool Bests::flips(const Edges& edges) const {
  uint64_t sum = 0;
  for (const SlabEdge edge : edges) sum ^= model_.observables(edge_at(graph_, edge).observables)[0];
  return (sum >> observable_ & 1) != 0;
}

Cost Bests::cost_of_group(Edges group) const {
  if (group.empty()) return 0;
  const SlabEdge first = group.extract(group.begin()).value();
  int lone = ensemble::lone_cost(graph_.kind(first.round), first.edge,
                                 guides_[index_of(edge_at(graph_, first).part)]);
  for (const auto& [backer, offer] : offers_to(graph_, first)) {
    if (edge_at(graph_, backer).part == Part::kHeralds && bests_[0].contains(backer))
      lone = std::min(lone, ensemble::heralded_cost(offer));
  }
  Cost cost = lone + cost_of_group(group);
  for (const auto& [partner, pair] : partners_of(graph_, first)) {
    if (group.contains(partner))
      cost = ensemble::cost_of_either(cost, pair + cost_of_group(toggled(group, {partner})));
  }
  return cost;
}

std::optional<Cost> Bests::cost_around(const Edges& cycle, const std::function<bool(SlabEdge)>& has) const {
  const auto held_partners = [&](SlabEdge edge) {
    Edges held;
    for (const auto& [partner, cost] : partners_of(graph_, edge)) {
      if (has(partner)) held.insert(partner);
    }
    return held;
  };
  Edges touched;
  for (const SlabEdge edge : cycle) {
    if (has(edge)) touched.insert(edge);
    touched.merge(held_partners(edge));
  }
  Cost sum = 0;
  for (const Edges& group : components_of(touched, held_partners)) {
    if (group.size() > ensemble::kMostLinked) return std::nullopt;
    sum += cost_of_group(group);
  }
  return sum;
}

std::optional<Cost> Bests::change(int k, const Edges& cycle) const {
  const auto before = cost_around(cycle, [&](SlabEdge edge) { return bests_[k].contains(edge); });
  const auto after =
      cost_around(cycle, [&](SlabEdge edge) { return bests_[k].contains(edge) != cycle.contains(edge); });
  if (!before || !after) return std::nullopt;
  return *after - *before;
}

bool Bests::take_if_cheaper(int k, const Edges& cycle, Cost change) {
  if (change >= 0) return false;
  bests_[k] = toggled(std::move(bests_[k]), cycle);
  costs_[k] += change;
  return true;
}

bool Bests::try_cycle(int k, const Edges& cycle) {
  std::pair<Edges, Edges> effect;
  for (const SlabEdge edge : cycle) (bests_[k].contains(edge) ? effect.second : effect.first).insert(edge);
  if (!flips(cycle) && !tried_[k].insert(effect).second) return false;
  const std::optional<Cost> more = change(k, cycle);
  if (!more) return false;
  if (flips(cycle)) {
    if (bests_.size() == 1 || costs_[k] + *more < costs_[1 - k]) {
      bests_.resize(2);
      bests_[1 - k] = toggled(bests_[k], cycle);
      costs_[1 - k] = costs_[k] + *more;
    }
    return false;
  }
  if (std::abs(*more) < ensemble::kRemembered && std::ranges::count(remembered_, cycle) == 0)
    remembered_.push_back(cycle);
  return take_if_cheaper(k, cycle, *more);
}

void Bests::splice(int k, const Edges& candidate) {
  Edges left = toggled(bests_[k], candidate);
  std::map<Vertex, Edges> by_end;
  for (const SlabEdge edge : left) {
    for (const Vertex end : ends_of(graph_, edge)) by_end[end].insert(edge);
  }
  const auto touching = [&](SlabEdge edge) {
    Edges found;
    for (const Vertex end : ends_of(graph_, edge)) found.merge(Edges(by_end[end]));
    return found;
  };
  const auto touching_or_partners = [&](SlabEdge edge) {
    Edges found = touching(edge);
    for (const auto& [partner, cost] : partners_of(graph_, edge)) {
      if (left.contains(partner) && candidate.contains(partner) == candidate.contains(edge))
        found.insert(partner);
    }
    return found;
  };
  const std::vector<Edges> cycles = components_of(left, touching);
  for (const Edges& cycle : cycles) {
    if (try_cycle(k, cycle)) left = toggled(std::move(left), cycle);
  }
  for (const Edges& joined : components_of(left, touching_or_partners)) {
    if (std::ranges::count(cycles, joined) == 0) try_cycle(k, joined);
  }
}

void Bests::add_trial(const Edges& candidate) {
  if (trials_vote(model_)) votes_[flips(candidate) != flips(bests_[0]) ? 1 : 0]++;
  const int leader = costs_[1] < costs_[0] && bests_.size() == 2 ? 1 : 0;
  splice(leader, candidate);
  if (bests_.size() == 2) splice(1 - leader, candidate);
}

std::optional<Cost> Bests::take_stock() {
  if (bests_.size() == 1) return std::nullopt;
  for (const int k : {0, 1}) splice(k, Edges(bests_[1 - k]));
  return std::abs(score(0) - score(1));
}

Edges Bests::winner() && {
  if (bests_.size() == 1) return bests_[0];
  if (std::abs(costs_[0] - costs_[1]) >= ensemble::kCloseCall) remembered_.clear();
  std::array<Cost, 2> gains{};
  for (const Edges& cycle : remembered_) {
    for (const int k : {0, 1}) {
      const std::optional<Cost> more = change(k, cycle);
      if (!more) continue;
      gains[k] += ensemble::gain_of_both(*more);
      take_if_cheaper(k, cycle, *more);
    }
  }
  const auto last_score = [&](int k) { return score(k) - ensemble::worth_of_alternatives(gains[k]); };
  return bests_[last_score(1) < last_score(0) ? 1 : 0];
}

}  // namespace seamgrid::reference
