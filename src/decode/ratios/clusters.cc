#include "decode/ratios/clusters.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "decode/interruption.h"

namespace seamgrid::ratios {
namespace {

uint32_t rate_for(uint32_t defects, bool has_boundary) {
  return has_boundary || defects % 2 == 0 ? 0 : (kFastestRate + defects - 1) / defects;
}

}  // namespace

bool Clusters::decode(const Graph& graph, std::span<const DetectorIndex> defects,
                      std::vector<EdgeIndex>& edges) {
  for (const DetectorIndex detector : met_) vertices_[detector] = {};
  met_.clear();
  clusters_.clear();
  alarms_.clear();
  vertices_.resize(graph.detectors());
  graph_ = graph;
  tick_ = active_ = 0;
  for (const DetectorIndex defect : defects) {
    Cluster& cluster = clusters_[cluster_of(defect)];
    set_rate(cluster, rate_for(++cluster.defects, false));
    vertices_[defect].is_unexplained = cluster.defects % 2 != 0;
  }
  for (Cluster& cluster : clusters_) watch_rim(cluster);
  if (!grow()) return false;
  peel(edges);
  return true;
}

uint32_t Clusters::cluster_of(DetectorIndex detector) {
  uint32_t& cluster = vertices_[detector].cluster;
  if (cluster == kNone) {
    cluster = clusters_.size();
    clusters_.push_back({.first_member = detector, .first_on_rim = detector, .last_on_rim = detector});
    met_.push_back(detector);
  }
  return cluster;
}

Clusters::Next Clusters::next_at(DetectorIndex detector) const {
  const uint32_t own = vertices_[detector].cluster;
  const uint32_t own_rate = rate_of(detector);
  const Length own_base = base_of(detector);
  Next next;
  for (const Arc& arc : graph_->arcs(detector)) {
    const bool is_inner = arc.to != kBoundary;
    if (is_inner && vertices_[arc.to].cluster == own) continue;
    next.has_edge_out = true;
    const uint32_t closing = own_rate + (is_inner ? rate_of(arc.to) : 0);
    if (closing == 0) continue;
    const Length length = arc.length() - own_base - (is_inner ? base_of(arc.to) : 0);
    const Turn turn{std::max(tick_, (length + closing - 1) / closing), arc.edge};
    if (turn < next.turn) next = {turn, arc.to, true};
  }
  return next;
}

void Clusters::set_alarm(DetectorIndex detector, const Turn& turn) {
  if (turn >= vertices_[detector].alarm) return;
  vertices_[detector].alarm = turn;
  alarms_.push_back({turn, detector});
  std::ranges::push_heap(alarms_, std::greater());
}

void Clusters::watch_rim(Cluster& cluster) {
  // The last stays, so that the list is never empty.
  for (DetectorIndex* link = &cluster.first_on_rim; *link != kNone;) {
    const Next next = next_at(*link);
    set_alarm(*link, next.turn);
    DetectorIndex& following = vertices_[*link].next_on_rim;
    if (next.has_edge_out || following == kNone) {
      link = &following;
    } else {
      *link = following;
    }
  }
}

void Clusters::set_rate(Cluster& cluster, uint32_t rate) {
  cluster.base += (Length{cluster.rate} - rate) * tick_;
  active_ = active_ - (cluster.rate != 0 ? 1 : 0) + (rate != 0 ? 1 : 0);
  cluster.rate = rate;
}

void Clusters::merge(DetectorIndex from, DetectorIndex to, EdgeIndex edge) {
  for (const auto& [end, other] : {std::pair(from, to), std::pair(to, from)}) {
    if (end == kBoundary) continue;
    vertices_[end].degree++;
    vertices_[end].branches ^= edge;
    vertices_[end].neighbours ^= other;
  }
  uint32_t larger = cluster_of(from);
  if (to == kBoundary) {
    clusters_[larger].has_boundary = true;
    return set_rate(clusters_[larger], 0);
  }
  uint32_t smaller = cluster_of(to);
  if (clusters_[larger].size < clusters_[smaller].size) std::swap(larger, smaller);
  Cluster& kept = clusters_[larger];
  Cluster& lost = clusters_[smaller];
  kept.size += lost.size;
  kept.defects += lost.defects;
  kept.has_boundary |= lost.has_boundary;
  const uint32_t rate = rate_for(kept.defects, kept.has_boundary);
  const bool speeds_kept = rate > kept.rate;
  const bool speeds_lost = rate > lost.rate;
  set_rate(kept, rate);
  set_rate(lost, 0);
  for (DetectorIndex member = lost.first_member; member != kNone;) {
    Vertex& vertex = vertices_[member];
    vertex.cluster = larger;
    vertex.offset += lost.base - (kept.base + rate * tick_);
    member = std::exchange(vertex.next_member, std::exchange(kept.first_member, member));
  }
  if (speeds_kept) watch_rim(kept);
  if (speeds_lost) watch_rim(lost);
  vertices_[kept.last_on_rim].next_on_rim = lost.first_on_rim;
  kept.last_on_rim = lost.last_on_rim;
}

bool Clusters::grow() {
  constexpr uint32_t kAlarmsBetweenPauses = 1 << 12;
  for (uint32_t count = 1; active_ != 0; count++) {
    if (alarms_.empty()) return false;
    if (count % kAlarmsBetweenPauses == 0) allow_interruption(Pause::kInLongGrowth);
    std::ranges::pop_heap(alarms_, std::greater());
    const auto [turn, detector] = alarms_.back();
    alarms_.pop_back();
    if (turn != vertices_[detector].alarm) continue;
    SG_CHECK(turn.tick >= tick_);
    tick_ = turn.tick;
    vertices_[detector].alarm = {};
    Next next = next_at(detector);
    if (next.turn == turn) {
      merge(detector, next.to, turn.edge);
      next = next_at(detector);
    }
    set_alarm(detector, next.turn);
  }
  return true;
}

void Clusters::peel(std::vector<EdgeIndex>& edges) {
  for (DetectorIndex leaf : met_) {
    while (leaf != kBoundary && vertices_[leaf].degree == 1) {
      Vertex& own = vertices_[leaf];
      own.degree = 0;
      if (own.is_unexplained) edges.push_back(own.branches);
      if (own.neighbours != kBoundary) {
        Vertex& next = vertices_[own.neighbours];
        next.degree--;
        next.branches ^= own.branches;
        next.neighbours ^= leaf;
        next.is_unexplained ^= own.is_unexplained;
      }
      leaf = own.neighbours;
    }
  }
}

}  // namespace seamgrid::ratios
