#include "model/hubs.h"

#include <algorithm>
#include <cstring>

#include "model/free_paths.h"
#include "model/stored_form.h"

namespace seamgrid {
namespace {

std::span<const Edge> present_edges(const RoundKind& kind) { return kind.edges.first(kind.first_absent()); }

/// By detector. `before` is null for a shot's first round.
std::vector<uint32_t> count_neighbours(const RoundKind* before, const RoundKind& own) {
  std::vector<uint32_t> counts(own.detectors);
  for (const Edge& edge : present_edges(own)) {
    if (edge.far != Far::kBoundary) counts[edge.from]++;
    if (edge.far == Far::kSameRound) counts[edge.to]++;
  }
  for (const Edge& edge : before != nullptr ? present_edges(*before) : std::span<const Edge>()) {
    if (edge.far == Far::kNextRound) counts[edge.to]++;
  }
  return counts;
}

/// Only the period counts, if there is one, so that the length of the text makes no difference.
bool is_mostly_hubs(const Model& model) {
  const auto [head, period, tail] = model.folding();
  const Round length = period != 0 ? kEndless : head;
  const Round begin = period != 0 ? head + period : 0;
  int64_t lead = 0;
  std::vector<uint32_t> next =
      count_neighbours(begin != 0 ? &model.kind(begin - 1, length) : nullptr, model.kind(begin, length));
  for (Round round = begin; round < head + 2 * Round{period}; round++) {
    const RoundKind& kind = model.kind(round, length);
    const std::vector<uint32_t> own = next;
    if (round + 1 != length) next = count_neighbours(&kind, model.kind(round + 1, length));
    for (const Edge& edge : present_edges(kind)) {
      if (edge.far == Far::kBoundary) continue;
      const uint32_t most =
          std::max(own[edge.from], edge.far == Far::kSameRound ? own[edge.to] : next[edge.to]);
      lead += most > kMostNeighboursOfNoHub ? 1 : -1;
    }
  }
  return lead > 0;
}

/// Whether the edges that it `takes` make a path of this length, as `FreePaths` counts it.
bool has_path(const Model& model, uint32_t long_path, bool (*takes)(const Edge&)) {
  const auto [head, period, tail] = model.folding();
  const Round length = period != 0 ? head + Round{period} * (long_path / period + 2) + tail : head;
  FreePaths paths(/*for_meeting=*/1);
  for (Round round = 0; round < length; round++) {
    const RoundKind& kind = model.kind(round, length);
    for (const Edge& edge : present_edges(kind)) {
      if (takes(edge)) paths.add(edge);
    }
    if (paths.end_round(kind) >= long_path) return true;
  }
  return false;
}

}  // namespace

bool has_hubs(const Model& model) {
  const Round length = model.folding().slots() + model.folding().period;
  for (Round round = 0; round < length; round++) {
    const std::vector<uint32_t> counts =
        count_neighbours(round != 0 ? &model.kind(round - 1, length) : nullptr, model.kind(round, length));
    if (std::ranges::any_of(counts, [](uint32_t count) { return count > kMostNeighboursOfNoHub; }))
      return true;
  }
  return false;
}

bool has_dead_check(const Model& model) {
  // A program's model shows only about ten successive rounds of a block that repeats.
  const uint32_t long_path = model.steering() == Steering::kWeightsAndSlot ? 8 : 16;
  return has_path(model, long_path, [](const Edge& edge) { return edge.weight <= kNearlyFree; });
}

bool has_dead_edges(const Model& model) {
  constexpr uint32_t kShortestStretch = 4;
  return has_path(model, kShortestStretch, is_dead);
}

bool needs_matching(const Model& model) { return is_mostly_hubs(model) || has_dead_check(model); }

Model matched_if_needed(const Model& model) {
  return needs_matching(model) ? with_version(model, kMatchedVersion).with_former(model) : model;
}

bool half_passes_match(const Model& model) {
  if (model.version() != kSteeredVersion) return model.is_matched();
  return model.steering() == Steering::kWeights && is_mostly_hubs(model);
}

Model with_version(const Model& model, uint32_t version) {
  Bytes bytes(model.bytes().view().begin(), model.bytes().view().end());
  std::memcpy(&bytes[offsetof(ModelHeader, version)], &version, sizeof version);
  return Model::trusted(Blob(std::move(bytes)));
}

}  // namespace seamgrid
