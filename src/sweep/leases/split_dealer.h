#pragma once

#include "sweep/leases/planned_point.h"
#include "sweep/leases/range_lease.h"
#include "sweep/leases/taker.h"

namespace seamgrid {

/// Shares the generators' cores among the points that are split. A run may take an hour, so a generator is
/// told at every visit of all the runs that it holds, and drops those of which it hears no more. An estimate
/// is a `SplitPrefix`, so it depends on the seed alone. It has no clock or socket of its own.
class SplitDealer {
 public:
  /// It takes only the points that are split.
  void add_run(RunTag run, const std::vector<PlannedPoint>& points);
  void remove_run(RunTag run);

  bool is_done(RunTag run) const;
  RangeCount count(RunTag run, uint32_t point) const;
  /// At the pace of the cores that it has now. Infinite while there is no telling.
  double seconds_left(RunTag run, uint32_t point) const;
  /// Goes on from what another lead has saved, if that is more.
  void adopt(RunTag run, uint32_t point, const RangeCount& saved);

  /// All that the taker holds from now on. Its cores go by weight to the users who split or are `counting`,
  /// and one who isn't in `weights` has 1. Runs past their user's share are slowed, and lose nothing. If any
  /// are held, `most_cores` becomes what is left for counting.
  std::vector<RangeLease> deal(LeaseTaker& taker, const std::map<std::string, uint32_t>& weights, Time now,
                               const std::set<std::string>& counting = {});
  void on_result(const RangeResult& result);

 private:
  using PointKey = std::pair<RunTag, uint32_t>;
  struct Holding {
    NodeId node = 0;
    Time told_at;
    double pace = 1;    ///< The share of the time in which it may run.
    double served = 0;  ///< The seconds of that so far.
  };
  struct Point {
    SplitPrefix prefix;
    std::string user;
    std::optional<SplitTally> outdated;  ///< Set if `prefix` is a successor's. See `PlannedPoint`.
    std::string failure;
    /// By the run's number. Invariant after a deal: the prefix still orders each.
    std::multimap<uint64_t, Holding> held;
    uint64_t dealt = 0;  ///< No run from this one on has been.

    bool wants(uint64_t number) const { return failure.empty() && prefix.order(number); }
    /// The cores that one of its runs keeps busy from a visit to the next but one.
    double load() const;
    std::optional<uint64_t> next_for(NodeId node) const;
  };

  /// Gives the taker a run of that user, and returns its load. 0 if there is none.
  double add_holding(const LeaseTaker& taker, const std::string& user, Time now);

  std::map<PointKey, Point> points_;
};

}  // namespace seamgrid
