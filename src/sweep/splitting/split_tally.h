#pragma once

#include <cstdint>
#include <vector>

#include "base/fields.h"

namespace seamgrid {

/// Of the way in which runs are made. Those of method 1 can miss most failures of uneven noise.
constexpr uint32_t kSplitMethod = 2;

/// Asks for one run of splitting.
struct SplitOrder {
  uint64_t number = 0;
  uint32_t size = 1;
  SG_FIELDS(number, size)
};

struct SplitOutcome {
  double per_shot = 0;
  uint64_t decoded = 0;  ///< Shots. They are hot, and say nothing of the rate.
  double seconds = 0;    ///< Of CPU time.
  uint32_t method = 1;
  SG_FIELDS(per_shot, decoded, seconds, method)
};

/// A point's runs of splitting so far. The first are trials, which only choose the size of the others.
struct SplitTally {
  uint64_t finished = 0;       ///< Runs of both kinds, and so the next one's number.
  uint32_t size = 1;           ///< Of the next.
  bool is_sized = false;       ///< Whether the trials are over.
  std::vector<double> trials;  ///< The estimates of those of this size.
  uint64_t runs = 0;           ///< That count.
  double sum = 0;              ///< Of their estimates.
  double norm = 0;             ///< The root of the sum of their squares, which could underflow.
  uint64_t decoded = 0;
  double seconds = 0;
  double run_seconds = 0;  ///< What the next run should take, or 0 if there is no telling.
  uint32_t method = 1;     ///< The earliest of its runs'.
  SG_FIELDS(finished, size, is_sized, trials, runs, sum, norm, decoded, seconds, run_seconds, method)

  /// Of the run whose number is `finished`.
  void add(const SplitOutcome& outcome);
  /// One standard error of the runs' mean, over that mean. Infinite if there is no telling. Runs can agree
  /// and yet all have missed a scarce way of failing, so it allows for one run that was twice as high.
  double relative_error() const;
  /// Whether the runs are enough for an interval.
  bool gives_estimate() const;
};

}  // namespace seamgrid
