#include "decode/flat_shots.h"

#include <algorithm>

#include "base/error.h"
#include "decode/kernel/flat_tables.h"
#include "decode/kernel/tables.h"
#include "decode/leaks.h"
#include "decode/round_bounds.h"
#include "decode/segment_steps.h"
#include "decode/syndrome_check.h"
#include "model/erasures.h"
#include "model/revised.h"

namespace seamgrid {

bool FlatShots::suit(const KernelModel& model, Round shot_length) {
  // A shot's tables take about 60 bytes a detector, and must stay in the cache.
  constexpr uint64_t kMostDetectors = 1 << 12;
  constexpr uint64_t kMostEdges = 16 * kMostDetectors;
  const Model& graph = model.model();
  if (!graph.suits_kernel() || graph.steering() != Steering::kNone || has_likely_edges(graph) ||
      has_erasures(graph) || merges_dead_checks(graph) || shot_length == kEndless ||
      shot_length > kMostDetectors || segment_at(graph.windowing(), shot_length, 0).end != shot_length)
    return false;
  uint64_t edges = 0;
  for (Round round = 0; round < shot_length; round++) edges += graph.kind(round, shot_length).edges.size();
  return graph.first_detector(shot_length, shot_length) <= kMostDetectors && edges <= kMostEdges;
}

FlatShots::FlatShots(const KernelModel& model, Round shot_length)
    : model_(model), tables_(kernel::flat_tables(model, shot_length)) {
  uint32_t first = 0;
  for (Round round = 0; round < shot_length; round++) {
    const RoundKind& kind = model.model().kind(round, shot_length);
    first_detectors_.push_back(first);
    round_detectors_.push_back(kind.detectors);
    for (const Edge& edge : kind.edges) {
      const uint32_t to = first + edge.to + (edge.far == Far::kNextRound ? kind.detectors : 0);
      ends_.push_back((first + edge.from) | (edge.far == Far::kBoundary ? syndrome_hash::kNoEnd : to) << 16);
      observable_sets_.push_back(edge.observables);
    }
    first += kind.detectors;
  }
  ends_.push_back(0);  // The hash reads the first, even if there are no edges.
}

std::optional<RoundsView> FlatShots::flatten(RoundsView shots) {
  const size_t length = shot_length();
  flat_.clear();
  flat_.items.resize(shots.all_items().size() + 1);
  uint32_t* const items = flat_.items.data();
  // Each round's first item starts as the round's first detector, so that no loop stops where a round does.
  std::ranges::fill(flat_.items, 0);
  for (size_t first = 0; first < shots.rounds(); first += length) {
    const RoundsView shot = shots.slice(first, length);
    if (!are_below(shot, [&](size_t r) { return round_detectors_[r]; })) return std::nullopt;
    const uint32_t begin = flat_.starts.back();
    for (size_t r = 0; r < length; r++) items[begin + shot.starts[r] - shot.starts[0]] = first_detectors_[r];
    uint32_t at = begin;
    for (uint32_t round_start = 0; const uint32_t detector : shot.all_items()) {
      round_start = std::max(round_start, items[at]);
      items[at++] = round_start + detector;
    }
    flat_.starts.push_back(at);
  }
  return flat_;
}

bool FlatShots::predict(Kernel& kernel, Rule rule, RoundsView shots, std::span<uint64_t> observables) {
  const auto& tables = *reinterpret_cast<const kernel::Tables*>(tables_.view().data());
  kernel.start_batch(tables, tables.matches);
  if (matches_by_costs(model_.model(), rule)) kernel.match_by_costs();
  if (!kernel.add_window({1, 0, shots.rounds()}, shots) || !kernel.run(model_.half_passes(rule)))
    return false;
  edges_.clear();
  kernel.append_edges(0, 0, shots.rounds(), edges_);

  const Model& model = model_.model();
  const std::span<const uint64_t> constant = model.observables(model.constant_observables());
  for (size_t shot = 0; shot < shots.rounds(); shot++) {
    const std::span<uint64_t> its = observables.subspan(shot * constant.size(), constant.size());
    std::ranges::copy(constant, its.begin());
  }
  size_t shot = 0;
  for (size_t i = 0; i < edges_.items.size(); i++) {
    SG_CHECK(edges_.items[i] < observable_sets_.size());
    const uint32_t set = observable_sets_[edges_.items[i]];
    if (set == 0) continue;
    while (edges_.starts[shot + 1] <= i) shot++;
    flip_observable_set(model, set, observables.subspan(shot * constant.size()));
  }
  zeros_.resize(shots.rounds());
  SG_CHECK(SG_FOR_INSTRUCTION_SET(model_.instructions(), hash_syndrome)({ends_.data(), zeros_, shots, edges_},
                                                                        scratch_) == 0);
  return true;
}

}  // namespace seamgrid
