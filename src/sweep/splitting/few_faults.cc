#include "sweep/splitting/few_faults.h"

#include <map>
#include <set>

#include "sweep/splitting/chains.h"

namespace seamgrid::splitting {
namespace {

constexpr size_t kMostChains = 2000;

/// What the decoder believes of an edge, and what the noise does to it.
struct Trust {
  double weight;
  double rate = 0;
  Fault likeliest{};
  double rate_of_likeliest = 0;

  double weight_per_nat() const { return weight / std::log1p(1 / rate); }
};

/// The decoder's graph of a whole shot.
class TrustGraph {
 public:
  TrustGraph(const FaultSpace& space, const FaultSizes& sizes);

  const std::vector<Link>& links() const { return links_; }
  const Trust& of(const Link* link) const { return trusts_[link - links_.data()]; }

 private:
  void add_edges(const FaultSpace& space, uint32_t round);
  void add_noise(const FaultSpace& space, Fault fault);
  void rate_links();

  const uint32_t boundary_;
  std::vector<Link> links_;
  std::vector<Trust> trusts_;  ///< As in `links_`.
  // By detector.
  std::vector<std::vector<uint32_t>> around_;
  std::vector<Part> parts_;
};

TrustGraph::TrustGraph(const FaultSpace& space, const FaultSizes& sizes)
    : boundary_(space.first_detector.back()), around_(boundary_ + 1) {
  for (uint32_t round = 0; round < space.rounds(); ++round) add_edges(space, round);
  for (uint32_t round = 0; round < space.rounds(); ++round) {
    for (uint32_t i = 0; i < space.of_round(round).all.size(); ++i) {
      if (sizes[space.table_of[round]][i] != FaultSize::kFatal) add_noise(space, {round, i});
    }
  }
  rate_links();
}

void TrustGraph::add_edges(const FaultSpace& space, uint32_t round) {
  const Model& model = space.device.model;
  const RoundKind& kind = model.kind(round, space.rounds());
  for (uint32_t i = 0; i < kind.detectors; ++i) parts_.push_back(kind.part_of(i));
  for (const Edge& edge : kind.edges) {
    if (edge.weight == 0) continue;
    const Link& link =
        links_.emplace_back(Link{space.ends_of(edge, round), hash_of(model.observables(edge.observables))});
    for (const uint32_t end : link.ends) around_[end].push_back(trusts_.size());
    trusts_.push_back({static_cast<double>(edge.weight)});
  }
}

void TrustGraph::add_noise(const FaultSpace& space, Fault fault) {
  const Mechanisms& table = space.of_round(fault.round);
  const double rate = table.rates[fault.mechanism];
  for (size_t part = 0; part < kPartCount; ++part) {
    std::array ends{boundary_, boundary_};
    size_t count = 0;
    for (const uint32_t target : table.targets_of(table.all[fault.mechanism])) {
      const uint32_t detector = space.first_detector[fault.round] + target;
      if (index_of(parts_[detector]) == part) ends[count++ % 2] = detector;
    }
    if (count == 0 || count > 2) continue;
    for (const uint32_t link : around_[ends[0]]) {
      if (links_[link].other_end(ends[0]) != ends[1]) continue;
      Trust& trust = trusts_[link];
      trust.rate += rate;
      if (rate > trust.rate_of_likeliest) trust.likeliest = fault, trust.rate_of_likeliest = rate;
    }
  }
}

// A chain fails when its faults weigh more than its other links. Chernoff's bound on that has a factor for
// each link, and the link gets the rate that would have this factor under a true weight.
void TrustGraph::rate_links() {
  std::vector<double> scales;
  for (const Trust& trust : trusts_) {
    if (trust.rate > 0) scales.push_back(trust.weight_per_nat());
  }
  if (scales.empty()) return links_.clear();
  const auto median = scales.begin() + std::ssize(scales) / 2;
  std::ranges::nth_element(scales, median);
  for (Link& link : links_) {
    const double root_of_odds = std::exp(std::min(of(&link).weight / *median / 2, 100.0));
    link.rate = std::min(std::pow(1 / root_of_odds + of(&link).rate * root_of_odds, 2) / 4, 1.0);
  }
}

std::vector<const Link*> links_along(const Chain& chain, const std::vector<Way>& ways) {
  std::vector<const Link*> links = {chain.closing};
  for (uint32_t here : chain.closing->ends) {
    for (; ways[here].first != nullptr; here = ways[here].first->other_end(here)) {
      if (std::erase(links, ways[here].first) == 0) links.push_back(ways[here].first);
    }
  }
  return links;
}

}  // namespace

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

std::vector<FaultProcess> overtrusted_spots(const FaultSpace& space, const FaultSizes& sizes, Judge& judge,
                                            size_t most_faults, double least_chance) {
  const uint32_t boundary = space.first_detector.back();
  const TrustGraph graph(space, sizes);
  const std::vector<Way> ways = cheapest_ways(graph.links(), boundary, 1);
  std::vector<Chain> chains = chains_of(graph.links(), ways, 1);
  std::ranges::stable_sort(chains, {}, &Chain::cost);
  chains.resize(std::min(chains.size(), kMostChains));
  std::map<size_t, std::vector<bool>> detectors;  // By the sets' size.
  for (const Chain& chain : chains) {
    std::vector<const Link*> links = links_along(chain, ways);
    std::ranges::stable_sort(links, {}, [&](const Link* link) { return -graph.of(link).weight_per_nat(); });
    links.resize(std::min(links.size(), most_faults));
    Faults faults;
    for (double chance = 1; const Link* const link : links) {
      chance *= graph.of(link).rate;
      if (chance <= least_chance) break;
      faults.push_back(graph.of(link).likeliest);
      if (!judge.failures({&faults, 1})[0]) continue;
      std::vector<bool>& touched = detectors.try_emplace(faults.size(), boundary + 1).first->second;
      for (const Link* const each : std::span(links).first(faults.size()))
        touched[each->ends[0]] = touched[each->ends[1]] = true;
      break;
    }
  }
  std::vector<FaultProcess> spots;
  spots.reserve(detectors.size());
  for (const auto& [size, touched] : detectors) spots.push_back(faults_that_touch(space, touched));
  return spots;
}

}  // namespace seamgrid::splitting
