#pragma once

#include <unordered_map>
#include <vector>

#include "base/disjoint_sets.h"
#include "grid/lock_step/region.h"
#include "grid/stage.h"

namespace seamgrid {

/// The growing clusters, as one unit sees them. Each cluster's connected part of the box is contracted to one
/// *group*, and filled cut edges *link* groups of different units, so news hops from unit to unit.
///
/// After a tick's edges have filled, two phases bring the groups up to date. In the first, the lowest label
/// floods each cluster, and parity flows back to the group that it came from, the *root*. In the second, the
/// roots of the clusters that changed tell them whether they are active.
class Clusters {
 public:
  explicit Clusters(const Region& region) : region_(region), sets_(1), groups_(1) {}

  /// Makes a group of the region's last node.
  void add_node();
  /// Takes in the region's last edge.
  void add_edge();
  bool active(NodeIndex node) { return group_at(node).active && group_at(node).label != 0; }

  void receive_labels(MessageReader message);
  void send_labels(Mail& mail);
  void start_activity();
  void receive_activity(MessageReader message);
  void send_activity(Mail& mail);

 private:
  static constexpr uint32_t kNoLink = UINT32_MAX;
  struct Group {
    Label label = 0;
    uint32_t hops = 0;                ///< To the root. With the label, it falls along `towards_root`.
    uint32_t towards_root = kNoLink;  ///< An edge of the region.
    std::vector<uint32_t> links;
    std::vector<uint32_t> untold;  ///< The links that have yet to hear its label.
    bool odd = false;              ///< Parity that waits to go to the root, or at the root the cluster's.
    bool changed = false;          ///< News, which goes the same way, that the cluster merged in this tick.
    bool active = false;
    uint32_t told_in = 0;  ///< The last tick in which it heard whether it is active.
  };
  Group& group_at(NodeIndex node) { return groups_[sets_.root(node)]; }
  void tell(NodeIndex node, bool active);

  const Region& region_;
  DisjointSets sets_;
  std::vector<Group> groups_;                     ///< By the root node of each set.
  std::unordered_map<uint64_t, uint32_t> links_;  ///< By `key_of` their edges.
  std::vector<NodeIndex> pending_;                ///< Their groups may have something to send.
  std::vector<NodeIndex> changed_roots_;
  uint32_t tick_ = 1;
};

}  // namespace seamgrid
