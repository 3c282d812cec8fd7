#include "decode/ensemble/known_edges.h"

#include <bit>

namespace seamgrid::ensemble {
namespace {

/// Set only within a call.
constexpr KnownEdges::Sets kSeen = KnownEdges::kAllSets + 1;

/// A group of linked edges, in edge order.
struct Group {
  std::array<std::array<int32_t, kMostLinked + 1>, kMostLinked> costs;  ///< Lone ones on the diagonal.
  std::array<uint32_t, kMostLinked> partners;                           ///< A bit for each.

  /// Of all ways to explain some of them.
  Cost cost(uint32_t edges) const {
    if (edges == 0) return 0;
    const int first = std::countr_zero(edges);
    edges &= edges - 1;
    Cost all = costs[first][first] + cost(edges);
    for (uint32_t left = partners[first] & edges; left != 0; left &= left - 1)
      all = cost_of_either(all, costs[first][std::countr_zero(left)] + cost(edges & ~(left & -left)));
    return all;
  }
};

}  // namespace

void KnownEdges::start(const Graph& graph, RoundsView result) {
  graph_ = &graph;
  const SlabKinds& kinds = graph.kinds;
  result_.assign(kinds.first_edge(kinds.rounds()) / 64 + 1, 0);
  for (int64_t r = 0; r < kinds.rounds(); r++) {
    for (const EdgeIndex e : result[r]) {
      const uint32_t number = kinds.first_edge(r) + e;
      result_[number / 64] |= uint64_t{1} << number % 64;
    }
  }
  ids_.reset(kinds.first_edge(kinds.rounds()));
  ends_.reset(kinds.first_detector(kinds.rounds()));
  end_count_ = 1;
  link_count_ = 0;
  known_.assign(1, {});
  sets.assign(8, 0);
}

KnownEdges::Id KnownEdges::add_with_partners(SlabEdge edge) {
  const Id id = end_id();
  add(edge);
  while (!pending_.empty()) {
    const SlabEdge partner = pending_.back();
    pending_.pop_back();
    add(partner);
  }
  return id;
}

void KnownEdges::add(SlabEdge place) {
  const SlabKinds& kinds = graph_->kinds;
  const int64_t round = place.round;
  const uint32_t number = kinds.first_edge(round) + place.edge;
  if (ids_.get(number) != 0) return;
  const Id id = ids_.at(number) = end_id();
  if (id == sets.size()) sets.resize(id + 64);
  sets[id] = is_in_result(number) ? kAllSets : 0;

  const Edge& edge = kinds[round].edges[place.edge];
  const RoundFacts& facts = *graph_->facts[round];
  Known own{.number = number,
            .lone_cost = lone_cost(kinds[round], place.edge, graph_->guides[index_of(edge.part)]),
            .first_link = link_count_,
            .end_link = link_count_,
            .edge = place};
  for_each_end(round, edge, [&](int64_t its_round, DetectorIndex detector) {
    uint32_t& end = ends_.at(kinds.first_detector(its_round) + detector);
    if (end == 0) end = end_count_++;
    own.ends = {own.ends[0] == 0 ? end : own.ends[0], end};
  });
  for (const RoundFacts::Partner& herald : facts.heralds[place.edge]) {
    if (is_in_result(kinds.first_edge(round + herald.round) + herald.edge))
      own.lone_cost = std::min(own.lone_cost, heralded_cost(herald.cost));
  }

  const std::span<const RoundFacts::Partner> partners = facts.partners[place.edge];
  link_count_ += partners.size();
  if (links_.size() < link_count_) links_.resize(2 * size_t{link_count_});
  for (const RoundFacts::Partner& partner : partners) {
    const uint32_t its_number = kinds.first_edge(round + partner.round) + partner.edge;
    if (const Id other = ids_.get(its_number); other != 0) {
      links_[own.end_link++] = {other, pair_cost(partner.cost)};
      links_[known_[other].end_link++] = {id, pair_cost(partner.cost)};
    } else if (is_in_result(its_number)) {
      pending_.push_back({static_cast<uint32_t>(round + partner.round), partner.edge});
    }
  }
  known_.push_back(own);
}

std::optional<Cost> KnownEdges::change(std::span<const Id> edges, Sets set) {
  if (grouped_.size() <= known_.size()) {
    for (std::vector<Id>* scratch : {&seeds_, &grouped_}) scratch->resize(2 * known_.size());
    places_.resize(2 * known_.size(), kMostLinked);
  }
  Sets* const all = sets.data();
  toggle(edges, kSeen);
  Id* end = std::ranges::copy(edges, seeds_.data()).out;
  for (const Id id : edges) {
    for (const Link link : links(id)) {
      const bool is_new = (all[link.other] & (set | kSeen)) == set;
      all[link.other] |= is_new ? kSeen : 0;
      *end = link.other;
      end += is_new ? 1 : 0;
    }
  }
  const std::span<const Id> seeds(seeds_.data(), end);
  toggle(seeds, kSeen);
  const std::optional<Cost> before = cost_around(seeds, set);
  if (!before) return std::nullopt;
  toggle(edges, set);
  const std::optional<Cost> after = cost_around(seeds, set);
  toggle(edges, set);
  return after ? std::optional(*after - *before) : std::nullopt;
}

std::optional<Cost> KnownEdges::cost_around(std::span<const Id> seeds, Sets set) {
  Sets* const all = sets.data();
  Id* end = grouped_.data();
  std::optional<Cost> sum = 0;
  for (const Id seed : seeds) {
    if ((all[seed] & (set | kSeen)) != set) continue;
    Id* const first = end++;
    *first = seed;
    all[seed] |= kSeen;
    int32_t link_cost = 0;
    for (const Id* next = first; next != end && end - first <= ptrdiff_t{kMostLinked}; next++) {
      for (const Link link : links(*next)) {
        const bool is_new = (all[link.other] & (set | kSeen)) == set;
        all[link.other] |= is_new ? kSeen : 0;
        link_cost += is_new ? link.cost : 0;
        *end = link.other;
        end += is_new ? 1 : 0;
      }
    }
    const std::span<Id> group(first, end);
    if (group.size() > kMostLinked) {
      sum.reset();
      break;
    }
    *sum += group.size() == 1 ? known_[seed].lone_cost
            : group.size() == 2
                ? cost_of_either(known_[seed].lone_cost + known_[group[1]].lone_cost, link_cost)
                : cost_of_group(group);
  }
  toggle({grouped_.data(), end}, kSeen);
  return sum;
}

Cost KnownEdges::cost_of_group(std::span<Id> edges) {
  std::ranges::sort(edges, {}, [&](Id id) { return known_[id].number; });
  for (size_t i = 0; i < edges.size(); i++) places_[edges[i]] = i;
  Group group;
  for (size_t i = 0; i < edges.size(); i++) {
    group.costs[i][i] = known_[edges[i]].lone_cost;
    group.partners[i] = 0;
    for (const Link link : links(edges[i])) {
      group.costs[i][places_[link.other]] = link.cost;
      group.partners[i] |= 1U << places_[link.other];
    }
  }
  for (const Id id : edges) places_[id] = kMostLinked;
  return group.cost((1U << edges.size()) - 1);
}

}  // namespace seamgrid::ensemble
