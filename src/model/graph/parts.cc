#include "model/graph/parts.h"

#include <algorithm>
#include <map>

#include "base/disjoint_sets.h"
#include "model/probability.h"

namespace seamgrid {
namespace {

/// A part is tangled if this share of its edges' probability is from errors with several pieces in it.
constexpr double kTangledShare = 0.06;

/// What the edges that aren't absent connect, though not through the boundary. A component is named by its
/// lowest detector.
struct Components {
  std::vector<uint32_t> of_detector;
  // By name.
  std::vector<bool> is_herald;
  std::vector<bool> is_observed;
};

Components find_components(const Graph& graph, const WeightedGraph& weighted) {
  const uint32_t detectors = graph.detectors();
  DisjointSets sets(detectors);
  std::vector<bool> has_neighbour(detectors);
  for (uint32_t index = 0; index < graph.edges.size(); index++) {
    const GraphEdge& edge = graph.edges[index];
    if (weighted.is_absent(index) || edge.high == kNoDetector) continue;
    sets.join(edge.low, edge.high);
    has_neighbour[edge.low] = has_neighbour[edge.high] = true;
  }
  Components components{.is_herald = std::vector<bool>(detectors),
                        .is_observed = std::vector<bool>(detectors)};
  for (uint32_t detector = 0; detector < detectors; detector++)
    components.of_detector.push_back(sets.root(detector));
  for (uint32_t index = 0; index < graph.edges.size(); index++) {
    const GraphEdge& edge = graph.edges[index];
    if (weighted.is_absent(index)) continue;
    if (!has_neighbour[edge.low]) components.is_herald[edge.low] = true;
    if (edge.observables != 0) components.is_observed[components.of_detector[edge.low]] = true;
  }
  return components;
}

/// The pairs of components, heralds aside, that share errors. Those that share the most are first.
std::vector<std::pair<uint32_t, uint32_t>> rank_pairs(const Graph& graph, const WeightedGraph& weighted,
                                                      const Components& components) {
  std::vector<uint32_t> of_edge(graph.edges.size());
  std::ranges::transform(graph.edges, of_edge.begin(),
                         [&](const GraphEdge& edge) { return components.of_detector[edge.low]; });
  std::map<std::pair<uint32_t, uint32_t>, double> shared;
  for (const JointError& error : weighted.joint_errors) {
    for (const uint32_t a : weighted.pieces_of(error)) {
      for (const uint32_t b : weighted.pieces_of(error)) {
        if (of_edge[a] >= of_edge[b] || components.is_herald[of_edge[a]] || components.is_herald[of_edge[b]])
          continue;
        shared[{of_edge[a], of_edge[b]}] +=
            weighted.is_counted[a] || weighted.is_counted[b] ? error.chance : 0;
      }
    }
  }
  std::vector<std::pair<uint32_t, uint32_t>> pairs;
  for (auto& [pair, chance] : shared) {
    chance = coarsen(chance, 20);
    pairs.push_back(pair);
  }
  std::ranges::stable_sort(pairs, std::greater(), [&](const auto& pair) { return shared.at(pair); });
  return pairs;
}

/// Puts things on two sides. Each has a set for its own side, and one for the other.
class TwoSides {
 public:
  explicit TwoSides(uint32_t things) : sets_(2 * things) {}

  bool are_together(uint32_t a, uint32_t b) { return sets_.root(2 * a) == sets_.root(2 * b); }
  /// Does nothing if they are on one side already.
  void oppose(uint32_t a, uint32_t b) {
    if (are_together(a, b)) return;
    sets_.join(2 * a, 2 * b + 1);
    sets_.join(2 * a + 1, 2 * b);
  }
  /// Does nothing if they are on opposite sides already.
  void unite(uint32_t a, uint32_t b) {
    if (sets_.root(2 * a) == sets_.root(2 * b + 1)) return;
    sets_.join(2 * a, 2 * b);
    sets_.join(2 * a + 1, 2 * b + 1);
  }

 private:
  DisjointSets sets_;
};

bool is_chained(const ShortenedLoop& loop, uint32_t detectors,
                std::span<const std::pair<uint32_t, uint32_t>> pairs) {
  DisjointSets groups(detectors);
  for (const auto& [a, b] : pairs) {
    if (a >= loop.steady_begin) groups.join(a, b);
  }
  return std::ranges::any_of(pairs, [&](const auto& pair) {
    const uint32_t first = groups.root(pair.second);
    return first < loop.steady_end && pair.second - first >= loop.shift;
  });
}

std::vector<Part> assign_parts(const Graph& graph, std::span<const std::pair<uint32_t, uint32_t>> pairs,
                               const Components& components, std::span<const uint32_t> twins) {
  const uint32_t first = graph.detectors();
  const uint32_t second = first + 1;
  TwoSides sides(second + 1);
  const auto unite_twins = [&] {
    for (uint32_t detector = 0; detector < twins.size(); detector++)
      sides.unite(components.of_detector[detector], components.of_detector[twins[detector]]);
  };
  // Twins go first, so that each shot splits an odd cycle of pairs alike, unless that would join a pair.
  unite_twins();
  if (std::ranges::any_of(pairs,
                          [&](const auto& pair) { return sides.are_together(pair.first, pair.second); }))
    sides = TwoSides(second + 1);
  sides.oppose(first, second);
  for (const auto& [a, b] : pairs) sides.oppose(a, b);
  unite_twins();
  for (const bool is_observed : {true, false}) {
    for (uint32_t name = 0; name < graph.detectors(); name++) {
      if (components.of_detector[name] == name && components.is_observed[name] == is_observed)
        sides.oppose(name, is_observed ? first : second);
    }
  }
  std::vector<Part> parts(graph.detectors());
  std::ranges::transform(components.of_detector, parts.begin(), [&](uint32_t name) {
    if (components.is_herald[name]) return Part::kHeralds;
    return sides.are_together(name, first) ? Part::kFirst : Part::kSecond;
  });
  return parts;
}

/// By edge: the summed chances of its errors that have another piece in its part.
std::vector<double> sum_inner_errors(const WeightedGraph& weighted, std::span<const Part> of_edge) {
  std::vector<double> inner(of_edge.size());
  for (const JointError& error : weighted.joint_errors) {
    std::array<uint32_t, kPartCount> pieces{};
    for (const uint32_t edge : weighted.pieces_of(error)) pieces[index_of(of_edge[edge])]++;
    for (const uint32_t edge : weighted.pieces_of(error))
      inner[edge] += pieces[index_of(of_edge[edge])] > 1 ? error.chance : 0;
  }
  return inner;
}

/// The inner errors' share is averaged in two ways. By probability alone, a few noisy edges without
/// correlations, such as those of a bad readout, would hide the correlations of all others.
bool is_tangled(Part part, const WeightedGraph& weighted, std::span<const Part> of_edge,
                std::span<const double> inner) {
  double excess_by_chance = 0;
  double excess_by_edge = 0;
  for (uint32_t edge = 0; edge < of_edge.size(); edge++) {
    if (of_edge[edge] != part || !weighted.is_counted[edge] || weighted.is_absent(edge)) continue;
    const double excess = inner[edge] - kTangledShare * weighted.chances[edge];
    excess_by_chance += excess;
    excess_by_edge += excess / weighted.chances[edge];
  }
  return excess_by_chance > 0 || excess_by_edge > 0;
}

}  // namespace

GraphParts find_parts(const Graph& graph, const WeightedGraph& weighted,
                      const std::optional<ShortenedLoop>& loop, std::span<const uint32_t> twins) {
  const Components components = find_components(graph, weighted);
  const auto pairs = rank_pairs(graph, weighted, components);
  GraphParts parts{.of_detector = assign_parts(graph, pairs, components, twins),
                   .is_chained = loop && is_chained(*loop, graph.detectors(), pairs)};
  for (const GraphEdge& edge : graph.edges) parts.of_edge.push_back(parts.of_detector[edge.low]);
  for (uint32_t detector = 0; detector < graph.detectors(); detector++) {
    parts.traits.present |= bit_of(parts.of_detector[detector]);
    if (components.is_observed[detector]) parts.traits.observed |= bit_of(parts.of_detector[detector]);
  }
  const std::vector<double> inner = sum_inner_errors(weighted, parts.of_edge);
  for (const Part part : {Part::kFirst, Part::kSecond}) {
    if (is_tangled(part, weighted, parts.of_edge, inner)) parts.traits.tangled |= bit_of(part);
  }
  return parts;
}

}  // namespace seamgrid
