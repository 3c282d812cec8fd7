#pragma once

// `choose_errors`, one event at a time. Each draw_*.cc compiles it for an instruction set.

#include <bit>

#include "base/lanes/lanes.h"
#include "base/scratch.h"
#include "noise/choose.h"

SG_BEGIN_LANES

// The work on an event is one long chain, so it is cut into passes whose steps the processor can overlap.

/// Stores each event's random word, and its place in `rounds`.
inline void draw_words(std::span<const PlannedRound> rounds, uint64_t* words, uint16_t* in_round) {
  constexpr uint32_t kAtOnce = 4;
  for (size_t round = 0; round < rounds.size(); ++round) {
    const RoundRandom random = rounds[round].random;
    const uint32_t events = rounds[round].events;
    for (uint64_t first = 0; first < events; first += kAtOnce) {
#pragma GCC unroll 4
      for (uint64_t i = first; i < first + kAtOnce; ++i) words[i] = random.word(1 + i);
      store_unaligned(in_round + first, round * kEachPlace);
    }
    words += events;
    in_round += events;
  }
}

/// Replaces each word with its class, above its member, and starts to fetch that.
inline void pick_members(const NoiseTable& table, std::span<uint64_t> words) {
  const AliasTable::View event_class = table.event_class.view();
  const auto* const classes = array_in<NoiseTable::Class>(table.classes);
  const auto* const members = array_in<Flips>(table.members);
#pragma GCC unroll 2
  for (uint64_t& word : words) {
    const uint64_t chosen = event_class.draw(word);
    const uint32_t member = classes[chosen].first + NoiseTable::member_of(word, classes[chosen].count);
    __builtin_prefetch(members + member);
    word = chosen << 32 | member;
  }
}

/// Returns how many are left.
inline size_t keep_those_that_count(const GroupFilter filter, std::span<uint64_t> picked,
                                    uint16_t* in_round) {
  size_t kept = 0;
  for (size_t i = 0; i < picked.size(); ++i) {
    const uint64_t event = picked[kept] = picked[i];
    const uint16_t round = in_round[kept] = in_round[i];
    kept += filter.counts(event >> 32, static_cast<uint32_t>(event), round);
  }
  return kept;
}

void choose_errors(std::span<const PlannedRound> rounds, size_t events, ChoiceScratch& scratch,
                   Chosen& chosen) {
  const NoiseTable& table = *rounds[0].table;
#if defined(SG_LANES_AVX512) && defined(__x86_64__)
  constexpr size_t kLeastForLanes = 8;
  if (table.lane_classes.size() != 0 && events >= kLeastForLanes)
    return choose_in_lanes(rounds, events, scratch, chosen);
#endif
  uint64_t* const picked = room_in(scratch.words, events + kChoiceSlack);
  uint16_t* const in_round = room_in(scratch.halves, events + kChoiceSlack);
  draw_words(rounds, picked, in_round);
  pick_members(table, {picked, events});
  if (table.groups != 0) events = keep_those_that_count({table, scratch}, {picked, events}, in_round);

  const auto* const classes = array_in<NoiseTable::Class>(table.classes);
  const auto* const members = array_in<Flips>(table.members);
  uint16_t* bits = chosen.bits;
#pragma GCC unroll 2
  for (size_t i = 0; i < events; ++i) {
    const Flips flips = members[static_cast<uint32_t>(picked[i])] + classes[picked[i] >> 32].shape;
    const PlannedRound& round = rounds[in_round[i]];
    // An unused place may carry into the next, which is unused too.
    store_unaligned(bits, (flips & ~Flips{kPlaceTopBit}) + round.offset * kEachPlace);
#ifdef SG_LANES_TARGET
    bits += std::popcount((~flips | kPlaceTopBit) & kPlaceTopBit * kEachPlace);
#else
    bits += used_places(flips);  // Without an instruction to count bits.
#endif
    if ((flips & kPlaceTopBit) != 0) [[unlikely]]
      *chosen.specials++ = {flips, round.index};
  }
  chosen.bits = bits;
}

SG_END_LANES
