#include "sweep/splitting/weak_spots.h"

#include <algorithm>

#include "sweep/splitting/chains.h"

namespace seamgrid::splitting {
namespace {

/// A chain that costs this much more than the best is e to that power less likely.
constexpr double kMostExtraCost = 3;
/// The same for the best of a length, which may make up for it by being one of very many.
constexpr double kMostExtraSpotCost = 16;

std::vector<Link> links_of(const FaultSpace& space, const FaultSizes& sizes) {
  const uint32_t boundary = space.first_detector.back();
  std::vector<Link> links;
  for (uint32_t round = 0; round < space.rounds(); ++round) {
    const Mechanisms& table = space.of_round(round);
    const uint32_t first = space.first_detector[round];
    for (uint32_t i = 0; i < table.all.size(); ++i) {
      const std::span targets = table.targets_of(table.all[i]);
      if (targets.empty() || targets.size() > 2 || !(table.rates[i] > 0) ||
          sizes[space.table_of[round]][i] == FaultSize::kFatal)
        continue;
      const auto [one, other] = table.all[i].observable_sets;
      links.push_back({{first + targets[0], targets.size() == 2 ? first + targets[1] : boundary},
                       hash_of(space.device.observables(one)) ^ hash_of(space.device.observables(other)),
                       table.rates[i]});
    }
  }
  return links;
}

}  // namespace

std::vector<FaultProcess> weak_spots(const FaultSpace& space, const FaultSizes& sizes, double heat) {
  const uint32_t boundary = space.first_detector.back();
  const std::vector<Link> links = links_of(space, sizes);
  const std::vector<Way> ways = cheapest_ways(links, boundary, 1);
  const std::vector<Chain> chains = chains_of(links, ways, 1);
  if (chains.empty()) return {};
  const double most_cost = std::ranges::min(chains, {}, &Chain::cost).cost + kMostExtraSpotCost;
  const uint32_t most_length =
      std::ranges::min(chains_of(links, cheapest_ways(links, boundary, heat), heat), {}, &Chain::cost).length;
  std::vector<FaultProcess> spots;
  std::vector<bool> on_any(boundary + 1);
  for (auto chain = chains.begin(); chain != chains.end() && chain->length <= most_length;) {
    std::vector<bool> on_these(boundary + 1);
    bool is_new = false;
    for (const Chain best = *chain; chain != chains.end() && chain->length == best.length; ++chain) {
      if (chain->cost > std::min(best.cost + kMostExtraCost, most_cost)) continue;
      is_new |= !on_any[chain->closing->ends[0]];
      for (uint32_t here : chain->closing->ends) {
        for (; !on_these[here]; here = ways[here].first->other_end(here)) {
          on_these[here] = on_any[here] = true;
          if (ways[here].first == nullptr) break;
        }
      }
    }
    if (is_new) spots.push_back(faults_that_touch(space, on_these));
  }
  return spots;
}

}  // namespace seamgrid::splitting
