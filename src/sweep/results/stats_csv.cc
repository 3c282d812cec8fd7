#include "sweep/results/stats_csv.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <optional>
#include <span>

#include "base/error.h"
#include "base/hash.h"
#include "base/printable.h"

namespace seamgrid {
namespace {

using Json = nlohmann::json;

enum Column : uint8_t { kShots, kErrors, kDiscards, kSeconds, kDecoder, kId, kMetadata, kCounts, kColumns };

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr size_t kLongestField = 131072;  ///< That Python's `csv` reads.
constexpr int kDeepestJson = 300;  ///< Comparing recurses. A workload's tables have at most 256 levels.

std::string csv_field(std::string_view text) {
  if (text.find_first_of("\",") == std::string::npos) return std::string(text);
  std::string quoted = "\"";
  for (const char c : text) quoted.append(c == '"' ? 2 : 1, c);
  return quoted + '"';
}

/// Without their quotes, as Python's `csv` reads them. Throws `Error` if it would fail, or read on into the
/// next line.
std::vector<std::string> fields_of(std::string_view line) {
  std::vector<std::string> fields(1);
  bool quoted = false;
  for (size_t i = 0; i < line.size(); ++i) {
    if (line[i] == '\0') throw Error("it has a zero byte");
    if (line[i] == '\r') throw Error("it has a carriage return before its end");
    if (line[i] == '"' && quoted) {
      quoted = line.substr(i).starts_with("\"\"");
      if (quoted) fields.back() += line[++i];
    } else if (line[i] == '"' && fields.back().empty()) {
      quoted = true;
    } else if (line[i] == ',' && !quoted) {
      fields.emplace_back();
    } else {
      fields.back() += line[i];
    }
  }
  if (quoted) throw Error("a quotation mark is never closed, as in a row that was cut short");
  return fields;
}

const std::vector<std::string>& sinters_columns() {
  static const std::vector<std::string> names = fields_of(kStatsHeader);
  return names;
}

std::string_view unpadded(std::string_view text) {
  text.remove_prefix(std::min(text.size(), text.find_first_not_of(" \t")));
  return text.substr(0, text.find_last_not_of(" \t") + 1);
}

template <class Number>
bool read_number(std::string_view text, Number& number) {
  text = unpadded(text);
  const auto [end, failure] = std::from_chars(text.data(), text.data() + text.size(), number);
  return failure == std::errc() && end == text.data() + text.size();
}

/// Discarded if it isn't JSON as Python reads it: with NaN and Infinity, which become lists, and no byte
/// order mark.
Json python_json(std::string text) {
  if (text.starts_with(kByteOrderMark)) return Json::value_t::discarded;
  for (const std::string_view word : {"NaN", "-Infinity", "Infinity"}) {
    for (size_t at = 0; (at = text.find(word, at)) != std::string::npos;)
      text.replace(at, word.size(), fmt::format("[{}]", word.size()));
  }
  bool is_too_deep = false;
  const auto check_depth = [&](int depth, auto, auto&) { return !(is_too_deep |= depth > kDeepestJson); };
  Json json = Json::parse(text, check_depth, /*allow_exceptions=*/false);
  if (is_too_deep) return Json::value_t::discarded;
  return json;
}

bool is_utf8(const std::string& text) {
  const auto dump = [&](Json::error_handler_t handler) { return Json(text).dump(-1, ' ', false, handler); };
  return dump(Json::error_handler_t::ignore) == dump(Json::error_handler_t::replace);
}

std::string key_of(const ShotLabel& label) {
  return fmt::format("run:{}:{}-{}", label.run, label.from, label.to);
}

std::optional<ShotLabel> label_of(std::string_view key, uint64_t shots) {
  constexpr std::string_view kPrefix = "run:";
  if (!key.starts_with(kPrefix)) return std::nullopt;
  key.remove_prefix(kPrefix.size());
  const size_t colon = key.find(':');
  const size_t dash = key.find('-', colon);
  ShotLabel label{.run = std::string(key.substr(0, colon)), .shots = shots};
  if (dash == std::string::npos || !read_number(key.substr(colon + 1, dash - colon - 1), label.from) ||
      !read_number(key.substr(dash + 1), label.to) || label.to <= label.from) {
    return std::nullopt;
  }
  return label;
}

constexpr std::string_view kVersus = "versus:";

/// `key` is such as "seamgrid-plain-2:both".
void read_rivalry(std::string_view key, uint64_t count, Tally& tally) {
  const size_t colon = key.rfind(':');
  if (std::ranges::count(kRivalryParts, key.substr(colon + 1)) == 0)
    return tally.add_versus_item(std::string(key), count);
  Rivalry counts{};
  for (size_t i = 0; i < counts.size(); ++i)
    counts[i] = key.substr(colon + 1) == kRivalryParts[i] ? count : 0;
  tally.add_rivalry(std::string(key.substr(0, colon)), counts);
}

/// Its labels may name up to `unlabelled` shots. Throws `Error` with what is wrong.
void read_counts(StatsRow& row, uint64_t unlabelled) {
  if (row.counts.empty()) return;
  const Json counts = python_json(row.counts);
  if (!counts.is_object()) throw Error("its custom_counts are no JSON object");
  for (const auto& [key, value] : counts.items()) {
    if (!value.is_number_integer()) throw Error("its custom count '{:.60}' is no whole number", key);
    if (!value.is_number_unsigned() || key.empty()) continue;
    const uint64_t count = value;
    if (std::optional<ShotLabel> label = label_of(key, count)) {
      if (count < label->to - label->from) throw Error("its label '{:.60}' counts only {} shots", key, count);
      if (count > unlabelled) throw Error("its labels count more than its {} shots", row.tally.shots);
      unlabelled -= count;
      row.labels.push_back(std::move(*label));
    } else if (key.starts_with(kVersus)) {
      read_rivalry(std::string_view(key).substr(kVersus.size()), count, row.tally);
    } else if (uint32_t number = 0; !read_number(std::string_view(key).substr(1), number)) {
      continue;
    } else if (key[0] == 'L' && number < kMaxCountedObservables) {
      row.tally.add_observable_errors(number, count);
    } else if ((key[0] == 'C' || key[0] == 'E') && number <= least_gap_in(kGapBins - 1)) {
      row.tally.add_to_gap_bin(gap_bin(number), {count, key[0] == 'E' ? count : 0});
    }
  }
}

bool is_too_long(const std::string& field) { return field.size() >= kLongestField; }

constexpr std::string_view kRowMark = "row:";
constexpr size_t kRowMarkDigits = 16;

/// The key that the lines of one row share, or "".
std::string mark_of(const StatsRow& line) {
  const size_t at = line.counts.find(fmt::format("\"{}", kRowMark));
  return at == std::string::npos ? "" : line.counts.substr(at + 1, kRowMark.size() + kRowMarkDigits);
}

/// Its `custom_counts`, for its first line and for any that carry on its labels.
std::vector<std::string> counts_by_line(const StatsRow& row) {
  if (row.labels.size() <= kMostLabelsInARow) return {row.counts};
  std::vector<Json> lines(1 + (row.labels.size() - 1) / kMostLabelsInARow);
  const Json counts = python_json(row.counts);
  size_t labels = 0;
  for (const auto& [key, count] : counts.items()) {
    if (key.starts_with(kRowMark)) continue;
    lines.at(label_of(key, 0) && count.is_number_unsigned() ? labels++ / kMostLabelsInARow : 0)[key] = count;
  }
  const std::string mark =
      fmt::format("{}{:.{}}", kRowMark, content_id(bytes_of(Json(lines).dump())), kRowMarkDigits);
  std::vector<std::string> texts;
  for (Json& line : lines) {
    line[mark] = 0;
    texts.push_back(line.dump());
  }
  return texts;
}

/// `fields` are by `Column`. Throws `Error` with what is wrong.
Tally numbers_in(const std::vector<std::string>& fields) {
  const auto count_of = [&](Column column, std::string_view name) {
    uint64_t count = 0;
    if (!read_number(fields[column], count))
      throw Error("its {}, '{:.40}', are no whole number of 0 or more", name, unpadded(fields[column]));
    return count;
  };
  Tally tally{.shots = count_of(kShots, "shots"),
              .errors = count_of(kErrors, "errors"),
              .discards = count_of(kDiscards, "discards")};
  if (!read_number(fields[kSeconds], tally.seconds) || std::isnan(tally.seconds) || tally.seconds < 0)
    throw Error("its seconds, '{:.40}', are no number of 0 or more", unpadded(fields[kSeconds]));
  if (tally.errors > tally.shots || tally.discards > tally.shots - tally.errors) {
    throw Error("its {} errors and {} discards are more than its {} shots", tally.errors, tally.discards,
                tally.shots);
  }
  return tally;
}

/// Puts a line's fields in the order of `Column`. Throws `Error` with what is wrong.
std::vector<std::string> by_column(std::vector<std::string> given, const std::vector<std::string>& header) {
  const auto refuse = [&](std::string_view cause) {
    throw Error("it has {} fields for {} columns, as if {}", given.size(), header.size(), cause);
  };
  if (given.size() > header.size()) refuse("two rows ran together, or quotation marks were lost");
  std::vector<std::string> fields(kColumns);
  for (size_t i = 0; i < header.size(); ++i) {
    const size_t column = std::ranges::find(sinters_columns(), header[i]) - sinters_columns().begin();
    if (column < kColumns && i < given.size()) fields[column] = std::move(given[i]);
    if (column < kCounts && i >= given.size()) refuse("it was cut short");
  }
  return fields;
}

/// `fields` are by `Column`. Throws `Error` with what is wrong.
StatsRow row_of(std::vector<std::string> fields) {
  const bool has_long_field = std::any_of(fields.begin(), fields.begin() + kCounts, is_too_long);
  StatsRow row{.tally = numbers_in(fields),
               .decoder = std::move(fields[kDecoder]),
               .strong_id = std::move(fields[kId]),
               .metadata = std::move(fields[kMetadata]),
               .seconds = std::string(unpadded(fields[kSeconds])),
               .counts = std::move(fields[kCounts])};
  if (!is_utf8(row.decoder + ',' + row.strong_id + ',' + row.metadata)) throw Error("its text is not UTF-8");
  if (unpadded(row.strong_id).empty()) throw Error("its strong_id is empty");
  if (python_json(row.metadata).is_discarded()) throw Error("its json_metadata is no JSON");
  const bool goes_on = row.tally.shots == 0 && !mark_of(row).empty();
  read_counts(row, goes_on ? UINT64_MAX : row.tally.shots);
  if (has_long_field || (is_too_long(row.counts) && std::ranges::any_of(counts_by_line(row), is_too_long)))
    throw Error("a field has {} bytes or more, which sinter can't read", kLongestField);
  return row;
}

/// False if the row has them already, or has too few shots for them.
bool add_labels(StatsRow& row, const StatsRow& rest) {
  if (std::ranges::count(row.labels, rest.labels.front()) != 0) return false;
  uint64_t shots = 0;
  for (const ShotLabel& label : rest.labels) shots += label.shots;
  if (shots > row.unlabelled_shots()) return false;
  Json counts = python_json(row.counts);
  for (const ShotLabel& label : rest.labels) counts[key_of(row.labels.emplace_back(label))] = label.shots;
  row.counts = counts.dump();
  row.as_read.clear();
  return true;
}

/// `rests` are the lines that carry labels on.
void join_lines(StatsTable& table, const std::vector<StatsRow>& rests) {
  if (rests.empty()) return;
  std::map<std::string, std::vector<StatsRow*>> by_mark;
  for (StatsRow& row : table.rows) by_mark[mark_of(row)].push_back(&row);
  for (const StatsRow& rest : rests) {
    const auto takes = [&](StatsRow* row) {
      if (row->strong_id != rest.strong_id) return false;
      table.is_clean &= row->is_named_as(rest);
      return add_labels(*row, rest);
    };
    if (std::ranges::none_of(by_mark[mark_of(rest)], takes))
      table.leave_out(fmt::format("has labels of the point {:.16} without their row, in line {}",
                                  rest.strong_id, rest.line_number));
  }
}

/// Its columns' names, or none if it is no header.
std::vector<std::string> header_of(std::vector<std::string> fields) {
  const auto has = [&](std::string_view name) { return std::ranges::count(fields, name, unpadded) > 0; };
  if (!has("shots") || !has("strong_id")) return {};
  for (std::string& field : fields) field = std::string(unpadded(field));
  return fields;
}

}  // namespace

StatsRow StatsRow::of(const SweepPoint& point, const Tally& tally, std::vector<ShotLabel> labels) {
  nlohmann::ordered_json counts;
  for (size_t i = 0; i < tally.observable_errors.size(); ++i) {
    if (tally.observable_errors[i] > 0) counts[fmt::format("L{}", i)] = tally.observable_errors[i];
  }
  for (size_t bin = 0; bin < tally.by_gap.size(); ++bin) {
    const auto [shots, errors] = tally.by_gap[bin];
    if (shots > errors) counts[fmt::format("C{}", least_gap_in(bin))] = shots - errors;
    if (errors > 0) counts[fmt::format("E{}", least_gap_in(bin))] = errors;
  }
  for (const auto& [decoder, rivalry] : tally.versus) {
    for (size_t i = 0; i < rivalry.size(); ++i) {
      if (rivalry[i] > 0) counts[fmt::format("{}{}:{}", kVersus, decoder, kRivalryParts[i])] = rivalry[i];
    }
  }
  for (const auto& [key, count] : tally.versus_items) counts[fmt::format("{}{}", kVersus, key)] = count;
  if (!point.measured_length.empty())
    counts[fmt::format("length:{}:{}", point.decoder, point.measured_length)] = tally.shots;
  for (const ShotLabel& label : labels) counts[key_of(label)] = label.shots;
  return {.tally = tally,
          .labels = std::move(labels),
          .decoder = point.decoder,
          .strong_id = point.strong_id,
          .metadata = point.metadata.dump(),
          .seconds = fmt::format("{:.3f}", tally.seconds),
          .counts = counts.is_null() ? "" : counts.dump()};
}

uint64_t StatsRow::unlabelled_shots() const {
  uint64_t shots = tally.shots;
  for (const ShotLabel& label : labels) shots -= label.shots;
  return shots;
}

bool StatsRow::is_named_as(const StatsRow& other) const {
  return decoder == other.decoder &&
         (metadata == other.metadata || python_json(metadata) == python_json(other.metadata));
}

void StatsRow::name_as(const StatsRow& other) {
  if (is_named_as(other)) return;
  decoder = other.decoder;
  metadata = other.metadata;
  as_read.clear();
}

std::string StatsRow::line() const {
  if (!as_read.empty()) return as_read + '\n';
  if (tally.shots == 0) return "";
  std::string text;
  std::string numbers = fmt::format("{},{},{},{}", tally.shots, tally.errors, tally.discards, seconds);
  for (const std::string& part : counts_by_line(*this)) {
    text += fmt::format("{},{},{},{},{}\n", std::exchange(numbers, "0,0,0,0"), csv_field(decoder),
                        csv_field(strong_id), csv_field(metadata), csv_field(part));
  }
  return text;
}

std::string first_few(const std::vector<std::string>& reasons) {
  constexpr size_t kMostNamed = 3;
  const size_t named = std::min(reasons.size(), kMostNamed);
  const std::string rest = named < reasons.size() ? fmt::format("; and {} more", reasons.size() - named) : "";
  return printable(fmt::format("{}{}", fmt::join(std::span(reasons).first(named), "; and it "), rest));
}

void StatsTable::leave_out(std::string_view why) {
  is_clean = false;
  left_out.emplace_back(why);
}

void StatsTable::leave_out(StatsRow& row, std::string_view what) {
  const std::string where = row.line_number == 0 ? "" : fmt::format(", in line {},", row.line_number);
  leave_out(fmt::format("has a row of the point {:.16}{} with {}", row.strong_id, where, what));
  row = {};
}

StatsTable parse_stats(std::string_view text) {
  StatsTable table;
  if (text.starts_with(kByteOrderMark)) {
    text.remove_prefix(kByteOrderMark.size());
    table.is_clean = false;
  }
  std::vector<std::string> header = sinters_columns();
  size_t headers = 0;
  std::vector<StatsRow> rests;
  for (size_t number = 1; !text.empty(); ++number) {
    std::string_view line = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(line.size() + 1, text.size()));
    if (line.ends_with('\r')) line.remove_suffix(1);
    if (line.find_first_not_of(", ") == std::string::npos) {  // A spreadsheet saves an empty row as commas.
      table.is_clean &= line.empty() && headers > 0;
      continue;
    }
    StatsRow row;
    try {
      std::vector<std::string> given = fields_of(line);
      if (std::vector<std::string> names = header_of(given); !names.empty()) {
        header = std::move(names);
        ++headers;
        if (header != sinters_columns()) table.leave_out("has other columns than sinter's");
        continue;
      }
      row = row_of(by_column(std::move(given), header));
    } catch (const Error& error) {
      table.damage.push_back(
          fmt::format("has a row that can't be read, in line {}: {}", number, error.what()));
      table.leave_out(table.damage.back());
      continue;
    }
    row.line_number = number;
    table.is_clean &= headers > 0 && !is_too_long(row.counts);
    if (row.tally.shots == 0 && !row.labels.empty()) {
      rests.push_back(std::move(row));
      continue;
    }
    if (header == sinters_columns() && !is_too_long(row.counts)) row.as_read = line;
    table.rows.push_back(std::move(row));
  }
  join_lines(table, rests);
  table.is_clean &= headers == 1;
  return table;
}

}  // namespace seamgrid
