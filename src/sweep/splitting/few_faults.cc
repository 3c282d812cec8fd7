#include "sweep/splitting/few_faults.h"

#include <map>
#include <set>

namespace seamgrid::splitting {
namespace {

constexpr size_t kMostChains = 2000;

double weight_per_nat(const ShotEdge& edge) { return edge.weight / std::log1p(1 / edge.rate); }

// A chain fails when its faults weigh more than its other links. Chernoff's bound on that has a factor for
// each link, and the link gets the rate that would have this factor under a true weight.
std::vector<Link> trusted_links(const ShotGraph& graph) {
  const std::optional<double> median = usual_weight_per_nat(graph);
  if (!median) return {};
  std::vector<Link> links;
  for (const ShotEdge& edge : graph.edges()) {
    const double root_of_odds = std::exp(std::min(edge.weight / *median / 2, 100.0));
    const double rate = std::min(std::pow(1 / root_of_odds + edge.rate * root_of_odds, 2) / 4, 1.0);
    links.push_back({edge.ends, hash_of(edge.observables), link_cost(edge.weight == 0 ? 0 : rate)});
  }
  return links;
}

std::vector<const Link*> links_along(const Chain& chain, const std::vector<Way>& ways) {
  std::vector<const Link*> links = {chain.closing};
  for (uint32_t here : chain.closing->ends) {
    for (; ways[here].first != nullptr; here = other_end(ways[here].first->ends, here)) {
      if (std::erase(links, ways[here].first) == 0) links.push_back(ways[here].first);
    }
  }
  return links;
}

}  // namespace

std::optional<double> usual_weight_per_nat(const ShotGraph& graph) {
  std::vector<double> scales;
  for (const ShotEdge& edge : graph.edges()) {
    if (edge.weight != 0 && edge.rate > 0) scales.push_back(weight_per_nat(edge));
  }
  if (scales.empty()) return std::nullopt;
  const auto median = scales.begin() + std::ssize(scales) / 2;
  std::ranges::nth_element(scales, median);
  return *median;
}

FaultProcess failing_pairs(const FaultSpace& space, const FaultSizes& sizes, Judge& judge) {
  std::set<std::pair<uint32_t, uint32_t>> found;
  std::vector<Faults> pairs;  // Each earlier fault, with the present one.
  for (uint32_t round = 0; round < space.rounds(); ++round) {
    const Mechanisms& table = space.of_round(round);
    for (uint32_t i = 0; i < table.all.size(); ++i) {
      if (!(table.rates[i] > 0) || sizes[space.table_of[round]][i] == FaultSize::kFatal) continue;
      for (Faults& pair : pairs) pair[1] = {round, i};
      const std::span fails = judge.failures(pairs);
      for (size_t k = 0; k < pairs.size(); ++k) {
        if (fails[k]) found.insert({{pairs[k][0].round, pairs[k][0].mechanism}, {round, i}});
      }
      pairs.emplace_back(2, Fault{round, i});
    }
  }
  Faults faults;
  for (const auto& [round, mechanism] : found) faults.push_back({round, mechanism});
  return {space, faults};
}

std::vector<FaultProcess> overtrusted_spots(const ShotGraph& graph, Judge& judge, size_t most_faults,
                                            double least_chance) {
  const uint32_t boundary = graph.boundary();
  const std::vector<Link> all = trusted_links(graph);
  const auto edge_of = [&](const Link* link) -> const ShotEdge& { return graph.edges()[link - all.data()]; };
  const std::vector<Way> ways = cheapest_ways(all, boundary);
  std::vector<Chain> chains = chains_of(all, ways);
  std::ranges::stable_sort(chains, {}, &Chain::cost);
  chains.resize(std::min(chains.size(), kMostChains));
  std::map<size_t, std::vector<bool>> detectors;  // By the sets' size.
  for (const Chain& chain : chains) {
    std::vector<const Link*> links = links_along(chain, ways);
    std::ranges::stable_sort(links, {}, [&](const Link* link) { return -weight_per_nat(edge_of(link)); });
    links.resize(std::min(links.size(), most_faults));
    Faults faults;
    for (double chance = 1; const Link* const link : links) {
      chance *= edge_of(link).rate;
      if (chance <= least_chance) break;
      faults.push_back(edge_of(link).likeliest);
      if (!judge.failures({&faults, 1})[0]) continue;
      std::vector<bool>& touched = detectors.try_emplace(faults.size(), boundary + 1).first->second;
      for (const Link* const each : std::span(links).first(faults.size()))
        touched[each->ends[0]] = touched[each->ends[1]] = true;
      break;
    }
  }
  std::vector<FaultProcess> spots;
  spots.reserve(detectors.size());
  for (const auto& [size, touched] : detectors) spots.push_back(faults_that_touch(graph.space(), touched));
  return spots;
}

}  // namespace seamgrid::splitting
