#include "decode/ratios/gaps.h"

#include <algorithm>
#include <queue>
#include <utility>

#include "model/portable_math.h"

namespace seamgrid::ratios {
namespace {

/// No unit would fit every slack into a `Gap`, so it is a logarithm.
Gap gap_of(Length slack) {
  constexpr double kStepsInADoubling = 512;
  static_assert(kStepsInADoubling * 126 < kHighestGap);
  if (slack == kNever) return kInfiniteGap;
  const double doublings = logarithm(1 + static_cast<double>(slack) / kUnitLength) / std::numbers::ln2;
  return static_cast<Gap>(std::lround(kStepsInADoubling * doublings));
}

}  // namespace

GapSearch::GapSearch(const Model& model)
    : model_(model), ways_(model.kinds()[0].detectors + 1), distances_(2 * ways_.size(), kNever) {
  const RoundKind& kind = model.kinds()[0];
  const auto add = [&](EdgeIndex edge, uint32_t observables, uint32_t stored) {
    const DetectorIndex from = kind.edges[edge].from;
    const Way way{arc_of(kind, edge, stored), observables};
    ways_[from].push_back(way);
    ways_[std::min(way.to, detectors())].emplace_back(way).to = from;
  };
  for (EdgeIndex edge = 0; edge < kind.edges.size(); edge++) {
    if (kind.absent_weights[edge] != 0) add(edge, kind.edges[edge].observables, kind.absent_weights[edge]);
  }
  for (const Rival& rival : kind.rivals) add(rival.edge, rival.observables, rival.weight);
  for (uint32_t observable = 0; observable < model.observable_count(); observable++) add_starts(observable);
}

bool GapSearch::flips(const Way& arc, uint32_t observable) const {
  const uint32_t set = arc.observables;
  return set != 0 && (model_.observables(set)[observable / 64] >> observable % 64 & 1) != 0;
}

// A spanning forest puts each detector on a side of the observable. A cycle that avoids the boundary flips it
// only if one of its edges disagrees with those sides.
void GapSearch::add_starts(uint32_t observable) {
  std::vector<DetectorIndex>& starts = starts_.emplace_back(1, kBoundary);
  std::vector<std::optional<bool>> sides(detectors());
  std::vector<DetectorIndex> tree;
  for (DetectorIndex root = 0; root < detectors(); root++) {
    if (sides[root]) continue;
    sides[root] = false;
    tree.assign(1, root);
    for (size_t next = 0; next < tree.size(); next++) {
      const DetectorIndex at = tree[next];
      for (const Way& arc : ways_[at]) {
        if (arc.to == kBoundary) continue;
        const bool side = sides[at] != flips(arc, observable);
        if (!sides[arc.to]) {
          sides[arc.to] = side;
          tree.push_back(arc.to);
        }
        if (sides[arc.to] != side && at < arc.to && starts.back() != at) starts.push_back(at);
      }
    }
  }
}

Length GapSearch::search(const Clusters& clusters, DetectorIndex start, uint32_t observable, Length bound) {
  const uint32_t boundary = detectors();
  const auto reach = [&](uint32_t vertex) { return vertex >= boundary ? 0 : clusters.reach(vertex); };
  using Entry = std::pair<Length, uint32_t>;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue;
  const auto offer = [&](uint32_t state, Length distance) {
    if (distance >= std::min(distances_[state], bound)) return;
    if (std::exchange(distances_[state], distance) == kNever) reached_.push_back(state);
    if (distances_[state ^ 1] != kNever) bound = std::min(bound, distance + distances_[state ^ 1]);
    queue.emplace(distance, state);
  };
  offer(2 * std::min(start, boundary), 0);
  // It goes both ways round a cycle, so half as far.
  while (!queue.empty() && 2 * queue.top().first < bound) {
    const auto [distance, state] = queue.top();
    queue.pop();
    if (distance != distances_[state]) continue;
    const uint32_t at = state / 2;
    const Length own_reach = reach(at);
    for (const Way& arc : ways_[at]) {
      offer(2 * std::min(arc.to, boundary) + (state % 2 ^ (flips(arc, observable) ? 1 : 0)),
            distance + std::max<Length>(arc.length() - own_reach - reach(arc.to), 0));
    }
  }
  for (const uint32_t state : reached_) distances_[state] = kNever;
  reached_.clear();
  return bound;
}

void GapSearch::find(const Clusters& clusters, std::span<Gap> gaps) {
  for (uint32_t observable = 0; observable < gaps.size(); observable++) {
    Length least = kNever;
    for (const DetectorIndex start : starts_[observable]) least = search(clusters, start, observable, least);
    gaps[observable] = gap_of(least);
  }
}

}  // namespace seamgrid::ratios
