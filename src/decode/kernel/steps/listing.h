#pragma once

// From planes to sorted lists. A model numbers its edges in the order of the planes' bits, so nothing is
// sorted.

#include "decode/kernel/rows/rows.h"
#include "decode/spread_rounds.h"

SG_BEGIN_KERNEL

inline void list_edges(State& state, std::span<const BatchRound> rounds, RoundLists& edges) {
  const Tables& tables = *state.tables;
  struct Plane {
    const uint8_t* bytes;
    size_t part;
    size_t layer_bytes;
  };
  std::array<Plane, kPartCount> all_planes;
  size_t plane_count = 0;
  size_t widest = 0;
  for (size_t p = 0; p < kPartCount; p++) {
    if (state.parts[p].plane == nullptr) continue;
    all_planes[plane_count++] = {state.parts[p].plane, p, tables.pitch[p] * tables.plane_width()};
    widest += size_t{tables.most_layers} * tables.pitch[p] * tables.plane_width();
  }

  // First the bytes that aren't 0, each with the place of its number in the tables.
  const size_t first_round = edges.starts.size();
  edges.starts.resize(first_round + rounds.size());
  const std::span<uint32_t> ends = std::span(edges.starts).subspan(first_round);
  size_t found = 0;
  uint32_t* numbers = state.words.room(0);
  uint8_t* bytes = state.bytes.room(0);
  for (size_t r = 0; r < rounds.size(); r++) {
    const RoundTables& round = *rounds[r].tables;
    numbers = state.words.room(found + widest);
    bytes = state.bytes.room(found + widest);
    for (const Plane& plane : std::span(all_planes).first(plane_count)) {
      found = list_bytes(plane.bytes + rounds[r].first_layer * plane.layer_bytes,
                         round.layers * plane.layer_bytes, round.numbers[plane.part] / sizeof(uint32_t),
                         numbers, bytes, found);
    }
    ends[r] = found;
  }
  look_up(tables.at<uint32_t>(0), numbers, found);

  // Then their bits, eight bytes at a time.
  store_as<uint64_t>(bytes + found, 0);
  uint32_t* const starts = state.more_words.room(found / 8);
  size_t size = edges.items.size();
  for (size_t i = 0; i <= found; i += 8) {
    starts[i / 8] = size;
    size += std::popcount(load_as<uint64_t>(bytes + i));
  }
  edges.items.resize(size + kLanes);
  uint32_t* const items = edges.items.data();
  for (size_t i = 0; i < found; i += 8)
    number_edges(load_as<uint64_t>(bytes + i), numbers + i, items + starts[i / 8]);
  edges.items.resize(size);
  for (uint32_t& end : ends) {
    const uint64_t earlier = load_as<uint64_t>(bytes + end / 8 * 8) & ((uint64_t{1} << end % 8 * 8) - 1);
    end = starts[end / 8] + std::popcount(earlier);
  }
}

SG_END_KERNEL
