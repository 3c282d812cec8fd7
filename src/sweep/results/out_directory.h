#pragma once

#include <functional>

#include "sweep/results/stored_results.h"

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
  /// Runs with the same one exclude each other. It is 0 if the file system has no locks. Unlike `inode`, it
  /// differs in a snapshot or a clone of the disk, on each machine, and after each boot.
  uint64_t lock_id() const;
  /// With others' rows of its points added. It changes no result.
  Tallies read_tallies();
  /// By `strong_id`: others' rows that have shots of a run which this directory hasn't had.
  std::map<std::string, Tally> rows_with(const RunIdentity& run) const;
  /// Writes tallies.json. If the results are an earlier release's, their rows get their labels first.
  void write_tallies(const Tallies& tallies);

  enum class Rows : uint8_t {
    kAppend,  ///< No reader is kept waiting, or out, until merging would save megabytes.
    kMerge,   ///< Then one row for each point's own shots, if no other program can have the file open.
  };
  /// Writes tallies.json, and brings stats.csv up to date with it. The tallies gain others' new rows.
  void write_stats(Tallies& tallies, Rows rows);
  /// Notes the open runs that tallies.json lacks for `read_tallies`, and leaves the results as they are.
  void note_open_runs(Tallies tallies) const;

  /// The records in run.json.
  nlohmann::ordered_json runs() const;
  /// From 1. Throws `Error` if its `tallies` have had a run of that number, whose noise it would repeat.
  uint32_t next_run(const Tallies& tallies) const;
  /// Adds that run to run.json with a copy of its workload. The last run's report becomes report-N.json.
  void add_run(nlohmann::ordered_json record, std::string_view workload) const;
  void write_report(const nlohmann::ordered_json& report) const;

 private:
  void lock();
  void write_tallies_file(const std::string& name, const Tallies& tallies) const;
  /// Makes stats.csv what `plan` says for its text, and returns that plan.
  Listing update_stats(const std::function<Listing(std::string_view)>& plan, Rows rows) const;
  void write(const std::string& name, std::string_view text) const;
  /// `name`, with `copy-of-`, `copy-2-of-` and so on before it if it is taken. The user's own files may lie
  /// here too.
  std::string free_name(std::string name) const;
  /// If report.json is of a run before this one, it becomes report-N.json.
  void keep_report_before(uint32_t run) const;
  /// Null if there is none.
  nlohmann::ordered_json read_runs() const;

  Fd directory_;
  std::vector<Fd> locks_;
  bool is_locked_ = false;
  std::string lock_name_;                    ///< Of the last, which is ours alone.
  std::optional<StoredTallies> unlabelled_;  ///< An earlier release's, until the first write.
};

}  // namespace seamgrid
