#include "sweep/splitting/chain_map.h"

namespace seamgrid::splitting {

ChainMap::ChainMap(const ShotGraph& graph, uint32_t observable)
    : graph_(graph), observable_(observable), gain_shares_(graph.edges().size(), 1) {
  const std::vector<Link> hops = links([](size_t) { return 1; });
  least_lengths_ = cheapest_chains_through(hops, graph.boundary());
  if (graph_.space().is_guided) share_gains_among_guided_edges(cheapest_ways(hops, graph.boundary()));
}

std::vector<Link> ChainMap::links(const std::function<double(size_t)>& cost_of) const {
  std::vector<Link> all;
  all.reserve(graph_.edges().size());
  for (const ShotEdge& edge : graph_.edges())
    all.push_back(
        {edge.ends, edge.observables[observable_ / 64] >> observable_ % 64 & 1, cost_of(all.size())});
  return all;
}

double ChainMap::cost_at(size_t edge, double heat) const {
  const ShotEdge& own = graph_.edges()[edge];
  return link_cost(heat * (own.rate - own.heralded_rate), heat * own.heralded_rate);
}

std::vector<Link> ChainMap::links_at(double heat) const {
  return links([&](size_t edge) { return cost_at(edge, heat); });
}

std::vector<double> ChainMap::least_costs() const {
  return cheapest_chains_through(links_at(1), graph_.boundary());
}

std::vector<double> ChainMap::least_gains(double heat) const {
  const auto gain_of = [&](size_t edge) {
    const double gain =
        graph_.edges()[edge].rate > 0 ? cost_at(edge, 1) - cost_at(edge, heat) : std::log(heat) / 2;
    return gain_shares_[edge] * std::max(gain, 0.0);
  };
  return cheapest_chains_through(links(gain_of), graph_.boundary());
}

// A fault on a chain does the work of two links. One that makes the decoder discount more than two gains no
// more by heat, so those links share its gain.
void ChainMap::share_gains_among_guided_edges(const std::vector<Way>& shortest) {
  struct Reach {
    uint32_t nearest = UINT32_MAX;
    uint32_t farthest = 0;
    float most_discount = 0;
    float discounts = 0;
  };
  const std::vector<ShotEdge>& edges = graph_.edges();
  std::vector<Reach> reaches(edges.size());
  const auto for_each_discount = [&](const auto& visit) {
    graph_.for_each_backer([&](size_t edge, size_t backer, Weight offer) {
      if (edges[backer].rate > 0 && offer < edges[edge].weight)
        visit(edge, reaches[backer], 1 - static_cast<float>(offer) / static_cast<float>(edges[edge].weight));
    });
  };
  for_each_discount([&](size_t edge, Reach& reach, float discount) {
    for (const uint32_t end : edges[edge].ends) {
      reach.nearest = std::min(reach.nearest, shortest[end].length);
      reach.farthest = std::max(reach.farthest, shortest[end].length);
    }
    reach.most_discount = std::max(reach.most_discount, discount);
    reach.discounts += discount;
  });
  for_each_discount([&](size_t edge, const Reach& reach, float /*discount*/) {
    const float links =
        std::min(reach.discounts, reach.most_discount * static_cast<float>(reach.farthest - reach.nearest));
    if (links > 2) gain_shares_[edge] = std::min(gain_shares_[edge], 2 / links);
  });
}

FaultProcess ChainMap::faults_of(const Region& region) const {
  Region touched = region;
  if (graph_.space().is_guided) {
    graph_.for_each_backer([&](size_t edge, size_t backer, Weight /*offer*/) {
      const auto [from, to] = graph_.edges()[edge].ends;
      if (!region[from] || (!region[to] && to != graph_.boundary())) return;
      const std::array guide = graph_.edges()[backer].ends;
      if (std::isinf(least_lengths_[guide[0]]) || graph_.component_of(guide[0]) == graph_.component_of(from))
        touched[guide[0]] = touched[guide[1]] = true;
    });
  }
  return faults_that_touch(graph_.space(), touched);
}

}  // namespace seamgrid::splitting
