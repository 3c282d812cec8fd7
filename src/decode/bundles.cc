#include "decode/bundles.h"

#include <map>

#include "base/disjoint_sets.h"
#include "decode/ensemble/slab_kinds.h"
#include "model/erasures.h"
#include "model/graph/guidance.h"
#include "model/hubs.h"
#include "model/probability.h"
#include "model/revised.h"

namespace seamgrid {
namespace {

/// Edges have their numbers of `SlabKinds`. Vertex 0 is the boundary.
class Bundler {
 public:
  Bundler(const Model& model, const Slab& slab, Bundles& out)
      : model_(model), kinds_(model, slab), scale_(scale_of_bundles(model)), out_(out) {
    for (int weight = kMinWeight; weight <= kMaxWeight; weight++) {
      chances_[weight] = scale_.chance(weight);
      shares_[weight] = scale_.share(weight);
    }
  }

  void build() && {
    group_edges();
    for (const std::vector<SlabEdge>& edges : bundles_) add_lead(edges);
    for_each_inner_edge([&](SlabEdge edge) { sum_shared_chances(edge); });
    add_backers();
    out_.outweigh_trials =
        !bundles_.empty() &&
        std::ranges::all_of(model_.kinds(), [](const RoundKind& kind) { return kind.backers.empty(); });
  }

 private:
  // In `bundle_of_`, beside places in `bundles_`.
  static constexpr uint32_t kAlone = UINT32_MAX;
  static constexpr uint32_t kLoop = UINT32_MAX - 1;  ///< Its ends are merged.

  const Edge& at(SlabEdge edge) const { return kinds_[edge.round].edges[edge.edge]; }
  uint32_t& bundle_of(SlabEdge edge) { return bundle_of_[kinds_.first_edge(edge.round) + edge.edge]; }
  double chance_of(SlabEdge edge, PartSet guides) const {
    return chances_[kinds_[edge.round].start_weight(edge.edge, guides)];
  }
  /// As in `offer_of`.
  double chance_as_backer(SlabEdge edge) const {
    return chance_of(edge, has_erasures(model_) ? bit_of(Part::kHeralds) : 0);
  }

  /// Those of A and B that are present, and don't leave the slab.
  void for_each_inner_edge(const auto& visit) const {
    for (uint32_t round = 0; round < kinds_.rounds(); round++) {
      for (EdgeIndex e = 0; e < kinds_[round].first_absent(); e++) {
        if (kinds_[round].edges[e].part != Part::kHeralds && kinds_.is_inner(round, e))
          visit(SlabEdge{round, e});
      }
    }
  }

  std::array<uint32_t, 2> ends_of(SlabEdge edge) const {
    std::array<uint32_t, 2> ends{};
    size_t count = 0;
    ensemble::for_each_end(edge.round, at(edge), [&](int64_t round, DetectorIndex detector) {
      ends[count++] = 1 + kinds_.first_detector(round) + detector;
    });
    return ends;
  }

  void group_edges() {
    const uint32_t vertices = 1 + kinds_.first_detector(kinds_.rounds());
    DisjointSets merged(vertices);
    std::vector<bool> is_merged(vertices);
    for_each_inner_edge([&](SlabEdge edge) {
      if (!is_dead(at(edge))) return;
      const auto [a, b] = ends_of(edge);
      merged.join(a, b);
      is_merged[a] = is_merged[b] = true;
    });
    bundle_of_.assign(kinds_.first_edge(kinds_.rounds()), kAlone);
    std::map<std::array<uint32_t, 4>, std::vector<SlabEdge>> parallel;
    for_each_inner_edge([&](SlabEdge edge) {
      const auto [a, b] = ends_of(edge);
      if (!is_merged[a] && !is_merged[b]) return;
      const auto [low, high] = std::minmax({merged.root(a), merged.root(b)});
      if (low == high && at(edge).observables == 0) {
        bundle_of(edge) = kLoop;
        // A qubit with only Y errors has a dead edge in each part, and each must free the other.
        if (!is_dead(at(edge))) out_.backers.push_back({edge, at(edge).part, /*replaces_own=*/true, 0, 0});
      } else {
        parallel[{low, high, at(edge).observables, static_cast<uint32_t>(at(edge).part)}].push_back(edge);
      }
    });
    for (auto& [ends, edges] : parallel) {
      if (edges.size() == 1) continue;
      for (const SlabEdge edge : edges) bundle_of(edge) = bundles_.size();
      bundles_.push_back(std::move(edges));
    }
  }

  Weight weight_of(double chance) const {
    return std::min<uint32_t>(scale_.weight(std::min(chance, 0.5)), kMaxWeight);
  }

  /// Returns its place.
  uint32_t add_lead(std::span<const SlabEdge> edges) {
    const SlabEdge first = std::ranges::min(edges, {}, [&](SlabEdge edge) { return at(edge).weight; });
    const auto sum = [&](PartSet guides) {
      double chance = 0;
      for (const SlabEdge edge : edges) chance = either(chance, chance_of(edge, guides));
      return weight_of(chance);
    };
    Bundles::Lead& lead = out_.leads.emplace_back(Bundles::Lead{first, at(first).part, sum(0)});
    for (size_t index = 0; index < lead.guided.size(); index++) lead.guided[index] = sum(index << 1 | 1);
    return out_.leads.size() - 1;
  }

  /// An edge that is alone gets a lead only once a bundle or a loop backs it.
  uint32_t lead_of(SlabEdge edge) {
    if (bundle_of(edge) != kAlone) return bundle_of(edge);
    const auto [known, is_new] = lone_leads_.try_emplace(edge);
    if (is_new) known->second = add_lead({&edge, 1});
    return known->second;
  }

  void sum_shared_chances(SlabEdge edge) {
    if (bundle_of(edge) == kLoop) return;
    for (const Backer& backer : kinds_[edge.round].backers_of(edge.edge)) {
      const int64_t round = int64_t{edge.round} + backer.round_offset;
      if (!kinds_.has(round) || backer.edge >= kinds_[round].first_absent()) continue;
      const SlabEdge other{static_cast<uint32_t>(round), backer.edge};
      const uint32_t its = bundle_of(other);
      if (at(other).part == Part::kHeralds || (its == kAlone && bundle_of(edge) == kAlone)) continue;
      const double shared = chance_as_backer(other) * shares_[offer_of(model_, backer, kinds_[round])];
      if (its == kLoop) {
        restore(out_.leads[lead_of(edge)], at(other).part, shared);
      } else {
        shared_[its == kAlone ? other : bundles_[its][0]][lead_of(edge)] += shared;
      }
    }
  }

  /// No result can speak against an error whose other piece is a loop.
  void restore(Bundles::Lead& lead, Part guide, double shared) const {
    for (size_t index = 0; index < lead.guided.size(); index++) {
      if ((guided_index(bit_of(guide)) & index) != 0)
        lead.guided[index] =
            std::max(weight_of(chances_[lead.guided[index]] + kTrustInGuide * shared), lead.guided[0]);
    }
  }

  void add_backers() {
    for (const std::vector<SlabEdge>& edges : bundles_) shared_[edges[0]];
    for (const auto& [first, by_lead] : shared_) {
      const bool is_alone = bundle_of(first) == kAlone;
      const std::span<const SlabEdge> edges = is_alone ? std::span(&first, 1) : bundles_[bundle_of(first)];
      double chance = 0;
      for (const SlabEdge edge : edges) chance = either(chance, chance_as_backer(edge));
      // Of a long bundle's errors, an even number is about as likely as an odd one, which leaves little
      // evidence. And a bundle backs more edges than one edge does, of which a path may take two for one
      // error.
      const double evidence = 0.5 - chance;
      const uint32_t begin = out_.offers.size();
      for (const auto& [lead, shared] : by_lead) {
        const uint32_t offer = scale_.offer(chance, shared * (is_alone ? 1 : std::max(evidence, 1e-6)));
        if (offer < kMaxWeight) out_.offers.push_back({lead, static_cast<Weight>(offer)});
      }
      for (const SlabEdge edge : edges)
        out_.backers.push_back(
            {edge, at(edge).part, !is_alone, begin, static_cast<uint32_t>(out_.offers.size())});
    }
  }

  const Model& model_;
  const ensemble::SlabKinds kinds_;
  const WeightScale scale_;
  Bundles& out_;
  std::array<double, kMaxWeight + 1> chances_{};  ///< By weight.
  std::array<double, kMaxWeight + 1> shares_{};   ///< By offer.
  std::vector<uint32_t> bundle_of_;
  std::vector<std::vector<SlabEdge>> bundles_;  ///< Each has the lead of the same place.
  std::map<SlabEdge, uint32_t> lone_leads_;
  /// By a backer, or the first edge of its bundle, and by lead: the chance of the errors that they share.
  std::map<SlabEdge, std::map<uint32_t, double>> shared_;
};

}  // namespace

Bundles::Bundles(const Model& model, const Slab& slab) { Bundler(model, slab, *this).build(); }

std::shared_ptr<const Bundles> BundleCache::find(const Model& model, const Slab& slab) {
  // A shot has a first, a usual and a last window, and more if the core is no multiple of the period.
  constexpr size_t kMost = 8;
  std::vector<uint32_t> key(slab.rounds());
  for (size_t r = 0; r < key.size(); r++) key[r] = model.kind_index(slab.begin + r, slab.shot_length);
  const std::scoped_lock lock(mutex_);
  const auto known = std::ranges::find(latest_, key, &decltype(latest_)::value_type::first);
  if (known != latest_.end()) {
    std::rotate(known, known + 1, latest_.end());
  } else {
    if (latest_.size() == kMost) latest_.erase(latest_.begin());
    latest_.emplace_back(std::move(key), std::make_shared<const Bundles>(model, slab));
  }
  return latest_.back().second;
}

}  // namespace seamgrid
