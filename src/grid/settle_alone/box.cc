#include "grid/settle_alone/box.h"

#include "grid/settle_alone/halo.h"
#include "model/erasures.h"

namespace seamgrid {
namespace {

uint32_t halo_of(const Split& window) { return halo_rounds(window.slab.rounds() / window.shape.t); }

RoundRange own_rounds_widened(const Split& window, BoxIndex box, uint32_t by) {
  return own_rounds(window.shape, box, window.slab).widened(by, window.slab.rounds());
}

}  // namespace

RoundRange wanted_rounds(const Model& model, const Split& window, BoxIndex box) {
  return own_rounds_widened(window, box, halo_of(window) + kPairingEdges + guidance_reach(model));
}

// A mask has kMaxAdjacentColumns bits for each of three slices: the one before, the box's, and the one after.

Box::Box(const GridWindow& window, BoxIndex index)
    : layout_(*window.layout),
      index_(index),
      graph_(layout_.adjacency(), window.slab),
      known_rounds_(own_rounds_widened(window, index, halo_of(window))),
      adjacent_(layout_.columns().adjacent(layout_.column_of(index))),
      sites_(layout_.columns().tables(layout_.column_of(index))),
      rounds_(window.slab.rounds()),
      self_(mask_of(index)) {
  for (uint32_t slice = 0; slice < window.shape.t; slice++) {
    const BoxIndex first_box = slice * layout_.column_count();
    const RoundRange own = own_rounds_widened(window, first_box, 0);
    for (uint32_t round = own.begin; round < own.end; round++) {
      rounds_[round].first_site = layout_.adjacency().site(graph_.kind_index(round), 0);
      rounds_[round].first_box = first_box;
    }
    const uint32_t place = slice + 1 - layout_.slice_of(index);
    if (place > 2) continue;
    const auto mark = [&](RoundRange range, BoxMask RoundPlace::*field) {
      for (uint32_t round = range.begin; round < range.end; round++)
        rounds_[round].*field |= BoxMask{1} << place * kMaxAdjacentColumns;
    };
    mark(own_rounds_widened(window, first_box, 1), &RoundPlace::meeting);
    mark(own_rounds_widened(window, first_box, halo_of(window)), &RoundPlace::knowing);
    mark(wanted_rounds(window.model->model(), window, first_box), &RoundPlace::wanting);
  }
}

BoxMask Box::mask_of(BoxIndex neighbour) const {
  const uint32_t place = layout_.slice_of(neighbour) + 1 - layout_.slice_of(index_);
  const auto column = std::ranges::find(adjacent_, layout_.column_of(neighbour));
  SG_CHECK(place <= 2 && column != adjacent_.end());
  return BoxMask{1} << (place * kMaxAdjacentColumns + (column - adjacent_.begin()));
}

BoxIndex Box::box_at(uint32_t bit) const {
  const uint32_t slice = layout_.slice_of(index_) + bit / kMaxAdjacentColumns - 1;
  return slice * layout_.column_count() + adjacent_[bit % kMaxAdjacentColumns];
}

}  // namespace seamgrid
