#include "decode/ensemble/splicer.h"

#include <bit>
#include <cstring>
#include <numeric>
#include <utility>

#include "decode/leaks.h"

namespace seamgrid::ensemble {
namespace {

constexpr KnownEdges::Sets set_of(int best) { return 1 << best; }
constexpr KnownEdges::Sets kCandidate = 4;  ///< What is being spliced in.
constexpr KnownEdges::Sets kFixed = 8;      ///< The first result, less the freed edges.

constexpr uint32_t kNone = UINT32_MAX;
constexpr uint64_t kEachByte = 0x0101010101010101;

/// For eight ids from `first`: a 1 in the byte of each that is in the set.
uint64_t members(const KnownEdges::Sets* first, KnownEdges::Sets set) {
  uint64_t eight;
  std::memcpy(&eight, first, sizeof eight);
  return eight >> std::countr_zero(set) & kEachByte;
}

}  // namespace

void Splicer::start(const Graph& graph, uint32_t observable, RoundsView result,
                    std::span<const SlabEdge> freed) {
  graph_ = &graph;
  observable_ = observable;
  known_.start(graph, result);
  flips_.assign(1, 0);
  has_rival_ = do_freed_flip_ = false;
  costs_ = {};
  votes_ = {};
  for (auto& tried : tried_) tried.clear();
  is_remembered_.clear();
  remembered_.items.clear();
  remembered_.starts.resize(1);
  for (const SlabEdge edge : freed) {
    const Id id = known_.id_of(edge);
    known_.sets[id] ^= kFixed;
    learn_of_new_edges();
    do_freed_flip_ ^= flips_[id] != 0;
  }
}

void Splicer::learn_of_new_edges() {
  while (flips_.size() < known_.end_id()) {
    const SlabEdge edge = known_[flips_.size()].edge;
    const uint32_t set = graph_->kinds[edge.round].edges[edge.edge].observables;
    flips_.push_back(graph_->model.model().observables(set)[0] >> observable_ & 1);
  }
}

void Splicer::copy_set(Sets from, Sets to) {
  Sets* const sets = known_.sets.data();
  for (Id first = 0, end = known_.end_id(); first < end; first += 8) {
    uint64_t eight;
    std::memcpy(&eight, sets + first, sizeof eight);
    eight = (eight & ~(kEachByte * to)) | members(sets + first, from) * to;
    std::memcpy(sets + first, &eight, sizeof eight);
  }
}

void Splicer::add_trial(uint32_t first_round, RoundsView edges) {
  edges_.clear();
  for (uint32_t r = 0; r < edges.rounds(); r++) {
    const RoundKind& kind = graph_->kinds[first_round + r];
    const EdgeIndex heralds = kind.vertex_edges[kind.part_starts[index_of(Part::kFirst)]];
    for (const EdgeIndex e : edges[r]) {
      if (e >= heralds) edges_.push_back(known_.id_of({first_round + r, e}));
    }
  }
  learn_of_new_edges();
  copy_set(kFixed, kCandidate);
  known_.toggle(edges_, kCandidate);
  uint64_t flips = do_freed_flip_ ? 1 : 0;
  for (const Id id : edges_) flips += flips_[id];
  if (trials_vote(graph_->model.model())) votes_[flips % 2]++;
  const int leader = has_rival_ && costs_[1] < costs_[0] ? 1 : 0;
  splice(leader);
  if (has_rival_) splice(1 - leader);
}

std::optional<Cost> Splicer::take_stock() {
  if (!has_rival_) return std::nullopt;
  for (const int best : {0, 1}) {
    copy_set(set_of(1 - best), kCandidate);
    splice(best);
  }
  return std::abs(score(0) - score(1));
}

uint32_t Splicer::root(uint32_t index) {
  while (parents_[index] != index) index = parents_[index] = parents_[parents_[index]];
  return index;
}

void Splicer::splice(int best) {
  const Sets* const sets = known_.sets.data();
  differing_.clear();
  for (Id first = 0; first < known_.end_id(); first += 8) {
    for (uint64_t left = members(sets + first, set_of(best)) ^ members(sets + first, kCandidate); left != 0;
         left &= left - 1)
      differing_.push_back(first + std::countr_zero(left) / 8);
  }
  const uint32_t count = differing_.size();
  chosen_.resize(count);
  std::iota(chosen_.begin(), chosen_.end(), 0);
  parents_ = chosen_;
  by_end_.resize(known_.end_count());
  for (uint32_t i = 0; i < count; i++) {
    for (const uint32_t end : known_[differing_[i]].ends) by_end_[end] = i;
  }
  for (uint32_t i = 0; i < count; i++) {
    const auto [one, other] = known_[differing_[i]].ends;
    const std::array roots{root(i), root(by_end_[one]), root(by_end_[other])};
    for (const uint32_t each : roots) parents_[each] = std::max(roots[0], std::max(roots[1], roots[2]));
  }
  for (uint32_t i = count; i-- != 0;)
    parents_[i] = parents_[parents_[i]];  // No parent is lower than its child.
  try_cycles(best, chosen_);

  // Then the cycles that are left, where partners join them.
  const Sets both = set_of(best) | kCandidate;
  std::erase_if(chosen_, [&](uint32_t i) { return !std::has_single_bit<Sets>(sets[differing_[i]] & both); });
  by_id_.resize(known_.end_id());
  for (const uint32_t i : chosen_) by_id_[differing_[i]] = parents_[i];
  is_joined_.assign(count, 0);
  for (const uint32_t i : chosen_) {
    const Id id = differing_[i];
    for (const KnownEdges::Link link : known_.links(id)) {
      if (((sets[link.other] ^ sets[id]) & both) + (by_id_[link.other] >= by_id_[id] ? 1 : 0) != 0) continue;
      is_joined_[parents_[root(i)] = root(by_id_[link.other])] = 1;
    }
  }
  std::erase_if(chosen_, [&](uint32_t i) { return is_joined_[parents_[i] = root(i)] == 0; });
  try_cycles(best, chosen_);
}

void Splicer::try_cycles(int best, std::span<const uint32_t> chosen) {
  next_.resize(differing_.size());
  by_root_.assign(differing_.size(), {kNone, kNone, false});
  for (const uint32_t i : chosen) {
    const Id id = differing_[i];
    Cycle& cycle = by_root_[parents_[i]];
    cycle.first_number = std::min(cycle.first_number, known_[id].number);
    next_[i] = std::exchange(cycle.last, i);
    cycle.flips ^= flips_[id] != 0;
  }
  cycles_.clear();
  for (const uint32_t i : chosen) {
    if (parents_[i] == i) cycles_.push_back(by_root_[i]);
  }
  std::ranges::sort(cycles_, {}, &Cycle::first_number);
  for (const Cycle& cycle : cycles_) try_cycle(best, cycle);
}

void Splicer::try_cycle(int best, const Cycle& cycle) {
  edges_.clear();
  key_.clear();
  for (uint32_t i = cycle.last; i != kNone; i = next_[i]) {
    const Id id = edges_.emplace_back(differing_[i]);
    key_.push_back(2 * id + ((known_.sets[id] & kCandidate) == 0 ? 1 : 0));
  }
  if (!cycle.flips && !tried_[best].insert(key_).second) return;
  const std::optional<Cost> change = known_.change(edges_, set_of(best));
  if (!change) return;
  if (cycle.flips) {
    if (std::exchange(has_rival_, true) && costs_[best] + *change >= costs_[1 - best]) return;
    costs_[1 - best] = costs_[best] + *change;
    copy_set(set_of(best), set_of(1 - best));
    return known_.toggle(edges_, set_of(1 - best));
  }
  if (std::abs(*change) < kRemembered && is_remembered_.emplace(edges_.begin(), edges_.end()).second) {
    remembered_.items.insert(remembered_.items.end(), edges_.begin(), edges_.end());
    remembered_.end_list();
  }
  if (*change >= 0) return;
  costs_[best] += *change;
  known_.toggle(edges_, set_of(best));
}

std::span<const SlabEdge> Splicer::finish() {
  std::array<Cost, 2> gains{};
  const bool is_close = has_rival_ && std::abs(costs_[0] - costs_[1]) < kCloseCall;
  for (size_t i = 0; is_close && i + 1 < remembered_.starts.size(); i++) {
    for (const int best : {0, 1}) {
      const std::optional<Cost> change = known_.change(remembered_[i], set_of(best));
      if (!change) continue;
      gains[best] += gain_of_both(*change);
      if (*change >= 0) continue;
      costs_[best] += *change;
      known_.toggle(remembered_[i], set_of(best));
    }
  }
  const bool rival_wins =
      has_rival_ && score(1) - worth_of_alternatives(gains[1]) < score(0) - worth_of_alternatives(gains[0]);
  changes_.clear();
  for (Id id = 1; id < known_.end_id(); id++) {
    if (((known_.sets[id] & set_of(rival_wins ? 1 : 0)) != 0) != known_.is_in_result(known_[id].number))
      changes_.push_back(known_[id].edge);
  }
  std::ranges::sort(changes_);
  return changes_;
}

}  // namespace seamgrid::ensemble
