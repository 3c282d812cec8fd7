#include "control/monitor/status_page.h"

#include <fmt/format.h>

#include <algorithm>

#include "control/monitor/job_charts.h"
#include "control/status_json.h"

namespace seamgrid {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kMaxStreamRows = 500;

constexpr std::string_view kHead = R"(<!doctype html>
<html lang="en"><meta charset="utf-8"><meta http-equiv="refresh" content="5">
<meta name="viewport" content="width=device-width, initial-scale=1"><title>Seamgrid status</title>
<style>
:root { color-scheme: light dark; font: 15px/1.45 system-ui, sans-serif }
body { max-width: 90rem; margin: 1.5rem auto; padding: 0 1rem }
h1 { font-size: 1.5rem; margin: 0 } h1 small, th, dt, .note { color: GrayText; font-weight: 400 }
h2 { font-size: 1.1rem; margin: 1.8rem 0 .3rem }
dl { display: flex; flex-wrap: wrap; gap: .5rem 3rem } dd { margin: 0; font-size: 1.5rem }
section { overflow-x: auto } table { border-collapse: collapse; width: 100% }
th, td { padding: .25rem .6rem; border-bottom: 1px solid #8884; text-align: left } td { white-space: nowrap }
td.text { white-space: normal; overflow-wrap: break-word; max-width: 20rem }
.number { text-align: right; font-variant-numeric: tabular-nums }
figure { display: flex; flex-wrap: wrap; gap: 1rem; margin: 1rem 0 }
svg { width: 32rem; max-width: 100%; fill: currentColor; font-size: 12px }
.good { color: #1a8a45 } .bad { color: #d63b2f; font-weight: 600 }
</style>
)";

enum class Style : uint8_t { kText, kState, kFlag, kCount, kBytes, kGigabytes, kTenths };

struct Column {
  const char* key;
  const char* title;
  Style style;
};

std::string text_html(const Json& value) {
  return html_escaped(value.is_string() ? value.get<std::string>() : value.dump());
}

std::string count_html(uint64_t count) { return fmt::to_string(fmt::group_digits(count)); }

const char* class_of(Style style) { return style >= Style::kCount ? "number" : "text"; }

std::string cell_html(const Json& value, Style style) {
  if (value.is_null()) return {};
  switch (style) {
    case Style::kText:
      return text_html(value);
    case Style::kState:
      return fmt::format("<span class={}>{}</span>",
                         value == "serving" || value == "draining" ? "good" : "bad", text_html(value));
    case Style::kFlag:
      return value ? "yes" : "no";
    case Style::kCount:
      return count_html(value);
    case Style::kBytes:
      return fmt::format("{:.1f}&nbsp;MiB", value.get<double>() / (1 << 20));
    case Style::kGigabytes:
      return count_html(value.get<uint64_t>() / 1'000'000'000) + "&nbsp;GB";
    case Style::kTenths:
      return fmt::format("{:.1f}", value.get<double>());
  }
  return {};
}

std::string table_html(std::string_view title, const Json& rows, const std::vector<Column>& columns) {
  std::string html = fmt::format("<h2>{}</h2>\n", title);
  if (rows.empty()) return html + "<p class=note>None.</p>\n";
  html += "<section><table><thead><tr>";
  for (const Column& column : columns) {
    html += fmt::format("<th scope=col class={}>{}</th>", class_of(column.style), column.title);
  }
  html += "</tr></thead><tbody>\n";
  for (const Json& row : rows) {
    html += "<tr>";
    for (const Column& column : columns) {
      html += fmt::format("<td class={}>{}</td>", class_of(column.style),
                          cell_html(row.at(column.key), column.style));
    }
    html += "</tr>\n";
  }
  return html + "</tbody></table></section>\n";
}

std::string summary_html(const Json& status) {
  uint64_t backlog = 0;
  double lag_ms = 0;
  for (const Json& user : status.at("users")) {
    backlog += user.at("backlog").get<uint64_t>();
    lag_ms = std::max(lag_ms, user.at("lag_ms").get<double>());
  }
  const Json& nodes = status.at("nodes");
  const auto serving = std::count_if(nodes.begin(), nodes.end(),
                                     [](const Json& node) { return node.at("state") == "serving"; });
  const auto figure = [](std::string_view name, const std::string& value) {
    return fmt::format("<div><dt>{}</dt><dd>{}</dd></div>", name, value);
  };
  return fmt::format("<h1>Seamgrid <small>{}</small></h1>\n<p>{}</p>\n<dl>", text_html(status.at("cluster")),
                     text_html(status.at("promise"))) +
         figure("Machines serving", fmt::format("{} of {}", serving, nodes.size())) +
         figure("Streams", count_html(status.at("streams").size())) +
         figure("Rounds acknowledged", count_html(status.at("acknowledged"))) +
         figure("Backlog, rounds", count_html(backlog)) +
         figure("Jobs queued", count_html(status.at("job_counts").at("queued"))) +
         figure("Jobs failed", count_html(status.at("job_counts").at("failed"))) +
         figure("Worst lag", fmt::format("{:.1f} ms", lag_ms)) + "</dl>\n";
}

/// The page reloads itself, which would close a list that folds. So a large cluster's plain nodes come last.
std::string machines_html(std::string_view title, const Json& nodes) {
  std::vector<Column> columns{{"id", "Node", Style::kText},
                              {"state", "State", Style::kState},
                              {"address", "Address", Style::kText},
                              {"version", "Version", Style::kText},
                              {"safe_to_stop", "Safe to stop", Style::kFlag},
                              {"slow", "Slow", Style::kFlag},
                              {"journal_bytes", "Journal", Style::kBytes},
                              {"disk_bytes_a_day", "Writes a day", Style::kGigabytes},
                              {"rounds_decoded", "Decoded", Style::kCount},
                              {"refusals", "Refusals", Style::kCount},
                              {"problem", "Problem", Style::kText}};
  if (std::any_of(nodes.begin(), nodes.end(), [](const Json& node) { return !node.at("rack").is_null(); }))
    columns.insert(columns.begin() + 3, {"rack", "Rack", Style::kText});
  return table_html(title, nodes, columns);
}

std::string streams_html(const Json& all) {
  std::vector<Json> streams = all;
  std::ranges::stable_sort(streams, std::greater(),
                           [](const Json& stream) { return stream.at("backlog").get<uint64_t>(); });
  streams.resize(std::min(streams.size(), kMaxStreamRows));
  std::string html = table_html("Streams", streams,
                                {{"user", "User", Style::kText},
                                 {"name", "Name", Style::kText},
                                 {"replicas", "Replicas", Style::kText},
                                 {"closed", "Closed", Style::kFlag},
                                 {"acknowledged", "Acknowledged", Style::kCount},
                                 {"backlog", "Backlog", Style::kCount},
                                 {"unread_bytes", "Unread", Style::kBytes},
                                 {"lag_ms", "Lag, ms", Style::kTenths},
                                 {"refusals", "Refusals", Style::kCount}});
  if (streams.size() < all.size()) {
    html += fmt::format("<p class=note>These are the {} with the most backlog.</p>\n", streams.size());
  }
  return html;
}

std::string jobs_html(const Json& jobs) {
  if (jobs.empty()) return {};
  Json rows = job_rows(jobs);
  std::vector<Column> columns{{"id", "Job", Style::kText},
                              {"user", "User", Style::kText},
                              {"name", "Name", Style::kText},
                              {"state", "State", Style::kText},
                              {"reason", "Reason", Style::kText},
                              {"seconds", "Seconds", Style::kCount},
                              {"seconds_left", "Seconds left", Style::kCount},
                              {"core_seconds", "Core-seconds", Style::kTenths},
                              {"lag_p99_ms", "p99 lag, ms", Style::kTenths},
                              {"backlog", "Backlog", Style::kCount},
                              {"lag_ms", "Worst lag, ms", Style::kTenths},
                              {"cores_wanted", "Cores wanted", Style::kTenths},
                              {"cores_used", "Cores used", Style::kTenths},
                              {"shots", "Shots", Style::kCount},
                              {"errors", "Errors", Style::kCount}};
  std::erase_if(columns, [&](const Column& column) {
    return std::all_of(rows.begin(), rows.end(), [&](const Json& row) {
      // NOLINTNEXTLINE(readability-container-size-empty): `empty()` is false for every JSON string.
      return row.at(column.key).is_null() || row.at(column.key) == "";
    });
  });
  return table_html("Jobs", rows, columns);
}

/// They come after the machines, which many of them would push out of view.
std::string charts_html(const Json& jobs) {
  std::string html;
  for (const Json& job : jobs) html += error_rate_chart(job);
  return html;
}

}  // namespace

std::string html_escaped(std::string_view text) {
  std::string html;
  for (const char c : text) {
    html += std::string_view("&<>\"'").find(c) == std::string_view::npos ? std::string(1, c)
                                                                         : fmt::format("&#{};", int{c});
  }
  return html;
}

std::string status_page(const Json& status) {
  const Json& nodes = status.at("nodes");
  const Json notable = notable_nodes(nodes);
  const bool is_large = notable.size() < nodes.size();
  return std::string(kHead) + summary_html(status) + jobs_html(status.at("jobs")) +
         machines_html(is_large ? "Voters, and machines that need attention" : "Machines", notable) +
         charts_html(status.at("jobs")) +
         table_html("Users", status.at("users"),
                    {{"name", "User", Style::kText},
                     {"revoked", "Revoked", Style::kFlag},
                     {"streams", "Streams", Style::kCount},
                     {"backlog", "Backlog", Style::kCount},
                     {"unread_bytes", "Unread", Style::kBytes},
                     {"max_unread_bytes", "Unread limit", Style::kBytes},
                     {"cores", "Cores", Style::kTenths},
                     {"core_seconds", "Jobs' core-seconds", Style::kTenths},
                     {"queued_jobs", "Jobs queued", Style::kCount},
                     {"failed_jobs", "Jobs failed", Style::kCount},
                     {"weight", "Weight", Style::kCount},
                     {"lag_ms", "Worst lag, ms", Style::kTenths},
                     {"refusals", "Refusals", Style::kCount}}) +
         streams_html(status.at("streams")) + (is_large ? machines_html("All machines", nodes) : "") +
         "<p class=note>Backlog is rounds acknowledged and not yet delivered. Lag runs from a window being "
         "saved to "
         "its correction being sent. Also: <a href=status.json>JSON</a>, <a href=metrics>this node's "
         "metrics</a>.</p>\n";
}

}  // namespace seamgrid
