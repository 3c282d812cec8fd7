#include "sweep/splitting/weak_spots.h"

#include <algorithm>
#include <cmath>
#include <queue>
#include <utility>

namespace seamgrid::splitting {
namespace {

constexpr size_t kMostChains = 1000;
/// A chain that costs this much more than the best is e to that power less likely.
constexpr double kMostExtraCost = 5;

/// A mechanism with one or two detectors. A chain fails when half of its links do, so its chance goes as the
/// product of the square roots of their rates.
struct Link {
  std::array<uint32_t, 2> ends;
  uint32_t round;
  uint32_t mechanism;
  uint64_t observables;  ///< A hash that adds up as they do.
  double cost;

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

std::vector<Link> links_of(const FaultSpace& space, const FaultProcess& left_out) {
  const uint32_t boundary = space.first_detector.back();
  std::vector<Link> links;
  for (uint32_t round = 0; round < space.rounds(); ++round) {
    const Mechanisms& table = space.of_round(round);
    const uint32_t first = space.first_detector[round];
    for (uint32_t i = 0; i < table.all.size(); ++i) {
      const std::span targets = table.targets_of(table.all[i]);
      if (targets.empty() || targets.size() > 2 || !(table.rates[i] > 0) || left_out.has({round, i}))
        continue;
      const auto [one, other] = table.all[i].observable_sets;
      links.push_back({{first + targets[0], targets.size() == 2 ? first + targets[1] : boundary},
                       round,
                       i,
                       hash_of(space.device.observables(one)) ^ hash_of(space.device.observables(other)),
                       -std::log(-std::expm1(-4 * table.rates[i])) / 2});
    }
  }
  return links;
}

/// The cheapest way from a detector to its root: the boundary, or else the first detector that it can reach.
struct Way {
  double cost = INFINITY;
  uint64_t observables = 0;
  const Link* first = nullptr;
};

std::vector<Way> cheapest_ways(const std::vector<Link>& links, uint32_t boundary) {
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
        const double cost = link->cost - minus_cost;
        if (cost >= ways[there].cost) continue;
        ways[there] = {cost, ways[here].observables ^ link->observables, link};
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

}  // namespace

FaultProcess fatal_faults(const FaultSpace& space, Judge& judge) {
  FaultProcess::Choice fatal(space.tables.size());
  for (uint32_t round = 0; round < space.rounds(); ++round) {
    std::vector<uint8_t>& of_table = fatal[space.table_of[round]];
    if (!of_table.empty()) continue;
    std::vector<Faults> shots(space.of_round(round).all.size());
    for (uint32_t i = 0; i < shots.size(); ++i) shots[i] = {{round, i}};
    std::ranges::copy(judge.failures(shots), std::back_inserter(of_table));
  }
  return {space, fatal};
}

FaultProcess likeliest_chains(const FaultSpace& space, const FaultProcess& left_out) {
  const std::vector<Link> links = links_of(space, left_out);
  std::vector<Way> ways = cheapest_ways(links, space.first_detector.back());
  // A link closes a chain with the ways from its two ends.
  std::vector<std::pair<double, const Link*>> chains;
  for (const Link& link : links) {
    const auto [one, other] = link.ends;
    if ((ways[one].observables ^ ways[other].observables) != link.observables)
      chains.emplace_back(ways[one].cost + link.cost + ways[other].cost, &link);
  }
  std::ranges::sort(chains);
  Faults faults;
  for (const auto& [cost, closing] : std::span(chains).first(std::min(chains.size(), kMostChains))) {
    if (cost > chains[0].first + kMostExtraCost) break;
    faults.push_back({closing->round, closing->mechanism});
    for (uint32_t here : closing->ends) {
      while (const Link* const link = std::exchange(ways[here].first, nullptr)) {
        faults.push_back({link->round, link->mechanism});
        here = link->other_end(here);
      }
    }
  }
  return {space, faults};
}

}  // namespace seamgrid::splitting
