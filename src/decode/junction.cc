#include "decode/junction.h"

#include <algorithm>
#include <bit>

#include "base/error.h"
#include "decode/junction/tables.h"

namespace seamgrid {
namespace junction {
namespace {

/// Matches defects of one round, and walks between them.
class Matcher {
 public:
  Matcher(const Vertex* vertices, const Step* steps, std::vector<EdgeIndex>& toggles)
      : vertices_(vertices), steps_(steps), toggles_(toggles) {}

  /// `group` is sorted, and lies in one component.
  void match(std::span<VertexIndex> group) {
    if (group.size() > kMostMatchedExactly) group = group.first(match_greedily(group));
    match_exactly(group);
  }

 private:
  uint32_t gap(VertexIndex u, VertexIndex v) const {
    uint32_t most = 0;
    for (size_t i = 0; i < kJunctionLandmarks; i++) {
      const auto difference =
          static_cast<int32_t>(vertices_[u].from_landmarks[i] - vertices_[v].from_landmarks[i]);
      most = std::max<uint32_t>(most, std::abs(difference));
    }
    return most;
  }

  /// Leaves the unmatched at the start of `group`, and returns how many they are.
  size_t match_greedily(std::span<VertexIndex> group) {
    std::vector<std::array<uint32_t, 3>>
        options;  // A cost and two places, which are equal for a lone defect.
    for (uint32_t i = 0; i < group.size(); i++) {
      options.push_back({2 * vertices_[group[i]].depth, i, i});
      for (uint32_t j = i + 1; j < group.size(); j++) options.push_back({gap(group[i], group[j]), i, j});
    }
    std::ranges::sort(options);
    size_t left = group.size();
    for (const auto& [cost, i, j] : options) {
      if (left <= kMostMatchedExactly) break;
      if (group[i] == kNone || group[j] == kNone) continue;
      connect(group[i], group[j]);
      group[i] = group[j] = kNone;
      left -= i == j ? 1 : 2;
    }
    return std::remove(group.begin(), group.end(), kNone) - group.begin();
  }

  /// By dynamic programming over the sets of unmatched defects.
  void match_exactly(std::span<const VertexIndex> group) {
    std::array<std::array<uint32_t, kMostMatchedExactly>, kMostMatchedExactly> costs;
    for (size_t i = 0; i < group.size(); i++) {
      costs[i][i] = vertices_[group[i]].depth;
      for (size_t j = i + 1; j < group.size(); j++) costs[i][j] = gap(group[i], group[j]);
    }
    std::array<uint64_t, 1U << kMostMatchedExactly> least;
    std::array<uint8_t, 1U << kMostMatchedExactly> mate_of_first;
    least[0] = 0;
    const uint32_t all = (1U << group.size()) - 1;
    for (uint32_t set = 1; set <= all; set++) {
      const uint32_t first = std::countr_zero(set);
      least[set] = UINT64_MAX;
      for (uint32_t mates = set; mates != 0; mates &= mates - 1) {
        const uint32_t mate = std::countr_zero(mates);
        const uint64_t cost = costs[first][mate] + least[set & (set - 1) & ~(1U << mate)];
        if (cost >= least[set]) continue;
        least[set] = cost;
        mate_of_first[set] = mate;
      }
    }
    for (uint32_t set = all; set != 0; set &= (set - 1) & ~(1U << mate_of_first[set]))
      connect(group[std::countr_zero(set)], group[mate_of_first[set]]);
  }

  /// Joins `u` to a later vertex, or to the boundary if `v` is itself.
  void connect(VertexIndex u, VertexIndex v) {
    if (u == v) return follow(u, &Vertex::to_boundary);
    u = walk(u, v);
    v = walk(v, u);
    if (u == v) return;
    follow(u, &Vertex::to_landmark);
    follow(v, &Vertex::to_landmark);
  }

  void follow(VertexIndex v, Step Vertex::*way) {
    for (; v != kNone && (vertices_[v].*way).edge != kNone; v = (vertices_[v].*way).to)
      toggles_.push_back((vertices_[v].*way).edge);
  }

  /// Returns where it stopped.
  VertexIndex walk(VertexIndex at, VertexIndex goal) {
    while (at != goal) {
      Step best;
      uint32_t least = gap(at, goal);
      for (const Step step :
           std::span(steps_ + vertices_[at].first_step, steps_ + vertices_[at + 1].first_step)) {
        const uint32_t left = gap(step.to, goal);
        if (left >= least && step.to != goal) continue;
        best = step;
        least = left;
        if (step.to == goal) break;
      }
      if (best.edge == kNone) break;
      toggles_.push_back(best.edge);
      at = best.to;
    }
    return at;
  }

  const Vertex* vertices_;
  const Step* steps_;
  std::vector<EdgeIndex>& toggles_;
};

}  // namespace
}  // namespace junction

void close_junction(const Model& model, ByteView tables, Round shot_length, Round round,
                    std::span<const DetectorIndex> defects, std::vector<EdgeIndex>& toggles) {
  using junction::Vertex;
  if (defects.empty()) return;
  const RoundKind& kind = model.kind(round, shot_length);
  const auto* words = reinterpret_cast<const uint32_t*>(tables.data());
  const auto* vertices = reinterpret_cast<const Vertex*>(words + words[model.kind_index(round, shot_length)]);
  junction::Matcher matcher(vertices, reinterpret_cast<const junction::Step*>(vertices + kind.detectors + 1),
                            toggles);

  std::vector<VertexIndex> left;
  left.reserve(defects.size());
  for (const DetectorIndex defect : defects) left.push_back(kind.vertex_of[defect]);
  std::ranges::sort(left, {}, [&](VertexIndex v) { return std::pair(vertices[v].component, v); });
  for (size_t begin = 0, end = 0; begin < left.size(); begin = end) {
    const Vertex& first = vertices[left[begin]];
    SG_CHECK(first.depth != junction::kNone);  // `check_windowing` saw to that.
    const size_t most = std::min(left.size(), begin + kLargestJunctionGroup);
    while (end < most && vertices[left[end]].component == first.component) end++;
    matcher.match(std::span(left).subspan(begin, end - begin));
  }
}

}  // namespace seamgrid
