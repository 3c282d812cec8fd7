#include "grid/lock_step/clusters.h"

#include <tuple>
#include <utility>

namespace seamgrid {
namespace {

struct LabelItem {
  static constexpr uint32_t kChanged = 1;
  static constexpr uint32_t kOdd = 2;
  uint64_t edge;
  Label label;
  uint32_t hops;
  uint32_t for_root;
};

struct ActivityItem {
  uint64_t edge;
  uint64_t active;
};

}  // namespace

void Clusters::add_node() {
  const Region::Node& node = region_.nodes.back();
  const bool odd = node.defect && node.owner == region_.box;
  sets_.add();
  groups_.push_back({.label = label_of(node.vertex), .odd = odd, .active = odd});
}

void Clusters::add_edge() {
  const FilledEdge& edge = region_.edges.back();
  const NodeIndex near = sets_.root(edge.near);
  pending_.push_back(near);
  if (region_.is_cut(edge)) {
    links_[edge.turn.edge] = region_.edges.size() - 1;
    groups_[near].links.push_back(region_.edges.size() - 1);
    groups_[near].untold.push_back(region_.edges.size() - 1);
    groups_[near].changed = true;
    return;
  }
  const NodeIndex far = sets_.root(edge.far);
  if (near == far) return;
  Group leader = std::move(groups_[near]);
  Group other = std::move(groups_[far]);
  if (std::tie(other.label, other.hops) < std::tie(leader.label, leader.hops)) std::swap(leader, other);
  leader.odd ^= other.odd;
  leader.changed = true;
  const std::vector<uint32_t>& untold = other.label == leader.label ? other.untold : other.links;
  leader.untold.insert(leader.untold.end(), untold.begin(), untold.end());
  if (leader.links.size() < other.links.size()) std::swap(leader.links, other.links);
  leader.links.insert(leader.links.end(), other.links.begin(), other.links.end());
  groups_[sets_.join(near, far)] = std::move(leader);
}

void Clusters::receive_labels(MessageReader message) {
  while (!message.at_end()) {
    const auto item = message.get<LabelItem>();
    const uint32_t link = links_.at(item.edge);
    Group& group = group_at(region_.edges[link].near);
    if (item.label < group.label) {
      group.label = item.label;
      group.hops = item.hops + 1;
      group.towards_root = link;
      group.untold = group.links;
      group.changed = true;
    }
    group.changed |= (item.for_root & LabelItem::kChanged) != 0;
    group.odd ^= (item.for_root & LabelItem::kOdd) != 0;
    pending_.push_back(region_.edges[link].near);
  }
}

void Clusters::send_labels(Mail& mail) {
  for (const NodeIndex node : std::exchange(pending_, {})) {
    Group& group = group_at(node);
    const auto send = [&](uint32_t link, uint32_t for_root) {
      const FilledEdge& edge = region_.edges[link];
      put(mail[region_.far_owner(edge)], LabelItem{edge.turn.edge, group.label, group.hops, for_root});
    };
    for (const uint32_t link : std::exchange(group.untold, {})) {
      if (link != group.towards_root) send(link, 0);
    }
    // The boundary's label already says that a cluster is not active.
    if (!std::exchange(group.changed, false) || group.label == 0) continue;
    if (group.towards_root == kNoLink) {
      changed_roots_.push_back(node);
    } else {
      send(group.towards_root, LabelItem::kChanged | (std::exchange(group.odd, false) ? LabelItem::kOdd : 0));
    }
  }
}

void Clusters::tell(NodeIndex node, bool active) {
  Group& group = group_at(node);
  if (std::exchange(group.told_in, tick_) == tick_) return;
  group.active = active;
  pending_.push_back(node);
}

void Clusters::start_activity() {
  tick_++;
  for (const NodeIndex node : std::exchange(changed_roots_, {})) {
    const Group& group = group_at(node);
    if (group.towards_root == kNoLink && group.label != 0) tell(node, group.odd);
  }
}

void Clusters::receive_activity(MessageReader message) {
  while (!message.at_end()) {
    const auto item = message.get<ActivityItem>();
    tell(region_.edges[links_.at(item.edge)].near, item.active != 0);
  }
}

void Clusters::send_activity(Mail& mail) {
  for (const NodeIndex node : std::exchange(pending_, {})) {
    const Group& group = group_at(node);
    for (const uint32_t link : group.links) {
      const FilledEdge& edge = region_.edges[link];
      if (link != group.towards_root)
        put(mail[region_.far_owner(edge)], ActivityItem{edge.turn.edge, group.active});
    }
  }
}

}  // namespace seamgrid
