#pragma once

#include <map>
#include <optional>

#include "sweep/results/point.h"

namespace seamgrid {

constexpr std::string_view kStatsHeader =
    "shots,errors,discards,seconds,decoder,strong_id,json_metadata,custom_counts";

/// A line of sinter's CSV format that gives `tally` to the point, or "" if that has no shots. A job's gain
/// that a fetch appends has a 0 as a fourth decimal of its seconds, or it would pass for others' shots.
std::string stats_row(const SweepPoint& point, const Tally& tally, bool as_fetched_gain = false);

/// What a file in that format holds.
struct StatsRows {
  std::map<std::string, Tally> ours;                  ///< By `strong_id`: the sum of each known point's rows.
  std::map<std::string, std::vector<Tally>> running;  ///< That sum after each row.
  std::string others;                                 ///< All other rows, as they were written.
  std::map<std::string, std::string> decoders;        ///< By `strong_id`, as the rows of `ours` name them.
  std::map<std::string, uint64_t> fetched;            ///< The shots of `running` after the last fetched gain.
};

/// Nothing if the text isn't in sinter's format.
std::optional<StatsRows> parse_stats(std::string_view text, const std::map<std::string, SweepPoint>& points);

/// The text in sinter's own columns, without any other column, or any row that can't be read by its header.
/// Such a row takes the other rows of one of `points` with it, which could be mistaken for it.
std::string readable_stats(std::string_view text, const std::map<std::string, SweepPoint>& points);

// These take a point's `StatsRows::running`.

/// Whether some of the rows are `ours`. That came as rows of `before` shots, and perhaps one more.
bool has_rows_of(const std::vector<Tally>& sums, const Tally& ours, uint64_t before);
/// Whether the first row may have `ours` and more, as from `sinter combine`.
bool may_be_sum_with(const std::vector<Tally>& sums, const Tally& ours);
/// The sum of the first few rows, if that is `tally`.
std::optional<Tally> start_written_of(const std::vector<Tally>& sums, const Tally& tally);

}  // namespace seamgrid
