#pragma once

// A stride's growth. No edge has any state: each growing row adds its neighbours' reaches to its own, and
// compares the sums with its weights.

#include "decode/kernel/steps/full_edges.h"

SG_BEGIN_KERNEL

inline void add_stride(State& state) {
  uint8_t* const cells = state.cells;
  const std::span<const uint32_t> positions(state.growing.position.data(), state.growing.size);
  const uint8_t stride = state.stride;
  if (state.tick <= kMaxWeight) {
#pragma GCC unroll 4
    for (const uint32_t position : positions) cells[position] += stride;
  } else {
    for (const uint32_t position : positions)
      cells[position] = std::min<int>(cells[position] + stride, kMaxWeight);
  }
}

/// For each growing row, it sets a bit in `halves` for each lane whose edge is full, and one in `more_halves`
/// for each whose neighbour isn't awake.
template <class Read>
[[gnu::noinline]] void look_around(State& state, const Read& reader) {
  using Signed = int8_t __attribute__((vector_size(sizeof(Rows))));
  using Halves = uint16_t __attribute__((vector_size(sizeof(Rows))));
  const RowColumns rows(state.growing);
  const size_t size = state.growing.size;
  uint16_t* const full = state.halves.room(size);
  uint16_t* const asleep = state.more_halves.room(size);
  const uint8_t* const weights = state.weights;
  const Read read = reader;
  const Rows inner = kReadsBoundaryAsZero ? ~Rows{} : ~repeat(Row{255});
  const Rows tick = Rows{} + static_cast<uint8_t>(std::min<uint32_t>(state.tick, kMaxWeight));
  // A row that grew in the last stride too has seen the edges that are two strides over.
  const Rows most_over = Rows{} + static_cast<uint8_t>(2 * state.stride - 1);
  const auto look = [&](size_t i, bool is_seasoned) SG_INLINE_LAMBDA {
    const Rows cells = read(rows.position + i, rows.shape + i) & inner;
    const Rows weight = load_weights(weights, rows.weights + i);
    // The same bits of an awake row's cell are below its reach, and a sleeper's cell is negative.
    const Rows limit = Rows(Halves(cells) >> 3) & kMaxSleepingReach;
    const auto sleeping = Signed(limit < tick ? limit : tick);
    const Rows sum = spread_own(cells) + Rows(Signed(cells) > sleeping ? Signed(cells) : sleeping);
    const uint64_t full_bits = is_seasoned ? at_most(sum - weight, most_over) : at_most(weight, sum);
    const uint64_t asleep_bits = top_bits(cells);
    std::memcpy(full + i, &full_bits, 2 * kRows);
    std::memcpy(asleep + i, &asleep_bits, 2 * kRows);
  };
  size_t i = 0;
  for (const size_t end = state.seasoned / kRows * kRows; i < end; i += kRows) look(i, true);
  for (; i < size; i += kRows) look(i, false);
  state.seasoned = size;
}

template <bool kUniform>
void grow(State& state) {
  add_stride(state);
  pad_rows<kUniform>(state, state.growing);
  with_reader<kUniform>(state, [&](const auto& read) SG_INLINE_LAMBDA { look_around(state, read); });
  list_full_edges<kUniform>(state);
}

SG_END_KERNEL
