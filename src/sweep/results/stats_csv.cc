#include "sweep/results/stats_csv.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <set>
#include <sstream>

namespace seamgrid {
namespace {

enum Column : uint8_t { kShots, kErrors, kDiscards, kSeconds, kDecoder, kId, kMetadata, kCounts, kColumns };

std::string csv_quoted(std::string_view text) {
  std::string quoted = "\"";
  for (const char c : text) quoted.append(c == '"' ? 2 : 1, c);
  return quoted + '"';
}

/// Without their quotes, or the spaces that sinter pads them with.
std::vector<std::string> fields_of(std::string_view line) {
  std::vector<std::string> fields(1);
  bool quoted = false;
  for (size_t i = 0; i < line.size(); ++i) {
    if (line[i] == '"') {
      quoted = !quoted;
      if (quoted && i > 0 && line[i - 1] == '"') fields.back() += '"';
    } else if (!quoted && line[i] == ',') {
      fields.emplace_back();
    } else if (quoted || line[i] != ' ') {
      fields.back() += line[i];
    }
  }
  return fields;
}

template <class Number>
bool read_number(std::string_view text, Number& number) {
  const auto [end, failure] = std::from_chars(text.data(), text.data() + text.size(), number);
  return failure == std::errc() && end == text.data() + text.size();
}

std::optional<Tally> tally_of(const std::vector<std::string>& fields) {
  Tally tally;
  if (!read_number(fields[kShots], tally.shots) || !read_number(fields[kErrors], tally.errors) ||
      !read_number(fields[kDiscards], tally.discards) || !read_number(fields[kSeconds], tally.seconds) ||
      tally.errors > tally.shots || tally.discards > tally.shots - tally.errors) {
    return std::nullopt;
  }
  if (fields[kCounts].empty()) return tally;
  const auto counts = nlohmann::json::parse(fields[kCounts], nullptr, /*allow_exceptions=*/false);
  if (!counts.is_object()) return std::nullopt;
  const auto count_of = [&](char letter, size_t number) {
    const auto count = counts.find(fmt::format("{}{}", letter, number));
    return count != counts.end() && count->is_number_unsigned() ? count->get<uint64_t>() : 0;
  };
  for (uint32_t i = 0; i < kMaxCountedObservables; ++i) tally.add_observable_errors(i, count_of('L', i));
  for (size_t bin = 0; bin < kGapBins; ++bin) {
    const uint64_t errors = count_of('E', least_gap_in(bin));
    tally.add_to_gap_bin(bin, {count_of('C', least_gap_in(bin)) + errors, errors});
  }
  return tally;
}

/// Those that have anything. A spreadsheet saves an empty row as commas.
std::vector<std::string> lines_of(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  std::vector<std::string> found;
  std::istringstream lines{std::string(text)};
  for (std::string line; std::getline(lines, line);) {
    if (line.ends_with('\r')) line.pop_back();
    if (line.find_first_not_of(", ") != std::string::npos) found.push_back(std::move(line));
  }
  return found;
}

bool is_header(const std::vector<std::string>& fields) {
  return std::ranges::count(fields, "shots") > 0 && std::ranges::count(fields, "strong_id") > 0;
}

bool is_fetched_gain(std::string_view seconds) {
  return seconds.ends_with('0') && seconds.size() > 5 && seconds[seconds.size() - 5] == '.';
}

bool has_same_counts(const Tally& a, const Tally& b) {
  return a.shots == b.shots && a.errors == b.errors && a.discards == b.discards;
}

/// Round numbers of shots with no errors agree by chance. Their seconds, to sinter's digits, hardly do.
bool is_written_as(const Tally& tally, const Tally& sum, size_t rows) {
  const double longer = std::max(tally.seconds, sum.seconds);
  double rounding = 0.051;
  if (longer < 10) rounding = longer < 1 ? 0.0006 : 0.006;
  return has_same_counts(tally, sum) &&
         std::abs(tally.seconds - sum.seconds) <= rounding * static_cast<double>(rows);
}

}  // namespace

std::string stats_row(const SweepPoint& point, const Tally& tally, bool as_fetched_gain) {
  if (tally.shots == 0) return "";
  nlohmann::ordered_json counts;
  for (size_t i = 0; i < tally.observable_errors.size(); ++i) {
    if (tally.observable_errors[i] > 0) counts[fmt::format("L{}", i)] = tally.observable_errors[i];
  }
  for (size_t bin = 0; bin < tally.by_gap.size(); ++bin) {
    const auto [shots, errors] = tally.by_gap[bin];
    if (shots > errors) counts[fmt::format("C{}", least_gap_in(bin))] = shots - errors;
    if (errors > 0) counts[fmt::format("E{}", least_gap_in(bin))] = errors;
  }
  return fmt::format("{},{},{},{:.3f}{},{},{},{},{}\n", tally.shots, tally.errors, tally.discards,
                     tally.seconds, as_fetched_gain ? "0" : "", point.decoder, point.strong_id,
                     csv_quoted(point.metadata.dump()), counts.is_null() ? "" : csv_quoted(counts.dump()));
}

std::optional<StatsRows> parse_stats(std::string_view text, const std::map<std::string, SweepPoint>& points) {
  StatsRows rows;
  bool has_header = false;
  for (const std::string& line : lines_of(text)) {
    const std::vector<std::string> fields = fields_of(line);
    if (fields == fields_of(kStatsHeader)) {
      has_header = true;
      continue;
    }
    if (!has_header || is_header(fields)) return std::nullopt;
    if (fields.size() <= kId || !points.contains(fields[kId])) {
      rows.others += line + '\n';
    } else if (const auto tally = fields.size() == kColumns ? tally_of(fields) : std::nullopt) {
      rows.running[fields[kId]].push_back(rows.ours[fields[kId]] += *tally);
      rows.decoders[fields[kId]] = fields[kDecoder];
      if (is_fetched_gain(fields[kSeconds])) rows.fetched[fields[kId]] = rows.ours[fields[kId]].shots;
    } else {
      return std::nullopt;
    }
  }
  return rows;
}

std::string readable_stats(std::string_view text, const std::map<std::string, SweepPoint>& points) {
  const std::vector<std::string> names = fields_of(kStatsHeader);
  std::vector<std::string> header;
  std::vector<std::vector<std::string>> rows;
  std::set<std::string> incomplete;
  for (const std::string& line : lines_of(text)) {
    const std::vector<std::string> given = fields_of(line);
    if (is_header(given)) {
      header = given;
      continue;
    }
    std::vector<std::string> fields(kColumns);
    for (size_t i = 0; i < std::min(header.size(), given.size()); ++i) {
      const auto name = std::ranges::find(names, header[i]);
      if (name != names.end()) fields[name - names.begin()] = given[i];
    }
    if (tally_of(fields) && !fields[kId].empty() && nlohmann::json::accept(fields[kMetadata])) {
      rows.push_back(std::move(fields));
    } else if (points.contains(fields[kId])) {
      incomplete.insert(fields[kId]);
    }
  }
  std::string readable = fmt::format("{}\n", kStatsHeader);
  for (const std::vector<std::string>& fields : rows) {
    if (incomplete.contains(fields[kId])) continue;
    for (const std::string& field : fields)
      readable += (field.find_first_of("\", ") == std::string::npos ? field : csv_quoted(field)) + ',';
    readable.back() = '\n';
  }
  return readable;
}

std::optional<Tally> start_written_of(const std::vector<Tally>& sums, const Tally& tally) {
  for (size_t i = 0; i < sums.size(); ++i) {
    if (is_written_as(tally, sums[i], i + 1)) return sums[i];
  }
  return std::nullopt;
}

bool has_rows_of(const std::vector<Tally>& sums, const Tally& ours, uint64_t before) {
  Tally above;
  Tally earlier;
  for (const Tally& sum : sums) {
    const Tally row = sum.since(std::exchange(above, sum));
    const Tally as_gain = Tally(earlier) += row;
    if (is_written_as(ours, row, 1) || is_written_as(ours, as_gain, sums.size())) return true;
    if (sum.shots == before) earlier = sum;
  }
  return ours.shots == 0 || start_written_of(sums, ours);
}

bool may_be_sum_with(const std::vector<Tally>& sums, const Tally& ours) {
  if (sums.empty()) return false;
  const Tally rest = sums[0].since(ours);
  return rest.shots > 0 && rest.errors + rest.discards <= rest.shots &&
         has_same_counts(Tally(ours) += rest, sums[0]);
}

}  // namespace seamgrid
