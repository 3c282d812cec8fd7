#include "grid/lock_step/growing.h"

#include <utility>

namespace seamgrid {
namespace {

constexpr Flags kActive = 1;
constexpr Flags kEdgesWereLeft = 2;

struct ReachItem {
  SlabVertex vertex;
  uint16_t reach;
  uint16_t defect;
};

}  // namespace

Growing::Growing(const PassInput& input, Region& region, PassResult& result)
    : box_(input.box),
      region_(region),
      result_(result),
      weights_(box_.graph()),
      nodes_(box_.graph().slab().rounds()),
      progress_(1),
      clusters_(region) {
  region = {.box = box_.index(), .nodes = {{Arc::kBoundary, box_.index()}}};
  for (const LoweredEdge& edge : input.lowered) weights_.lower(edge.edge, edge.weight);
  for (uint32_t round = 0; round < input.defects.rounds(); round++) {
    for (const DetectorIndex detector : input.defects[round]) {
      const SlabVertex vertex{box_.known_rounds().begin + round, detector};
      if (box_.owns(vertex)) add_node({vertex, box_.index(), true});
    }
  }
  result.defects_grown += region.nodes.size() - 1;
}

NodeIndex Growing::add_node(const Region::Node& node) {
  const NodeIndex index = region_.nodes.size();
  region_.nodes.push_back(node);
  nodes_.set(node.vertex, index);
  progress_.push_back({.reached_in = node.defect ? 0 : tick_});
  clusters_.add_node();
  return index;
}

void Growing::receive(BoxIndex from, MessageReader message) {
  if (phase_ == Phase::kLabels) return clusters_.receive_labels(message);
  if (phase_ == Phase::kActivity) return clusters_.receive_activity(message);
  while (!message.at_end()) {
    const auto item = message.get<ReachItem>();
    NodeIndex node = nodes_[item.vertex];
    if (node == 0) node = add_node({item.vertex, from, item.defect != 0});
    progress_[node].reach = item.reach;
    progress_[node].grew_in = tick_;
    grown_.push_back(node);
  }
}

bool Growing::work(Kernel& /*kernel*/, Mail& mail) {
  if (phase_ == Phase::kLabels) clusters_.send_labels(mail);
  if (phase_ == Phase::kActivity) clusters_.send_activity(mail);
  if (phase_ == Phase::kReaches && !std::exchange(has_grown_, true)) grow(mail);
  return false;
}

void Growing::grow(Mail& mail) {
  for (NodeIndex node = 1; node < region_.nodes.size(); node++) {
    if (!is_own(node) || !clusters_.active(node)) continue;
    any_active_ = true;
    if (progress_[node].reach == kMaxWeight) continue;
    progress_[node].reach++;
    progress_[node].grew_in = tick_;
    grown_.push_back(node);
    const SlabVertex vertex = region_.nodes[node].vertex;
    if (box_.meets(vertex) == box_.self()) continue;
    BoxMask listeners = 0;
    box_.graph().for_each_arc(vertex, [&](const Arc& arc) {
      if (box_.graph().is_boundary(arc.far) || box_.owns(arc.far)) return;
      if (reach_before(node) + reach_before(nodes_[arc.far]) >= weights_.weight(vertex, arc)) return;
      listeners |= box_.mask_of(box_.owner(arc.far));
    });
    const ReachItem item{vertex, uint16_t(progress_[node].reach), region_.nodes[node].defect};
    box_.for_each_box(listeners, [&](BoxIndex to) { put(mail[to], item); });
  }
}

void Growing::fill_edges() {
  edges_were_left_ = false;
  for (const NodeIndex node : std::exchange(grown_, {})) {
    const SlabVertex vertex = region_.nodes[node].vertex;
    box_.graph().for_each_arc(vertex, [&](const Arc& arc) {
      if (!is_own(node) && (box_.graph().is_boundary(arc.far) || !box_.owns(arc.far))) return;
      const NodeIndex far = nodes_[arc.far];  // One that is unknown has the boundary's reach of 0.
      if (progress_[far].grew_in == tick_ && far < node) return;  // It takes the edge.
      const Weight weight = weights_.weight(vertex, arc);
      if (reach_before(node) + reach_before(far) >= weight) return;
      edges_were_left_ = true;
      if (progress_[node].reach + progress_[far].reach >= weight) fill(node, arc, weight);
    });
  }
}

void Growing::fill(NodeIndex grown, const Arc& arc, Weight weight) {
  NodeIndex other = nodes_[arc.far];
  if (other == 0 && !box_.graph().is_boundary(arc.far)) other = add_node({arc.far, box_.owner(arc.far)});
  const bool between_defects = region_.nodes[grown].defect && region_.nodes[other].defect;
  const Turn turn{tick_, between_defects ? weight : kMaxWeight + 1U, key_of(arc.edge)};
  region_.edges.push_back(is_own(grown) ? FilledEdge{arc.edge, turn, grown, other}
                                        : FilledEdge{arc.edge, turn, other, grown});
  clusters_.add_edge();

  if (progress_[other].reached_in != tick_ || !is_own(other)) return;
  uint32_t& entry = progress_[other].entry;
  if (entry != kNoEdge) {
    FilledEdge& rival = region_.edges[entry];
    if (region_.nodes[rival.near ^ rival.far ^ other].vertex > region_.nodes[grown].vertex) return;
    rival.in_forest = false;
  }
  entry = region_.edges.size() - 1;
  region_.edges.back().in_forest = true;
}

Flags Growing::flags() {
  if (phase_ == Phase::kReaches) return any_active_ ? kActive : 0;
  return edges_were_left_ ? kEdgesWereLeft : 0;
}

bool Growing::next_phase(Flags flags) {
  switch (phase_) {
    case Phase::kReaches:
      fill_edges();
      phase_ = Phase::kLabels;
      return (flags & kActive) != 0;
    case Phase::kLabels:
      result_.failed = (flags & kEdgesWereLeft) == 0;
      clusters_.start_activity();
      phase_ = Phase::kActivity;
      return !result_.failed;
    case Phase::kActivity:
      tick_++;
      has_grown_ = any_active_ = false;
      phase_ = Phase::kReaches;
  }
  return true;
}

}  // namespace seamgrid
