#pragma once

#include <deque>

#include "job/job_report.h"
#include "job/lead/messages.h"
#include "sweep/leases/range_dealer.h"

namespace seamgrid {

/// What a lead has counted of one active run whose plan it has. It has no clock of its own.
class LedRun {
 public:
  /// It is in `dealer` for as long as it lasts.
  LedRun(std::shared_ptr<const PlannedRun> planned, RangeDealer& dealer);
  LedRun(const LedRun&) = delete;
  LedRun& operator=(const LedRun&) = delete;
  ~LedRun() { dealer_.remove_run(planned_->tag); }

  /// Call it at each step, once the run's clocks have a start. Time counts only while it `can_deal`.
  void note_time(Duration since_start, bool can_deal);
  void on_changes(const VisitReply::Run& changes);
  /// The run is charged that `share` of both.
  void add_cpu_seconds(double of_servers, double of_generators, double share);
  /// Sums the points afresh.
  void count();
  /// Call it after a count, with what `Roster` gives.
  void note_pace(RunPace pace);

  const std::shared_ptr<const PlannedRun>& planned() const { return planned_; }
  const RunCounts& counts() const { return counts_; }
  /// Since its clocks started. Nothing while that isn't known.
  std::optional<double> seconds() const { return seconds_; }
  double led_seconds() const { return counts_.progress.led_seconds.value_or(0); }
  /// With its ranges' as of the last count.
  double core_seconds() const { return counts_.progress.charged_cpu_seconds + ranges_cpu_seconds_; }
  size_t unfinished_streams() const;
  bool has_finished() const;
  /// Generators tell only the backlog of streams that they feed. If there are others, this is that of all.
  Round backlog_by_cursors(size_t fed_streams) const;

  /// How often it has been counted.
  uint64_t countings() const { return countings_; }
  /// The counting at which the point last changed. 0 before the first.
  uint64_t changed_at(uint32_t point) const { return told_[point].counting; }
  const std::map<uint32_t, LeasedPoint*>& unlogged() const { return unlogged_; }

 private:
  /// A point as of its last change.
  struct Told {
    uint64_t counting = 0;
    uint64_t shots = 0;
    double seconds_left = 0;
    Blob unlogged;
  };

  struct CpuReading {
    double seconds = 0;  ///< Of the run.
    double core_seconds = 0;
  };

  /// By point: how far into the run its slowest stream has been corrected, if that is behind its clock.
  std::map<uint32_t, double> reach_of_late_points() const;
  bool is_out_of_time(Duration by = {}) const;
  void note_change(uint32_t point);

  const std::shared_ptr<const PlannedRun> planned_;
  RangeDealer& dealer_;
  std::map<uint32_t, LeasedPoint*> unlogged_;
  RunCounts counts_;  ///< Invariant: it has an entry for each of the plan's points, as has `told_`.
  std::vector<Told> told_;
  uint64_t countings_ = 0;
  double ranges_cpu_seconds_ = 0;  ///< As of the last count.
  std::deque<CpuReading> readings_;
  std::optional<double> seconds_;
  std::optional<double> noted_seconds_;  ///< What that was at the last step, if shots could be dealt then.
  double older_led_seconds_ = 0;         ///< At most, by what a program saved that doesn't keep them.
  bool is_closed_ = false;               ///< Its unlogged points are, since its time is over.
};

}  // namespace seamgrid
