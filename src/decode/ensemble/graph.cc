#include "decode/ensemble/graph.h"

#include <bit>
#include <map>
#include <utility>

#include "decode/ensemble/policy.h"
#include "decode/interruption.h"
#include "decode/kernel/tables.h"
#include "model/graph/buckets.h"

namespace seamgrid::ensemble {
namespace {

/// Finds the edges that a round's edges back, without a search of all rounds within the backers' reach.
class BackedEdges {
 public:
  explicit BackedEdges(const SlabKinds& kinds) : by_round_(kinds.rounds()) {
    for (int64_t r = 0; r < kinds.rounds(); r++) {
      const RoundKind& kind = kinds[r];
      const auto [entry, is_new] = by_kind_.try_emplace(&kind);
      for (EdgeIndex e = 0; is_new && e < kind.first_absent(); e++) {
        for (const Backer& backer : kind.backers_of(e))
          entry->second[backer.round_offset].emplace_back(e, backer);
      }
      for (const auto& [offset, backed] : entry->second) {
        if (kinds.has(r + offset)) by_round_[r + offset].push_back(&backed);
      }
    }
  }

  /// Calls `visit(its round, edge, backer)` for each edge with a backer in this round, in edge order.
  void for_each(int64_t round, const auto& visit) const {
    for (const Backed* backed : by_round_[round]) {
      for (const auto& [edge, backer] : *backed) visit(round - backer.round_offset, edge, backer);
    }
  }

 private:
  using Backed = std::vector<std::pair<EdgeIndex, Backer>>;
  std::map<const RoundKind*, std::map<int32_t, Backed>> by_kind_;  ///< And by `Backer::round_offset`.
  std::vector<std::vector<const Backed*>> by_round_;               ///< Of the backers.
};

class FactsBuilder {
 public:
  FactsBuilder(const Graph& graph, const BackedEdges& backed, const Slab& slab, int64_t round,
               RoundFacts& facts)
      : graph_(graph), backed_(backed), slab_(slab), round_(round), facts_(facts) {}

  [[gnu::flatten]] void build() {
    add_partners();
    add_offers();
    add_nearby();
    add_places();
    for (const Part part : {Part::kFirst, Part::kSecond}) {
      facts_.keys[index_of(part)].resize(size_t{tables_of(round_).layers} * tables_.layer_size());
      if (slab_.begin + round_ != 0) add_keys(round_ - 1, index_of(part));
      add_keys(round_, index_of(part));
    }
  }

 private:
  const kernel::RoundTables& tables_of(int64_t round) const {
    return tables_.round(slab_.begin + round, slab_.shot_length);
  }

  void add_partners() {
    const int64_t first = std::max<int64_t>(round_ - reach_, 0);
    facts_.partners.items.reserve(own_.backers.size());
    // By nearby edge. Its backers are sorted, and this round's edges ask for themselves in that order.
    std::vector<uint32_t> passed(kinds_.first_edge(std::min(round_ + reach_ + 1, kinds_.rounds())) -
                                 kinds_.first_edge(first));
    for (EdgeIndex e = 0; e < own_.first_absent();
         e++, facts_.partners.end_list(), facts_.heralds.end_list()) {
      const Edge& edge = own_.edges[e];
      if (edge.part == Part::kHeralds || !kinds_.is_inner(round_, e)) continue;
      for (const Backer& backer : own_.backers_of(e)) {
        const int64_t other = round_ + backer.round_offset;
        if (!kinds_.is_inner(other, backer.edge) || (other == round_ && backer.edge == e) ||
            backer.edge >= kinds_[other].first_absent())
          continue;
        const Edge& its = kinds_[other].edges[backer.edge];
        const int offer = backer.offer;
        if (its.part == Part::kHeralds) {
          facts_.heralds.items.push_back({backer.edge, backer.round_offset, offer});
          continue;
        }
        const auto backs = kinds_[other].backers_of(backer.edge);
        const std::pair own(-backer.round_offset, e);
        uint32_t& at = passed[kinds_.first_edge(other) - kinds_.first_edge(first) + backer.edge];
        for (; at < backs.size(); at++) {
          const std::pair place(+backs[at].round_offset, backs[at].edge);
          if (place > own) break;
          if (place == own)
            facts_.partners.items.push_back(
                {backer.edge, backer.round_offset, edge.weight + its.weight + offer + backs[at].offer});
        }
      }
    }
  }

  void add_offers() {
    std::vector<std::pair<EdgeIndex, RoundFacts::Offer>> found;
    found.reserve(own_.first_absent() + own_.backers.size());
    const auto offer = [&](int64_t r, EdgeIndex e, EdgeIndex by, Weight weight) {
      if (lattice_.has(kinds_[r].edges[e].part) && kinds_.is_inner(r, e))
        found.push_back({by, {lattice_.slot(r, e) - lattice_.first_slot(round_), weight}});
    };
    for (EdgeIndex e = 0; e < own_.first_absent(); e++) offer(round_, e, e, 0);
    backed_.for_each(round_, [&](int64_t r, EdgeIndex e, const Backer& backer) {
      if ((graph_.guides[index_of(kinds_[r].edges[e].part)] & bit_of(own_.edges[backer.edge].part)) != 0)
        offer(r, e, backer.edge, backer.offer);
    });
    Buckets<RoundFacts::Offer> offers(own_.first_absent(), [&](const auto& add) {
      for (const auto& [edge, offer] : found) add(edge, offer);
    });
    facts_.offers = {std::move(offers.items), std::move(offers.starts)};
  }

  RoundFacts::Nearby nearby(int64_t round, DetectorIndex detector) const {
    return {lattice_.cell(round, detector) - lattice_.first_cell(round_),
            static_cast<int32_t>(round - round_)};
  }

  void add_nearby() {
    using Partners = std::pair<int64_t, std::span<const RoundFacts::Partner>>;  // With their edge's round.
    const Buckets<Partners> around(own_.detectors, [&](const auto& add) {
      for (int64_t r = std::max<int64_t>(round_ - 1, 0); r <= round_; r++) {
        const RoundFacts& its = r == round_ ? facts_ : *graph_.facts[r];
        for (EdgeIndex e = 0; e < kinds_[r].first_absent(); e++) {
          for_each_end(r, kinds_[r].edges[e], [&](int64_t its_round, DetectorIndex end) {
            if (its_round == round_) add(end, {r, its.partners[e]});
          });
        }
      }
    });
    const uint32_t first = kinds_.first_detector(std::max<int64_t>(round_ - 1 - reach_, 0));
    std::vector<DetectorIndex> last_listed_for(
        kinds_.first_detector(std::min(round_ + reach_ + 2, kinds_.rounds())) - first, own_.detectors);
    for (DetectorIndex d = 0; d < own_.detectors; d++, facts_.nearby.end_list()) {
      const auto list = [&](int64_t round, DetectorIndex far) {
        if (std::exchange(last_listed_for[kinds_.first_detector(round) - first + far], d) != d)
          facts_.nearby.items.push_back(nearby(round, far));
      };
      if (lattice_.has(own_.part_of(d))) list(round_, d);
      for (const auto& [r, partners] : around[d]) {
        for (const RoundFacts::Partner& partner : partners) {
          const Edge& its = kinds_[r + partner.round].edges[partner.edge];
          if (lattice_.has(its.part)) for_each_end(r + partner.round, its, list);
        }
      }
    }
  }

  void add_places() {
    const auto* const sites = tables_.at<uint32_t>(tables_of(round_).sites);
    for (const DetectorIndex d : own_.detector_of) {
      if (lattice_.has(own_.part_of(d)))
        facts_.places[sites[d] & 3].push_back(
            {(sites[d] & ((1U << tables_.site_bits) - 1)) >> 2, nearby(round_, d).cell});
    }
  }

  const kernel::Shape& shape_at(const kernel::RoundTables& round, size_t part, uint32_t place) const {
    if (tables_.is_uniform) return *tables_.at<kernel::Shape>(tables_.shapes[part]);
    const uint32_t stencil = tables_.stencil_bytes == 2 ? tables_.at<uint16_t>(round.stencils[part])[place]
                                                        : tables_.at<uint32_t>(round.stencils[part])[place];
    return *tables_.at<kernel::Shape>(tables_.at<kernel::Offset>(tables_.shapes[part])[stencil]);
  }

  /// For the ends in this round of the edges of `round`, which is this one or the one before.
  void add_keys(int64_t round, size_t part) {
    const kernel::RoundTables& its = tables_of(round);
    const uint32_t places = its.layers * tables_.layer_size();
    std::vector<RowKeys>& keys = facts_.keys[part];
    const auto set = [&](uint32_t name, uint16_t key) {
      const uint32_t place = name / 16 - (round == round_ ? 0 : places);
      if (place < keys.size()) keys[place][name % 16] = key;
    };
    for (uint32_t byte = 0; byte < places * tables_.plane_width(); byte++) {
      const uint32_t number = tables_.at<uint32_t>(its.numbers[part])[byte];
      for (uint32_t bits = number & 255, e = number >> 8; bits != 0; bits &= bits - 1, e++) {
        const uint32_t bit = std::countr_zero(bits);
        const uint32_t near = tables_.is_uniform ? 16 * byte + (bit == 0 ? 0 : 8 + bit) : 8 * byte + bit;
        const uint32_t far = near / 16 * 16 + shape_at(its, part, near / 16).steps[near % 16];
        const bool crosses = far / 16 >= places;
        set(near, (key_of(e) & ~kKeyBits) | (crosses ? kToLaterRound : 0));
        set(far, (key_of(e) & ~kKeyBits) | (crosses ? kToEarlierRound : 0));
      }
    }
  }

  const Graph& graph_;
  const BackedEdges& backed_;
  const Slab& slab_;
  const int64_t round_;
  RoundFacts& facts_;
  const SlabKinds& kinds_ = graph_.kinds;
  const Lattice& lattice_ = graph_.lattice;
  const RoundKind& own_ = kinds_[round_];
  /// Of the backers of this round's edges, and of those of the round before. A round of heralds has none.
  const int64_t reach_ = own_.backers.empty() && kinds_[std::max<int64_t>(round_ - 1, 0)].backers.empty()
                             ? 0
                             : graph_.model.model().backer_reach();
  const kernel::Tables& tables_ = graph_.model.kernel_tables();
};

}  // namespace

Graph::Graph(const KernelModel& its_model, const Slab& slab)
    : model(its_model.model(), its_model.tables()),
      kinds(model.model(), slab),
      lattice(model.model(), kinds, model.instructions()),
      trial_passes{trial_half_passes(model.model().parts(), 0), trial_half_passes(model.model().parts(), 2)} {
  for (const HalfPass& pass : last_half_passes(model.model().parts()))
    guides[index_of(pass.part)] = pass.guides;
}

void Graph::complete(const Slab& slab) {
  if (std::ssize(facts) == kinds.rounds()) return;
  // Rounds with the same neighbours share their facts, unless those are too many to list for each round.
  constexpr int64_t kLongestSharedReach = 32;
  // The partners of an edge from the round before have ends this far away.
  const int64_t reach = model.model().backer_reach() + 1;
  const BackedEdges backed(kinds);
  for (int64_t r = std::ssize(facts); r < kinds.rounds(); r++) {
    const auto build = [&] {
      allow_interruption(Pause::kInLongGrowth);
      RoundFacts built;
      FactsBuilder(*this, backed, slab, r, built).build();
      return &distinct_facts.emplace_back(std::move(built));
    };
    if (reach > kLongestSharedReach) {
      facts.push_back(build());
      continue;
    }
    std::vector<const void*> neighbours{&model.kernel_tables().round(slab.begin + r, slab.shot_length)};
    for (int64_t other = std::max<int64_t>(r - reach, -1); other <= std::min(r + reach, kinds.rounds());
         other++)
      neighbours.push_back(other == r         ? static_cast<const void*>(this)
                           : kinds.has(other) ? &kinds[other]
                                              : nullptr);
    const RoundFacts*& shared = facts_by_neighbours[neighbours];
    if (shared == nullptr) shared = build();
    facts.push_back(shared);
  }
}

std::shared_ptr<GraphCache> empty_graph_cache() { return std::make_shared<GraphCache>(); }

std::shared_ptr<const Graph> GraphCache::find(const KernelModel& model, const Slab& slab) {
  // A shot has a first, a usual and a last window, and more if the core is no multiple of the period.
  constexpr size_t kMostGraphs = 8;
  Key key(slab.rounds());
  for (size_t r = 0; r < key.size(); r++)
    key[r] = &model.kernel_tables().round(slab.begin + r, slab.shot_length);
  const std::scoped_lock lock(mutex_);
  const auto known = std::ranges::find(latest_, key, &decltype(latest_)::value_type::first);
  if (known != latest_.end()) {
    std::rotate(known, known + 1, latest_.end());
  } else {
    if (latest_.size() == kMostGraphs) latest_.erase(latest_.begin());
    latest_.emplace_back(std::move(key), std::make_shared<Graph>(model, slab));
  }
  latest_.back().second->complete(slab);
  return latest_.back().second;
}

}  // namespace seamgrid::ensemble
