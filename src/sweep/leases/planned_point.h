#pragma once

#include "sweep/ranges/range_decoder.h"
#include "sweep/results/point.h"
#include "sweep/splitting/split_prefix.h"

namespace seamgrid {

/// What a run of a sweep or a job has to do for one point.
struct PlannedPoint {
  std::string strong_id;
  std::vector<StopRules> stop_rules;  ///< Of each of its entries.
  Tally earlier;
  std::optional<double> stop_s;  ///< If all its entries have one, the last.
  // The rest is for an unlogged point.
  std::optional<ShotSource> shots;
  uint32_t device = 0;
  double shot_work = 0;
  std::string user;
  std::optional<SplitPrefix> split;  ///< If it is split: its earlier runs, and when it is done.
  size_t kept_failed_shots = 0;
  /// Set if `strong_id` stands for an earlier method of splitting. `split` is then this point's, so that
  /// no estimate has runs of both.
  std::optional<SweepPoint> successor;
  SplitTally outdated;  ///< Then, what earlier runs have left under `strong_id`.
};

}  // namespace seamgrid
