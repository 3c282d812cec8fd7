#pragma once

#include "grid/lock_step/clusters.h"
#include "grid/lowered_weights.h"

namespace seamgrid {

/// Grows the clusters, in three phases a tick: neighbours learn the reaches along their cuts, and then
/// `Clusters` takes its two. It leaves the filled edges in the region, with `in_forest` set on those by which
/// the box's vertices were reached.
class Growing final : public Stage {
 public:
  Growing(const PassInput& input, Region& region, PassResult& result);

  void receive(BoxIndex from, MessageReader message) override;
  bool work(Kernel& kernel, Mail& mail) override;
  Flags flags() override;
  bool next_phase(Flags flags) override;

 private:
  enum class Phase : uint8_t { kReaches, kLabels, kActivity };
  static constexpr uint32_t kNoEdge = UINT32_MAX;
  struct Progress {
    uint32_t reach = 0;    ///< For a neighbour's vertex, up to date until its edges into the box are full.
    uint32_t grew_in = 0;  ///< A tick.
    uint32_t reached_in = 0;
    uint32_t entry = kNoEdge;  ///< The edge of the region by which it was reached.
  };
  NodeIndex add_node(const Region::Node& node);
  bool is_own(NodeIndex node) const { return region_.nodes[node].owner == box_.index(); }
  uint32_t reach_before(NodeIndex node) const {
    return progress_[node].reach - (progress_[node].grew_in == tick_);
  }
  void grow(Mail& mail);
  void fill_edges();
  void fill(NodeIndex grown, const Arc& arc, Weight weight);

  const Box& box_;
  Region& region_;
  PassResult& result_;
  LoweredWeights weights_;
  VertexMap nodes_;
  std::vector<Progress> progress_;  ///< By node.
  Clusters clusters_;
  std::vector<NodeIndex> grown_;  ///< In this tick.
  Phase phase_ = Phase::kReaches;
  uint32_t tick_ = 1;
  bool has_grown_ = false;        ///< In this tick.
  bool any_active_ = false;       ///< In this tick.
  bool edges_were_left_ = false;  ///< Whether the vertices that grew in this tick had any to fill.
};

}  // namespace seamgrid
