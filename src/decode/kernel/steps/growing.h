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
struct Look {
  [[gnu::noinline]] static void run(State& state) {
    const RowColumns rows(state.growing);
    const size_t size = state.growing.size;
    uint16_t* const full = state.halves.room(size);
    uint16_t* const asleep = state.more_halves.room(size);
    const uint8_t* const weights = state.weights;
    const Read read(state);
    const Rows inner = ~repeat(Row{255});
    const Rows tick = Rows{} + static_cast<uint8_t>(std::min<uint32_t>(state.tick, kMaxWeight));
    // A row that grew in the last stride too has seen the edges that are two strides over.
    const Rows most_over = Rows{} + static_cast<uint8_t>(2 * state.stride - 1);
    const auto look = [&](size_t i, bool is_seasoned) SG_INLINE_LAMBDA {
      const Rows cells = read(rows.position + i, rows.shape + i) & inner;
      const Rows weight = load_weights(weights, rows.weights + i);
      const Rows sleeping = cells >> 3 & kMaxSleepingReach;
      const Rows sum = spread_own(cells) + (cells < kEmpty ? cells : sleeping < tick ? sleeping : tick);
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
};

/// By a label's lane: all lanes but its own and the one by which it was reached, which is in the same
/// cluster.
alignas(64) constexpr std::array<uint32_t, 16> kOnwardLanes = [] {
  std::array<uint32_t, 16> lanes{};
  for (uint32_t lane = 0; lane < 16; lane++)
    lanes[lane] = 0xFFFF & ~(1 << kOwnLane | (lane == kBoundaryLane ? 0 : 1 << lane));
  return lanes;
}();

/// Leaves in `halves` the lanes that are claims, and in `more_halves` those that are meetings.
inline void sort_full_lanes(State& state) {
  const uint32_t* const labels = state.growing.label.data();
  uint16_t* const first = state.halves.data();
  uint16_t* const second = state.more_halves.data();
  const Vec onward = load(kOnwardLanes.data());
  for (size_t i = 0, size = state.growing.size; i < size; i += kLanes) {
    std::array<uint16_t, kLanes> lanes;
    store_halves(lanes.data(), select(first_lanes(size - i), pick(onward, load(labels + i)), 0));
    using Halves = uint16_t __attribute__((vector_size(32), aligned(2), may_alias));
    auto& claims = *reinterpret_cast<Halves*>(first + i);
    auto& meetings = *reinterpret_cast<Halves*>(second + i);
    const Halves full = claims & *reinterpret_cast<const Halves*>(lanes.data());
    const Halves asleep = meetings;
    claims = full & asleep;
    meetings = full & ~asleep;
  }
}

template <bool kUniform>
void grow(State& state) {
  add_stride(state);
  pad_rows<kUniform>(state, state.growing);
  run_with_reader<kUniform, Look>(state);
  sort_full_lanes(state);
  list_full_edges<kUniform>(state);
}

SG_END_KERNEL
