#pragma once

#include <map>
#include <optional>

#include "sweep/splitting/split_tally.h"

namespace seamgrid {

/// Adds a point's runs in the order of their numbers, up to the very one that makes it precise enough. So the
/// estimate is the same whoever does them, and quick runs are no likelier to count than slow ones.
class SplitPrefix {
 public:
  /// With a `max_relative_error` of 0, it is never done.
  SplitPrefix(SplitTally earlier, double max_relative_error)
      : tally_(std::move(earlier)), max_relative_error_(max_relative_error) {}

  const SplitTally& tally() const { return tally_; }
  bool is_done() const;
  /// About how many more runs it takes, which may be infinite. Before the trials are over, how many of those.
  double runs_left() const;
  /// Nothing unless the run of this number is likely to count, and its size is known.
  std::optional<SplitOrder> order(uint64_t number) const;
  /// In any order. One that it has already, or didn't order, changes nothing.
  void add(SplitOrder order, const SplitOutcome& outcome);
  /// Goes on from another prefix of the same runs, if that is longer.
  void adopt(const SplitTally& other);
  /// For another entry of the same point.
  void go_on_until(double max_relative_error) {
    max_relative_error_ = std::min(max_relative_error_, max_relative_error);
  }

 private:
  void add_waiting();

  SplitTally tally_;
  double max_relative_error_;
  /// By number. Invariant: all are above `tally_.finished`, and of its size.
  std::map<uint64_t, SplitOutcome> waiting_;
};

}  // namespace seamgrid
