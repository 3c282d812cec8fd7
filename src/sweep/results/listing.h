#pragma once

#include <optional>

#include "sweep/results/stats_csv.h"
#include "sweep/results/tallies.h"

namespace seamgrid {

/// How to bring a stats.csv up to date. `Tallies::own` alone says what the directory's runs have counted, and
/// the file alone what others have added. Labels tell the two apart, and a row that they leave in doubt is
/// left out. Invariant: afterwards the file has each of our shots once, and no two labels of a point overlap.
struct Listing {
  /// The file with one row for each point's own shots, and then others' rows.
  std::string whole;
  /// Rows to append instead, if that is enough.
  std::optional<std::string> gains;
  /// By `strong_id`: the sum of others' rows that count towards a point of that id.
  std::map<std::string, Tally> others;
  std::string left_out;  ///< The `first_few` of `StatsTable::left_out`, of `whole`.
};

/// Whether others' shots of a directory's points need a label to count.
enum class Labels : uint8_t {
  kRequired,
  kOptional,  ///< In a directory from before any release wrote them.
};

constexpr std::string_view kUnlabelledShots =
    "shots without a label, which may be this directory's own (if none is, append it again with the "
    R"(custom count "run:YOUR_NAME:0-SHOTS": SHOTS))";

Listing listing_of(StatsTable table, const Tallies& tallies, Labels labels = Labels::kRequired);

/// A point's own shots, with their labels: in one row, unless it has had thousands of runs.
std::vector<StatsRow> own_rows(const SweepPoint& point, const OwnShots& own);

}  // namespace seamgrid
