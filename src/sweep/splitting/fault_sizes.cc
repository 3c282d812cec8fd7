#include "sweep/splitting/fault_sizes.h"

#include <algorithm>
#include <bit>
#include <map>
#include <optional>

namespace seamgrid::splitting {
namespace {

/// The decoder's graph of a whole shot.
class Graph {
 public:
  explicit Graph(const FaultSpace& space);

  /// Nothing if these detectors of the shot are a burst.
  std::optional<FaultSize> size_of(std::span<const uint32_t> targets, uint32_t first);

 private:
  struct Arc {
    uint32_t to;
    Weight weight;
  };
  std::optional<FaultSize> size_of_edge(uint32_t one, uint32_t other) const;
  /// Sorted: all within two edges that weigh less than this.
  std::vector<uint32_t> near(uint32_t start, Weight weight) const;

  const uint32_t boundary_;
  std::vector<std::vector<Arc>> arcs_;  ///< None leaves the boundary.
  std::vector<Part> parts_;
  Weight median_ = 0;
  std::map<std::pair<uint32_t, uint32_t>, std::optional<FaultSize>> known_;
};

Graph::Graph(const FaultSpace& space) : boundary_(space.first_detector.back()), arcs_(boundary_ + 1) {
  std::vector<Weight> weights;
  for (uint32_t round = 0; round < space.rounds(); ++round) {
    const RoundKind& kind = space.device.model.kind(round, space.rounds());
    for (uint32_t i = 0; i < kind.detectors; ++i) parts_.push_back(kind.part_of(i));
    for (const Edge& edge : kind.edges) {
      const auto [from, to] = space.ends_of(edge, round);
      const Weight weight = weights.emplace_back(edge.weight == 0 ? kMaxWeight + 1 : edge.weight);
      arcs_[from].push_back({to, weight});
      if (to != boundary_) arcs_[to].push_back({from, weight});
    }
  }
  std::ranges::sort(weights);
  if (!weights.empty()) median_ = weights[(weights.size() - 1) / 2];
}

std::optional<FaultSize> Graph::size_of(std::span<const uint32_t> targets, uint32_t first) {
  std::array<std::vector<uint32_t>, kPartCount> by_part;
  for (const uint32_t target : targets) {
    std::vector<uint32_t>& flipped = by_part[index_of(parts_[first + target])];
    if (std::erase(flipped, first + target) == 0) flipped.push_back(first + target);
  }
  FaultSize size = FaultSize::kEdge;
  for (const std::vector<uint32_t>& ends : by_part) {
    if (ends.empty()) continue;
    if (ends.size() > 2) return std::nullopt;
    const uint32_t other = ends.size() == 2 ? ends[1] : boundary_;
    const auto [place, is_new] = known_.try_emplace({ends[0], other});
    std::optional<FaultSize>& of_edge = place->second;
    if (is_new) of_edge = size_of_edge(ends[0], other);
    if (!of_edge) return std::nullopt;
    size = std::min(size, *of_edge);
  }
  return size;
}

std::optional<FaultSize> Graph::size_of_edge(uint32_t one, uint32_t other) const {
  const auto arc = std::ranges::find(arcs_[one], other, &Arc::to);
  if (arc == arcs_[one].end()) return std::nullopt;
  if (arc->weight <= median_) return FaultSize::kEdge;
  const std::vector<uint32_t> around = near(one, arc->weight);
  const bool is_bridged = std::ranges::any_of(near(other, arc->weight), [&](uint32_t detector) {
    return std::ranges::binary_search(around, detector);
  });
  return is_bridged ? FaultSize::kEdge : FaultSize::kShortcut;
}

std::vector<uint32_t> Graph::near(uint32_t start, Weight weight) const {
  std::vector<uint32_t> found = {start};
  for (size_t next = 0, hops = 0; hops < 2; ++hops) {
    for (const size_t end = found.size(); next < end; ++next) {
      for (const Arc& arc : arcs_[found[next]]) {
        if (arc.weight < weight) found.push_back(arc.to);
      }
    }
  }
  std::ranges::sort(found);
  return found;
}

}  // namespace

FaultSize size_of_burst(int64_t edges) {
  return FaultSize(static_cast<int>(FaultSize::kEdge) +
                   std::bit_width(std::max<uint64_t>(std::abs(edges), 2) - 1));
}

FaultSizes fault_sizes(const FaultSpace& space, Judge& judge) {
  Graph graph(space);
  const int64_t usual_edges = std::ssize(judge.correction({}));
  FaultSizes sizes(space.tables.size());
  for (uint32_t round = 0; round < space.rounds(); ++round) {
    std::vector<FaultSize>& of_table = sizes[space.table_of[round]];
    if (!of_table.empty()) continue;
    const Mechanisms& table = space.of_round(round);
    std::vector<Faults> shots(table.all.size());
    for (uint32_t i = 0; i < shots.size(); ++i) shots[i] = {{round, i}};
    const std::span fails = judge.failures(shots);
    for (uint32_t i = 0; i < shots.size(); ++i) {
      const std::optional<FaultSize> size =
          fails[i] ? FaultSize::kFatal
                   : graph.size_of(table.targets_of(table.all[i]), space.first_detector[round]);
      of_table.push_back(size ? *size : size_of_burst(std::ssize(judge.correction(shots[i])) - usual_edges));
    }
  }
  return sizes;
}

}  // namespace seamgrid::splitting
