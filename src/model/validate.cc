#include <algorithm>
#include <cmath>
#include <set>

#include "base/error.h"
#include "model/limits.h"
#include "model/model.h"
#include "model/windowing.h"

namespace seamgrid {
namespace {

void require(bool condition, std::string_view what) {
  if (!condition) throw Error("the compiled model is damaged: {}", what);
}

bool indexes(std::span<const uint32_t> starts, size_t owners, size_t items) {
  return starts.size() == owners + 1 && starts.front() == 0 && starts.back() == items &&
         std::ranges::is_sorted(starts);
}

/// What a kind's edges and partners ask of the rounds beside it.
struct Needs {
  uint64_t next_detectors = 0;
  /// By edge of that round: a weight that the edge must be above, or 0.
  std::vector<std::pair<EdgeIndex, Weight>> previous_edges;
  std::vector<std::pair<EdgeIndex, Weight>> next_edges;
};

void check_lowers(const RoundKind& kind, EdgeIndex edge, Weight weight) {
  require(edge < kind.edges.size() && weight >= 1 && weight < kind.edges[edge].weight,
          "a partner fits no edge");
}

void check_edges(const RoundKind& kind, uint32_t observable_sets, Needs& needs) {
  require(indexes(kind.first_edge, kind.detectors, kind.edges.size()), "a round's edges are misnumbered");
  for (EdgeIndex index = 0; index < kind.edges.size(); index++) {
    const Edge& edge = kind.edges[index];
    require(edge.from < kind.detectors && kind.first_edge[edge.from] <= index &&
                index < kind.first_edge[edge.from + 1],
            "an edge is listed under the wrong detector");
    require((edge.far == Far::kBoundary && edge.to == 0) || edge.far == Far::kNextRound ||
                (edge.far == Far::kSameRound && edge.from < edge.to && edge.to < kind.detectors),
            "an edge has no second end");
    require(edge.weight <= kMaxWeight && edge.observables < observable_sets && edge.padding == 0,
            "an edge's weight or observables are out of range");
    if (index != 0) {
      const Edge& before = kind.edges[index - 1];
      require(std::tie(before.from, before.far, before.to) < std::tie(edge.from, edge.far, edge.to),
              "edges are out of order");
    }
    if (edge.far == Far::kNextRound)
      needs.next_detectors = std::max(needs.next_detectors, uint64_t{edge.to} + 1);
  }
  require(std::ranges::adjacent_find(kind.likely_edges, std::greater_equal()) == kind.likely_edges.end() &&
              (kind.likely_edges.empty() || kind.likely_edges.back() < kind.edges.size()),
          "likely edges are out of order or range");
}

void check_partners(const RoundKind& kind, Needs& needs) {
  require(indexes(kind.first_partner, kind.edges.size(), kind.partners.size()), "partners are misnumbered");
  for (const Partner& partner : kind.partners) {
    require(partner.round_offset >= -1 && partner.round_offset <= 1 && partner.padding == 0,
            "a partner is too far away");
    if (partner.round_offset == 0) {
      check_lowers(kind, partner.edge, partner.weight);
    } else {
      (partner.round_offset < 0 ? needs.previous_edges : needs.next_edges)
          .emplace_back(partner.edge, partner.weight);
    }
  }
  // Distinct needs are at most kMaxWeight for each edge, which bounds the work for each pair of kinds.
  for (auto* edges : {&needs.previous_edges, &needs.next_edges}) {
    std::ranges::sort(*edges);
    edges->erase(std::unique(edges->begin(), edges->end()), edges->end());
  }
}

Needs check_kind(const RoundKind& kind, uint32_t observable_sets) {
  require(kind.points.size() <= kMaxRoundDetectors && kind.defect_chances.size() == kind.detectors,
          "a round has too many detectors, or arrays of different sizes");
  for (DetectorIndex detector = 0; detector < kind.detectors; detector++) {
    const float chance = kind.defect_chances[detector];
    require(std::isfinite(kind.points[detector].x) && std::isfinite(kind.points[detector].y) && chance >= 0 &&
                chance <= 1,
            "a detector's place or chance is out of range");
  }
  Needs needs;
  check_edges(kind, observable_sets, needs);
  check_partners(kind, needs);
  return needs;
}

void check_succession(const Model& model, std::span<const Needs> needs) {
  const std::span<const uint32_t> slots = model.slot_kinds();
  const Folding& folding = model.folding();
  std::set<std::pair<uint32_t, uint32_t>> pairs;
  for (size_t slot = 1; slot < slots.size(); slot++) pairs.emplace(slots[slot - 1], slots[slot]);
  if (folding.period != 0) pairs.emplace(slots[folding.head + folding.period - 1], slots[folding.head]);
  for (const auto& [earlier, later] : pairs) {
    require(needs[earlier].next_detectors <= model.kinds()[later].detectors,
            "an edge ends past the next round");
    for (const auto& [edge, weight] : needs[earlier].next_edges)
      check_lowers(model.kinds()[later], edge, weight);
    for (const auto& [edge, weight] : needs[later].previous_edges)
      check_lowers(model.kinds()[earlier], edge, weight);
  }
  const Needs& last = needs[slots.back()];
  require(needs[slots.front()].previous_edges.empty() && last.next_detectors == 0 && last.next_edges.empty(),
          "an edge or a partner lies outside the shot");
}

}  // namespace

void Model::validate() const {
  const uint64_t slots = uint64_t{folding_.head} + folding_.period + folding_.tail;
  require(slots >= 1 && slots <= kMaxUnrolledRounds && slot_kinds_.size() == slots &&
              slot_starts_.size() == slots + 1 && slot_starts_[0] == 0,
          "it has the wrong number of rounds");
  require(folding_.period == 0 ? folding_.tail == 0 && source_length_ == slots
                               : source_length_ >= slots && source_length_ <= kMaxShotLength &&
                                     (source_length_ - slots) % folding_.period == 0,
          "its length doesn't fit its rounds");
  std::vector<bool> is_used(kinds_.size());
  for (size_t slot = 0; slot < slots; slot++) {
    require(slot_kinds_[slot] < kinds_.size() &&
                slot_starts_[slot + 1] == slot_starts_[slot] + kinds_[slot_kinds_[slot]].detectors,
            "a round has the wrong kind or place");
    is_used[slot_kinds_[slot]] = true;
  }
  require(std::find(is_used.begin(), is_used.end(), false) == is_used.end(), "a kind of round is never used");

  const uint64_t words = (uint64_t{observable_count_} + 63) / 64;
  require(observable_count_ <= kMaxObservables && observable_set_count_ <= kMaxObservableSets &&
              constant_observables_ < observable_set_count_ &&
              observable_sets_.size() == words * observable_set_count_,
          "it has the wrong number of observables");
  require(std::ranges::all_of(observables(0), [](uint64_t word) { return word == 0; }), "set 0 isn't empty");
  for (uint32_t set = 0; set < observable_set_count_ && observable_count_ % 64 != 0; set++) {
    require(observables(set).back() >> observable_count_ % 64 == 0, "a set has an unknown observable");
  }

  std::vector<Needs> needs;
  needs.reserve(kinds_.size());
  for (const RoundKind& kind : kinds_) needs.push_back(check_kind(kind, observable_set_count_));
  check_succession(*this, needs);
  check_windowing(*this);
}

}  // namespace seamgrid
