#include "sweep/splitting/weak_spots.h"

#include <algorithm>
#include <cmath>
#include <queue>
#include <utility>

namespace seamgrid::splitting {
namespace {

/// A chain that costs this much more than the best is e to that power less likely.
constexpr double kMostExtraCost = 3;
/// The same for the best of a length, which may make up for it by being one of very many.
constexpr double kMostExtraSpotCost = 16;

/// A mechanism with one or two detectors. A chain fails when half of its links do, so its chance goes as the
/// product of the square roots of their rates.
struct Link {
  std::array<uint32_t, 2> ends;
  uint64_t observables;  ///< A hash that adds up as they do.
  double rate;

  double cost(double heat) const { return -std::log(-std::expm1(-4 * heat * rate)) / 2; }
  uint32_t other_end(uint32_t end) const { return ends[0] ^ ends[1] ^ end; }
};

uint64_t hash_of(std::span<const uint64_t> observables) {
  uint64_t hash = 0;
  for (size_t i = 0; i < observables.size(); ++i) {
    for (uint64_t word = observables[i]; word != 0; word &= word - 1)
      hash ^= RoundRandom::mix(1 + 64 * i + std::countr_zero(word));
  }
  return hash;
}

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

/// The cheapest way from a detector to its root: the boundary, or else the first detector that it can reach.
struct Way {
  double cost = INFINITY;
  uint64_t observables = 0;
  const Link* first = nullptr;
  uint32_t length = 0;
};

std::vector<Way> cheapest_ways(const std::vector<Link>& links, uint32_t boundary, double heat) {
  std::vector<std::vector<const Link*>> around(boundary + 1);
  for (const Link& link : links) {
    for (const uint32_t end : link.ends) around[end].push_back(&link);
  }
  std::vector<Way> ways(boundary + 1);
  const auto spread_from = [&](uint32_t root) {
    std::priority_queue<std::pair<double, uint32_t>> nearest;
    ways[root].cost = 0;
    for (nearest.emplace(0, root); !nearest.empty();) {
      const auto [minus_cost, here] = nearest.top();
      nearest.pop();
      if (-minus_cost > ways[here].cost) continue;
      for (const Link* const link : around[here]) {
        const uint32_t there = link->other_end(here);
        const double cost = link->cost(heat) - minus_cost;
        if (cost >= ways[there].cost) continue;
        ways[there] = {cost, ways[here].observables ^ link->observables, link, ways[here].length + 1};
        nearest.emplace(-cost, there);
      }
    }
  };
  spread_from(boundary);
  for (uint32_t root = 0; root < boundary; ++root) {
    if (std::isinf(ways[root].cost)) spread_from(root);
  }
  return ways;
}

struct Chain {
  uint32_t length;
  double cost;
  const Link* closing;  ///< The chain is this, and the ways from its two ends.
  auto operator<=>(const Chain&) const = default;
};

/// Sorted.
std::vector<Chain> chains_of(const std::vector<Link>& links, const std::vector<Way>& ways, double heat) {
  std::vector<Chain> chains;
  for (const Link& link : links) {
    const Way& one = ways[link.ends[0]];
    const Way& other = ways[link.ends[1]];
    if ((one.observables ^ other.observables) != link.observables)
      chains.push_back({one.length + 1 + other.length, one.cost + link.cost(heat) + other.cost, &link});
  }
  std::ranges::sort(chains);
  return chains;
}

FaultProcess faults_that_touch(const FaultSpace& space, const std::vector<bool>& detectors) {
  Faults faults;
  for (uint32_t round = 0; round < space.rounds(); ++round) {
    const Mechanisms& table = space.of_round(round);
    const auto is_wanted = [&](uint32_t target) { return detectors[space.first_detector[round] + target]; };
    for (uint32_t i = 0; i < table.all.size(); ++i) {
      if (std::ranges::any_of(table.targets_of(table.all[i]), is_wanted)) faults.push_back({round, i});
    }
  }
  return {space, faults};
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
