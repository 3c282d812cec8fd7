#pragma once

// From the growing rows' lanes, in `halves` and `more_halves`, to lists of claims and meetings. This is the
// one step with two forms: it is quickest by compressing bytes, which only AVX-512 can do.

#include "decode/kernel/steps/neighbours.h"

SG_BEGIN_KERNEL

#if defined(SG_LANES_AVX512) && defined(__x86_64__)

/// Lists the claims and meetings, sixteen rows at a time. Each is first a byte: its row's place among those
/// << 4 | its lane.
template <bool kUniform>
[[gnu::noinline]] void list_full_edges(State& state) {
  const RowColumns rows(state.growing);
  const size_t size = state.growing.size;
  const uint16_t* const claim_lanes = state.halves.data();
  const uint16_t* const meeting_lanes = state.more_halves.data();
  uint8_t* const claim_bytes = state.bytes.room(16 * size);
  uint8_t* const meeting_bytes = state.more_bytes.room(16 * size);
  uint32_t* const ends = state.words.room(size / 8);
  uint8_t* claims_end = claim_bytes;
  uint8_t* meetings_end = meeting_bytes;
  for (size_t i = 0; i < size; i += kLanes) {
#pragma GCC unroll 4
    for (size_t j = 0; j < kLanes; j += 4) {
      claims_end = list_places(claims_end, load_as<uint64_t>(claim_lanes + i + j), 16 * j);
      meetings_end = list_places(meetings_end, load_as<uint64_t>(meeting_lanes + i + j), 16 * j);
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

#else

/// Lists the edges of the lanes that are set, by their far names, each with its row's owner. It takes eight
/// lanes at a time, and first finds the halves of rows that have any.
template <bool kUniform>
SG_INLINE size_t list_by_halves(State& state, const uint16_t* lanes, auto& list, Column& far_names,
                                Column& owners) {
  const RowColumns rows(state.growing);
  const size_t size = state.growing.size;
  const auto* const sets = reinterpret_cast<const uint8_t*>(lanes);
  uint32_t* const halves = state.words.room(2 * size);
  uint32_t* end = halves;
  for (size_t i = 0; i < 2 * size; i += 64)
    end = list_many_bits(end, ~match_bytes(sets + i, 0) & first_bits(2 * size - i), i);
  list.reserve(8 * (end - halves));
  uint32_t* const far = far_names.data();
  uint32_t* const owner = owners.data();
  const Tables& tables = *state.tables;
  const Shape* const uniform = kUniform ? &state.uniform_shape() : nullptr;
  size_t found = 0;
  for (const size_t half : std::span(halves, end)) {
    const size_t row = half / 2;
    const Shape& shape = kUniform ? *uniform : *tables.at<Shape>(rows.shape[row]);
    const uint32_t set = sets[half];
    store_chosen(far + found, set, &shape.steps[half % 2 * 8], rows.position + row);
    store_eight(owner + found, rows.label + row);
    found += std::popcount(set);
  }
  return found;
}

template <bool kUniform>
[[gnu::noinline]] void list_full_edges(State& state) {
  Claims& claims = state.claims;
  Meetings& meetings = state.meetings;
  claims.size = list_by_halves<kUniform>(state, state.halves.data(), claims, claims.target, claims.label);
  meetings.size =
      list_by_halves<kUniform>(state, state.more_halves.data(), meetings, meetings.far, meetings.owner);
  uint32_t* const target = claims.target.data();
  uint32_t* const label = claims.label.data();
  for (size_t i = 0, size = claims.size; i < size; i += kLanes) {
    const Vec name = load(target + i);
    store(target + i, name >> 4);
    store(label + i, (load(label + i) & ~15U) | (name & 15));
  }
  uint32_t* const owner = meetings.owner.data();
  for (size_t i = 0, size = meetings.size; i < size; i += kLanes)
    store(owner + i, (load(owner + i) & ~15U) | kWasAwake);
}

#endif

SG_END_KERNEL
