#pragma once

// Pairing: two defects that choose each other become a couple, which costs two bytes until a cluster wakes
// it.

#include "decode/kernel/steps/neighbours.h"

SG_BEGIN_KERNEL

/// Places in a list.
struct Run {
  size_t begin = 0;
  size_t end = 0;
};

SG_INLINE void mark_run(State& state, const RowList& defects, Run run) {
  uint8_t* const cells = state.cells;
  const uint32_t* const positions = defects.position.data();
#pragma GCC unroll 4
  for (size_t i = run.begin; i < run.end; i++) cells[positions[i]] = kUnpaired;
}

/// Sets the cells that the defects would get in `choices`, and up to fifteen more bytes.
template <class Read>
[[gnu::noinline]] void choose_run(const State& state, const Read& reader, const RowList& defects, Run run,
                                  uint8_t* choices) {
  const uint32_t* const position = defects.position.data();
  const uint32_t* const offsets = defects.weights.data();
  const uint32_t* const shape = defects.shape.data();
  const uint8_t* const weights = state.weights;
  const Read read = reader;
  const Rows no_neighbours = repeat(Row{255, 255});
  static_assert(may_pair(20, 10) && !may_pair(21, 10) && sleeping_reach(10, 9) == 6 &&
                    sleeping_reach(16, 8) == 6 && sleeping_reach(99, 99) == 14,
                "the loop has these functions' formulas");
  for (size_t i = run.begin; i < run.end; i += kLanes) {
    Rows all[kLanes / kRows];
    Rows to_defects[kLanes / kRows];
#pragma GCC unroll 8
    for (size_t group = 0; group < kLanes / kRows; group++) {
      const size_t at = i + group * kRows;
      all[group] = load_weights(weights, offsets + at);
      to_defects[group] = read(position + at, shape + at) == kUnpaired ? all[group] | no_neighbours : ~Rows{};
    }
    const Vec best = least_lanes(to_defects);
    const Vec weight = best >> 8;
    const Vec twice_lightest = own_lanes(all) << 1;
    const Vec half_reach = min(min(weight + 2, twice_lightest - 1) >> 2, kMaxSleepingReach / 2);
    const Mask chooses_none = min(twice_lightest, kMaxWeight) < weight;
    store(choices + i, select(chooses_none, kUnpaired, half_reach << 4 | (best & 15) | kEmpty));
  }
}

template <bool kUniform>
void make_choices(const State& state, RowList& defects, Run run, uint8_t* choices) {
  if (run.begin == run.end) return;
  pad_rows<kUniform>(state, defects);
  with_reader<kUniform>(
      state, [&](const auto& read) SG_INLINE_LAMBDA { choose_run(state, read, defects, run, choices); });
}

SG_INLINE void show_choices(State& state, const RowList& defects, Run run, const uint8_t* choices) {
  uint8_t* const cells = state.cells;
  const uint32_t* const positions = defects.position.data();
#pragma GCC unroll 4
  for (size_t i = run.begin; i < run.end; i++) cells[positions[i]] = choices[i];
}

/// Appends those that stay single to `singles`, which may be `defects` itself if the run is all of them.
template <bool kUniform>
void couple_run(State& state, const RowList& defects, Run run, const uint8_t* choices, RowList& singles) {
  size_t left = singles.size;
  singles.reserve(left + run.end - run.begin);
  const RowColumns from(defects);
  const RowColumns to(singles);
  size_t toggle_count = state.part->toggle_count;
  uint32_t* const toggles = state.part->toggles.room(toggle_count + run.end - run.begin);
  const uint8_t* const cells = state.cells;
  const Crosser<kUniform> cross(state);
  for (size_t i = run.begin; i < run.end; i += kLanes) {
    const Mask live = first_lanes(run.end - i);
    const Vec position = load(from.position + i);
    const Vec shape = load(from.shape + i);
    const Vec near = position << 4 | (load(choices + i) & 15);
    const Mask chose = live & overlap(near, 14);
    const Vec far = cross(near, shape, chose);
    const Mask coupled = chose & ~overlap(gather_words(cells, far >> 4, chose) ^ far, 15);
    const Mask lesser = coupled & (near < far);
    fetch_past(toggles + toggle_count, to.weights + left, to.position + left);
    pack(toggles + toggle_count, lesser, near);
    toggle_count += count(lesser);
    const Mask single = live & ~coupled;
    pack(to.weights + left, single, load(from.weights + i));
    pack(to.position + left, single, position);
    if (!kUniform) pack(to.shape + left, single, shape);
    left += count(single);
  }
  state.part->toggle_count = toggle_count;
  singles.size = left;
}

inline void mark(State& state) { mark_run(state, *state.unpaired, {0, state.unpaired->size}); }

template <bool kUniform>
void pair_marked(State& state) {
  RowList& defects = *std::exchange(state.unpaired, &state.singles);
  const Run all{0, defects.size};
  uint8_t* const choices = state.bytes.room(all.end);
  make_choices<kUniform>(state, defects, all, choices);
  show_choices(state, defects, all, choices);
  state.singles.size = 0;
  couple_run<kUniform>(state, defects, all, choices, state.singles);
}

/// Makes owners of `rows`, after those so far.
template <bool kUniform>
SG_INLINE void add_owners(State& state, const RowList& rows) {
  const size_t first = state.awake.size;
  const RowColumns from(rows);
  const RowColumns awake(state.awake, first);
  const RowColumns growing(state.growing, first - 1);
  for (size_t i = 0, size = rows.size; i < size; i += kLanes) {
    const Vec label = (iota() + (first + i)) << 4 | kOwnLane;
#pragma GCC unroll 2
    for (const RowColumns& to : {awake, growing}) {
      fetch_past(to.position + i, to.label + i, to.weights + i);
      store(to.position + i, load(from.position + i));
      store(to.label + i, label);
      store(to.weights + i, load(from.weights + i));
      if (!kUniform) store(to.shape + i, load(from.shape + i));
    }
  }
  state.awake.size += rows.size;
  state.growing.size += rows.size;
}

template <bool kUniform>
void make_owners(State& state) {
  const size_t size = state.first_owners();
  state.awake.reserve(size + 1);
  state.growing.reserve(size);
  state.awake.size = 1;
  state.growing.size = 0;
  add_owners<kUniform>(state, *state.unpaired);
  add_owners<kUniform>(state, state.aside);

  Owners& owners = state.owners;
  owners.size = size + 1;
  owners.reserve(owners.size);
  uint32_t* const next_row = state.next_row.room(owners.size);
  const std::array numbered{owners.root.data(), owners.parent.data(), owners.last_row.data()};
  uint32_t* const defects = owners.defects.data();
  for (uint32_t i = 0; i <= (size | 63); i += kLanes) {
    fetch_past(numbered[0] + i, numbered[1] + i, numbered[2] + i, defects + i, next_row + i);
#pragma GCC unroll 3
    for (uint32_t* const column : numbered) store(column + i, iota() + i);
    store(defects + i, select(iota() + i < size + 1, 1, 0));
    store(next_row + i, 0);
  }
  std::memset(owners.growing.data(), 0xFF, size / 64 * 8);
  store_as(&owners.growing[size / 64 * 2], first_bits(size % 64 + 1));
  owners.growing[0] &= ~1U;

  uint8_t* const cells = state.cells;
  const uint32_t* const position = state.growing.position.data();
  with_labels(state, [=](auto* labels) SG_INLINE_LAMBDA {
#pragma GCC unroll 4
    for (size_t i = 0; i < size; i++) {
      fetch_later_row(position + i, cells, labels);
      const size_t at = position[i];
      cells[at] = 0;
      labels[at] = 16 * (i + 1) | kOwnLane;
    }
  });
}

SG_END_KERNEL
