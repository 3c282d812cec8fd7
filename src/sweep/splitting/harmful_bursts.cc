#include "sweep/splitting/harmful_bursts.h"

#include <algorithm>
#include <map>
#include <queue>

#include "sweep/splitting/chain_map.h"
#include "sweep/splitting/few_faults.h"
#include "sweep/splitting/policy.h"

namespace seamgrid::splitting {
namespace {

/// Bursts are about as harmful if their margins differ by less than this.
constexpr double kLikeMargins = 2;
/// No size of `fault_sizes` reaches this.
constexpr int kSizesPerRank = 64;

struct Burst {
  FaultSize* size;
  double rate;
  std::vector<size_t> edges;  ///< Sorted.
  /// The least, over the chains that it touches, of the cost of their other links less that of its own. That
  /// is about minus the logarithm of the chance that other faults complete it to a failure.
  double margin = INFINITY;
};

/// By an edge of some burst: the edges that it backs, and the weights that it offers them.
using Offers = std::map<size_t, std::vector<std::pair<size_t, Weight>>>;

/// Finds chains of one observable. A place is twice a detector, plus 1 if the way to it flips the observable.
class ChainSearch {
 public:
  ChainSearch(const ShotGraph& graph, uint32_t observable)
      : map_(graph, observable),
        scale_(usual_weight_per_nat(graph)),
        links_(map_.links_at(1)),
        boundary_(graph.boundary()),
        around_(boundary_ + 1),
        usual_costs_(2 * around_.size(), INFINITY),
        records_(usual_costs_.size() + 4 * links_.size()) {
    for (size_t i = 0; i < links_.size(); ++i) {
      for (const uint32_t end : links_[i].ends) around_[end].push_back(i);
      // A burst's own links count for what the decoder believes of them. The others need no more than that.
      const Weight weight = graph.edges()[i].weight;
      gains_.push_back(weight != 0 ? believed_cost(weight, i) : links_[i].cost);
      links_[i].cost = std::min(links_[i].cost, gains_[i]);
    }
    walk({start(0, 2 * boundary_)}, {}, INFINITY, [](size_t) { return INFINITY; });
    for (const size_t place : visited_) usual_costs_[place] = records_[place].cost;
    usual_costs_[2 * boundary_] = 0;
  }

  /// In a tangled burst it may miss the best chain.
  double margin_of(const Burst& burst, const Offers& offers, const Judge& judge) {
    if (!(burst.rate > 0)) return INFINITY;
    std::map<size_t, double> own;  // Their gains. A link that it only makes cheaper has one below 0.
    const auto add = [&](size_t edge, double gain) {
      if (std::isinf(map_.least_lengths()[links_[edge].ends[0]])) return;
      double& most = own.try_emplace(edge, gain).first->second;
      most = std::max(most, gain);
    };
    for (const size_t edge : burst.edges) {
      add(edge, std::isfinite(gains_[edge]) ? gains_[edge] : link_cost(burst.rate));
      for (const auto& [backed, offer] : offers.at(edge)) {
        if (const double cost = believed_cost(offer, backed); cost < links_[backed].cost) add(backed, -cost);
      }
    }
    double least = INFINITY;
    std::vector<Walk> starts;
    for (const auto& [edge, gain] : own) {
      judge.check_in();
      for (const size_t end : links_[edge].ends) {
        for (const size_t place : {2 * end, 2 * end + 1}) starts.push_back(start(usual_costs_[place], place));
      }
      const size_t first = 2 * size_t{links_[edge].ends[0]};
      if (std::isfinite(usual_costs_[first] + usual_costs_[first + 1])) continue;
      // Without a boundary, a chain is a loop. Guided links are many, so they only start the first search.
      if (gain < 0 && std::isfinite(least)) continue;
      least = walk({start(0, first)}, own, least,
                   [&](size_t place) { return place == first + 1 ? 0 : INFINITY; });
    }
    return std::max(walk(starts, own, least, [&](size_t place) { return usual_costs_[place ^ 1]; }), 0.0);
  }

 private:
  /// Own edges cost less than nothing, so a place can be reached ever more cheaply. This bounds the work.
  static constexpr int kMostVisits = 32;
  static constexpr double kRounding = 1e-9;

  struct Walk {
    double cost;
    size_t place;
    size_t record;
    std::vector<size_t> taken;  ///< Of the burst's own edges.
    bool operator<(const Walk& other) const { return cost > other.cost; }
  };
  struct Record {
    double cost = INFINITY;
    int visits = 0;
  };

  double believed_cost(Weight weight, size_t edge) const {
    return scale_ ? link_cost(std::exp(-(weight / *scale_))) : links_[edge].cost;
  }

  static Walk start(double cost, size_t place) { return {cost, place, place}; }

  /// Returns `least`, or the cost of a cheaper walk with its `rest`. It gains from each `own` edge once, and
  /// takes others only to places whose costs fall below the usual.
  double walk(const std::vector<Walk>& starts, const std::map<size_t, double>& own, double least,
              const std::function<double(size_t place)>& rest) {
    for (const size_t record : visited_) records_[record] = {};
    visited_.clear();
    double most_gain = 0;
    for (const auto& [edge, gain] : own) most_gain += std::max(gain, 0.0);
    std::priority_queue<Walk> nearest(starts.begin(), starts.end());
    while (!nearest.empty() && nearest.top().cost < least + most_gain) {
      const Walk here = nearest.top();
      nearest.pop();
      Record& record = records_[visited_.emplace_back(here.record)];
      if (here.cost > record.cost || ++record.visits > kMostVisits) continue;
      least = std::min(least, here.cost + rest(here.place));
      if (here.place == 2 * boundary_ + 1) continue;
      for (const size_t edge : around_[here.place / 2]) {
        const Link& link = links_[edge];
        const size_t end = other_end(link.ends, here.place / 2);
        const double cost = own.contains(edge) ? gains_[edge] : link.cost;
        Walk next = start(here.cost + cost, 2 * end + (here.place % 2 ^ link.observables));
        const bool gains = own.contains(edge) && std::ranges::count(here.taken, edge) == 0;
        if (gains) {  // Such a walk can't turn back, so it must oust none that comes from the other side.
          next.cost = here.cost - own.at(edge);
          next.record = usual_costs_.size() + 4 * edge + 2 * size_t{end == link.ends[0]} + next.place % 2;
        } else if (end == boundary_ || next.cost + kRounding >= usual_costs_[next.place]) {
          continue;
        }
        if (next.place == 2 * boundary_ || next.cost + kRounding >= records_[next.record].cost) continue;
        records_[visited_.emplace_back(next.record)].cost = next.cost;
        next.taken = here.taken;
        if (gains) next.taken.push_back(edge);
        nearest.push(std::move(next));
      }
    }
    return least;
  }

  ChainMap map_;
  std::optional<double> scale_;
  std::vector<Link> links_;
  std::vector<double> gains_;  ///< By link, if it is a burst's own.
  size_t boundary_;
  std::vector<std::vector<size_t>> around_;  ///< By detector.
  std::vector<double> usual_costs_;          ///< By place, from the boundary, with no burst.
  std::vector<Record> records_;              ///< By place, and then by way of crossing an edge for a gain.
  std::vector<size_t> visited_;              ///< The records of the last walk.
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
  std::ranges::stable_sort(bursts, {}, &Burst::margin);
  for (int added = kSizesPerRank; added <= UINT8_MAX && !bursts.empty(); added += kSizesPerRank) {
    double enough = 0;
    for (const Burst& burst : bursts) enough += Policy::kCommonShare * burst.rate;
    auto common = bursts.begin();
    for (; common->rate < enough; ++common) enough -= common->rate;
    bursts = {bursts.begin(),
              std::ranges::lower_bound(bursts, common->margin - kLikeMargins, {}, &Burst::margin)};
    for (const Burst& burst : bursts) *burst.size = FaultSize(static_cast<int>(*burst.size) + kSizesPerRank);
  }
}

}  // namespace

void set_harmful_bursts_apart(const ShotGraph& graph, Judge& judge, FaultSizes& sizes) {
  auto by_size = large_bursts(graph.space(), judge, sizes);
  if (by_size.empty()) return;
  Offers offers;
  for (const auto& [size, bursts] : by_size) {
    for (const Burst& burst : bursts) {
      for (const size_t edge : burst.edges) offers.try_emplace(edge);
    }
  }
  if (graph.space().is_guided) {
    graph.for_each_backer([&](size_t edge, size_t backer, Weight offer) {
      if (const auto found = offers.find(backer); found != offers.end())
        found->second.emplace_back(edge, offer);
    });
  }
  for (uint32_t observable = 0; observable < graph.space().device.model.observable_count(); ++observable) {
    ChainSearch search(graph, observable);
    for (auto& [size, bursts] : by_size) {
      for (Burst& burst : bursts) {
        burst.margin = std::min(burst.margin, search.margin_of(burst, offers, judge));
      }
    }
  }
  for (auto& [size, bursts] : by_size) rank(bursts);
}

}  // namespace seamgrid::splitting
