#pragma once

#include <array>
#include <vector>

#include "noise/alias_table.h"
#include "noise/circuit_noise.h"
#include "noise/flips.h"

namespace seamgrid {

/// One round's errors, arranged so that drawing costs by the errors that happen.
///
/// An independent error of probability p is given a Poisson number of *events*, with the mean -ln(1 - 2p)
/// / 2. That number is odd with probability exactly p, and an even number cancels. A group of exclusive cases
/// whose probabilities sum to P gets events with the mean -ln(1 - P), shared among the cases in proportion.
/// Only its first event counts, and there is one with probability exactly P.
///
/// So a round is one Poisson count of events. Each event picks a class, and then one of its members.
struct NoiseTable {
  /// Errors of one probability. The k-th flips `members[first + k] + shape`. Where a lattice repeats, a
  /// member is a `Flips` of a *site*, which all the shapes of errors around it share. Elsewhere `shape` is 0.
  struct Class {
    Flips shape;
    uint32_t first;
    uint32_t count;
  };

  /// With at most this many classes, AVX-512 holds them in registers.
  static constexpr uint32_t kLaneClassBits = 7;
  static constexpr uint32_t kLaneClasses = 1 << kLaneClassBits;
  using LaneColumn = std::array<uint16_t, kLaneClasses>;
  /// `classes` again. A shape's first place is always 0.
  struct LaneClasses {
    LaneColumn first;
    LaneColumn count;
    std::array<LaneColumn, 3> shape;
  };
  /// `event_class` again, with only the top bits of each threshold.
  struct LaneAliases {
    LaneColumn threshold;
    LaneColumn alias;
  };

  NoiseTable() = default;
  NoiseTable(const RoundErrors& errors, uint32_t detectors);

  /// The member of a class that a random word picks, though the word has picked the class too. A class is
  /// picked by runs of consecutive words, and multiples of the golden ratio spread any such run evenly.
  static uint32_t member_of(uint64_t random, uint32_t count) {
    return Scaled(random * RoundRandom::kGolden, count).choice;
  }

  bool suits_lanes() const {
    return classes.size() / sizeof(Class) <= kLaneClasses && members.size() / sizeof(Flips) <= UINT16_MAX;
  }
  /// What `lane_classes` and `lane_aliases` hold, if it suits them.
  std::pair<Blob, Blob> lane_tables() const;

  uint32_t detectors = 0;
  uint32_t target_span = 0;  ///< Above every target.
  PoissonTable event_count;
  AliasTable event_class;
  // Arrays. The first three are the same bytes at every noise level of a circuit.
  Blob classes;       ///< Of `Class`.
  Blob members;       ///< Of `Flips`.
  Blob lane_classes;  ///< Empty unless there are few enough classes and members.
  Blob lane_aliases;

  uint32_t groups = 0;  ///< They are numbered from 1.
  /// By class, if there are groups. Member k is a case of this group plus k; or independent, if this is 0.
  std::vector<uint32_t> first_groups;

  /// Errors that are too likely for events, each with a random word of its own. It picks the first case whose
  /// threshold it doesn't exceed, if any. Group g has `listed` frequent_ends[g - 1] up to frequent_ends[g].
  std::vector<uint32_t> frequent_ends;
  std::vector<uint64_t> frequent_thresholds;
  /// The frequent cases, and then the errors that `Flips` can't hold.
  RoundNoise listed{.first_target = {0}};

  SG_FIELDS(detectors, target_span, event_count, event_class, classes, members, lane_classes, lane_aliases,
            groups, first_groups, frequent_ends, frequent_thresholds, listed)
};

template <class T>
Blob blob_of(const std::vector<T>& items) {
  const auto* bytes = reinterpret_cast<const uint8_t*>(items.data());
  return Blob(Bytes(bytes, bytes + items.size() * sizeof(T)));
}

/// The items of a `blob_of`.
template <class T>
const T* array_in(const Blob& blob) {
  return reinterpret_cast<const T*>(blob.view().data());
}

}  // namespace seamgrid
