// A stride's merges: this slice's fills, among its neighbours' links.

#include "grid/chain/slice.h"

namespace seamgrid::chain {

/// The rows of the later cut meet each other, and the boundary, by the later slice's edges.
void Slice::drop_later_fills() {
  kernel::Fills& fills = state_.fills;
  const uint32_t end = 16 * own_edges_.end;
  for (size_t fill = fills.size; fill-- != fills.joined;) {
    if (fills.lesser_name[fill] < end) continue;
    fills.size--;
    for (const kernel::Column* column :
         {&fills.lesser_name, &fills.greater_name, &fills.owner, &fills.other_owner})
      (*column)[fill] = (*column)[fills.size];
  }
}

void Slice::list_links() {
  const kernel::Fills& fills = state_.fills;
  const uint32_t* const roots = state_.owners.root.data();
  Link* next = links_.extend(fills.size - linked_fills_);
  for (size_t fill = linked_fills_; fill < fills.size; fill++)
    *next++ = {roots[fills.owner[fill]], roots[fills.other_owner[fill]], 0};
  links_.size += fills.size - std::exchange(linked_fills_, fills.size);
}

/// The rule's order is the winning claims, the earlier slices' edges, this one's, and the later slices'.
void Slice::merge_in_order() {
  kernel::Fills& fills = state_.fills;
  const size_t new_fills = fills.size - fills.joined;
  const uint32_t* const roots = state_.owners.root.data();
  uint32_t* const parents = state_.owners.parent.data();
  uint32_t* const defects = state_.owners.defects.data();
  Border* const borders = borders_.data();
  uint32_t* const absorbed = scratch_.room(state_.owners.size);
  size_t merges = 0;
  const auto find = [&](uint32_t owner) {
    for (owner = parents[owner]; parents[owner] != owner;) owner = parents[owner] = parents[parents[owner]];
    return owner;
  };
  const auto join = [&](const Link& link) {
    const uint32_t a = find(link.a);
    const uint32_t b = find(link.b);
    const uint32_t root = std::min(a, b);
    const uint32_t other = absorbed[merges] = a ^ b ^ root;
    const uint32_t moved = std::exchange(defects[other], 0);
    defects[root] += moved + link.defects;
    parents[other] = root;
    for (const Side side : kSides)
      borders[root].names[side] = std::max(borders[a].names[side], borders[b].names[side]);
    merges += a != b ? 1 : 0;
    return a != b;
  };
  const auto join_fill = [&](size_t fill) {
    fills.is_branch[fill] |= join({roots[fills.owner[fill]], roots[fills.other_owner[fill]], 0}) ? 1 : 0;
  };

  std::fill_n(&fills.is_branch[fills.joined], new_fills, 0);
  for (const Waking& waking : wakings_) {
    if (waking.claim != kNoClaim) join_fill(waking.claim);
  }
  std::ranges::for_each(later_claims_, join);
  std::ranges::for_each(heard_[kEarlier].all(), join);
  if (new_fills != 0) {
    for (const uint32_t place : std::span(state_.steps->sort_fills(state_), new_fills))
      join_fill(fills.joined + place);
  }
  std::ranges::for_each(heard_[kLater].all(), join);
  fills.joined = fills.size;

  while (merges-- != 0) {
    const uint32_t owner = absorbed[merges];
    parents[owner] = parents[parents[owner]];
    defects[owner] = defects[parents[owner]];
  }
}

/// The neighbours now know all that this slice does of the clusters that they have names for.
void Slice::note_borders() {
  const uint32_t* const parents = state_.owners.parent.data();
  const uint32_t* const defects = state_.owners.defects.data();
  Border* const borders = borders_.data();
  for (const List<Link>* links : {&links_, &heard_[kEarlier], &heard_[kLater]}) {
    for (const Link& link : links->all()) {
      const uint32_t root = parents[link.a];
      borders[root].known = defects[root];
      if ((root != 0) & (std::min(borders[root].names[kEarlier], borders[root].names[kLater]) != kNoName))
        spanning_.push_back(root);
    }
  }
  if (spanning_.empty()) return;
  for (uint32_t& root : spanning_) root = parents[root];
  std::erase(spanning_, 0);
  std::ranges::sort(spanning_);
  spanning_.erase(std::unique(spanning_.begin(), spanning_.end()), spanning_.end());
}

}  // namespace seamgrid::chain
