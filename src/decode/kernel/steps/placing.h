#pragma once

// From detectors to positions and stencils.

#include "decode/kernel/steps/lookahead.h"
#include "decode/spread_rounds.h"

SG_BEGIN_KERNEL

template <class Number>
SG_INLINE void look_up_stencils(const Tables& tables, const uint32_t* by_layer, const uint32_t* positions,
                                size_t size, uint32_t* stencils) {
  const Number* const numbers = tables.at<Number>(0);
  const Divisor by_layer_size = tables.by_layer_size;
  for (size_t i = 0; i < size; i += kLanes) store(stencils + i, load(positions + i) / by_layer_size);
#pragma GCC unroll 4
  for (size_t i = 0; i < size; i++) stencils[i] = 16 * numbers[by_layer[stencils[i]] + positions[i]];
}

inline void find_stencils(State& state, const PartState& part, const uint32_t* positions, size_t size,
                          uint32_t* stencils) {
  const Tables& tables = *state.tables;
  if (tables.stencil_bytes == 2) {
    look_up_stencils<uint16_t>(tables, part.stencils_by_layer.data(), positions, size, stencils);
  } else {
    look_up_stencils<uint32_t>(tables, part.stencils_by_layer.data(), positions, size, stencils);
  }
}

inline void place_piece(State& state, const BatchRound* rounds, RoundsView defects) {
  const Tables& tables = *state.tables;
  const uint32_t* const detectors = defects.all_items().data();
  const size_t size = defects.all_items().size();

  uint32_t* const sites = state.words.room(size);
  uint32_t* const layers = state.more_words.room(size);
  spread_rounds(defects, [&](size_t r) SG_INLINE_LAMBDA {
    return [=, site = rounds[r].tables->sites / 4, layer = rounds[r].first_layer](size_t i) SG_INLINE_LAMBDA {
      store(sites + i, site);
      store(layers + i, layer);
    };
  });

  for (size_t i = 0; i < size; i += kLanes)
    store(sites + i, load(sites + i) + load(detectors + i, first_lanes(size - i)));
  look_up(tables.at<uint32_t>(0), sites, size);

  std::array<uint32_t*, kPartCount> positions;
  std::array<uint32_t*, kPartCount> stencils;
  std::array<size_t, kPartCount> sizes;
  for (size_t p = 0; p < kPartCount; p++) {
    PartState& part = state.parts[p];
    sizes[p] = part.defects.size;
    const size_t most = p == index_of(Part::kHeralds) && !tables.has_heralds ? 0 : sizes[p] + size;
    part.defects.reserve(most);
    positions[p] = part.defects.position.data();
    stencils[p] = part.stencils.room(most);
  }
  const uint32_t site_bits = tables.site_bits;
  const bool has_heralds = tables.has_heralds;
  const Vec layer_size = tables.layer_size();
  for (size_t i = 0; i < size; i += kLanes) {
    const Mask live = first_lanes(size - i);
    const Vec site = load(sites + i);
    const Vec place = (site & ((1 << site_bits) - 1)) >> 2;
    const Vec layer = load(layers + i);
    const auto take = [&](Part part, Vec pitch) SG_INLINE_LAMBDA {
      const size_t p = index_of(part);
      const Mask its = live & ((site & 3) == p);
      fetch_past(positions[p] + sizes[p], stencils[p] + sizes[p]);
      pack(positions[p] + sizes[p], its, layer * pitch + place);
      pack(stencils[p] + sizes[p], its, site >> site_bits << 4);
      sizes[p] += count(its);
    };
    take(Part::kFirst, layer_size);
    take(Part::kSecond, layer_size);
    if (has_heralds) take(Part::kHeralds, tables.pitch[index_of(Part::kHeralds)]);
  }
  for (size_t p = 0; p < kPartCount; p++) state.parts[p].defects.size = sizes[p];
}

inline void place_defects(State& state, RoundsView defects) {
  for (const Part part : {Part::kFirst, Part::kSecond}) {  // A guess, which saves growing piece by piece.
    PartState& its = state.parts[index_of(part)];
    const size_t half = its.defects.size + defects.all_items().size() / 2;
    its.defects.reserve(half);
    its.stencils.room(half);
  }
  const BatchRound* const rounds = &state.rounds[state.round_count - defects.rounds()];
  in_pieces(defects, [&](size_t first, RoundsView piece)
                         SG_INLINE_LAMBDA { place_piece(state, rounds + first, piece); });
}

SG_END_KERNEL
