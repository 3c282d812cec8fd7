#pragma once

// `choose_errors`, one event at a time. Each draw_*.cc compiles it for an instruction set.

#include "base/lanes/lanes.h"
#include "base/scratch.h"
#include "noise/choose.h"

SG_BEGIN_LANES

/// Stores the class and the member of each event that counts, and its place in `rounds`, and starts to fetch
/// the member. Returns how many count.
template <bool kHasGroups>
size_t pick_errors(std::span<const PlannedRound> rounds, ChoiceScratch& scratch, uint64_t* picked,
                   uint16_t* in_round) {
  const NoiseTable& table = *rounds[0].table;
  const AliasTable::View event_class = table.event_class.view();
  const auto* const classes = array_in<NoiseTable::Class>(table.classes);
  const auto* const members = array_in<Flips>(table.members);
  const uint32_t* const first_groups = table.first_groups.data();
  uint64_t* const taken = kHasGroups ? room_in(scratch.taken, table.groups + 1) : nullptr;
  size_t count = 0;
  for (size_t round = 0; round < rounds.size(); ++round) {
    const RoundRandom random = rounds[round].random;
    const uint64_t stamp = ++scratch.stamp;
    for (uint64_t event = 1, last = rounds[round].events; event <= last; ++event) {
      const uint64_t word = random.word(event);
      const uint32_t chosen = event_class.draw(word);
      const uint32_t in_class = NoiseTable::member_of(word, classes[chosen].count);
      const uint32_t member = classes[chosen].first + in_class;
      __builtin_prefetch(members + member);
      picked[count] = uint64_t{chosen} << 32 | member;
      in_round[count] = round;
      if constexpr (kHasGroups) {
        const uint32_t group = (first_groups[chosen] + in_class) & -uint32_t{first_groups[chosen] != 0};
        count += (std::exchange(taken[group], stamp) != stamp) | (group == 0);
      } else {
        ++count;
      }
    }
  }
  return count;
}

void choose_errors(std::span<const PlannedRound> rounds, size_t events, ChoiceScratch& scratch,
                   Chosen& chosen) {
  const NoiseTable& table = *rounds[0].table;
#if defined(SG_LANES_AVX512) && defined(__x86_64__)
  constexpr size_t kLeastForLanes = 8;
  if (table.lane_classes.size() != 0 && events >= kLeastForLanes)
    return choose_in_lanes(rounds, events, scratch, chosen);
#endif
  uint64_t* const picked = room_in(scratch.words, events);
  uint16_t* const in_round = room_in(scratch.halves, events);
  const size_t count =
      (table.groups != 0 ? pick_errors<true> : pick_errors<false>)(rounds, scratch, picked, in_round);

  const auto* const classes = array_in<NoiseTable::Class>(table.classes);
  const auto* const members = array_in<Flips>(table.members);
  auto [bits, specials] = chosen;
  for (size_t i = 0; i < count; ++i) {
    const Flips flips = members[static_cast<uint32_t>(picked[i])] + classes[picked[i] >> 32].shape;
    const PlannedRound& round = rounds[in_round[i]];
    // An unused place may carry into the next, which is unused too.
    store_unaligned(bits, (flips & ~Flips{kPlaceTopBit}) + round.offset * kEachPlace);
    bits += used_places(flips);
    *specials = {flips, round.index};
    specials += flips / kPlaceTopBit % 2;
  }
  chosen = {bits, specials};
}

SG_END_LANES
