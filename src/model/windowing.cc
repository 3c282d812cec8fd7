#include "model/windowing.h"

#include <algorithm>
#include <set>

#include "base/error.h"
#include "model/limits.h"
#include "model/round_graph.h"

namespace seamgrid {
namespace {

/// The most edges that lie between a detector and the boundary, within its round.
struct Depth {
  uint32_t of_any = 0;       ///< RoundGraph::kUnreached if some detector has no path.
  uint32_t of_observed = 0;  ///< In components with an edge that flips an observable.
};

/// Hops from the `from` ends of some of a round's edges, which count as 1.
template <class Chosen>
std::vector<uint32_t> hops_from(const RoundKind& kind, const RoundGraph& graph, const Chosen& is_chosen) {
  std::vector<uint32_t> hops(kind.detectors, RoundGraph::kUnreached);
  std::vector<DetectorIndex> sources;
  for (const Edge& edge : kind.edges) {
    if (edge.far == Far::kNextRound || edge.weight == 0 || !is_chosen(edge)) continue;
    hops[edge.from] = 1;
    sources.push_back(edge.from);
  }
  graph.spread(std::move(sources), hops);
  return hops;
}

/// The kinds of all rounds but the first two and the last, at any length.
std::set<uint32_t> junction_kinds(const Model& model) {
  const Folding& folding = model.folding();
  std::set<uint32_t> kinds;
  for (uint32_t slot = 0; slot < folding.slots(); slot++) {
    const bool repeats = slot >= folding.head && slot < folding.head + folding.period;
    const bool is_late_enough = slot >= 2 || (folding.period != 0 && slot >= folding.head);
    if (repeats || (is_late_enough && slot + 1 < folding.slots())) kinds.insert(model.slot_kinds()[slot]);
  }
  return kinds;
}

Depth junction_depth(const Model& model) {
  Depth depth;
  for (const uint32_t index : junction_kinds(model)) {
    const RoundKind& kind = model.kinds()[index];
    const RoundGraph graph(kind.detectors, kind.edges);
    const auto to_boundary =
        hops_from(kind, graph, [](const Edge& edge) { return edge.far == Far::kBoundary; });
    const auto to_observable = hops_from(kind, graph, [](const Edge& edge) { return edge.observables != 0; });
    for (DetectorIndex detector = 0; detector < kind.detectors; detector++) {
      depth.of_any = std::max(depth.of_any, to_boundary[detector]);
      if (to_observable[detector] == RoundGraph::kUnreached) continue;
      depth.of_observed = std::max(depth.of_observed, to_boundary[detector]);
    }
  }
  return depth;
}

bool is_within_limit(const Windowing& windowing) {
  return windowing.core + 2 * uint64_t{windowing.buffer} <= kMaxWindowRounds;
}

}  // namespace

Windowing default_windowing(const Model& model) {
  const Depth depths = junction_depth(model);
  if (depths.of_any == 0 || depths.of_any == RoundGraph::kUnreached) return {};
  const uint32_t depth = depths.of_observed != 0 ? depths.of_observed : depths.of_any;
  const uint32_t distance = 2 * depth + 1;
  const Windowing windowing{.core = 4 * distance, .buffer = depth + 1};
  return is_within_limit(windowing) ? windowing : Windowing{};
}

void check_windowing(const Model& model) {
  const Windowing& windowing = model.windowing();
  if (windowing == Windowing{}) return;
  if (windowing.core < 2 || windowing.buffer < 1 || !is_within_limit(windowing)) {
    throw Error(
        "a core of {} rounds with a buffer of {} is no window: the core needs at least 2, the buffer 1, and "
        "the core with both buffers at most {}. Set both to 0 to decode shots whole",
        windowing.core, windowing.buffer, kMaxWindowRounds);
  }
  if (junction_depth(model).of_any == RoundGraph::kUnreached) {
    throw Error(
        "this model can't be windowed, since a detector has no path to the boundary within its round. Set "
        "the "
        "core and the buffer to 0 to decode shots whole");
  }
}

}  // namespace seamgrid
