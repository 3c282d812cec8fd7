#pragma once

// After a stride's merges, the owners learn what became of their clusters, and the list of growing rows
// follows.

#include "decode/kernel/steps/neighbours.h"

SG_BEGIN_KERNEL

// A word of *news* is for sixteen roots. Its low half says whose cluster grows next, and its high half whose
// cluster has another root. Both loops keep their conditions in the lanes' signs, which takes fewer
// instructions than masks.

/// An odd cluster of `too_many` defects or more waits. Returns whether any does.
template <bool kMayWait>
SG_INLINE bool write_news(const Owners& owners, uint32_t too_many, uint32_t* news) {
  const uint32_t* const parents = owners.parent.data();
  const uint32_t* const counts = owners.defects.data();
  Vec waits = 0;
  Vec root = iota();
  for (size_t i = 0, end = (owners.size + 63) / 64 * 64; i < end; i += kLanes, root = root + kLanes) {
    const Vec parent = load(parents + i);
    const Vec defects = load(counts + i);
    const Vec moved = parent - root;
    const Vec is_odd = defects << 31 & (Vec(0) - parent);
    const Vec grows = kMayWait ? is_odd & (defects - too_many) : is_odd;
    if (kMayWait) waits = waits | ((is_odd ^ grows) & (moved ^ ~0U));
    store_signs(reinterpret_cast<uint8_t*>(news + i / kLanes), grows);
    store_signs(reinterpret_cast<uint8_t*>(news + i / kLanes) + 2, moved);
  }
  return signs(waits) != 0;
}

/// Updates the owners' `root` and `growing`. Lists those that start to grow again, and returns their end.
SG_INLINE uint32_t* read_news(Owners& owners, const uint32_t* news, uint32_t* resumed, uint32_t* moved) {
  uint32_t* const roots = owners.root.data();
  uint32_t* const growing = owners.growing.data();
  uint32_t* moved_end = moved;
  for (uint32_t group = 0, size = owners.size; group < size; group += 64) {
    uint64_t grow = 0;
    uint64_t move = 0;
    const auto read = [&](const auto& word_of) SG_INLINE_LAMBDA {
#pragma GCC unroll 4
      for (uint32_t i = 0; i < 64; i += kLanes) {
        const Vec root = load(roots + group + i);
        const Vec its = shift_right(word_of(root), root & 15);
        grow |= uint64_t{signs(its << 31)} << i;
        move |= uint64_t{signs(its << 15)} << i;
      }
    };
    // A root is seldom far before its owners, so its news is nearly always among a few words. The boundary
    // has none.
    const uint32_t first = std::max(group / 16 + 4, kNearWords) - kNearWords;
    const auto least_of_two = [&](uint32_t i) SG_INLINE_LAMBDA {
      return min(load(roots + i) - 1, load(roots + i + kLanes) - 1);
    };
    if (first == 0) {
      read([&](Vec root) SG_INLINE_LAMBDA { return pick_near(news, root >> 4); });
    } else if (signs((min(least_of_two(group), least_of_two(group + 32)) >> 4) - first) == 0) [[likely]] {
      read([&](Vec root) SG_INLINE_LAMBDA {
        return select(root == 0, 0, pick_near(news + first, (root >> 4) - first));
      });
    } else {
      read([&](Vec root) SG_INLINE_LAMBDA { return gather(news, root >> 4, first_lanes(kLanes)); });
    }
    resumed = list_few_bits(resumed, grow & ~load_as<uint64_t>(growing + group / 32), group);
    moved_end = list_few_bits(moved_end, move, group);
    store_as(growing + group / 32, grow);
  }
  const uint32_t* const parents = owners.parent.data();
  for (const uint32_t owner : std::span(moved, moved_end)) roots[owner] = parents[roots[owner]];
  return resumed;
}

template <bool kUniform>
SG_INLINE void drop_resting_rows(State& state) {
  const RowColumns rows(state.growing);
  const uint32_t* const growing = state.owners.growing.data();
  const uint32_t owners = state.owners.size;
  const size_t seasoned = state.seasoned;
  size_t kept = 0;
  for (size_t i = 0, size = state.growing.size; i < size; i += kLanes) {
    const Vec label = load(rows.label + i);
    const Mask stays = test_bits(growing, owners, label >> 4, first_lanes(size - i));
    pack(rows.label + kept, stays, label);
    pack(rows.position + kept, stays, load(rows.position + i));
    pack(rows.weights + kept, stays, load(rows.weights + i));
    if (!kUniform) pack(rows.shape + kept, stays, load(rows.shape + i));
    if (seasoned - i - 1 < kLanes) state.seasoned = kept + count(stays & first_lanes(seasoned - i));
    kept += count(stays);
  }
  state.growing.size = kept;
}

/// Adds the rows of some owners to `growing`. It walks all of their lists at once, breadth first, so that the
/// loads overlap. `queue` has the owners, and room for all rows.
template <bool kUniform>
SG_INLINE void resume_rows(State& state, uint32_t* queue, size_t owners) {
  state.growing.reserve(state.awake.size);
  const RowColumns awake(state.awake);
  const RowColumns rows(state.growing, state.growing.size);
  const uint32_t* const last_row = state.owners.last_row.data();
  const uint32_t* const next_row = state.next_row.data();
  size_t size = 0;
  for (size_t i = 0; i < owners; i++) {
    queue[size] = last_row[queue[i]];
    size += queue[size] != 0 ? 1 : 0;
  }
  for (size_t i = 0; i < size; i++) {
    const size_t row = queue[i];
    rows.position[i] = awake.position[row];
    rows.label[i] = awake.label[row];
    rows.weights[i] = awake.weights[row];
    if (!kUniform) rows.shape[i] = awake.shape[row];
    const uint32_t next = queue[size] = next_row[row];
    size += next != 0 ? 1 : 0;
  }
  state.growing.size += size;
}

/// The fewest defects with which an odd cluster sits out the stride that ends at each tick.
constexpr std::array<uint8_t, kLastWaitingTick + 1> kFewestThatWait = [] {
  std::array<uint8_t, kLastWaitingTick + 1> fewest{};
  for (uint32_t tick = 0; tick < fewest.size(); tick++) {
    for (fewest[tick] = 1; grows(fewest[tick], tick);) fewest[tick]++;
  }
  return fewest;
}();

template <bool kUniform>
bool relabel(State& state, uint32_t next_tick) {
  Owners& owners = state.owners;
  uint32_t* const news = state.news.room(owners.size / kLanes);
  const bool waits = next_tick <= kLastWaitingTick
                         ? write_news<true>(owners, kFewestThatWait[next_tick], news)
                         : write_news<false>(owners, 0, news);
  uint32_t* const queue = state.words.room(std::max(owners.size, state.awake.size));
  const size_t resumed = read_news(owners, news, queue, state.more_words.room(owners.size)) - queue;
  drop_resting_rows<kUniform>(state);
  resume_rows<kUniform>(state, queue, resumed);
  return waits;
}

SG_END_KERNEL
