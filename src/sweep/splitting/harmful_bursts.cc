#include "sweep/splitting/harmful_bursts.h"

#include <algorithm>
#include <map>
#include <queue>

#include "sweep/splitting/chain_map.h"
#include "sweep/splitting/policy.h"

namespace seamgrid::splitting {
namespace {

/// Bursts are about as harmful if what they leave of a chain differs by less than this in cost.
constexpr double kLikeCosts = 2;
/// No size of `fault_sizes` reaches this.
constexpr int kSizesPerRank = 64;

struct Burst {
  FaultSize* size;
  double rate;
  std::vector<size_t> edges;  ///< Sorted.
  double cost = INFINITY;     ///< Of the cheapest chain that it touches, without those edges.
};

/// Finds chains of one observable. A place is twice a detector, plus 1 if the way to it flips the observable.
class ChainSearch {
 public:
  ChainSearch(const ShotGraph& graph, uint32_t observable)
      : map_(graph, observable),
        links_(map_.links_at(1)),
        boundary_(graph.boundary()),
        around_(boundary_ + 1),
        costs_(2 * around_.size(), INFINITY) {
    for (size_t i = 0; i < links_.size(); ++i) {
      for (const uint32_t end : links_[i].ends) around_[end].push_back(i);
    }
    costs_[2 * boundary_] = 0;
    spread({2 * boundary_}, {});
    usual_costs_ = costs_;
    lowered_.clear();
  }

  double cost_without(const std::vector<size_t>& edges, const Judge& judge) {
    double least = INFINITY;
    std::vector<size_t> ends;
    for (const size_t edge : edges) {
      const size_t first = links_[edge].ends[0];
      if (std::isinf(map_.least_lengths()[first])) continue;
      judge.check_in();
      if (std::isfinite(costs_[2 * first] + costs_[2 * first + 1])) {
        for (const size_t end : links_[edge].ends) ends.insert(ends.end(), {2 * end, 2 * end + 1});
        continue;
      }
      costs_[lowered_.emplace_back(2 * first)] = 0;  // Without a boundary, a chain is a loop.
      spread({2 * first}, edges);
      least = std::min(least, costs_[2 * first + 1]);
      restore();
    }
    std::erase_if(ends, [&](size_t end) { return end / 2 == boundary_; });
    spread(ends, edges);
    for (const size_t end : ends) least = std::min(least, costs_[end] + costs_[end ^ 1]);
    restore();
    return least;
  }

 private:
  void restore() {
    for (const size_t place : lowered_) costs_[place] = usual_costs_[place];
    lowered_.clear();
  }

  /// It visits only the places whose costs fall.
  void spread(const std::vector<size_t>& starts, const std::vector<size_t>& free_edges) {
    std::priority_queue<std::pair<double, size_t>> nearest;
    for (const size_t start : starts) nearest.emplace(-costs_[start], start);
    while (!nearest.empty()) {
      const auto [minus_cost, here] = nearest.top();
      nearest.pop();
      if (-minus_cost > costs_[here]) continue;
      for (const size_t edge : around_[here / 2]) {
        const Link& link = links_[edge];
        const size_t there = 2 * size_t{other_end(link.ends, here / 2)} + (here % 2 ^ link.observables);
        const double cost = costs_[here] + (std::ranges::binary_search(free_edges, edge) ? 0 : link.cost);
        if (there / 2 == boundary_ || cost >= costs_[there]) continue;
        costs_[lowered_.emplace_back(there)] = cost;
        nearest.emplace(-cost, there);
      }
    }
  }

  ChainMap map_;
  std::vector<Link> links_;
  size_t boundary_;
  std::vector<std::vector<size_t>> around_;  ///< By detector.
  std::vector<double> costs_;                ///< By place, from the boundary.
  std::vector<double> usual_costs_;          ///< The same with no free edges.
  std::vector<size_t> lowered_;              ///< The places where those differ.
};

/// By size. Those of two edges save at most one fault, which the runs' size allows for.
std::map<FaultSize, std::vector<Burst>> large_bursts(const FaultSpace& space, Judge& judge,
                                                     FaultSizes& sizes) {
  std::map<FaultSize, std::vector<Burst>> bursts;
  const std::vector<size_t> usual = judge.correction({});
  std::vector<bool> is_seen(sizes.size());
  for (uint32_t round = 0; round < space.rounds(); ++round) {
    const uint32_t table = space.table_of[round];
    if (is_seen[table]) continue;
    is_seen[table] = true;
    for (uint32_t i = 0; i < sizes[table].size(); ++i) {
      FaultSize& size = sizes[table][i];
      if (size <= size_of_burst(2)) continue;
      Burst& burst = bursts[size].emplace_back(Burst{&size, space.tables[table].rates[i]});
      std::ranges::set_symmetric_difference(judge.correction({{round, i}}), usual,
                                            std::back_inserter(burst.edges));
    }
  }
  return bursts;
}

/// Afterwards, those of a size that are about as harmful as its worst make a common share of it.
void rank(std::span<Burst> bursts) {
  std::ranges::stable_sort(bursts, {}, &Burst::cost);
  for (int added = kSizesPerRank; added <= UINT8_MAX && !bursts.empty(); added += kSizesPerRank) {
    double enough = 0;
    for (const Burst& burst : bursts) enough += Policy::kCommonShare * burst.rate;
    auto common = bursts.begin();
    for (; common->rate < enough; ++common) enough -= common->rate;
    bursts = {bursts.begin(), std::ranges::lower_bound(bursts, common->cost - kLikeCosts, {}, &Burst::cost)};
    for (const Burst& burst : bursts) *burst.size = FaultSize(static_cast<int>(*burst.size) + kSizesPerRank);
  }
}

}  // namespace

void set_harmful_bursts_apart(const ShotGraph& graph, Judge& judge, FaultSizes& sizes) {
  auto by_size = large_bursts(graph.space(), judge, sizes);
  if (by_size.empty()) return;
  for (uint32_t observable = 0; observable < graph.space().device.model.observable_count(); ++observable) {
    ChainSearch search(graph, observable);
    for (auto& [size, bursts] : by_size) {
      for (Burst& burst : bursts) {
        burst.cost = std::min(burst.cost, search.cost_without(burst.edges, judge));
      }
    }
  }
  for (auto& [size, bursts] : by_size) rank(bursts);
}

}  // namespace seamgrid::splitting
