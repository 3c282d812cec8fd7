#pragma once

#include "base/file.h"
#include "sweep/results/listing.h"

namespace seamgrid {

constexpr const char* kTalliesFile = "tallies.json";
constexpr const char* kRunsFile = "run.json";
constexpr const char* kStatsFile = "stats.csv";

/// One of a directory's JSON files, or null if there is none. Throws `Error` if it is damaged, or newer than
/// `version`.
nlohmann::ordered_json read_results_json(const Path& file, int version);

/// A tallies.json of any release.
class StoredTallies {
 public:
  /// Empty if there is no such file. Throws as `read_results_json`.
  explicit StoredTallies(const Path& file);

  const Tallies& tallies() const { return tallies_; }
  /// Whether it is from before version 3, whose rows have no labels.
  bool is_unlabelled() const { return added_.has_value(); }
  /// For the stats.csv beside it.
  Listing listing(std::string_view stats) const;

 private:
  void give_shots_to_first_run(const nlohmann::ordered_json& runs);
  void label_rows(StatsTable& table) const;

  Tallies tallies_;
  /// Before version 3, by `strong_id`: others' rows that the point's tally, and so its row, had taken in.
  std::optional<std::map<std::string, Tally>> added_;
};

/// What a directory has counted, and others' rows. It changes nothing, so a sweep may be running there.
Listing read_listing(const Path& directory);

}  // namespace seamgrid
