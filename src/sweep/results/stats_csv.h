#pragma once

#include <compare>
#include <vector>

#include "sweep/results/point.h"

namespace seamgrid {

constexpr std::string_view kStatsHeader =
    "shots,errors,discards,seconds,decoder,strong_id,json_metadata,custom_counts";

/// Says whose shots a row has: those that a run counted for its point, from the `from`th up to the `to`th. It
/// is `custom_counts["run:RUN:FROM-TO"] = shots`, which sinter keeps when it appends, combines or copies.
struct ShotLabel {
  std::string run;  ///< `RunIdentity::label`
  uint64_t from = 0;
  uint64_t to = 0;
  uint64_t shots = 0;  ///< `to - from`, unless sinter has added the row to a copy of itself.

  static ShotLabel of(std::string run, uint64_t from, uint64_t to) {
    return {std::move(run), from, to, to - from};
  }
  auto operator<=>(const ShotLabel&) const = default;
};

/// Python's `csv` reads no field of over 128 KiB.
constexpr size_t kMostLabelsInARow = 1000;

/// A row that sinter can read. If it has too many labels for that, they go on in lines without shots, which
/// may lie anywhere. Each of its lines then has the same count `row:HASH`, of 0.
struct StatsRow {
  Tally tally;
  std::vector<ShotLabel> labels;  ///< Invariant: their shots add up to no more than the tally's.
  std::string decoder;
  std::string strong_id;
  std::string metadata;    ///< As JSON.
  std::string seconds;     ///< As written.
  std::string counts;      ///< The same, of `custom_counts`.
  std::string as_read;     ///< Its line, if that had sinter's columns and nothing has changed since.
  size_t line_number = 0;  ///< 0 if it wasn't read from a file.

  static StatsRow of(const SweepPoint& point, const Tally& tally, std::vector<ShotLabel> labels = {});
  uint64_t unlabelled_shots() const;
  /// sinter refuses rows of one `strong_id` that differ in their decoder or metadata.
  bool is_named_as(const StatsRow& other) const;
  void name_as(const StatsRow& other);
  /// With its newline, or "" if it has no shots and wasn't read.
  std::string line() const;
};

/// Joins the first few reasons, and counts the rest.
std::string first_few(const std::vector<std::string>& reasons);

/// All that can be read of a stats.csv.
struct StatsTable {
  std::vector<StatsRow> rows;
  /// Whether the file has one header, sinter's, and then only these rows and empty lines.
  bool is_clean = true;
  /// Each thing that the file has and these rows lack, in words that follow the file's name in a sentence.
  std::vector<std::string> left_out;
  /// Those of `left_out` that are lines which can't be read.
  std::vector<std::string> damage;

  /// The file can't be appended to from then on.
  void leave_out(std::string_view why);
  /// Empties the row. `what` is what it has that can't be counted.
  void leave_out(StatsRow& row, std::string_view what);
};

/// Takes any text. Rows are read by the last header above them.
StatsTable parse_stats(std::string_view text);

}  // namespace seamgrid
