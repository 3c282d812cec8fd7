#pragma once

// The mail between a dealer and its workers. In a job, either may be lost, or come twice.

#include <optional>

#include "catalog/job.h"
#include "model/model.h"
#include "sweep/check/tally.h"
#include "sweep/splitting/split_tally.h"

namespace seamgrid {

/// Asks for the count of some shots of an unlogged point, up to the very shot of their `max_errors`-th error.
struct RangeLease {
  RunTag run = 0;
  uint32_t point = 0;
  uint64_t first = 0;
  uint64_t shots = 0;
  std::optional<uint64_t> max_errors;
  bool urgent = false;      ///< It has been dealt before, so later ones are waiting for it.
  uint32_t split_size = 0;  ///< If not 0, it asks instead for the run of splitting whose number is `first`.
  uint32_t kept_failed_shots = 0;
  std::optional<double> split_cores;  ///< That all its user's runs of splitting may take on this machine.
  /// That is her share beside other users, and so shrinks with the cores that are free.
  bool is_share = false;
  SG_FIELDS(run, point, first, shots, max_errors, urgent, split_size, kept_failed_shots, split_cores,
            is_share)
};

/// What decoding some shots took and found, whether or not they came to count.
struct RangeEffort {
  Round rounds = 0;
  uint64_t defects = 0;
  Round wrong = 0;
  Round compared_with_reference = 0;
  double cpu_seconds = 0;
  double reference_cpu_seconds = 0;  ///< Part of those.
  SG_FIELDS(rounds, defects, wrong, compared_with_reference, cpu_seconds, reference_cpu_seconds)

  RangeEffort& operator+=(const RangeEffort& other) {
    rounds += other.rounds;
    defects += other.defects;
    wrong += other.wrong;
    compared_with_reference += other.compared_with_reference;
    cpu_seconds += other.cpu_seconds;
    reference_cpu_seconds += other.reference_cpu_seconds;
    return *this;
  }
};

/// Of the shots from some first one on. From shot 0, it is `PointProgress::unlogged`.
struct RangeCount {
  Tally tally;
  RangeEffort effort;
  std::string failure;                     ///< Why the point can't go on, or "".
  std::optional<SplitTally> split;         ///< Of a point that is split, with its earlier runs.
  std::vector<uint64_t> failed_shots;      ///< Those of its first errors, as many as are wanted.
  std::optional<SplitTally> of_successor;  ///< See `PlannedPoint`.
  bool hides_successor = false;            ///< Only 0.4.0 sets or reads it.
  SG_FIELDS(tally, effort, failure, split, failed_shots, of_successor, hides_successor)
};

struct RangeResult {
  RangeLease lease;
  RangeCount count;
  std::optional<SplitOutcome> split;
  SG_FIELDS(lease, count, split)
};

}  // namespace seamgrid
