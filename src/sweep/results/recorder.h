#pragma once

#include <chrono>
#include <set>

#include "sweep/plan.h"
#include "sweep/results/out_directory.h"

namespace seamgrid {

/// Adds what streams have counted to an output directory, with the shots that failed. For one thread at a
/// time.
class Recorder {
 public:
  /// `tallies` are those of `out`, and gain the entries' points. `out` and `entries` must outlive this.
  Recorder(OutDirectory& out, Tallies tallies, const std::vector<PreparedEntry>& entries);

  Tallies& tallies() { return tallies_; }
  /// `stream` is one of the tallies' open streams. Counting the same again changes nothing.
  void count(OpenStream& stream, const StreamCount& count);
  /// Replaces a point's runs of splitting with these, which include them.
  void estimate(const std::string& strong_id, const SplitTally& split) {
    tallies_.points.at(strong_id).split = split;
  }
  /// Whether counting would take its point past the `max_shots` of all the entries that name it.
  bool would_overshoot(const OpenStream& stream, const StreamCount& count) const;
  /// Saves the failed shots and then the tallies. If it throws, a later call or run saves what is left.
  /// Invariant: each saved error whose shot is wanted has it in its file, or among the saved `OpenRun::owed`.
  ///
  /// Until a shot is counted or `start` is called, it only notes the open runs. So a run that its cluster
  /// refuses leaves the results as they were.
  void save();
  /// The same while the run counts. Each time that stats.csv is brought up to date it gains a row for each
  /// point, so that is only done when the run has grown older by a tenth: about a hundred times in a night.
  void save_progress();
  /// The run's streams are open. Saves.
  void start();

 private:
  using PointOfRun = std::pair<std::string, std::string>;  ///< The run's tag and the `strong_id`.

  using Appended = std::map<PointOfRun, FailedShotsFile>;
  struct Unsaved {
    uint64_t place = 0;
    Position start;
  };

  void save(const std::function<void()>& write);
  /// How many more failed shots are wanted.
  uint64_t room(const PointOfRun& key);
  /// Null if this workload or version can't draw that run's shots of the point.
  const PreparedEntry* entry_of(const PointOfRun& key) const;
  /// Adds those that are wanted to `unsaved_` or `put_off_`, and warns of any that it can't find.
  void find_again(const std::string& tag, const OwedShots& owed);
  /// Makes the runs owe `put_off_`, and all of `unsaved_` that wasn't appended.
  void note_owed(const Appended& appended);
  bool is_saved(const Appended& appended) const;
  /// Cuts each open run's files back to what the tallies record.
  void trim_failed_shots();
  /// Appends them to their files, but records nothing. What didn't fit is told in `failure`.
  Appended append_failed_shots(std::exception_ptr& failure);
  Path failed_shots_path(const OpenRun& run, const std::string& strong_id) const;

  OutDirectory& out_;
  Tallies tallies_;
  std::map<std::string, const PreparedEntry*> entries_;  ///< By `strong_id`.
  std::map<std::string, uint64_t> most_shots_;           ///< The same.
  std::map<PointOfRun, std::vector<Unsaved>> unsaved_;
  std::vector<std::pair<std::string, OwedShots>>
      put_off_;  ///< With their runs' tags. Of points that this workload lacks.
  std::set<PointOfRun> warned_of_;
  bool has_news_ = false;
  std::chrono::steady_clock::time_point started_ = std::chrono::steady_clock::now();
  std::chrono::steady_clock::time_point next_rows_;
};

}  // namespace seamgrid
