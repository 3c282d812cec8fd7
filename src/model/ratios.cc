#include "model/ratios.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

#include "base/error.h"
#include "model/dem/observable_sets.h"
#include "model/limits.h"
#include "model/stored_form.h"

namespace seamgrid {
namespace {

/// A float resolves no more, so a weight this far above the next lighter one is as good as infinitely far.
constexpr double kWidestLeap = 0x1p24;
/// It only guides plans, and without a unit nothing tells it. No error model's is rounded to this, so
/// `is_same_circuit` takes no older stream's model for the graph's.
constexpr float kDefectChance = 0.1F;

/// By the size of a finite weight.
std::map<double, float> find_ratios(std::span<const WeightedEdge> edges) {
  std::map<double, float> ratios;
  for (const WeightedEdge& edge : edges) {
    if (std::isfinite(edge.weight)) ratios.emplace(std::abs(edge.weight), 0);
  }
  const auto lightest = ratios.upper_bound(0);
  if (lightest == ratios.end()) return ratios;
  const double heaviest = ratios.rbegin()->first;
  const bool shortens_leaps = heaviest / lightest->first > kMaxRatio;
  double before = lightest->first;
  double base = before;  // The first size after the last leap that was shortened.
  double base_ratio = 1;
  for (auto& [size, ratio] : std::ranges::subrange(lightest, ratios.end())) {
    if (shortens_leaps && size / before > kWidestLeap) {
      base_ratio *= before / base * kWidestLeap;
      base = size;
    }
    if (size / base * base_ratio > kMaxRatio) {
      throw Error(
          "the graph's weights run from {:g} to {:g} in too many steps, since ratios are kept up to {:.1e}: "
          "give negligible edges a weight of 0, and impossible ones infinity",
          lightest->first, heaviest, kMaxRatio);
    }
    ratio = static_cast<float>(size / base * base_ratio);
    before = size;
  }
  return ratios;
}

/// For a size that no edge need have. It changes no edge's ratio, so it is kept between its neighbours'.
float ratio_among(const std::map<double, float>& ratios, double size) {
  const auto next = ratios.upper_bound(size);
  if (next == ratios.begin() || std::prev(next)->first == 0) return size == 0 ? 0 : 1;
  const auto [lighter, ratio] = *std::prev(next);
  return static_cast<float>(
      std::min<double>(size / lighter * ratio, next == ratios.end() ? kMaxRatio : next->second));
}

/// Its detectors are in their own order, and all in one part.
KindArrays round_without_edges(uint32_t detectors) {
  std::vector<uint32_t> numbers(detectors);
  std::iota(numbers.begin(), numbers.end(), 0);
  return {.points = std::vector<Point>(detectors),
          .defect_chances = std::vector<float>(detectors, kDefectChance),
          .detector_of = numbers,
          .vertex_of = numbers,
          .part_starts = {0, 0, detectors, detectors},
          .layers = std::vector<uint8_t>(detectors),
          .vertex_edges = std::vector<EdgeIndex>(detectors + 1),
          .first_backer = {0}};
}

}  // namespace

Model compile_ratios(UnitlessGraph graph) {
  if (graph.detectors > kMaxRoundDetectors || graph.edges.size() > kMaxUnrolledTargets) {
    throw Error(
        "a graph with far-spread weights may have {} nodes and {} edges, but this has {} and {}: give it as "
        "a detector error model",
        kMaxRoundDetectors, kMaxUnrolledTargets, graph.detectors, graph.edges.size());
  }
  std::ranges::sort(graph.edges, {}, [](const WeightedEdge& edge) { return std::pair(edge.low, edge.high); });
  const std::map<double, float> ratios = find_ratios(graph.edges);
  ObservableSets sets;
  KindArrays kind = round_without_edges(graph.detectors);
  const auto number = [&](std::vector<uint32_t>& flips) {
    SG_CHECK(flips.empty() || std::ranges::max(flips) < graph.observables);
    return sets.number(flips);
  };
  for (auto& [low, high, weight, observables, rivals] : graph.edges) {
    SG_CHECK(weight < INFINITY);
    for (auto& [flips, its_weight] : rivals) {
      const double size = std::max(std::abs(its_weight), std::isinf(weight) ? 0 : std::abs(weight));
      kind.rivals.push_back({static_cast<EdgeIndex>(kind.edges.size()), number(flips),
                             stored_ratio(ratio_among(ratios, size))});
    }
    if (weight < 0) kind.likely_edges.push_back(kind.edges.size());
    kind.edges.push_back({.from = static_cast<DetectorIndex>(low),
                          .to = static_cast<DetectorIndex>(std::max<int64_t>(high, 0)),
                          .observables = number(observables),
                          .far = high < 0 ? Far::kBoundary : Far::kSameRound,
                          .weight = 0,
                          .part = Part::kFirst});
    kind.absent_weights.push_back(std::isinf(weight) ? 0 : stored_ratio(ratios.at(std::abs(weight))));
  }
  return Model(
      store_model({.header = {.version = kind.rivals.empty() ? kRatiosVersion : kRatiosWithRivalsVersion,
                              .folding = {.head = 1},
                              .source_length = 1,
                              .observable_count = graph.observables,
                              .observable_set_count = sets.size()},
                   .traits = {.parts = {.present = bit_of(Part::kFirst)}},
                   .slot_kinds = {0},
                   .observable_sets = sets.as_words(graph.observables),
                   .kinds = {std::move(kind)}}));
}

}  // namespace seamgrid
