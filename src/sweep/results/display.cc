#include "sweep/results/display.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "base/printable.h"

namespace seamgrid {
namespace {

using Json = nlohmann::ordered_json;
using Row = std::vector<std::string>;

constexpr double kBehindSeconds = 1;

std::string cell(const Json& value) {
  if (value.is_null()) return "-";
  // The dump escapes anything in a user's text that a terminal would obey.
  const std::string text = value.dump();
  if (text == R"("")") return "-";
  return value.is_string() ? text.substr(1, text.size() - 2) : text;
}

bool is_estimated(const Json& point) { return point.value("estimator", Json()) == "splitting"; }

/// `unit` is "shot" or "round".
std::string rate_cell(const Json& point, const std::string& unit) {
  const std::string key = "per_" + unit;
  std::string flag = point.at("flag");
  // A shot's rate is what was counted. It is the step to a round's that fails near saturation.
  const bool has_meaning = flag.empty() || flag == "no errors" || (flag == "saturated" && unit == "shot");
  if (!has_meaning) return unit == "shot" || !point.at("rounds").is_null() ? flag : "-";
  if (point.at(key + "_high").is_null()) return "-";
  const double high = point.at(key + "_high");
  if (point.at(key).is_null())
    return fmt::format("{:.2e} to {:.2e}", point.at(key + "_low").get<double>(), high);
  if (flag == "no errors") return fmt::format("< {:.2e}", high);
  return fmt::format("{}{:.2e} ({:.2e} to {:.2e})", is_estimated(point) ? "~" : "",
                     point.at(key).get<double>(), point.at(key + "_low").get<double>(), high);
}

std::string versus_cell(const Json& point) {
  std::string text;
  const Json versus = point.value("versus", Json());
  for (const auto& [decoder, counts] : versus.items()) {
    if (!counts.contains("only_other")) continue;  // Earlier releases let a user's metadata have that key.
    text += fmt::format("{}{} : {} {}", text.empty() ? "" : ", ", cell(counts.at("only_this")),
                        cell(counts.at("only_other")), cell(decoder));
  }
  return text.empty() ? "-" : text;
}

/// Leaves out the columns that have nothing in them.
std::string aligned(const std::vector<Row>& rows) {
  std::vector<std::string> lines(rows.size());
  for (size_t column = 0; column < rows[0].size(); ++column) {
    if (std::all_of(rows.begin() + 1, rows.end(), [&](const Row& row) { return row[column] == "-"; }))
      continue;
    size_t width = 0;
    for (const Row& row : rows) width = std::max(width, row[column].size());
    for (size_t i = 0; i < rows.size(); ++i) lines[i] += fmt::format("  {:>{}}", rows[i][column], width);
  }
  std::string text;
  for (const std::string& line : lines) text += line.substr(std::min<size_t>(2, line.size())) + '\n';
  return text;
}

/// The usual keys of the metadata, and any other that isn't the same for all points.
Row columns_of(const Json& points) {
  Row keys{"user", "file", "d", "modules", "p_bulk", "p_seam", "basis", "rounds"};
  std::map<std::string, std::set<Json>> noises_of_file;
  for (const Json& point : points) {
    if (point.contains("noise_id")) noises_of_file[point.at("file")].insert(point.at("noise_id"));
    for (const auto& [key, value] : point.items()) {
      if (key == "rule") break;  // The metadata comes first.
      const auto differs = [&, &key = key, &value = value](const Json& other) {
        return other.value(key, Json()) != value;
      };
      if (key != "noise_id" && std::ranges::find(keys, key) == keys.end() &&
          std::ranges::any_of(points, differs))
        keys.push_back(key);
    }
  }
  if (std::ranges::any_of(noises_of_file, [](const auto& file) { return file.second.size() > 1; }))
    keys.emplace_back("noise_id");
  return keys;
}

std::string streams_text(const Json& report) {
  const auto number = [&](const char* pointer) {
    return report.at(Json::json_pointer(pointer)).get<double>();
  };
  const auto count = [&](const char* pointer) { return short_count(number(pointer)); };
  const auto exact = [&](const char* key) { return report.at(key).get<uint64_t>(); };
  const double seconds = std::max(number("/seconds"), 1e-3);
  std::string text = fmt::format("rounds   {} due, {} saved, {} delivered, {} refused at least once\n",
                                 exact("due"), exact("acknowledged"), exact("delivered"), exact("refused"));
  text += fmt::format("speed    {} rounds/s and {} defects/s for {}{}; backlog slope {} rounds/s\n",
                      count("/rounds_per_s"), count("/defects_per_s"), short_time(seconds),
                      report.at("interrupted") == true ? ", until interrupted" : "",
                      short_count(std::round(number("/backlog_slope")) + 0.0));
  const double drain = number("/drain_seconds");
  if (drain > kBehindSeconds) {
    text +=
        fmt::format("behind   only {} rounds/s were delivered while the clock ran; the rest took {} more\n",
                    short_count(number("/delivered_by_stop") / seconds), short_time(drain));
  }
  text +=
      fmt::format("lag      p50 {:.1f} ms, p99 {:.1f} ms, max {:.1f} ms; the worst stream's p99 {:.1f} ms\n",
                  number("/lag_ms/p50"), number("/lag_ms/p99"), number("/lag_ms/max"),
                  number("/worst_stream_lag_p99_ms"));
  text +=
      fmt::format("cores    {:.1f} in servers ({:.0f} ns a defect), {:.1f} in generators ({:.0f} ns)\n",
                  number("/cpu_seconds/servers") / (seconds + drain), number("/cpu_ns_per_defect/servers"),
                  number("/cpu_seconds/clients") / (seconds + drain), number("/cpu_ns_per_defect/clients"));
  text += fmt::format(
      "checks   {} wrong, {} missing; order and syndrome of all rounds, {} against the reference\n",
      exact("wrong"), exact("missing"), count("/reference_sample/rounds"));
  return text;
}

std::string unlogged_text(const Json& unlogged, bool interrupted) {
  const auto number = [&](const char* key) { return unlogged.at(key).get<double>(); };
  return fmt::format(
      "unlogged {} shots in {}{}, {} a second, on {:.1f} cores\n"
      "checks   {} wrong; syndrome of all {} unlogged rounds, {} against the reference\n",
      short_count(number("shots")), short_time(number("seconds")), interrupted ? ", until interrupted" : "",
      short_count(number("shots_per_s")), number("cpu_seconds") / std::max(number("seconds"), 1e-3),
      unlogged.at("wrong").get<uint64_t>(), short_count(number("rounds")),
      short_count(number("reference_rounds")));
}

std::string splitting_text(const Json& splitting, bool interrupted) {
  const auto number = [&](const char* key) { return splitting.at(key).get<double>(); };
  return fmt::format(
      "split    {} runs in {}{}, on {:.1f} cores; {} shots decoded, and their syndromes checked\n",
      short_count(number("runs")), short_time(number("seconds")), interrupted ? ", until interrupted" : "",
      number("cpu_seconds") / std::max(number("seconds"), 1e-3), short_count(number("decoded")));
}

}  // namespace

std::string short_count(double count) {
  constexpr std::array kUnits{"", "k", "M", "G", "T"};
  size_t unit = 0;
  for (; std::abs(count) >= 999.5 && unit + 1 < kUnits.size(); ++unit) count /= 1000;
  return fmt::format("{:.3g}{}", count, kUnits[unit]);
}

std::string short_time(double seconds) {
  const auto whole = static_cast<uint64_t>(std::round(std::clamp(seconds, 0.0, 1e15)));
  if (whole < 60) return fmt::format("{} s", whole);
  if (whole < 3600) return fmt::format("{} min {} s", whole / 60, whole % 60);
  return fmt::format("{} h {} min", whole / 3600, whole / 60 % 60);
}

std::string counted(size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string points_table(const Json& points) {
  const Row keys = columns_of(points);
  std::vector<Row> rows{keys};
  rows[0].insert(rows[0].end(), {"rule", "shots", "discards", "errors", "per shot (95% interval)",
                                 "per round (95% interval)"});
  rows[0].insert(rows[0].end(), {"only this wrong : only the other", "time left"});
  std::string notes;
  const auto count_cell = [](const Json& point, const char* key) {
    return is_estimated(point) ? "-" : cell(point.at(key));
  };
  for (const Json& point : points) {
    Row& row = rows.emplace_back();
    for (const std::string& key : keys) row.push_back(cell(point.value(key, Json())));
    const bool superseded = point.at("superseded");
    row.insert(row.end(), {cell(point.at("rule")) + (superseded ? "*" : ""), count_cell(point, "shots"),
                           point.value("discards", Json(0)) == 0 ? "-" : count_cell(point, "discards"),
                           count_cell(point, "errors"), rate_cell(point, "shot"), rate_cell(point, "round")});
    row.push_back(versus_cell(point));
    const Json left = point.value("seconds_left", Json(0));
    row.push_back(left.is_null() ? "unknown" : !left.is_number() || left == 0 ? "-" : short_time(left));
    if (superseded)
      notes = "* Counted by an earlier version, and kept apart. CHANGELOG.md says what to run again.\n";
  }
  if (std::ranges::any_of(points, is_estimated)) notes += "~ Estimated by splitting, and not counted.\n";
  if (std::ranges::any_of(points, [](const Json& point) { return point.contains("unchecked_rounds"); })) {
    notes +=
        "Nothing confirms the unchecked_rounds, so they give no rate per round. If they are right, set\n"
        "trust_rounds = true, or run `seamgrid analyze --trust_rounds` on these results.\n";
  }
  return aligned(rows) + notes;
}

std::string report_text(const Json& report) {
  std::string text = points_table(report.at("points")) + '\n';
  if (report.at("streams") != 0) text += streams_text(report);
  if (report.contains("unlogged")) text += unlogged_text(report.at("unlogged"), report.at("interrupted"));
  if (report.contains("splitting")) text += splitting_text(report.at("splitting"), report.at("interrupted"));
  const Json& failures = report.at("failures");
  if (!failures.empty())
    text += fmt::format("failed   {} streams or points, such as {}\n", failures.size(), cell(failures[0]));
  if (const double away = report.at("unreachable_seconds"); away > 0)
    text += fmt::format("outage   most of the cluster didn't answer for {}\n", short_time(away));
  return printable(text);
}

}  // namespace seamgrid
