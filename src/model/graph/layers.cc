#include "model/graph/layers.h"

#include <algorithm>
#include <queue>

#include "base/error.h"
#include "model/limits.h"

namespace seamgrid {
namespace {

// A cut c lies between detectors c - 1 and c.

/// By cut: the first cut from there on that no edge from before it crosses.
std::vector<uint32_t> reach_of_cuts(const Graph& graph) {
  std::vector<uint32_t> reach(graph.detectors() + 1);
  for (uint32_t cut = 1; cut <= graph.detectors(); cut++) {
    reach[cut] = std::max(reach[cut - 1], cut);
    for (const GraphEdge& edge : graph.edges_from(cut - 1, cut))
      reach[cut] = std::max(reach[cut], edge.high + 1);
  }
  return reach;
}

/// By cut: the least difference between the ends of an edge that crosses it, or UINT32_MAX.
std::vector<uint32_t> shortest_crossings(const Graph& graph) {
  struct Crossing {
    uint32_t length;
    uint32_t high;
    bool operator<(const Crossing& other) const { return length > other.length; }
  };
  std::vector<uint32_t> shortest(graph.detectors(), UINT32_MAX);
  std::priority_queue<Crossing> crossings;
  for (uint32_t cut = 1; cut < graph.detectors(); cut++) {
    for (const GraphEdge& edge : graph.edges_from(cut - 1, cut)) {
      if (edge.high != kNoDetector) crossings.push({edge.high - edge.low, edge.high});
    }
    while (!crossings.empty() && crossings.top().high < cut) crossings.pop();
    if (!crossings.empty()) shortest[cut] = crossings.top().length;
  }
  return shortest;
}

/// The cuts where a coordinate rises, with both ends. Empty if that coordinate can't be time.
std::vector<uint32_t> cuts_by_coordinate(const FlatDem& dem, size_t axis, std::span<const uint32_t> reach) {
  if (dem.coordinates.size() < dem.detectors) return {};
  std::vector<uint32_t> cuts{0};
  for (uint32_t cut = 1; cut < dem.detectors; cut++) {
    const double before = dem.coordinates[cut - 1][axis];
    const double after = dem.coordinates[cut][axis];
    if (after == before) continue;
    if (!(after > before) || reach[cuts.back()] > cut) return {};
    cuts.push_back(cut);
  }
  if (cuts.size() == 1) return {};
  cuts.push_back(dem.detectors);
  return cuts;
}

/// Those that each omitted pass would repeat.
std::span<const uint32_t> cuts_of_a_pass(const FlatDem& dem, std::span<const uint32_t> cuts) {
  if (!dem.loop) return {};
  return {std::ranges::upper_bound(cuts, dem.loop->steady_begin),
          std::ranges::upper_bound(cuts, dem.loop->steady_begin + dem.loop->shift)};
}

/// With those of the omitted passes.
uint64_t count_layers(const FlatDem& dem, std::span<const uint32_t> cuts) {
  const uint64_t omitted = dem.loop ? dem.loop->omitted_passes : 0;
  return saturating_sum(cuts.size(), saturating_product(cuts_of_a_pass(dem, cuts).size(), omitted));
}

/// Whether these cuts leave most detectors in phases of many layers. Edges that cross from one layer of time
/// to the next are about as long as a layer, and a phase is several times longer.
bool are_phases(const FlatDem& dem, const Graph& graph, std::span<const uint32_t> cuts,
                std::span<const uint32_t> reach, Edition edition) {
  constexpr uint64_t kEdgesAcrossALayer = 4;
  uint32_t longest_edge = 0;
  for (const GraphEdge& edge : graph.edges) {
    if (edge.high != kNoDetector) longest_edge = std::max(longest_edge, edge.high - edge.low);
  }
  const bool is_crossed = std::ranges::any_of(cuts, [&](uint32_t cut) { return reach[cut] > cut; });
  const double omitted = dem.loop ? static_cast<double>(dem.loop->omitted_passes) * dem.loop->shift : 0;
  const auto repeated = edition != Edition::kFormer ? cuts_of_a_pass(dem, cuts) : std::span<const uint32_t>();
  double in_phases = 0;
  for (size_t at = 0; at + 1 < cuts.size(); at++) {
    if (cuts[at + 1] - cuts[at] <= kEdgesAcrossALayer * longest_edge) continue;
    const bool has_loop = dem.loop && repeated.empty() && cuts[at] <= dem.loop->steady_begin &&
                          dem.loop->steady_begin < cuts[at + 1];
    in_phases += cuts[at + 1] - cuts[at] + (has_loop ? omitted : 0);
  }
  for (size_t at = 0; at < repeated.size(); at++) {
    const uint32_t end = at + 1 < repeated.size() ? repeated[at + 1] : repeated[0] + dem.loop->shift;
    if (end - repeated[at] > kEdgesAcrossALayer * longest_edge)
      in_phases += static_cast<double>(dem.loop->omitted_passes) * (end - repeated[at]);
  }
  return is_crossed && in_phases > (dem.detectors + omitted) / 2;
}

/// No rounds if no coordinate can be time.
Layers layers_by_time(const FlatDem& dem, const Graph& graph, std::span<const uint32_t> reach,
                      Edition edition) {
  Layers layers;
  uint64_t most = 0;
  for (size_t axis = kMaxAxes; axis-- > 0;) {
    std::vector<uint32_t> cuts = cuts_by_coordinate(dem, axis, reach);
    if (cuts.empty()) continue;
    const uint64_t count = edition != Edition::kFormer ? count_layers(dem, cuts) : cuts.size();
    if (count <= most || are_phases(dem, graph, cuts, reach, edition)) continue;
    layers = {std::move(cuts), axis};
    most = count;
  }
  return layers;
}

/// Edges within a layer join nearby detectors and edges in time join distant ones, so a layer ends where only
/// long edges cross.
std::vector<uint32_t> cuts_by_edges(const Graph& graph, std::span<const uint32_t> reach) {
  const std::vector<uint32_t> shortest = shortest_crossings(graph);
  std::vector<uint32_t> cuts{0};
  while (true) {
    const uint32_t first = std::max(reach[cuts.back()], cuts.back() + 1);
    if (first >= graph.detectors()) break;
    // The first layer is about half the size of the next, in which the edges of detector 0 end.
    const auto begin = shortest.begin() + (cuts.size() == 1 ? (reach[1] + 2) / 3 : first);
    const auto end = shortest.begin() + std::max(reach[first], first + 1);
    const uint32_t longest = *std::max_element(begin, end);
    const auto chosen = std::find_if(begin, end, [&](uint32_t length) { return length > longest / 2; });
    cuts.push_back(chosen - shortest.begin());
  }
  cuts.push_back(graph.detectors());
  return cuts;
}

/// The detectors that an edge joins to another, in order.
std::vector<uint32_t> joined_detectors(const Graph& graph) {
  std::vector<bool> is_joined(graph.detectors());
  for (const GraphEdge& edge : graph.edges) {
    if (edge.high != kNoDetector) is_joined[edge.low] = is_joined[edge.high] = true;
  }
  std::vector<uint32_t> joined;
  for (uint32_t detector = 0; detector < graph.detectors(); detector++) {
    if (is_joined[detector]) joined.push_back(detector);
  }
  return joined;
}

/// No edge crosses between the heralds that come before the first checks, so each would get a layer. A run
/// that is too long to unroll keeps those.
bool starts_with_heralds(const FlatDem& dem, std::span<const uint32_t> joined) {
  constexpr uint64_t kFew = 16;
  if (joined.empty()) return false;
  const bool has_loop = dem.loop && dem.loop->steady_end <= joined[0];
  const uint64_t run =
      saturating_sum(joined[0], has_loop ? saturating_product(dem.loop->omitted_passes, dem.loop->shift) : 0);
  return run > kFew && run <= kMaxUnrolledRounds;
}

/// `cuts_by_edges` for the `joined` detectors alone. Each other goes with the next of them, or else the last.
std::vector<uint32_t> cuts_among(const Graph& graph, std::span<const uint32_t> joined) {
  Graph among{.first_edge = {0}};
  for (uint32_t low = 0; low < joined.size(); low++) {
    for (GraphEdge edge : graph.edges_from(joined[low], joined[low] + 1)) {
      if (edge.high == kNoDetector) continue;
      edge.low = low;
      edge.high = std::ranges::lower_bound(joined, edge.high) - joined.begin();
      among.edges.push_back(edge);
    }
    among.first_edge.push_back(among.edges.size());
  }
  std::vector<uint32_t> cuts = cuts_by_edges(among, reach_of_cuts(among));
  for (uint32_t& cut : std::span(cuts).subspan(1)) cut = joined[cut - 1] + 1;
  cuts.back() = graph.detectors();
  return cuts;
}

}  // namespace

Layers find_layers(const FlatDem& dem, const Graph& graph, Edition edition) {
  const std::vector<uint32_t> reach = reach_of_cuts(graph);
  Layers layers = layers_by_time(dem, graph, reach, edition);
  layers.differs_from_former =
      dem.loop && layers.time_axis != layers_by_time(dem, graph, reach, Edition::kFormer).time_axis;
  if (layers.starts.empty()) {
    layers.starts = cuts_by_edges(graph, reach);
    const std::vector<uint32_t> joined = joined_detectors(graph);
    layers.passes_over_heralds = edition == Edition::kCurrent && starts_with_heralds(dem, joined);
    if (layers.passes_over_heralds) layers.starts = cuts_among(graph, joined);
  }
  // The last layer comes from the data readout, which belongs to the round before.
  if (layers.rounds() > 1) layers.starts.erase(layers.starts.end() - 2);

  if (layers.rounds() > kMaxUnrolledRounds) {
    throw Error("the model has {} rounds that don't repeat in one loop, past the limit of {}",
                layers.rounds(), kMaxUnrolledRounds);
  }
  for (uint32_t round = 0; round < layers.rounds(); round++) {
    const uint32_t detectors = layers.starts[round + 1] - layers.starts[round];
    if (detectors > kMaxRoundDetectors) {
      throw Error("round {} has {} detectors, past the limit of {}", round, detectors, kMaxRoundDetectors);
    }
  }
  return layers;
}

}  // namespace seamgrid
