// A stride's merges. Clusters need no order, so a slice joins its own fills before it hears its neighbours.
// The forest does: the winning claims, the earlier slices' edges, this one's, and the later slices'. It is
// built again only in the clusters where that makes a difference.

#include "grid/chain/slice.h"

namespace seamgrid::chain {

/// The rows of the later cut meet each other, and the boundary, by the later slice's edges.
void Slice::drop_later_fills() {
  kernel::Fills& fills = state_->fills;
  const std::span<uint32_t> later =
      find_outside(&fills.lesser_name[fills.joined], fills.size - fills.joined, {0, 16 * own_edges_.end});
  for (size_t i = later.size(); i-- != 0;) {
    const size_t fill = fills.joined + later[i];
    fills.size--;
    for (const kernel::Column* column :
         {&fills.lesser_name, &fills.greater_name, &fills.owner, &fills.other_owner})
      (*column)[fill] = (*column)[fills.size];
  }
}

Slice::Merge Slice::merge_of(uint32_t fill) const {
  const uint32_t* const roots = state_->owners.root.data();
  return {fill, roots[state_->fills.owner[fill]], roots[state_->fills.other_owner[fill]]};
}

void Slice::merge_own() {
  kernel::Fills& fills = state_->fills;
  const size_t size = merges_.size = fills.size - fills.joined;
  Merge* const merges = merges_.items.room(size);
  if (size != 0) {
    const uint32_t* const order = state_->steps->sort_fills(*state_);
    for (size_t i = 0; i < size; i++) merges[i] = merge_of(fills.joined + order[i]);
  }
  fills.joined = fills.size;

  NewsWriter writer(sets(), news_, size + wakings_.size() + state_->sleepers.size);
  uint32_t* absorbed = absorbed_.items.room(size);
  const auto join = [&](const Merge& merge) __attribute__((always_inline)) {
    const uint32_t root = *absorbed = writer.join(merge.a, merge.b);
    absorbed += root != 0 ? 1 : 0;
    return root;
  };
  for (const Waking& waking : wakings_) {
    if (waking.claim != kNoClaim) join(merge_of(waking.claim));
  }
  uint32_t* const is_branch = fills.is_branch.data();
  for (const Merge& merge : std::span(merges, size)) is_branch[merge.fill] = join(merge);
  absorbed_.size = absorbed - absorbed_.items.data();

  const uint32_t* const roots = state_->owners.root.data();
  for (const uint32_t label : std::span(state_->sleepers.owner.data(), state_->sleepers.size))
    writer.gain(roots[label / 16], 0);
  writer.finish();
  note_spanning();
}

/// Only this slice's own edges can make a set span it.
void Slice::note_spanning() {
  const Sets all = sets();
  const auto add = [&](uint32_t root, size_t size) {
    const auto end = spanning_.begin() + static_cast<ptrdiff_t>(size);
    return root != 0 && std::find(spanning_.begin(), end, root) == end;
  };
  size_t kept = 0;
  for (const uint32_t old : spanning_) {
    const uint32_t root = all.find(old);
    if (add(root, kept)) spanning_[kept++] = root;
  }
  spanning_.resize(kept);
  for (const uint32_t root : news_.changed.all()) {
    if (all.borders[root].spans() && add(root, spanning_.size())) spanning_.push_back(root);
  }
}

void Slice::merge_heard() {
  kernel::Fills& fills = state_->fills;
  const Sets all = sets();
  const size_t most = late_.size + later_claims_.size() + heard_[kEarlier].size + heard_[kLater].size;
  uint32_t* absorbed = absorbed_.extend(most);
  // Both neighbours now know all that this slice does of the clusters that they have names for.
  const auto join = [&](const Link& link) __attribute__((always_inline)) {
    const uint32_t a = all.find(link.a);
    const uint32_t b = all.find(link.b);
    const uint32_t root = std::min(a, b);
    const uint32_t other = *absorbed = a ^ b ^ root;
    const uint32_t moved = std::exchange(all.defects[other], 0);
    all.defects[root] += moved + link.defects;
    all.parents[other] = root;
    Border& border = all.borders[root];
#pragma GCC unroll 2
    for (const Side side : kSides)
      border.names[side] = std::max(border.names[side], all.borders[other].names[side]);
    border.tell_all(all.defects[root]);
    absorbed += a != b ? 1 : 0;
    return a != b;
  };

  for (const Link& link : late_.all()) {
    // The earlier slice's news may put it on one cycle with any other fill.
    const Merge merge{static_cast<uint32_t>(fills.joined), link.a, link.b};
    merges_.push(merge);
    const std::span<Merge> merges = merges_.all();
    const auto name_of = [&](const Merge& each) { return fills.lesser_name[each.fill]; };
    std::rotate(std::ranges::upper_bound(merges.begin(), merges.end() - 1, name_of(merge), {}, name_of),
                merges.end() - 1, merges.end());
    fills.is_branch[fills.joined++] = join(link) ? 1 : 0;
  }
  uint32_t* displaced = displaced_.extend(most);
  for (const Link& link : later_claims_) {
    join(link);
    *displaced++ = link.a;
  }
  for (const Link& link : heard_[kEarlier].all()) {
    *displaced = link.a;
    displaced += int{!join(link)} & int{link.a != link.b};
  }
  displaced_.size = displaced - displaced_.items.data();
  for (const Link& link : heard_[kLater].all()) join(link);

  while (absorbed != absorbed_.items.data()) {
    const uint32_t owner = *--absorbed;
    all.parents[owner] = all.parents[all.parents[owner]];
    all.defects[owner] = all.defects[all.parents[owner]];
  }
  if (displaced_.size != 0) repair_forest();
  for (const Waking& waking : wakings_) {
    if (waking.claim != kNoClaim) fills.is_branch[waking.claim] = 1;
  }
}

void Slice::repair_forest() {
  const uint32_t* const clusters = state_->owners.parent.data();
  if (is_displaced_.size() < state_->owners.size) is_displaced_.resize(2 * state_->owners.size);
  uint8_t* const is_displaced = is_displaced_.data();
  for (const uint32_t member : displaced_.all()) is_displaced[clusters[member]] = 1;
  Merge* end = merges_.items.data();
  for (const Merge merge : merges_.all()) {
    *end = merge;
    end += is_displaced[clusters[merge.a]];
  }
  for (const uint32_t member : displaced_.all()) is_displaced[clusters[member]] = 0;
  const std::span<const Merge> merges(merges_.items.data(), end);

  const auto for_each_before = [&](const auto& visit) {
    for (const Waking& waking : wakings_) {
      if (waking.claim != kNoClaim) visit(merge_of(waking.claim));
    }
    std::ranges::for_each(later_claims_, visit);
    std::ranges::for_each(heard_[kEarlier].all(), visit);
  };
  uint32_t* const parents = scratch_.room(state_->owners.size);
  const auto part = [&](const auto& link) {
    parents[link.a] = link.a;
    parents[link.b] = link.b;
  };
  const auto join = [&](const auto& link) {
    const uint32_t a = find_root(parents, link.a);
    const uint32_t b = find_root(parents, link.b);
    parents[std::max(a, b)] = std::min(a, b);
    return a ^ b;
  };
  for_each_before(part);
  std::ranges::for_each(merges, part);
  for_each_before(join);
  uint32_t* const is_branch = state_->fills.is_branch.data();
  for (const Merge& merge : merges) is_branch[merge.fill] = join(merge);
}

}  // namespace seamgrid::chain
