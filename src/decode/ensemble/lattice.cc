#include "decode/ensemble/lattice.h"

#include <numeric>

#include "decode/ensemble/policy.h"
#include "decode/ensemble/spans.h"
#include "model/graph/buckets.h"

namespace seamgrid::ensemble {
namespace {

/// Union-find that knows which observables a path from each member to its root flips.
class FlippingSets {
 public:
  using Flips = uint16_t;
  static_assert(kMostObservables == 8 * sizeof(Flips));

  explicit FlippingSets(uint32_t size) : parents_(size), flips_(size) {
    std::iota(parents_.begin(), parents_.end(), 0);
  }

  std::pair<uint32_t, Flips> root(uint32_t member) {
    Flips flips = 0;
    for (; parents_[member] != member; member = parents_[member]) {
      flips ^= flips_[member] ^= flips_[parents_[member]];
      parents_[member] = parents_[parents_[member]];
    }
    return {member, flips};
  }

  /// Returns what the cycle flips that this edge closes, if any.
  Flips join(uint32_t a, uint32_t b, Flips flips) {
    const auto [root_a, to_a] = root(a);
    const auto [root_b, to_b] = root(b);
    flips ^= to_a ^ to_b;
    if (root_a == root_b) return flips;
    parents_[std::max(root_a, root_b)] = std::min(root_a, root_b);
    flips_[std::max(root_a, root_b)] = flips;
    return 0;
  }

 private:
  std::vector<uint32_t> parents_;
  std::vector<Flips> flips_;
};

}  // namespace

void Lattice::for_each_run(const auto& visit) const {
  for (int64_t r = 0, end = 0; r < kinds_.rounds(); r = end) {
    end++;
    while (pitch != 1 && end < kinds_.rounds() && round_slots_[end] == round_slots_[r]) end++;
    for (EdgeIndex e = 0; e < kinds_[r].first_absent(); e++) {
      const Edge& edge = kinds_[r].edges[e];
      if (has(edge.part) && kinds_.is_inner(r, e)) visit(r, end, e, edge);
    }
  }
}

Lattice::Lattice(const Model& model, const SlabKinds& kinds, InstructionSet instructions)
    : kinds_(kinds), parts_(model.parts().observed & ~bit_of(Part::kHeralds)) {
  if (!fold()) unfold();
  cells = boundary + pitch + kWidth;
  weights.assign(columns.size() * pitch + 2 * kWidth, kNoEdge);
  for (const HalfPass& pass : last_half_passes(model.parts())) {
    if (!has(pass.part)) continue;
    for_each_run([&](int64_t r, int64_t end, EdgeIndex e, const Edge& edge) {
      if (edge.part == pass.part)
        std::fill_n(&weights[slot(r, e)], end - r, kinds_[r].start_weight(e, pass.guides));
    });
  }
  find_sides(model);
  order_sites();

  Spans hops;
  hops.slacks = weights;
  std::ranges::replace_if(
      hops.slacks, [](Weight weight) { return weight != kNoEdge; }, 1);
  for (Observable& observable : observables) {
    observable.distance =
        observable.has_loop ? 0 : hops.least(*this, observable, Effort::kLongestDistance, instructions);
  }
}

std::vector<uint32_t> Lattice::place_detectors(const RoundKind& kind, uint32_t& site_count) const {
  // With both parts, their sites alternate.
  const uint32_t step = has(Part::kFirst) && has(Part::kSecond) ? 2 : 1;
  std::vector<uint32_t> placed(kind.detectors);
  std::array<std::array<uint32_t, 2>, kPartCount> counts{};
  for (const DetectorIndex d : kind.detector_of) {
    const Part part = kind.part_of(d);
    if (!has(part)) continue;
    const uint32_t layer = kind.layers[d] != 0 ? 1 : 0;
    const uint32_t site = counts[index_of(part)][layer]++ * step + index_of(part) % step;
    site_count = std::max(site_count, site + 1);
    placed[d] = site * pitch + layer;
  }
  return placed;
}

bool Lattice::fold() {
  constexpr uint64_t kSlotsForAnEdge = 8;
  constexpr uint64_t kMostSlots = uint64_t{1} << 31;
  // The last round may have two layers, and each run ends in a byte that is never used.
  pitch = (kinds_.rounds() + 1 + kWidth) / kWidth * kWidth;
  const uint64_t most_runs =
      std::min(kSlotsForAnEdge * kinds_.first_edge(kinds_.rounds()), kMostSlots) / pitch;
  uint32_t site_count = 0;
  for (int64_t r = 0; r < kinds_.rounds(); r++) {
    const RoundKind& kind = kinds_[r];
    if (r + 1 < kinds_.rounds() && std::ranges::any_of(kind.layers, std::identity())) return false;
    const auto [known, is_new] = cells_by_kind_.try_emplace(&kind);
    if (is_new) known->second = place_detectors(kind, site_count);
    round_cells_.push_back(&known->second);
  }
  if (site_count > most_runs) return false;
  boundary = kWidth + site_count * pitch;

  std::map<Column, uint32_t> numbers;
  for (int64_t r = 0; r < kinds_.rounds(); r++) {
    const auto [known, is_new] = slots_by_kinds_.try_emplace(
        {&kinds_[r], kinds_.has(r + 1) ? &kinds_[r + 1] : nullptr}, kinds_[r].first_absent());
    round_slots_.push_back(&known->second);
    for (EdgeIndex e = 0; is_new && e < kinds_[r].first_absent(); e++) {
      const Edge& edge = kinds_[r].edges[e];
      if (!has(edge.part) || !kinds_.is_inner(r, e)) continue;
      const uint32_t from = cell(r, edge.from);
      const uint32_t lane = (from - kWidth) % pitch;
      const uint32_t to = edge.far == Far::kBoundary
                              ? boundary + lane
                              : cell(r + (edge.far == Far::kNextRound ? 1 : 0), edge.to);
      if ((to - kWidth) % pitch - lane > 1) return false;
      const auto [number, is_first] = numbers.try_emplace({from - lane, to - lane}, columns.size());
      if (is_first) columns.push_back(number->first);
      if (columns.size() > most_runs) return false;
      known->second[e] = number->second * pitch + lane - r;
    }
  }
  return true;
}

void Lattice::unfold() {
  pitch = 1;
  boundary = first_cell(kinds_.rounds());
  columns.assign(kinds_.first_edge(kinds_.rounds()), {boundary, boundary});
  for_each_run([&](int64_t r, int64_t, EdgeIndex e, const Edge& edge) {
    Column& column = columns[slot(r, e) - kWidth];
    column.from = cell(r, edge.from);
    if (edge.far != Far::kBoundary) column.to = cell(r + (edge.far == Far::kNextRound ? 1 : 0), edge.to);
  });
}

void Lattice::find_sides(const Model& model) {
  observables.resize(std::min(model.observable_count(), kMostObservables));
  if (observables.empty()) return;
  FlippingSets sets(kinds_.first_detector(kinds_.rounds()));
  FlippingSets::Flips loops = 0;
  bool flips_within = false;
  for_each_run([&](int64_t, int64_t, EdgeIndex, const Edge& edge) {
    flips_within |= edge.far != Far::kBoundary && edge.observables != 0;
  });
  for_each_run([&](int64_t r, int64_t end, EdgeIndex, const Edge& edge) {
    for (; flips_within && edge.far != Far::kBoundary && r < end; r++) {
      loops |= sets.join(kinds_.first_detector(r) + edge.from,
                         kinds_.first_detector(r + (edge.far == Far::kNextRound ? 1 : 0)) + edge.to,
                         model.observables(edge.observables)[0]);
    }
  });
  for (size_t i = 0; i < observables.size(); i++) observables[i].has_loop = (loops >> i & 1) != 0;
  for_each_run([&](int64_t r, int64_t end, EdgeIndex e, const Edge& edge) {
    for (; edge.far == Far::kBoundary && r < end; r++) {
      const uint64_t sides =
          sets.root(kinds_.first_detector(r) + edge.from).second ^ model.observables(edge.observables)[0];
      for (size_t i = 0; i < observables.size(); i++)
        observables[i].exits[sides >> i & 1].push_back({cell(r, edge.from), slot(r, e)});
    }
  });
}

void Lattice::order_sites() {
  const auto site_of = [&](uint32_t its_cell) { return (its_cell - kWidth) / pitch; };
  const uint32_t count = site_of(boundary);
  const Buckets<Arc> by_site(count, [&](const auto& add) {
    for (uint32_t c = 0; c < columns.size(); c++) {
      const auto [from, to] = columns[c];
      if (to == boundary) continue;
      const uint32_t later = (to - kWidth) % pitch;
      add(site_of(from), {to, kWidth + c * pitch, site_of(to)});
      add(site_of(to), {from - later, kWidth + c * pitch - later, site_of(from)});
    }
  });
  std::vector<uint32_t> order;
  std::vector<uint32_t> places(count, UINT32_MAX);
  const auto place_of = [&](uint32_t site) {
    if (places[site] == UINT32_MAX) {
      places[site] = order.size();
      order.push_back(site);
    }
    return places[site];
  };
  // No path reaches a site that this leaves out.
  for (size_t side = 0; side < 2 && !observables.empty(); side++) {
    for (const Exit& exit : observables[0].exits[side]) place_of(site_of(exit.cell));
    while (sites.size() < order.size()) {
      const uint32_t site = order[sites.size()];
      const uint32_t first = arcs.size();
      for (const Arc& arc : by_site[site]) arcs.push_back({arc.cell, arc.slot, place_of(arc.site)});
      sites.push_back({kWidth + site * pitch, first, static_cast<uint32_t>(arcs.size())});
    }
  }
}

}  // namespace seamgrid::ensemble
