#pragma once

// A sweep's points that need no cluster: choosing them, and recording and reporting what `LocalCount` finds.

#include "sweep/leases/local_count.h"
#include "sweep/plan.h"
#include "sweep/results/recorder.h"
#include "sweep/results/status_line.h"

namespace seamgrid {

/// A point's entries all take one path.
struct EntriesByPath {
  std::vector<PreparedEntry> logged;  ///< They become streams.
  std::vector<PreparedEntry> unlogged;
};

/// False if it has no clock and no times, doesn't ask to be logged, and a shot fits in a thread's memory.
bool needs_log(const PreparedEntry& prepared);
/// Whether it asks for something that only unlogged points can do.
bool suits_no_stream(const StreamEntry& entry);
/// A point is unlogged if the sweep has no cluster of the user's, and none of its entries needs the log.
/// One that `suits_no_stream` always is, or else this throws `Error`.
EntriesByPath choose_paths(const std::vector<PreparedEntry>& entries, bool has_cluster);

/// The shots of an unlogged entry's point.
ShotSource shots_of(const PreparedEntry& entry, const RunIdentity& run);
/// The points that would be unlogged but for a cluster, or for when their streams start, stop or stall. They
/// keep the shots that they would then have. A point with one stream has those anyway, and is left out.
std::vector<std::string> points_to_deal(const std::vector<PreparedEntry>& logged);
/// Deals those shots to the streams of `points`. `plans` and the last open streams of `tallies` are what
/// `plan_streams` has just made.
void deal_unlogged_shots(const std::vector<std::string>& points, const RunIdentity& run,
                         std::vector<NamedPlan>& plans, Tallies& tallies);

/// What the entries ask for, in a few lines. The unlogged ones are counted `where`.
std::string describe(const Workload& workload, const EntriesByPath& entries,
                     std::string_view where = "in this process");

/// Of one run's points that are counted, or of those that are split.
struct UnloggedTotals {
  double seconds = 0;
  size_t points = 0;
  uint64_t shots = 0;
  RangeEffort effort;
  uint64_t split_runs = 0;
  uint64_t split_decoded = 0;
  std::vector<std::string> failures;  ///< Of the points that could not go on.

  void add(const PlannedPoint& point, const RangeCount& count);
  void add_runs(const SplitTally& earlier, const SplitTally& now);
};

/// Adds the keys `unlogged` and `splitting` to a run's report if it has such points, and what went wrong to
/// its `wrong` and `failures`.
void report_unlogged(const UnloggedTotals& counted, const UnloggedTotals& split,
                     nlohmann::ordered_json& report);

/// A run's unlogged points, of which there may be none. For one thread at a time.
class UnloggedCount {
 public:
  /// The recorder must outlive this. Its tallies gain the run, and for each point an open stream that is on
  /// no cluster, at the end of `open_streams`.
  UnloggedCount(const std::vector<PreparedEntry>& entries, const OpenRun& run, Recorder& recorder);

  void start(LocalCount::Options options);
  /// Once it has started, any thread may ask.
  double cpu_seconds() const { return count_ ? count_->cpu_seconds() : 0; }
  /// Gives the recorder what has been counted so far.
  void count();
  /// Waits for the end, showing the progress and saving the tallies. Returns how many open streams may now be
  /// forgotten: all of its own, or none if their last shots couldn't be saved.
  size_t finish(StatusLine& status);
  /// See `report_unlogged`.
  void report(bool interrupted, nlohmann::ordered_json& report) const;

 private:
  /// Of the points that are counted, and of those that are split.
  std::pair<UnloggedTotals, UnloggedTotals> totals(const LocalCount::Progress& progress) const;
  std::string progress_text(const LocalCount::Progress& progress) const;

  Recorder& recorder_;
  const size_t first_stream_;  ///< In the tallies' `open_streams`.
  std::vector<PlannedPoint> points_;
  std::optional<LocalCount> count_;
};

}  // namespace seamgrid
