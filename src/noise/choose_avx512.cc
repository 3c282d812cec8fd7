// Chooses 32 events at a time, in lanes of 16 bits. The top bits of an event's random word nearly always
// decide its class and its member. Where they don't, all 64 do, so the errors are those that scalar code
// chooses.

#ifdef __x86_64__

#define SG_LANES_AVX512
#include <bit>

#include "base/lanes/lanes.h"
#include "base/scratch.h"
#include "noise/choose.h"

SG_BEGIN_LANES
namespace {

constexpr size_t kEvents = 32;
using Halves [[gnu::vector_size(64)]] = uint16_t;
using Words [[gnu::vector_size(64)]] = uint64_t;

template <class T>
SG_INLINE T get(const void* from) {
  return T(_mm512_loadu_si512(from));
}
template <class T>
SG_INLINE void put(void* to, T value) {
  _mm512_storeu_si512(to, __m512i(value));
}

SG_INLINE uint32_t top_bits(Halves values) { return _mm512_movepi16_mask(__m512i(values)); }
SG_INLINE uint32_t equal(Halves a, Halves b) { return _mm512_cmpeq_epi16_mask(__m512i(a), __m512i(b)); }
SG_INLINE Halves high_product(Halves a, Halves b) {
  return Halves(_mm512_mulhi_epu16(__m512i(a), __m512i(b)));
}
SG_INLINE Halves with_lane(Halves values, uint32_t lane, uint16_t value) {
  return Halves(_mm512_mask_set1_epi16(__m512i(values), 1U << lane, value));
}

/// Stores the lanes of `mask` side by side, and returns their end.
SG_INLINE uint16_t* append(uint16_t* to, uint32_t mask, Halves values) {
  put(to, _mm512_mask_compress_epi16(__m512i(values), mask, __m512i(values)));
  return to + std::popcount(mask);
}

SG_INLINE Halves look_up(const NoiseTable::LaneColumn& column, Halves index) {
  const auto half = [&](size_t first) __attribute__((always_inline, target(SG_LANES_TARGET))) {
    return _mm512_permutex2var_epi16(get<__m512i>(&column[first]), __m512i(index),
                                     get<__m512i>(&column[first + 32]));
  };
  const __mmask32 upper = _mm512_test_epi16_mask(__m512i(index), _mm512_set1_epi16(64));
  return Halves(_mm512_mask_blend_epi16(upper, half(0), half(64)));
}

/// Two neighbouring quarters of each of 32 words.
struct Quarters {
  Halves low;
  Halves high;

  /// `first` is 0 for the lower two, or 2 for the upper.
  SG_INLINE Quarters(const Words* words, uint16_t first) {
    constexpr Halves kPairs{0, 4, 8, 12, 16, 20, 24, 28, 32, 36, 40, 44, 48, 52, 56, 60,
                            1, 5, 9, 13, 17, 21, 25, 29, 33, 37, 41, 45, 49, 53, 57, 61};
    const auto pairs = __m512i(kPairs + first);
    const __m512i a = _mm512_permutex2var_epi16(__m512i(words[0]), pairs, __m512i(words[1]));
    const __m512i b = _mm512_permutex2var_epi16(__m512i(words[2]), pairs, __m512i(words[3]));
    low = Halves(_mm512_shuffle_i64x2(a, b, 0x44));
    high = Halves(_mm512_shuffle_i64x2(a, b, 0xEE));
  }
};

/// Arrays by event.
struct Events {
  uint64_t* random;
  uint16_t* offset;
  uint16_t* round;
  uint16_t* chosen_class;
  uint16_t* member;
};

void draw_words(std::span<const PlannedRound> rounds, Events events) {
  constexpr uint64_t kStep = 8 * RoundRandom::kGolden;
  const Words first_steps = Words{1, 2, 3, 4, 5, 6, 7, 8} * RoundRandom::kGolden;
  size_t first = 0;
  for (const PlannedRound& round : rounds) {
    Words state = first_steps + round.random.seed;
    const Words salt = Words{} + round.random.salt;
    const __m256i offset = _mm256_set1_epi16(round.offset);
    const __m256i index = _mm256_set1_epi16(round.index);
    const size_t end = first + round.events;
    do {
#pragma GCC unroll 2
      for (size_t i = first; i < first + 16; i += 8, state += kStep) {
        Words word = (state ^ state >> 30) * RoundRandom::kMultipliers[0];
        word = (word ^ word >> 27 ^ salt) * RoundRandom::kMultipliers[1];
        put(events.random + i, word ^ word >> 31);
      }
      _mm256_storeu_epi16(events.offset + first, offset);
      _mm256_storeu_epi16(events.round + first, index);
      first += 16;
    } while (first < end);
    first = end;
  }
}

/// Words past the last event hold anything, and still give members of the table.
void pick_members(const NoiseTable& table, size_t count, Events events) {
  constexpr uint32_t kClassBits = NoiseTable::kLaneClassBits;
  const auto& aliases = *array_in<NoiseTable::LaneAliases>(table.lane_aliases);
  const auto& classes = *array_in<NoiseTable::LaneClasses>(table.lane_classes);
  const auto* const members = array_in<Flips>(table.members);
  for (size_t first = 0; first < count; first += kEvents) {
    const uint64_t* const random = events.random + first;
    Words words[4];
#pragma GCC unroll 4
    for (int i = 0; i < 4; ++i) words[i] = get<Words>(random + 8 * i);
    const Quarters top(words, 2);
    const Halves column = top.high >> (16 - kClassBits);
    const Halves rest = top.high << kClassBits | top.low >> (16 - kClassBits);
    const Halves threshold = look_up(aliases.threshold, column);
    Halves chosen = rest < threshold ? column : look_up(aliases.alias, column);
    for (uint32_t ties = equal(rest, threshold); ties != 0; ties &= ties - 1) [[unlikely]] {
        const uint32_t lane = std::countr_zero(ties);
        chosen = with_lane(chosen, lane, table.event_class.draw(random[lane]));
      }

#pragma GCC unroll 4
    for (Words& word : words) word *= RoundRandom::kGolden;
    const Quarters spread(words, 2);
    const Halves size = look_up(classes.count, chosen);
    const Halves carried = high_product(spread.low, size);
    const Halves fraction = spread.high * size + carried;
    Halves member = high_product(spread.high, size) - Halves(fraction < carried);
    for (uint32_t ties = equal(fraction, ~Halves{}); ties != 0; ties &= ties - 1) [[unlikely]] {
        const uint32_t lane = std::countr_zero(ties);
        const uint32_t its_size = classes.count[table.event_class.draw(random[lane])];
        member = with_lane(member, lane, NoiseTable::member_of(random[lane], its_size));
      }
    put(events.chosen_class + first, chosen);
    put(events.member + first, member + look_up(classes.first, chosen));

    // Those of the step before, whose store is done by now. Volatile, since loads are cheaper than
    // extractions.
    const volatile uint16_t* const earlier = events.member + first - (first != 0 ? kEvents : 0);
#pragma GCC unroll 32
    for (size_t i = 0; i < kEvents; ++i) __builtin_prefetch(members + earlier[i]);
  }
}

/// Returns how many are left.
size_t keep_those_that_count(const GroupFilter filter, size_t count, Events events) {
  size_t kept = 0;
  for (size_t first = 0; first < count; first += kEvents) {
    uint32_t counts = 0;
    for (size_t i = first; i < std::min(count, first + kEvents); ++i)
      counts |= uint32_t{filter.counts(events.chosen_class[i], events.member[i], events.round[i])}
                << (i - first);
    for (uint16_t* const array : {events.offset, events.round, events.chosen_class, events.member})
      append(array + kept, counts, get<Halves>(array + first));
    kept += std::popcount(counts);
  }
  return kept;
}

/// Single loads, since a gather instruction is slower.
SG_INLINE Words load_members(const Flips* members, const volatile uint16_t* index) {
  __m512i words = _mm512_set1_epi64(members[index[0]]);
#pragma GCC unroll 7
  for (int i = 1; i < 8; ++i) {
    // The intrinsic would go through a general register.
    asm("vpbroadcastq %1, %0%{%2%}"
        : "+v"(words)
        : "m"(members[index[i]]), "Yk"(static_cast<__mmask8>(1 << i)));
  }
  return Words(words);
}

void list_places(const NoiseTable& table, size_t count, Events events, Chosen& chosen) {
  const auto& classes = *array_in<NoiseTable::LaneClasses>(table.lane_classes);
  const auto* const members = array_in<Flips>(table.members);
  uint16_t* bits = chosen.bits;
  // The special events' members and rounds move to the front of their arrays.
  size_t specials = 0;
  for (size_t first = 0; first < count; first += kEvents) {
    const uint32_t live = _bzhi_u32(UINT32_MAX, std::min(count - first, kEvents));
    Words words[4];
#pragma GCC unroll 4
    for (int i = 0; i < 4; ++i) words[i] = load_members(members, events.member + first + 8 * i);
    const Quarters lower(words, 0);
    const Quarters upper(words, 2);
    const auto offset = get<Halves>(events.offset + first);
    put(bits, (lower.low & (kPlaceTopBit - 1)) + offset);
    bits += std::popcount(live);
    const auto chosen_class = get<Halves>(events.chosen_class + first);
    const Halves others[]{lower.high, upper.low, upper.high};
#pragma GCC unroll 3
    for (size_t i = 0; i < 3; ++i) {
      const Halves place = others[i] + look_up(classes.shape[i], chosen_class);
      bits = append(bits, live & ~top_bits(place), place + offset);
    }
    const uint32_t special = live & top_bits(lower.low);
    append(events.member + specials, special, get<Halves>(events.member + first));
    specials = append(events.round + specials, special, get<Halves>(events.round + first)) - events.round;
  }
  chosen.bits = bits;
  for (size_t i = 0; i < specials; ++i) *chosen.specials++ = {members[events.member[i]], events.round[i]};
}

}  // namespace

void choose_in_lanes(std::span<const PlannedRound> rounds, size_t events, ChoiceScratch& scratch,
                     Chosen& chosen) {
  const size_t room = (events + kChoiceSlack) / kEvents * kEvents;
  uint16_t* const halves = room_in(scratch.halves, 4 * room);
  const Events arrays{room_in(scratch.words, room), halves, halves + room, halves + 2 * room,
                      halves + 3 * room};
  draw_words(rounds, arrays);
  const NoiseTable& table = *rounds[0].table;
  pick_members(table, events, arrays);
  if (table.groups != 0) events = keep_those_that_count({table, scratch}, events, arrays);
  list_places(table, events, arrays, chosen);
}

SG_END_LANES

#endif
