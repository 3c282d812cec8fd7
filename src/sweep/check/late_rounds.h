#pragma once

#include <cstdint>
#include <vector>

#include "base/clock.h"
#include "base/fields.h"

namespace seamgrid {

/// When one stream's corrections arrived late, and for how many rounds, in bounded room. With the times of a
/// run's faults, that tells whether the stream's p99 was within `kLate` outside them.
///
/// It never loses a late round, nor moves one out of its spell. When it runs out of room it joins spells, so
/// whoever excuses only whole spells can only become stricter.
class LateRounds {
 public:
  /// A lag above this is late.
  static constexpr Duration kLate = std::chrono::milliseconds(50);
  static constexpr Duration kTick = std::chrono::milliseconds(50);
  static constexpr size_t kMostSpells = 128;

  /// The ticks from `first` up to `end`, counted from the start of the run.
  struct Spell {
    uint32_t first = 0;
    uint32_t end = 0;
    uint64_t rounds = 0;
    SG_FIELDS(first, end, rounds)
    bool operator==(const Spell&) const = default;
  };

  LateRounds() = default;
  /// Throws `Error` if they break the invariant.
  explicit LateRounds(std::vector<Spell> spells);

  /// Notes a correction that arrived so long after the start of the run.
  void add(Duration arrived, Duration lag, uint64_t rounds);
  void add(const LateRounds& other);
  /// Joins spells until at most so many are left, which must be 1 or more.
  void coarsen(size_t most);

  const std::vector<Spell>& spells() const { return spells_; }

 private:
  void insert(Spell spell);

  /// Invariant: at most `kMostSpells`, in order, none empty, and none overlapping another.
  std::vector<Spell> spells_;
};

}  // namespace seamgrid
