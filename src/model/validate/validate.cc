#include <algorithm>
#include <cmath>

#include "model/limits.h"
#include "model/revised.h"
#include "model/validate/checks.h"
#include "model/windowing.h"

namespace seamgrid {
namespace {

using validation::require;

/// Checks the arrays that all versions have.
void check_kind(const RoundKind& kind, uint32_t observable_sets) {
  require(kind.points.size() <= kMaxRoundDetectors && kind.defect_chances.size() == kind.detectors,
          "a round has too many detectors, or arrays of different sizes");
  for (DetectorIndex detector = 0; detector < kind.detectors; detector++) {
    const float chance = kind.defect_chances[detector];
    require(std::isfinite(kind.points[detector].x) && std::isfinite(kind.points[detector].y) && chance >= 0 &&
                chance <= 1,
            "a detector's place or chance is out of range");
  }
  for (const Edge& edge : kind.edges) {
    require(edge.from < kind.detectors &&
                ((edge.far == Far::kBoundary && edge.to == 0) || edge.far == Far::kNextRound ||
                 (edge.far == Far::kSameRound && edge.to < kind.detectors)),
            "an edge lacks an end");
    require(edge.observables < observable_sets && edge.padding == 0,
            "an edge's observables are out of range");
  }
  require(std::ranges::adjacent_find(kind.likely_edges, std::greater_equal()) == kind.likely_edges.end() &&
              (kind.likely_edges.empty() || kind.likely_edges.back() < kind.edges.size()),
          "likely edges are out of order or range");
}

}  // namespace

std::set<std::pair<uint32_t, uint32_t>> validation::successive_kinds(const Model& model) {
  const std::span<const uint32_t> slots = model.slot_kinds();
  const Folding& folding = model.folding();
  std::set<std::pair<uint32_t, uint32_t>> pairs;
  for (size_t slot = 1; slot < slots.size(); slot++) pairs.emplace(slots[slot - 1], slots[slot]);
  if (folding.period != 0) pairs.emplace(slots[folding.head + folding.period - 1], slots[folding.head]);
  return pairs;
}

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

  for (const RoundKind& kind : kinds_) check_kind(kind, observable_set_count_);
  version_ == 1 ? validation::check_version_1(*this) : validation::check_version_2(*this);
  if (has_ratios()) validation::check_version_3(*this);
  if (is_revised()) check_revised(*this);
  check_windowing(*this);
}

}  // namespace seamgrid
