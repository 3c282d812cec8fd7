#include "sweep/results/stored_results.h"

#include <algorithm>
#include <span>

#include "base/error.h"
#include "sweep/results/stats_file.h"

namespace seamgrid {
namespace {

namespace fs = std::filesystem;

/// Which of a point's rows an earlier release wrote for `total`: its first few, or one that was sorted down.
std::span<StatsRow* const> rows_written_for(const Tally& total, const std::vector<StatsRow*>& rows) {
  const auto is_total = [&](const Tally& tally) {
    return tally.shots == total.shots && tally.errors == total.errors && tally.discards == total.discards;
  };
  Tally sum;
  for (size_t i = 0; i < rows.size(); ++i) {
    sum += rows[i]->tally;
    if (is_total(sum)) return std::span(rows).first(i + 1);
  }
  const auto row = std::ranges::find_if(rows, is_total, &StatsRow::tally);
  return {row, row == rows.end() ? row : row + 1};
}

/// The last release without labels marked a job's shots that a fetch appended by a 0 as the fourth decimal of
/// their seconds.
bool is_fetched_gain(const StatsRow& row) {
  const std::string& seconds = row.seconds;
  return seconds.ends_with('0') && seconds.size() > 5 && seconds[seconds.size() - 5] == '.';
}

}  // namespace

nlohmann::ordered_json read_results_json(const Path& file, int version) {
  if (!fs::exists(file)) return nullptr;
  try {
    auto json = nlohmann::ordered_json::parse(read_file(file));
    if (const int given = json.at("version"); given < 1 || given > version) {
      throw Error("{} has format version {}, and this program reads up to version {}", file.string(), given,
                  version);
    }
    return json;
  } catch (const nlohmann::json::exception& error) {
    throw Error("{} is damaged: {}. Restore it, or choose another --out", file.string(), error.what());
  }
}

StoredTallies::StoredTallies(const Path& file) try {
  const nlohmann::json json = read_results_json(file, kEstimatesVersion);
  if (json.is_null()) return;
  tallies_ = tallies_from(json);
  if (json.at("version") >= kTalliesVersion) return;
  added_ = added_in(json);
  give_shots_to_first_run(read_results_json(file.parent_path() / kRunsFile, kResultsVersion)["runs"]);
} catch (const nlohmann::json::exception& error) {
  throw Error("{} is damaged: {}", file.string(), error.what());
}

// Nothing says which run counted what. Every copy of the directory has the first, so their labels overlap.
void StoredTallies::give_shots_to_first_run(const nlohmann::ordered_json& runs) {
  std::vector<RunIdentity> identities;
  for (const auto& run : runs) identities.push_back({.seed = run.at("seed"), .number = run.at("run")});
  if (identities.empty()) identities.emplace_back();
  for (const auto& [strong_id, point] : tallies_.points) {
    OwnShots& own = tallies_.own[strong_id];
    for (const RunIdentity& run : identities) own[run.label()];
    const Tally shots = point.tally.since((*added_)[strong_id]);
    own[identities.front().label()] = {shots, shots};
  }
  for (auto& [tag, run] : tallies_.open_runs) {
    if (run.generator == 0) run.identity.seed = identities.front().seed;  // Version 1 kept none.
  }
}

// A crash may leave the file labelled and the tallies not, so this must do no harm a second time.
void StoredTallies::label_rows(StatsTable& table) const {
  std::map<std::string, std::vector<StatsRow*>> by_id;
  for (StatsRow& row : table.rows) by_id[row.strong_id].push_back(&row);
  std::vector<StatsRow> labelled;
  for (const auto& [strong_id, point] : tallies_.points) {
    const OwnShots& own = tallies_.own_of(strong_id);
    const Tally& added = added_->at(strong_id);
    const std::vector<StatsRow*>& rows = by_id[strong_id];
    std::span written = rows_written_for(point.tally, rows);
    uint64_t foreign = 0;
    for (const StatsRow* const row : written) {
      for (const ShotLabel& label : row->labels) foreign += own.contains(label.run) ? 0 : label.shots;
    }
    if (foreign > added.shots) written = {};  // They only happen to have our counts.
    for (StatsRow* const row : written) *row = {};
    for (StatsRow* const row : rows) {
      if (row->unlabelled_shots() > 0 && (written.empty() || is_fetched_gain(*row)))
        table.leave_out(*row, kUnlabelledShots);
    }
    std::ranges::move(own_rows(point, own), std::back_inserter(labelled));
    labelled.push_back(StatsRow::of(point, added));
    table.is_clean = false;
  }
  std::erase_if(table.rows, [](const StatsRow& row) { return row.seconds.empty(); });
  table.rows.insert(table.rows.begin(), labelled.begin(), labelled.end());
}

Listing StoredTallies::listing(std::string_view stats) const {
  StatsTable table = parse_stats(stats);
  if (is_unlabelled()) label_rows(table);
  return listing_of(std::move(table), tallies_, is_unlabelled() ? Labels::kOptional : Labels::kRequired);
}

Listing read_listing(const Path& directory) {
  const Path file = directory / kStatsFile;
  const std::string stats = fs::exists(file) ? read_stats_file(file) : "";
  return StoredTallies(directory / kTalliesFile).listing(stats);  // They are read last, so they are no older.
}

}  // namespace seamgrid
