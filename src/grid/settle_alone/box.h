#pragma once

#include <bit>

#include "grid/columns.h"
#include "grid/settle_alone/slab_graph.h"
#include "grid/window_part.h"

namespace seamgrid {

/// A set of one box's neighbours, perhaps with the box itself. Each box gives the bits its own meaning.
using BoxMask = uint64_t;

/// The rounds whose defects and guiding edges a box needs, to pair the defects of its halo.
RoundRange wanted_rounds(const Model& model, const Split& window, BoxIndex box);

/// One unit's view of a window: what it owns, and who owns the rest.
class Box {
 public:
  Box(const GridWindow& window, BoxIndex index);

  BoxIndex index() const { return index_; }
  const BoxLayout& layout() const { return layout_; }
  const SlabGraph& graph() const { return graph_; }
  /// The box's rounds and its halo's.
  RoundRange known_rounds() const { return known_rounds_; }

  BoxIndex owner(SlabVertex vertex) const {
    return rounds_[vertex.round].first_box + layout_.columns().of(site(vertex));
  }
  bool owns(SlabVertex vertex) const { return owner(vertex) == index_; }

  BoxMask self() const { return self_; }
  BoxMask mask_of(BoxIndex neighbour) const;
  template <class Visit>
  void for_each_box(BoxMask mask, Visit visit) const {
    for (; mask != 0; mask &= mask - 1) visit(box_at(std::countr_zero(mask)));
  }

  // Among this box and its neighbours:

  /// All that the vertex is in or one edge away from, and perhaps more.
  BoxMask meeting(SlabVertex vertex) const {
    return sites_[site(vertex)].meeting * rounds_[vertex.round].meeting;
  }
  /// Those that have it in their box or halo.
  BoxMask knowing(SlabVertex vertex) const {
    return sites_[site(vertex)].knowing * rounds_[vertex.round].knowing;
  }
  /// Those whose pairing a guiding edge that starts there may change.
  BoxMask wanting(SlabVertex vertex) const {
    return sites_[site(vertex)].wanting * rounds_[vertex.round].wanting;
  }

 private:
  struct RoundPlace {
    Site first_site = 0;
    BoxIndex first_box = 0;  ///< Of the round's slice.
    // These have the lowest bit of some of the three slices around this box.
    BoxMask meeting = 0;
    BoxMask knowing = 0;
    BoxMask wanting = 0;
  };

  Site site(SlabVertex vertex) const { return rounds_[vertex.round].first_site + vertex.detector; }
  BoxIndex box_at(uint32_t bit) const;

  const BoxLayout& layout_;
  BoxIndex index_;
  SlabGraph graph_;
  RoundRange known_rounds_;
  std::span<const ColumnIndex> adjacent_;
  std::span<const SiteColumns> sites_;
  std::vector<RoundPlace> rounds_;
  BoxMask self_;
};

}  // namespace seamgrid
