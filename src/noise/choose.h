#pragma once

// Turns the events of some rounds into the detectors that they flip.

#include <span>
#include <utility>
#include <vector>

#include "base/lanes/instruction_set.h"
#include "base/scratch.h"
#include "noise/noise_table.h"

namespace seamgrid {

/// A round whose count of events has been drawn. Word 0 of `random` gave that, and event i takes word 1 + i.
struct PlannedRound {
  const NoiseTable* table;
  RoundRandom random;
  uint32_t events;
  /// Its first detector's bit in the sampler's bitmap. Below kPlaceTopBit, so that any place can be added.
  uint16_t offset;
  uint16_t index;  ///< Among the rounds that are drawn together.
};

struct SpecialEvent {
  Flips flips;
  uint32_t round;  ///< Its `PlannedRound::index`.
};

/// Choosing may read and write this many entries past the last event of any array.
constexpr size_t kChoiceSlack = 64;

/// Where chosen errors go. Both pointers advance, and have room for all events.
struct Chosen {
  uint16_t* bits;  ///< To flip, in any order.
  SpecialEvent* specials;
};

struct ChoiceScratch {
  std::vector<uint64_t> words;
  std::vector<uint16_t> halves;
  /// By group: the stamp of the last round in which it had an event.
  std::vector<uint64_t> taken;
  uint64_t first_stamp = 0;  ///< Of the last `GroupFilter`.
};

/// Tells which events count, of some rounds of a table with groups.
class GroupFilter {
 public:
  GroupFilter(const NoiseTable& table, ChoiceScratch& scratch)
      : classes_(array_in<NoiseTable::Class>(table.classes)),
        first_groups_(table.first_groups.data()),
        taken_(room_in(scratch.taken, table.groups + 1)),
        first_stamp_(scratch.first_stamp += 1 << 16) {}

  /// Whether an event is independent, or the first of its group in its round. Ask in the events' order.
  [[gnu::always_inline]] bool counts(uint32_t chosen_class, uint32_t member, uint16_t round) const {
    const uint32_t first_group = first_groups_[chosen_class];
    const uint32_t group =
        (first_group + member - classes_[chosen_class].first) & -uint32_t{first_group != 0};
    return (std::exchange(taken_[group], first_stamp_ + round) != first_stamp_ + round) | (group == 0);
  }

 private:
  const NoiseTable::Class* classes_;
  const uint32_t* first_groups_;
  uint64_t* taken_;
  uint64_t first_stamp_;
};

/// For rounds of one table, with `events` in all. Every instruction set chooses the same errors.
SG_DECLARE_FOR_EACH_INSTRUCTION_SET(void choose_errors(std::span<const PlannedRound> rounds, size_t events,
                                                       ChoiceScratch& scratch, Chosen& chosen))

namespace avx512 {
/// The same, 32 events at a time, for a table with `lane_classes`.
void choose_in_lanes(std::span<const PlannedRound> rounds, size_t events, ChoiceScratch& scratch,
                     Chosen& chosen);
}  // namespace avx512

}  // namespace seamgrid
