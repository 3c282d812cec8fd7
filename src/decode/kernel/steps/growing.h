#pragma once

// A stride's growth. No edge has any state: each growing row adds its neighbours' reaches to its own, and
// compares the sums with its weights.

#include "decode/kernel/steps/neighbours.h"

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

/// Turns the bits of `Look` into claims and meetings. Each is first a byte: its row's place among sixteen <<
/// 4 | its lane.
template <bool kUniform>
[[gnu::noinline]] void list_full_edges(State& state) {
  const RowColumns rows(state.growing);
  const size_t size = state.growing.size;
  uint16_t* const full = state.halves.data();
  const uint16_t* const asleep = state.more_halves.data();
  const Vec onward = load(kOnwardLanes.data());
  for (size_t i = 0; i < size; i += kLanes)
    store_halfwords(full + i, select(first_lanes(size - i),
                                     load_halfwords(full + i) & pick(onward, load(rows.label + i)), 0));

  uint8_t* const claim_bytes = state.bytes.room(16 * size);
  uint8_t* const meeting_bytes = state.more_bytes.room(16 * size);
  uint32_t* const ends = state.words.room(size / 8);
  uint8_t* claims_end = claim_bytes;
  uint8_t* meetings_end = meeting_bytes;
  for (size_t i = 0; i < size; i += kLanes) {
#pragma GCC unroll 4
    for (size_t j = 0; j < kLanes; j += 4) {
      const auto bits = load_as<uint64_t>(full + i + j);
      const uint64_t claims = bits & load_as<uint64_t>(asleep + i + j);
      claims_end = list_places(claims_end, claims, 16 * j);
      meetings_end = list_places(meetings_end, bits ^ claims, 16 * j);
    }
    ends[i / 8] = claims_end - claim_bytes;
    ends[i / 8 + 1] = meetings_end - meeting_bytes;
  }

  Claims& claims = state.claims;
  Meetings& meetings = state.meetings;
  claims.reserve(claims.size = claims_end - claim_bytes);
  meetings.reserve(meetings.size = meetings_end - meeting_bytes);
  uint32_t* const target = claims.target.data();
  uint32_t* const label = claims.label.data();
  uint32_t* const far = meetings.far.data();
  uint32_t* const owner = meetings.owner.data();
  const Crosser<kUniform> cross(state);
  for (size_t i = 0, claim = 0, meeting = 0; i < size; i += kLanes) {
    const Vec names = load(rows.position + i) << 4;
    const Vec owners = load(rows.label + i) & ~15U;
    const Vec shapes = load(rows.shape + i);
    const auto far_names = [&](Vec edge, size_t left) SG_INLINE_LAMBDA {
      return pick(names, edge >> 4) + cross.step(edge, pick(shapes, edge >> 4), first_lanes(left));
    };
    const size_t claim_end = ends[i / 8];
    const size_t meeting_end = ends[i / 8 + 1];
    do {
      const Vec edge = load(claim_bytes + claim);
      const Vec name = far_names(edge, claim_end - claim);
      store(target + claim, name >> 4);
      store(label + claim, pick(owners, edge >> 4) | (name & 15));
      claim += kLanes;
    } while (__builtin_expect(claim < claim_end, 0));
    do {
      const Vec edge = load(meeting_bytes + meeting);
      store(far + meeting, far_names(edge, meeting_end - meeting));
      store(owner + meeting, pick(owners, edge >> 4) | kWasAwake);
      meeting += kLanes;
    } while (__builtin_expect(meeting < meeting_end, 0));
    claim = claim_end;
    meeting = meeting_end;
  }
}

template <bool kUniform>
void grow(State& state) {
  add_stride(state);
  pad_rows<kUniform>(state, state.growing);
  run_with_reader<kUniform, Look>(state);
  list_full_edges<kUniform>(state);
}

SG_END_KERNEL
