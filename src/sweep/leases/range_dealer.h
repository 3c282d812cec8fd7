#pragma once

#include <set>

#include "sweep/leases/planned_point.h"
#include "sweep/leases/range_lease.h"
#include "sweep/leases/split_dealer.h"
#include "sweep/ranges/prefix_count.h"

namespace seamgrid {

/// The count of one unlogged point, from leases that any generators decode. It is a prefix of the point's
/// shots that ends at the very shot that meets the stop rules, so it depends on the seed alone.
class LeasedPoint {
 public:
  LeasedPoint(RunTag run, uint32_t index, const PlannedPoint& point);

  RangeCount count() const { return {prefix_.count(), effort_, failure_, std::nullopt, failed_shots_}; }
  bool is_done() const { return prefix_.is_done() || !failure_.empty(); }
  double shots_left() const { return prefix_.shots_left(); }
  double worth() const { return prefix_.worth(); }
  double seconds_per_shot() const;

  bool wants_lease(Time now) const;
  /// Only if it wants one.
  RangeLease deal(Time now, bool in_process = false);
  void on_result(const RangeResult& result);
  /// The run's time is over. Only leases that others' results wait for are still dealt and counted, so that a
  /// machine that has died with one takes no other's work with it.
  void close();
  bool awaits_leases() const { return !is_done() && !ranges_.empty(); }
  /// Goes on from what another lead has counted, if that is more.
  void adopt(const RangeCount& saved);

 private:
  struct Range {
    uint64_t shots = 0;
    Time deal_again_at;
    std::optional<RangeResult> result;
  };
  using Ranges = std::map<uint64_t, Range>;

  Ranges::const_iterator overdue(Time now) const;
  uint64_t dealt() const;
  void count_prefix();
  void keep(const std::vector<uint64_t>& failed_shots);

  RunTag run_;
  uint32_t index_;
  double shot_work_;
  size_t kept_failed_shots_;
  std::vector<uint64_t>
      failed_shots_;   ///< Invariant: the first of `prefix_`'s errors, and no more than are kept.
  PrefixCount start_;  ///< With nothing counted.
  PrefixCount prefix_;
  RangeEffort effort_;
  std::string failure_;
  bool is_closed_ = false;
  Ranges ranges_;  ///< By first shot. Invariant: they follow each other without a gap, from where the count
                   ///< ends.
};

/// Shares free cores among the unlogged points of a sweep, or of all running jobs: among their users by
/// weight, and among each user's points by `worth_of_more_shots`. It has no clock or socket of its own.
class RangeDealer {
 public:
  /// It leaves out the points that have streams, and leaves those that are split to `splits`.
  void add_run(RunTag run, const std::vector<PlannedPoint>& points);
  void remove_run(RunTag run);
  /// By index among the run's points. Empty for an unknown run.
  std::map<uint32_t, LeasedPoint*> points_of(RunTag run);

  SplitDealer& splits() { return splits_; }
  const SplitDealer& splits() const { return splits_; }

  using Taker = LeaseTaker;
  /// As many as keep it busy until the next call. A user who isn't in `weights` has 1.
  std::vector<RangeLease> deal(Taker taker, const std::map<std::string, uint32_t>& weights, Time now);
  void on_result(NodeId from, const RangeResult& result);

 private:
  using PointKey = std::pair<RunTag, uint32_t>;
  struct Point {
    LeasedPoint leased;
    std::string user;
    double had = 0;  ///< CPU seconds that it was dealt lately.
  };
  struct Held {
    Time late_at;
    double seconds = 0;  ///< That it is expected to take.
  };
  struct Node {
    /// How many leases it may hold. It grows with each that comes back in time, and halves with any that
    /// doesn't, so a machine whose cores are taken by clocked streams holds up few counts.
    uint32_t window = 0;
    std::map<std::pair<PointKey, uint64_t>, Held> held;
    /// CPU seconds that each user with a limit may still be dealt. The last lease may overdraw it.
    std::map<std::string, double> credit;
    Time credited_at;
  };

  void age_shares(Time now);
  static void give_credit(Node& node, const Taker& taker, Time now);

  SplitDealer splits_;
  std::map<PointKey, Point> points_;
  std::map<std::string, double> had_by_user_;
  std::map<NodeId, Node> nodes_;
  Time aged_at_;
};

}  // namespace seamgrid
