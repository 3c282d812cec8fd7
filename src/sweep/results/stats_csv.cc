#include "sweep/results/stats_csv.h"

#include <fmt/format.h>

#include <charconv>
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

}  // namespace

std::string stats_row(const SweepPoint& point, const Tally& tally) {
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
  return fmt::format("{},{},{},{:.3f},{},{},{},{}\n", tally.shots, tally.errors, tally.discards,
                     tally.seconds, point.decoder, point.strong_id, csv_quoted(point.metadata.dump()),
                     counts.is_null() ? "" : csv_quoted(counts.dump()));
}

std::optional<StatsRows> parse_stats(std::string_view text, const std::map<std::string, SweepPoint>& points) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  StatsRows rows;
  bool has_header = false;
  std::istringstream lines{std::string(text)};
  for (std::string line; std::getline(lines, line);) {
    if (line.ends_with('\r')) line.pop_back();
    if (line.empty()) continue;
    const std::vector<std::string> fields = fields_of(line);
    if (fields == fields_of(kStatsHeader)) {
      has_header = true;
      continue;
    }
    if (!has_header) return std::nullopt;
    if (fields.size() <= kId || !points.contains(fields[kId])) {
      rows.others += line + '\n';
    } else if (const auto tally = fields.size() == kColumns ? tally_of(fields) : std::nullopt) {
      rows.running[fields[kId]].push_back(rows.ours[fields[kId]] += *tally);
      rows.decoders[fields[kId]] = fields[kDecoder];
    } else {
      return std::nullopt;
    }
  }
  return rows;
}

}  // namespace seamgrid
