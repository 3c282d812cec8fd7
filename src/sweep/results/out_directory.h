#pragma once

#include <set>

#include "base/file.h"
#include "sweep/results/stats_csv.h"
#include "sweep/results/tallies.h"

namespace seamgrid {

/// A sweep's `--out`, which one process has at a time. Each file but stats.csv is replaced whole. This holds
/// the directory and not its name, so the results follow it if it is renamed.
class OutDirectory {
 public:
  /// Creates it if need be. Throws `Error` if it is in use, or holds results that can't be extended.
  explicit OutDirectory(const Path& path);
  OutDirectory(const OutDirectory&) = delete;
  OutDirectory& operator=(const OutDirectory&) = delete;
  ~OutDirectory();

  /// Where it is now.
  Path path() const;
  /// It stays through a rename, and a copy has another.
  uint64_t inode() const;
  /// `job` is all that a job has counted by now, if the directory has its results. Rows may be of that.
  Tallies read_tallies(const Tallies& job = {});
  /// Writes tallies.json, and then stats.csv. That keeps the rows that others have put there, and those of
  /// our own points are added to `tallies`, as sinter would add them.
  void write_tallies(Tallies& tallies, bool is_fetch = false);
  /// Writes what was counted elsewhere in place of the last such count. Others' rows stay. So do the points
  /// of which the last count had more, and it says if there were any. `job` is as for `read_tallies`.
  bool replace_tallies(Tallies counted, const Tallies& job);
  /// Notes the open runs that tallies.json lacks for `read_tallies`, and leaves the results as they are.
  void note_open_runs(Tallies tallies) const;

  /// The records in run.json.
  nlohmann::ordered_json runs() const;
  /// From 1.
  uint32_t next_run() const;
  /// Adds that run to run.json with a copy of its workload. The last run's report becomes report-N.json.
  void add_run(nlohmann::ordered_json record, std::string_view workload) const;
  void write_report(const nlohmann::ordered_json& report) const;

 private:
  void lock();
  Tallies read_tallies_file(const std::string& name) const;
  void write_tallies_file(const std::string& name, const Tallies& tallies) const;
  /// Also gives the file's `text`. A file in another format is set aside, and its readable rows stay.
  StatsRows read_stats(const Tallies& tallies, std::string& text) const;
  /// Finds what `sums`, its rows, have of a stored point. A copy's newer row is added to it.
  Tally listed_part(const std::vector<Tally>& sums, SweepPoint& point, Tallies& tallies) const;
  /// Adds to `tallies` the shots that `rows` have beyond `listed_`. Where those can't be told from ours, as
  /// for the points in `unclear`, it adds none and keeps a copy of the file's `text`.
  void add_others_shots(const StatsRows& rows, std::string_view text, Tallies& tallies,
                        std::set<std::string> unclear = {});
  /// Renames stats.csv, and warns of `why`.
  void set_stats_aside(std::string_view why) const;
  void write(const std::string& name, std::string_view text) const;
  /// `name`, with `copy-of-` before it for as long as it is taken. The user's own files may lie here too.
  std::string free_name(std::string name) const;
  /// Null if there is no such file.
  nlohmann::ordered_json read_json(const std::string& name) const;

  Fd directory_;
  Fd lock_;
  /// By `strong_id`: the part of its rows in stats.csv that the tallies have.
  std::map<std::string, Tally> listed_;
  /// What that is instead, if a write of stats.csv that failed took effect all the same.
  std::map<std::string, Tally> unsure_;
  /// Whether stats.csv has rows that count for nothing, so that appending can't bring it up to date.
  bool has_unclear_rows_ = false;
};

}  // namespace seamgrid
