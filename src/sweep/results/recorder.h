#pragma once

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
  /// Saves the failed shots and then the tallies, so that no saved error lacks its shot. If it throws, a
  /// later call saves what is left.
  void save();

 private:
  void save_failed_shots();
  Path failed_shots_path(const OpenRun& run, const std::string& strong_id) const;

  OutDirectory& out_;
  Tallies tallies_;
  std::map<std::string, const PreparedEntry*> entries_;  ///< By `strong_id`.
  /// By the run's tag and the `strong_id`.
  std::map<std::pair<std::string, std::string>, std::vector<FailedShot>> unsaved_;
};

}  // namespace seamgrid
