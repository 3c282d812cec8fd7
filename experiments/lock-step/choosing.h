#pragma once

#include <unordered_map>

#include "base/disjoint_sets.h"
#include "grid/lock_step/region.h"
#include "grid/stage.h"

namespace seamgrid {

/// Chooses the rule's forest from the filled edges. Taking edges by their turns builds the minimum spanning
/// forest, and that can be found in any order: the earliest edge out of any fragment of it belongs to it.
///
/// Each unit first takes the edges that it can be sure of alone. Then, in pairs of phases, the fragments that
/// span units agree on their labels and on their earliest edges, and take those (Borůvka's algorithm).
class Choosing final : public Stage {
 public:
  explicit Choosing(Region& region);

  void receive(BoxIndex from, MessageReader message) override;
  bool work(Kernel& kernel, Mail& mail) override;
  Flags flags() override;
  bool next_phase(Flags flags) override;

 private:
  enum class Phase : uint8_t { kEntries, kLabels, kEarliest };
  /// What the two ends of a cut edge tell each other. Each field only moves one way within a phase.
  struct News {
    uint64_t edge;
    uint64_t in_forest = 0;
    Label label = UINT64_MAX;
    Turn earliest;
    bool operator==(const News&) const = default;
  };
  struct CutEdge {
    FilledEdge* edge;
    News told;
    Label far_label = UINT64_MAX;
    bool useless = false;  ///< It would close a cycle.
  };
  struct Fragment {
    Label label;
    Turn earliest;
  };
  Fragment& fragment(NodeIndex node) { return fragments_[sets_.root(node)]; }
  void take(FilledEdge& edge);
  void take_sure_edges();
  void find_earliest();
  void take_earliest();

  Region& region_;
  DisjointSets sets_;
  std::vector<Fragment> fragments_;  ///< By the root node of each set.
  std::vector<CutEdge> cut_edges_;
  std::unordered_map<uint64_t, uint32_t> cut_edge_at_;  ///< By `key_of`.
  std::vector<FilledEdge*> undecided_;                  ///< Edges inside the box.
  Phase phase_ = Phase::kEntries;
  bool any_way_out_ = false;
};

}  // namespace seamgrid
