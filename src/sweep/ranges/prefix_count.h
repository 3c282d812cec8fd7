#pragma once

#include "sweep/ranges/range_decoder.h"
#include "sweep/run/stream_count.h"
#include "sweep/workload.h"

namespace seamgrid {

/// Counts a point's shots from 0 up to the very shot that meets its stop rules. So the count is the same
/// however the shots are cut into ranges.
class PrefixCount {
 public:
  /// The point goes on while any of `rules` is unmet, counting its `earlier` runs. The first
  /// `kept_failed_shots` are remembered.
  PrefixCount(const ShotSource& source, std::vector<StopRules> rules, const Tally& earlier,
              size_t kept_failed_shots);

  /// No shot from this one on can count. It only falls. UINT64_MAX while there is no limit.
  uint64_t end() const;
  bool is_done() const { return count_.shots >= end(); }
  /// About how many more shots it takes, which may be infinite.
  double shots_left() const;
  /// How many more errors meet the next rule that is still unmet, if any has `max_errors`.
  std::optional<uint64_t> errors_left() const;
  /// See `worth_of_more_shots`.
  double worth() const;
  const StreamCount& count() const { return count_; }

  /// Of a range that starts where the count ends.
  void add(const RangeOutcome& outcome);
  /// Of the next shots, which were counted elsewhere. They must not pass `end` or `errors_left`.
  void add_counted(const Tally& tally) { count_ += tally; }

 private:
  /// Of a range's shots that were counted.
  void count_rivals(const RangeOutcome& outcome, uint64_t kept, uint64_t discards);

  ShotSource source_;
  std::vector<StopRules> rules_;  ///< Less what earlier runs have counted.
  size_t kept_failed_shots_;
  uint64_t earlier_errors_;
  StreamCount count_;
};

}  // namespace seamgrid
