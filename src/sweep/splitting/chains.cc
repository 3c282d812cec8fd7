#include "sweep/splitting/chains.h"

#include <queue>
#include <utility>

namespace seamgrid::splitting {

double link_cost(double rate, double heralded_rate) {
  const double erased = -std::expm1(-2 * heralded_rate);
  return -std::log(std::lerp(std::sqrt(-std::expm1(-4 * std::max(rate, 0.0))), 1.0, erased));
}

uint64_t hash_of(std::span<const uint64_t> observables) {
  uint64_t hash = 0;
  for (size_t i = 0; i < observables.size(); ++i) {
    for (uint64_t word = observables[i]; word != 0; word &= word - 1)
      hash ^= RoundRandom::mix(1 + 64 * i + std::countr_zero(word));
  }
  return hash;
}

std::vector<Way> cheapest_ways(const std::vector<Link>& links, uint32_t boundary) {
  std::vector<std::vector<const Link*>> around(boundary + 1);
  for (const Link& link : links) {
    for (const uint32_t end : link.ends) around[end].push_back(&link);
  }
  std::vector<Way> ways(boundary + 1);
  const auto spread_from = [&](uint32_t root) {
    std::priority_queue<std::pair<double, uint32_t>> nearest;
    ways[root] = {.cost = 0, .root = root};
    for (nearest.emplace(0, root); !nearest.empty();) {
      const auto [minus_cost, here] = nearest.top();
      nearest.pop();
      if (-minus_cost > ways[here].cost) continue;
      for (const Link* const link : around[here]) {
        const uint32_t there = other_end(link->ends, here);
        const double cost = link->cost - minus_cost;
        if (cost >= ways[there].cost) continue;
        ways[there] = {cost, ways[here].observables ^ link->observables, link, ways[here].length + 1, root};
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

// Each detector has two copies: for the ways that flip the observable, and for those that don't.
std::vector<double> cheapest_chains_through(const std::vector<Link>& links, uint32_t boundary) {
  std::vector<Link> doubled;
  doubled.reserve(2 * links.size());
  for (const auto& [ends, flips, cost] : links) {
    const auto from = static_cast<uint32_t>(2 * uint64_t{ends[0]} + flips);
    doubled.push_back({{from, 2 * ends[1]}, 0, cost});
    if (ends[1] != boundary) doubled.push_back({{from ^ 1, 2 * ends[1] + 1}, 0, cost});
  }
  const std::vector<Way> ways = cheapest_ways(doubled, 2 * boundary);
  std::vector<double> costs(boundary, INFINITY);
  for (size_t detector = 0; detector < boundary; ++detector) {
    const Way& even = ways[2 * detector];
    const Way& odd = ways[2 * detector + 1];
    if (even.root == odd.root)
      costs[detector] = even.root == 2 * boundary ? even.cost + odd.cost : ways[even.root ^ 1].cost;
  }
  return costs;
}

std::vector<Chain> chains_of(const std::vector<Link>& links, const std::vector<Way>& ways) {
  std::vector<Chain> chains;
  for (const Link& link : links) {
    const Way& one = ways[link.ends[0]];
    const Way& other = ways[link.ends[1]];
    if ((one.observables ^ other.observables) != link.observables)
      chains.push_back({one.length + 1 + other.length, one.cost + link.cost + other.cost, &link});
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

}  // namespace seamgrid::splitting
