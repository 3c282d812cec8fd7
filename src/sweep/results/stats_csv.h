#pragma once

#include <map>
#include <optional>

#include "sweep/results/point.h"

namespace seamgrid {

constexpr std::string_view kStatsHeader =
    "shots,errors,discards,seconds,decoder,strong_id,json_metadata,custom_counts";

/// A line of sinter's CSV format that gives `tally` to the point, or "" if that has no shots.
std::string stats_row(const SweepPoint& point, const Tally& tally);

/// What a file in that format holds.
struct StatsRows {
  std::map<std::string, Tally> ours;                  ///< By `strong_id`: the sum of each known point's rows.
  std::map<std::string, std::vector<Tally>> running;  ///< That sum after each row.
  std::string others;                                 ///< All other rows, as they were written.
  std::map<std::string, std::string> decoders;        ///< By `strong_id`, as the rows of `ours` name them.
};

/// Nothing if the text isn't in sinter's format.
std::optional<StatsRows> parse_stats(std::string_view text, const std::map<std::string, SweepPoint>& points);

}  // namespace seamgrid
