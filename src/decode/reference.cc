// The rules on one slab, made of half-passes. reference_windows.cc has the windows.

#include "decode/reference.h"

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "base/error.h"
#include "decode/bundles.h"
#include "decode/leaks.h"
#include "decode/reference/ensemble.h"
#include "decode/reference/half_pass.h"
#include "decode/reference/matching.h"
#include "decode/reference/version1.h"
#include "model/erasures.h"
#include "model/hubs.h"
#include "model/revised.h"

namespace seamgrid {
namespace {

using reference::Link;
using reference::SlabGraph;
using reference::Vertex;

/// Each part's latest result.
class Results {
 public:
  explicit Results(const SlabGraph& graph) : graph_(graph) {
    for (int64_t round = 0; round < graph.rounds(); round++)
      holders_.emplace_back(graph.kind(round).edges.size());
  }

  void replace(Part part, std::vector<SlabEdge> edges) {
    std::vector<SlabEdge>& own = edges_[index_of(part)];
    for (const SlabEdge& edge : own) holders_[edge.round][edge.edge] = false;
    own = std::move(edges);
    for (const SlabEdge& edge : own) holders_[edge.round][edge.edge] = true;
  }

  /// Whether an edge, whose round may lie outside the slab, is in the result of one of these parts.
  bool has(int64_t round, EdgeIndex edge, PartSet parts) const {
    return round >= 0 && round < graph_.rounds() && holders_[round][edge] &&
           (parts & bit_of(graph_.kind(round).edges[edge].part)) != 0;
  }

  auto fired_heralds() const {
    return [this](int64_t round, EdgeIndex edge) { return has(round, edge, bit_of(Part::kHeralds)); };
  }

  std::vector<SlabEdge> all() const {
    std::vector<SlabEdge> all;
    for (const std::vector<SlabEdge>& own : edges_) all.insert(all.end(), own.begin(), own.end());
    std::ranges::sort(all);
    return all;
  }

 private:
  const SlabGraph& graph_;
  std::array<std::vector<SlabEdge>, kPartCount> edges_;
  std::vector<std::vector<bool>> holders_;  ///< By round and edge: whether it is in `edges_`.
};

std::vector<Vertex> defects_in(PartSet parts, const SlabGraph& graph, RoundsView defects) {
  std::vector<Vertex> found;
  for (size_t round = 0; round < defects.rounds(); round++) {
    for (const DetectorIndex detector : defects[round]) {
      if ((parts & bit_of(graph.kind(round).part_of(detector))) != 0)
        found.push_back(graph.vertex(round, detector));
    }
  }
  return found;
}

std::vector<SlabEdge> edges_of_heralds(const SlabGraph& graph, RoundsView defects) {
  std::vector<SlabEdge> edges;
  for (const Vertex herald : defects_in(bit_of(Part::kHeralds), graph, defects)) {
    for (const Link& link : graph.links(herald)) {
      if (link.weight != 0) edges.push_back({static_cast<uint32_t>(link.round), link.edge});
    }
  }
  return edges;
}

/// What a slab's bundles change in one half-pass.
struct BundleOffers {
  BundleOffers(const std::optional<Bundles>& bundles, const SlabGraph& graph, const HalfPass& pass,
               const Results& results) {
    if (!bundles) return;
    const auto guides = [&](const Bundles::Backer& backer) {
      const auto [round, edge] = backer.edge;
      if (!results.has(round, edge, pass.guides)) return false;
      if (backer.replaces_own) replaced.insert(backer.edge);
      return !has_erasures(graph.model()) ||
             !is_heralded(graph.kind(round), round, edge, results.fired_heralds());
    };
    bundles->for_each_offer(pass, guides, [&](SlabEdge edge, Weight weight) {
      Weight& known = least.try_emplace(edge, weight).first->second;
      known = std::min(known, weight);
    });
  }

  std::set<SlabEdge> replaced;  ///< Backers whose own offers don't count.
  std::map<SlabEdge, Weight> least;
};

int64_t guided_weight(const SlabGraph& graph, const Link& link, PartSet guides, const Results& results,
                      Shifts shifts, bool shifts_offers, const BundleOffers& bundles) {
  if (link.weight == 0) return 0;
  const auto items = [&](int64_t round) {
    return shifts.empty() || round < 0 ? Shifts::value_type() : shifts[round];
  };
  const RoundKind& kind = graph.kind(link.round);
  const int64_t start = kind.start_weight(link.edge, guides);
  int64_t weight = start + shift_of_edge(items(link.round), link.edge, takes_guided_shifts(guides));
  for (const Backer& backer : guides == 0 ? std::span<const Backer>() : kind.backers_of(link.edge)) {
    const int64_t round = link.round + backer.round_offset;
    if (!results.has(round, backer.edge, guides)) continue;
    if (bundles.replaced.contains({static_cast<uint32_t>(round), backer.edge})) continue;
    if (has_erasures(graph.model()) &&
        is_heralded(graph.kind(round), round, backer.edge, results.fired_heralds()))
      continue;
    if (shifts_offers) {
      const int own = shift_of_offer(items(link.round), kind, &backer - kind.backers.data());
      weight =
          std::min<int64_t>(weight, backer.offer + own - shift_of_edge(items(round), backer.edge, false));
    } else if (const Weight offer = offer_of(graph.model(), backer, graph.kind(round)); offer < start) {
      weight = std::min<int64_t>(weight, offer);
    }
  }
  if (const auto found = bundles.least.find({static_cast<uint32_t>(link.round), link.edge});
      found != bundles.least.end())
    weight = std::min<int64_t>(weight, found->second);
  return std::clamp<int64_t>(weight, kMinWeight, kMaxWeight);
}

}  // namespace

std::optional<std::vector<SlabEdge>> last_resort(const Model& model, const Slab& slab, RoundsView defects) {
  const SlabGraph graph(model, slab);
  const auto weigh = [&](const Link& link) -> int64_t {
    const RoundKind& kind = graph.kind(link.round);
    return link.weight != 0 ? link.weight : kind.absent_weights[link.edge - kind.first_absent()];
  };
  return run_half_pass(graph, weigh, kUnguidedStrides, defects_in(model.parts().present, graph, defects));
}

std::optional<std::vector<SlabEdge>> reference_slab(const Model& model, Rule rule, const Slab& slab,
                                                    RoundsView defects, const CheckIn& check_in,
                                                    Shifts shifts) {
  if (model.has_ratios()) throw Error("the reference decodes no graph by its ratios");
  if (model.version() == 1) return reference::run_version_1(model, rule, slab, defects);
  const SlabGraph graph(model, slab);
  Results results(graph);
  results.replace(Part::kHeralds, edges_of_heralds(graph, defects));
  reference::Reaches reaches;
  const bool is_leaked =
      !shifts.empty() && has_leak(model, slab.begin, slab.shot_length, shifts.first(slab.rounds()));
  const bool by_costs = is_leaked || matches_by_costs(model, rule);
  const auto bundles = merges_dead_checks(model) ? std::optional(Bundles(model, slab)) : std::nullopt;
  for (const HalfPass& pass : half_passes(model.parts(), rule)) {
    const BundleOffers of_bundles(bundles, graph, pass, results);
    const auto weigh = [&](const Link& link) {
      const int64_t weight = guided_weight(graph, link, pass.guides, results, shifts,
                                           is_leaked || shifts_offers(model), of_bundles);
      return by_costs && weight != 0 ? weight_by_costs(weight, takes_guided_shifts(pass.guides)) : weight;
    };
    std::vector<int64_t>& its_reaches = reaches[index_of(pass.part)];
    its_reaches.assign(rule == Rule::kEnsemble ? graph.boundary() + 1 : 0, 0);
    const std::vector<Vertex> own = defects_in(bit_of(pass.part), graph, defects);
    const std::vector<Link> erased = pass.takes_erasures(has_erasures(model))
                                         ? erased_edges(graph, pass.part, results.fired_heralds())
                                         : std::vector<Link>();
    auto edges = by_costs || half_passes_match(model)
                     ? match_half_pass(graph, weigh, own, check_in, its_reaches, by_costs)
                     : run_half_pass(graph, weigh, pass.strides(has_erasures(model)), own, check_in,
                                     its_reaches, erased);
    if (!edges) return last_resort(model, slab, defects);
    results.replace(pass.part, *std::move(edges));
  }
  std::vector<SlabEdge> all = results.all();
  if (rule != Rule::kEnsemble || (bundles && bundles->outweigh_trials)) return all;
  const reference::Edges refined =
      reference::refine(model, slab, {all.begin(), all.end()}, reaches, check_in);
  return std::vector(refined.begin(), refined.end());
}

}  // namespace seamgrid
