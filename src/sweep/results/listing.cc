#include "sweep/results/listing.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

namespace seamgrid {
namespace {

/// By run: the number of its first shots that `labels` have, if they have just those, and each once.
std::optional<std::map<std::string, uint64_t>> starts_in(std::vector<ShotLabel> labels) {
  std::ranges::sort(labels);
  std::map<std::string, uint64_t> ends;
  for (const auto& [run, from, to, shots] : labels) {
    if (from != std::exchange(ends[run], to) || shots != to - from) return std::nullopt;
  }
  return ends;
}

/// The tally of the shots with those labels, if it is one that was saved.
std::optional<Tally> tally_of(const std::vector<ShotLabel>& labels, const OwnShots& own) {
  const auto ends = starts_in(labels);
  if (!ends) return std::nullopt;
  Tally sum;
  for (const auto& [run, end] : *ends) {
    const auto& [counted, listed] = own.at(run);
    if (end != listed.shots && end != counted.shots) return std::nullopt;
    sum += end == listed.shots ? listed : counted;
  }
  return sum;
}

/// Sorts out the rows of one `strong_id`. A row that goes is emptied.
class PointRows {
 public:
  PointRows(StatsTable& table, std::vector<StatsRow*> rows) : table_(table), rows_(std::move(rows)) {}

  /// Leaves only others' shots in the rows. Returns what the file lacks of ours.
  std::string take_out(const SweepPoint& point, const OwnShots& own) {
    const StatsRow named = StatsRow::of(point, {});
    // Appended rows must be named as those that are there, and rewritten ones are named as the point is now.
    const StatsRow as_listed = rows_.empty() ? named : *rows_.front();
    Tally listed;
    std::vector<ShotLabel> labels;
    for (StatsRow* const row : rows_) {
      if (row->strong_id.empty()) continue;
      table_.is_clean &= row->is_named_as(as_listed);
      row->name_as(named);
      if (const Tally tally = point.with_rivals_named(row->tally); tally != row->tally) {
        *row = StatsRow::of(point, tally, row->labels);
        table_.is_clean = false;
      }
      const auto theirs = std::ranges::stable_partition(
          row->labels, [&](const ShotLabel& label) { return own.contains(label.run); });
      const std::vector<ShotLabel> ours(row->labels.begin(), theirs.begin());
      if (ours.empty()) continue;
      if (std::ranges::any_of(ours,
                              [&](const auto& each) { return each.to > own.at(each.run).counted.shots; })) {
        table_.leave_out(
            *row, "more shots of this directory's runs, or of others with their seeds, than tallies.json");
      } else if (theirs.empty() && row->unlabelled_shots() == 0) {
        listed += std::exchange(*row, {}).tally;
        labels.insert(labels.end(), ours.begin(), ours.end());
      } else if (const auto part = tally_of(ours, own); part && row->tally.includes(*part)) {
        *row = StatsRow::of(point, row->tally.since(*part), {theirs.begin(), theirs.end()});
        table_.is_clean = false;  // That tally is forgotten as the run goes on.
      } else {
        table_.leave_out(*row,
                         "others' shots added up with a count of this directory's that it no longer knows");
      }
    }
    StatsRow gain = gain_over(listed, labels, point, own);
    gain.name_as(as_listed);
    return gain.line();
  }

  void leave_out_misnamed() {
    for (StatsRow* const row : rows_) {
      if (!row->is_named_as(*rows_.front()))
        table_.leave_out(*row, "another decoder or metadata than the row above");
    }
  }

  /// Of rows that share shots, the largest stays.
  void leave_out_copies() {
    std::ranges::stable_sort(rows_, std::greater(), [](const StatsRow* row) { return row->tally.shots; });
    std::set<ShotLabel> kept;
    for (StatsRow* const row : rows_) {
      size_t added = 0;
      while (added < row->labels.size() && add_if_new(row->labels[added], kept)) ++added;
      if (added == row->labels.size()) continue;
      while (added > 0) kept.erase(row->labels[--added]);
      table_.leave_out(*row, "shots that the file has twice");
    }
  }

  /// Only a sweep draws a sweep's point, and it labels all its shots, so any others may be our own again.
  /// They stay only if the point's count already has them, as that of a release up to 0.4.0 may.
  void leave_out_unlabelled(const Tally& counted, const OwnShots& own) {
    Tally total = sum();
    total += sum_of(own);
    if (total.shots == counted.shots && total.errors == counted.errors) return;
    for (StatsRow* const row : rows_) {
      if (row->unlabelled_shots() > 0) table_.leave_out(*row, kUnlabelledShots);
    }
  }

  Tally sum() const {
    Tally sum;
    for (const StatsRow* const row : rows_) sum += row->tally;
    return sum;
  }

  Tally sum_of_labelled_rows() const {
    Tally sum;
    for (const StatsRow* const row : rows_) {
      if (row->unlabelled_shots() == 0) sum += row->tally;
    }
    return sum;
  }

 private:
  static bool add_if_new(const ShotLabel& label, std::set<ShotLabel>& kept) {
    const auto overlaps = [&](const ShotLabel& other) {
      return other.run == label.run && other.from < label.to && label.from < other.to;
    };
    const auto next = kept.lower_bound(label);
    if (label.shots != label.to - label.from || (next != kept.end() && overlaps(*next)) ||
        (next != kept.begin() && overlaps(*std::prev(next)))) {
      return false;
    }
    return kept.insert(label).second;
  }

  StatsRow gain_over(const Tally& listed, const std::vector<ShotLabel>& labels, const SweepPoint& point,
                     const OwnShots& own) {
    const Tally counted = sum_of(own);
    auto ends = starts_in(labels);
    std::vector<ShotLabel> gained;
    for (const auto& [run, shots] : own) {
      if (ends && (*ends)[run] < shots.counted.shots)
        gained.push_back(ShotLabel::of(run, (*ends)[run], shots.counted.shots));
    }
    table_.is_clean &= ends && counted.includes(listed) && gained.size() <= kMostLabelsInARow;
    return StatsRow::of(point, counted.since(listed), std::move(gained));
  }

  StatsTable& table_;
  std::vector<StatsRow*> rows_;
};

}  // namespace

std::vector<StatsRow> own_rows(const SweepPoint& point, const OwnShots& own) {
  std::vector<StatsRow> rows;
  Tally tally;
  std::vector<ShotLabel> labels;
  for (const auto& [run, shots] : own) {
    if (shots.counted.shots == 0) continue;
    if (labels.size() == kMostLabelsInARow)
      rows.push_back(StatsRow::of(point, std::exchange(tally, {}), std::exchange(labels, {})));
    tally += shots.counted;
    labels.push_back(ShotLabel::of(run, 0, shots.counted.shots));
  }
  if (!labels.empty()) rows.push_back(StatsRow::of(point, tally, std::move(labels)));
  return rows;
}

Listing listing_of(StatsTable table, const Tallies& tallies, Labels labels) {
  std::map<std::string, std::vector<StatsRow*>> by_id;
  for (const auto& [strong_id, point] : tallies.points) by_id[strong_id];
  for (StatsRow& row : table.rows) by_id[row.strong_id].push_back(&row);
  Listing listing{.whole = fmt::format("{}\n", kStatsHeader)};
  std::string gains;
  for (auto& [strong_id, of_id] : by_id) {
    PointRows rows(table, std::move(of_id));
    const auto point = tallies.points.find(strong_id);
    if (point == tallies.points.end()) {
      rows.leave_out_misnamed();
      rows.leave_out_copies();
      listing.others[strong_id] = rows.sum_of_labelled_rows();
      continue;
    }
    const OwnShots& own = tallies.own_of(strong_id);
    gains += rows.take_out(point->second, own);
    rows.leave_out_copies();
    if (labels == Labels::kRequired) rows.leave_out_unlabelled(point->second.tally, own);
    listing.others[strong_id] = rows.sum();
    for (const StatsRow& row : own_rows(point->second, own)) listing.whole += row.line();
  }
  for (const StatsRow& row : table.rows) listing.whole += row.line();
  if (table.is_clean) listing.gains = std::move(gains);
  listing.left_out = first_few(table.left_out);
  return listing;
}

}  // namespace seamgrid
