#include "sweep/splitting/weak_spots.h"

#include <algorithm>
#include <map>

#include "sweep/splitting/chain_map.h"
#include "sweep/splitting/ladder.h"
#include "sweep/splitting/policy.h"

namespace seamgrid::splitting {
namespace {

/// A chain that costs this much more than the best is e to that power less likely.
constexpr double kMostExtraCost = 3;
/// The same for the best of a length, which may make up for it by being one of very many.
constexpr double kMostExtraSpotCost = 16;

/// The components that have chains. Those that are alike, as the rounds of a code with perfect measurements
/// are, gain alike from heat and make one patch.
std::vector<Region> patches_of(const ShotGraph& graph, const ChainMap& map, std::span<const double> costs) {
  struct Looks {
    size_t edges = 0;
    double length = INFINITY;
    double cost = INFINITY;
    auto operator<=>(const Looks&) const = default;
  };
  std::map<uint32_t, Looks> components;
  for (const ShotEdge& edge : graph.edges()) {
    const uint32_t detector = edge.ends[0];
    if (std::isinf(map.least_lengths()[detector])) continue;
    Looks& looks = components[graph.component_of(detector)];
    looks = {looks.edges + 1, std::min(looks.length, map.least_lengths()[detector]),
             std::min(looks.cost, std::round(costs[detector]))};
  }
  std::map<Looks, size_t> places;
  std::vector<Region> patches;
  for (uint32_t detector = 0; detector < graph.boundary(); ++detector) {
    const auto component = components.find(graph.component_of(detector));
    if (component == components.end()) continue;
    const auto [place, is_new] = places.try_emplace(component->second, patches.size());
    if (is_new) patches.emplace_back(graph.boundary() + 1);
    patches[place->second][detector] = true;
  }
  return patches;
}

/// For each length of chain, from the shortest to that of the likeliest at `heat`: its likeliest chains,
/// unless an earlier region has those.
std::vector<Region> likeliest_chains(const ChainMap& map, const Region& patch, double heat) {
  const auto boundary = static_cast<uint32_t>(patch.size() - 1);
  const auto links_at = [&](double each) {
    std::vector<Link> links = map.links_at(each);
    std::erase_if(links, [&](const Link& link) { return !patch[link.ends[0]] || std::isinf(link.cost); });
    return links;
  };
  std::vector<Link> links = links_at(heat);
  std::vector<Chain> chains = chains_of(links, cheapest_ways(links, boundary));
  if (chains.empty()) return {};
  const uint32_t most_length = std::ranges::min(chains, {}, &Chain::cost).length;
  links = links_at(1);
  const std::vector<Way> ways = cheapest_ways(links, boundary);
  chains = chains_of(links, ways);
  const double most_cost = std::ranges::min(chains, {}, &Chain::cost).cost + kMostExtraSpotCost;
  std::vector<Region> regions;
  Region on_any(boundary + 1);
  for (auto chain = chains.begin(); chain != chains.end() && chain->length <= most_length;) {
    Region on_these(boundary + 1);
    bool is_new = false;
    for (const Chain best = *chain; chain != chains.end() && chain->length == best.length; ++chain) {
      if (chain->cost > std::min(best.cost + kMostExtraCost, most_cost)) continue;
      is_new |= !on_any[chain->closing->ends[0]];
      for (uint32_t here : chain->closing->ends) {
        for (; !on_these[here]; here = other_end(ways[here].first->ends, here)) {
          on_these[here] = on_any[here] = true;
          if (ways[here].first == nullptr) break;
        }
      }
    }
    if (is_new) regions.push_back(std::move(on_these));
  }
  return regions;
}

/// Those of its detectors whose chains could matter when cold, and gain so much less than others that they
/// may be scarce when hot. Nothing if there are none.
std::optional<Region> outgrown_in(const Region& region, std::span<const double> costs,
                                  std::span<const double> gains) {
  std::vector<uint32_t> own;
  for (uint32_t detector = 0; detector < costs.size(); ++detector) {
    if (region[detector]) own.push_back(detector);
  }
  double least_cost = INFINITY;
  double most_gain = 0;
  for (const uint32_t detector : own) {
    least_cost = std::min(least_cost, costs[detector]);
    most_gain = std::max(most_gain, gains[detector]);
  }
  double cut = -1;
  for (const uint32_t detector : own) {
    if (costs[detector] <= least_cost + kMostExtraSpotCost &&
        gains[detector] < most_gain + std::log(Policy::kScarce))
      cut = std::max(cut, gains[detector]);
  }
  if (cut < 0) return std::nullopt;
  Region inner(region.size());
  for (const uint32_t detector : own) inner[detector] = gains[detector] <= cut;
  return inner;
}

bool contains(const Region& outer, const Region& inner) {
  return std::equal(outer.begin(), outer.end() - 1, inner.begin(), std::greater_equal<>());
}

/// The last is the patch.
std::vector<Region> regions_of(const Region& patch, const ChainMap& map, std::span<const double> costs,
                               const std::function<double(const Region&)>& heat_of) {
  std::vector<Region> nested = {patch};
  const double patch_heat = heat_of(patch);
  for (double heat = patch_heat; auto inner = outgrown_in(nested.back(), costs, map.least_gains(heat));)
    heat = heat_of(nested.emplace_back(std::move(*inner)));
  std::vector<Region> regions(nested.rbegin(), nested.rend());
  for (Region& chains : likeliest_chains(map, patch, patch_heat)) {
    const auto outer =
        std::ranges::find_if(regions, [&](const Region& each) { return contains(each, chains); });
    regions.insert(outer, std::move(chains));
  }
  return regions;
}

}  // namespace

std::vector<Spot> weak_spots(const ShotGraph& graph, Judge& judge, Dice& dice) {
  const FaultSpace& space = graph.space();
  std::vector<Spot> spots;
  size_t patches = 0;
  for (uint32_t observable = 0; observable < space.device.model.observable_count(); ++observable) {
    const ChainMap map(graph, observable);
    const std::vector<double> costs = map.least_costs();
    const auto heat_of = [&](const Region& region) {
      const Mixture mixture{.watched = observable, .heated = Mixture::bands_of(space, map.faults_of(region))};
      return heat_needed(mixture, judge, dice).value_or(1);
    };
    for (const Region& patch : patches_of(graph, map, costs)) {
      ++patches;
      for (const Region& region : regions_of(patch, map, costs, heat_of)) {
        Spot spot{map.faults_of(region), observable};
        if (spots.empty() || spots.back().watched != observable || spots.back().process != spot.process)
          spots.push_back(std::move(spot));
      }
    }
  }
  if (patches == 1) spots.pop_back();
  return spots;
}

}  // namespace seamgrid::splitting
