#include "decode/reference/ensemble.h"

#include <algorithm>

#include "base/error.h"
#include "decode/reference/splicing.h"
#include "model/erasures.h"

namespace seamgrid::reference {
namespace {

using namespace ensemble;

constexpr int64_t kFar = INT32_MAX;

/// The least offer to an edge by its backers that are in `result` and in one of the guiding parts. With
/// `has_fired`, the offers are those of a half-pass among erasures.
int64_t least_offer(const SlabGraph& graph, const Link& link, PartSet guides, const Edges& result,
                    const HasFired& has_fired = {}) {
  int64_t least = kFar;
  for (const Backer& backer : graph.kind(link.round).backers_of(link.edge)) {
    const auto round = static_cast<uint32_t>(link.round + backer.round_offset);
    if (!result.contains({round, backer.edge})) continue;
    const RoundKind& kind = graph.kind(round);
    if ((guides & bit_of(kind.edges[backer.edge].part)) == 0) continue;
    if (has_fired && is_heralded(kind, round, backer.edge, has_fired)) continue;
    least = std::min<int64_t>(least, has_fired ? offer_of(graph.model(), backer, kind) : backer.offer);
  }
  return least;
}

/// The rule's work on one observable of one slab.
class Refiner {
 public:
  Refiner(const Model& model, const Slab& closed, uint32_t observable, const std::function<void()>& check_in)
      : model_(model), slab_(closed), graph_(model, closed), observable_(observable), check_in_(check_in) {}

  void refine(const Edges& first_result, const Reaches& reaches, Edges& result) const {
    const std::vector<HalfPass> passes = last_half_passes(model_.parts());
    const auto slack = [&](const Link& link) -> int64_t {
      if (first_result.contains({static_cast<uint32_t>(link.round), link.edge})) return 0;
      const RoundKind& kind = graph_.kind(link.round);
      const Part part = kind.edges[link.edge].part;
      const PartSet guides = std::ranges::find(passes, part, &HalfPass::part)->guides;
      const int64_t weight = std::min<int64_t>(kind.start_weight(link.edge, guides),
                                               least_offer(graph_, link, guides, first_result));
      return std::max<int64_t>(
          weight - reaches[index_of(part)][link.lower] - reaches[index_of(part)][link.upper], 0);
    };
    const bool loops = has_loop();
    const std::vector<int64_t> spans = loops ? std::vector<int64_t>(graph_.boundary() + 1) : spans_by(slack);
    const Effort effort(loops ? 0 : std::ranges::min(spans_by([](const Link&) { return 1; })));

    std::vector<int64_t> gaps(graph_.rounds(), loops ? 0 : kFar);
    for_each_observed(0, graph_.rounds(),
                      [&](int64_t round, Vertex v) { gaps[round] = std::min(gaps[round], spans[v]); });
    while (std::ranges::min(gaps) <= effort.gate) {
      const int64_t middle = std::ranges::min_element(gaps) - gaps.begin();
      const int64_t most = gaps[middle] + effort.margin;
      int64_t begin = middle;
      int64_t end = middle;
      while (begin > 0 && gaps[begin - 1] <= most) begin--;
      while (end < graph_.rounds() && gaps[end] <= most) end++;
      std::fill(gaps.begin() + begin, gaps.begin() + end, kFar);
      std::set<Vertex> region;
      for_each_observed(begin, end, [&](int64_t, Vertex v) {
        if (spans[v] <= most) region.insert(v);
      });
      retry(effort, region, std::max<int64_t>(begin - kSpareRounds, 0),
            std::min(end + kSpareRounds, graph_.rounds()), result);
    }
  }

 private:
  /// Calls `visit(round, vertex)` for some rounds' detectors in A or B, if that part flips any observable.
  void for_each_observed(int64_t begin, int64_t end, const auto& visit) const {
    for (int64_t round = begin; round < end; round++) {
      for (DetectorIndex d = 0; d < graph_.kind(round).detectors; d++) {
        const Part part = graph_.kind(round).part_of(d);
        if (part != Part::kHeralds && (model_.parts().observed & bit_of(part)) != 0)
          visit(round, graph_.vertex(round, d));
      }
    }
  }

  std::vector<Link> present_links(Vertex v) const {
    if (check_in_) check_in_();
    std::vector<Link> links = graph_.links(v);
    std::erase_if(links, [](const Link& link) { return link.weight == 0; });
    return links;
  }

  int flips(const Link& link) const {
    return model_.observables(graph_.kind(link.round).edges[link.edge].observables)[0] >> observable_ & 1;
  }

  bool has_loop() const {
    std::map<Vertex, int> sides;
    bool found = false;
    for_each_observed(0, graph_.rounds(), [&](int64_t, Vertex first) {
      if (!sides.emplace(first, 0).second) return;
      for (std::vector<Vertex> open{first}; !open.empty();) {
        const Vertex v = open.back();
        open.pop_back();
        for (const Link& link : present_links(v)) {
          if (link.other(v) == graph_.boundary()) continue;
          const int side = sides[v] ^ flips(link);
          if (sides.emplace(link.other(v), side).second) open.push_back(link.other(v));
          found |= sides[link.other(v)] != side;
        }
      }
    });
    return found;
  }

  /// By vertex: the summed lengths of its shortest ways to the boundary with and without a flip.
  std::vector<int64_t> spans_by(const Weigh& length) const {
    std::set<std::tuple<int64_t, Vertex, int>> open;
    for_each_observed(0, graph_.rounds(), [&](int64_t, Vertex v) {
      for (const Link& link : present_links(v)) {
        if (link.other(v) == graph_.boundary()) open.emplace(length(link), v, flips(link));
      }
    });
    std::vector<std::array<int64_t, 2>> shortest(graph_.boundary() + 1, {kFar, kFar});
    while (!open.empty()) {
      const auto [so_far, v, side] = open.extract(open.begin()).value();
      if (shortest[v][side] != kFar) continue;
      shortest[v][side] = so_far;
      for (const Link& link : present_links(v)) {
        if (link.other(v) != graph_.boundary() && shortest[link.other(v)][side ^ flips(link)] == kFar)
          open.emplace(so_far + length(link), link.other(v), side ^ flips(link));
      }
    }
    std::vector<int64_t> spans(shortest.size());
    std::ranges::transform(shortest, spans.begin(),
                           [](const auto& both) { return std::min(both[0] + both[1], kFar); });
    return spans;
  }

  bool is_near(Vertex v, const std::set<Vertex>& region) const {
    bool found = region.contains(v);
    for (const Link& link : present_links(v)) {
      for (const auto& [partner, cost] :
           partners_of(graph_, {static_cast<uint32_t>(link.round), link.edge})) {
        for (const Vertex end : ends_of(graph_, partner)) found |= region.contains(end);
      }
    }
    return found;
  }

  /// The trials use the rounds from `begin` up to `end`.
  void retry(const Effort& effort, const std::set<Vertex>& region, uint32_t begin, uint32_t end,
             Edges& result) const {
    const SlabGraph inner(model_,
                          {slab_.shot_length, slab_.begin + begin, slab_.begin + end, Sides::kClosed});
    Edges fixed = result;
    Edges heralds;
    Edges outside;
    std::array<std::set<Vertex>, kPartCount> defects;
    for (const SlabEdge place : result) {
      const Edge& edge = graph_.kind(place.round).edges[place.edge];
      if (model_.is_revised() && (place.round < begin || place.round >= end)) outside.insert(place);
      if (place.round < begin || place.round + (edge.far == Far::kNextRound ? 1 : 0) >= end) continue;
      const SlabEdge shifted{place.round - begin, place.edge};
      if (edge.part == Part::kHeralds) heralds.insert(shifted);
      if (std::ranges::none_of(ends_of(graph_, place), [&](Vertex v) { return is_near(v, region); }))
        continue;
      fixed.erase(place);
      for (const Vertex v : ends_of(inner, shifted)) {
        if (!defects[index_of(edge.part)].insert(v).second) defects[index_of(edge.part)].erase(v);
      }
    }

    // For the rounds of a slab that starts at `first` of this one.
    const auto fired_heralds = [&](uint32_t first) -> HasFired {
      if (!has_erasures(model_)) return {};
      return [&, first](int64_t round, EdgeIndex edge) {
        const auto own = static_cast<uint32_t>(round + first);
        return result.contains({own, edge}) && graph_.kind(own).edges[edge].part == Part::kHeralds;
      };
    };
    const auto outer_offer = [&](Link link, PartSet guides) {
      link.round += begin;
      return outside.empty() ? kFar : least_offer(graph_, link, guides, outside, fired_heralds(0));
    };
    Bests bests(model_, graph_, observable_, result);
    for (int done = 0; done < effort.trials;) {
      Edges found;
      for (const auto [round, edge] :
           run_trial(inner, done++, defects, heralds, outer_offer, fired_heralds(begin)))
        found.insert({round + begin, edge});
      bests.add_trial(toggled(fixed, found));
      if (done % kTrialsInTurn != 0) continue;
      const std::optional<Cost> lead = bests.take_stock();
      if (lead ? *lead > effort.sure_lead(done) : done == kTrialsWithoutRival) break;
    }
    result = std::move(bests).winner();
  }

  Edges run_trial(const SlabGraph& graph, int trial, const std::array<std::set<Vertex>, kPartCount>& defects,
                  const Edges& heralds, const std::function<int64_t(Link, PartSet)>& outer_offer,
                  const HasFired& has_fired) const {
    Edges result = heralds;
    for (size_t count = 0; const HalfPass& pass : trial_half_passes(model_.parts(), trial)) {
      const Nudge nudge(trial, count++);
      const auto weigh = [&](const Link& link) -> int64_t {
        if (link.weight == 0) return 0;
        const int64_t start = graph.kind(link.round).start_weight(link.edge, pass.guides);
        const int64_t offer = std::min(least_offer(graph, link, pass.guides, result, has_fired),
                                       outer_offer(link, pass.guides));
        const int64_t weight = offer < start ? offer - kOfferBonus : start;
        return std::clamp<int64_t>(weight - kDiscount + nudge(key_of(link.edge)), 1, kMaxWeight);
      };
      const std::set<Vertex>& own = defects[index_of(pass.part)];
      const std::vector<Link> erased =
          has_fired ? erased_edges(graph, pass.part, has_fired) : std::vector<Link>();
      const auto edges = run_half_pass(graph, weigh, pass.strides(has_erasures(model_)),
                                       std::vector(own.begin(), own.end()), check_in_, {}, erased);
      SG_CHECK(edges.has_value());
      std::erase_if(result,
                    [&](SlabEdge edge) { return graph.kind(edge.round).edges[edge.edge].part == pass.part; });
      result.insert(edges->begin(), edges->end());
    }
    return toggled(result, heralds);
  }

  const Model& model_;
  Slab slab_;
  SlabGraph graph_;
  uint32_t observable_;
  const std::function<void()>& check_in_;
};

}  // namespace

Edges refine(const Model& model, const Slab& slab, const Edges& first_result, const Reaches& reaches,
             const std::function<void()>& check_in) {
  const Slab closed{slab.shot_length, slab.begin, slab.end, Sides::kClosed};
  Edges result = first_result;
  for (uint32_t observable = 0; observable < std::min(model.observable_count(), kMostObservables);
       observable++)
    Refiner(model, closed, observable, check_in).refine(first_result, reaches, result);
  return result;
}

}  // namespace seamgrid::reference
