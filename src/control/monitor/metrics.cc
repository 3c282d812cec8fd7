#include "control/monitor/metrics.h"

#include <fmt/format.h>

namespace seamgrid {
namespace {

std::string label_text(std::string_view value) {
  std::string text;
  for (const char c : value) {
    if (c == '\\' || c == '"') text += '\\';
    text += c;
  }
  return text;
}

std::string heading(std::string_view name, std::string_view help) {
  return fmt::format("# HELP seamgrid_{0} {1}\n# TYPE seamgrid_{0} {2}\n", name, help,
                     name.ends_with("_total") ? "counter" : "gauge");
}

}  // namespace

std::string metrics_text(const NodeStatus& node, bool lacks_entries, bool with_names) {
  const NodeReport& report = node.report;
  std::string text;
  const auto of_node = [&](std::string_view name, std::string_view help, double value) {
    text += heading(name, help) + fmt::format("seamgrid_{} {}\n", name, value);
  };
  of_node("healthy", "1 if the node holds all that it should, and reports no trouble.",
          node.settled && report.streams_catching_up == 0 && report.job_pieces_awaited == 0 &&
              report.trouble.empty() && !node.etcd.failing && !lacks_entries);
  of_node("etcd_voter", "1 if the node's etcd votes, and has a quorum.", node.etcd.serving);
  of_node("streams_catching_up", "Streams of which the node isn't yet a full replica.",
          report.streams_catching_up);
  of_node("units", "Unit processes.", report.unit_pids.size());
  of_node("longest_turn_seconds",
          "The most CPU time that a turn of the node's loop has taken in the last 15 s.",
          1e-6 * report.longest_turn_us);
  of_node("journal_bytes", "Disk space that the journal takes.", report.journal_bytes);
  of_node("free_disk_bytes", "Space that is left on the node's disk.", node.free_disk_bytes);
  of_node("disk_bytes_a_day", "What the node would write in a day, at the last minute's rate.",
          node.disk_bytes_a_day.value_or(0));
  of_node("slow", "1 if jobs' streams are kept away from this machine.", report.is_slow);
  if (node.certificate_expiry != 0) {
    of_node("certificate_expiry_seconds",
            "When the node's certificate or an authority's expires, in Unix time.", node.certificate_expiry);
  }
  of_node("rounds_saved_total", "Rounds that the node has saved.", report.rounds_saved);
  of_node("rounds_decoded_total", "Rounds that the node has decoded.", report.rounds_decoded);
  of_node("refusals_total", "Batches that the node has refused.", report.refusals);
  of_node("cpu_seconds_total", "CPU time of the node, its units and its etcd.", report.cpu_seconds);
  for (const auto& [name, count] : report.counters)
    of_node(name + "_total", "Since the node started.", count);

  JobTotals all_jobs;
  std::map<std::string, JobTotals> jobs_by_user;
  for (const auto& [id, job] : node.catalog.jobs) {
    all_jobs.add(job, node.paces);
    jobs_by_user[job.owner].add(job, node.paces);
  }
  text += heading("jobs", "The whole cluster's jobs in that state.");
  for (const auto& [state, count] : all_jobs.by_state)
    text += fmt::format("seamgrid_jobs{{state=\"{}\"}} {}\n", state, count);
  if (!with_names) return text;

  const auto of_owners = [&](std::string_view name, std::string_view help, const auto& value) {
    text += heading(name, help);
    for (const auto& [user, totals] : jobs_by_user)
      text += fmt::format("seamgrid_{}{{user=\"{}\"}} {}\n", name, label_text(user), value(totals));
  };
  of_owners("jobs_core_seconds", "What the user's jobs have used of the whole cluster, but for deleted ones.",
            [](const JobTotals& totals) { return totals.core_seconds; });
  of_owners("jobs_queued", "The user's queued jobs.",
            [](const JobTotals& totals) { return totals.by_state.at("queued"); });
  of_owners("jobs_failed", "The user's failed jobs.",
            [](const JobTotals& totals) { return totals.by_state.at("failed"); });

  // By user and not by stream, since streams come and go without end.
  std::map<std::string, StreamTotals> users;
  for (const StreamReport& stream : report.streams) {
    if (const StreamRecord* record = node.catalog.stream(stream.id)) users[record->user].add(stream);
  }
  const auto of_users = [&](std::string_view name, std::string_view help, const auto& value) {
    text += heading(name, help);
    for (const auto& [user, totals] : users) {
      text +=
          fmt::format("seamgrid_{}{{user=\"{}\"}} {}\n", name, label_text(user), std::invoke(value, totals));
    }
  };
  of_users("user_streams", "The user's streams on this node.", &StreamTotals::streams);
  of_users("user_backlog_rounds", "Acknowledged rounds not known here to be delivered.",
           &StreamTotals::backlog);
  of_users("user_unread_bytes", "Saved rounds that no cursor has passed.", &StreamTotals::unread_bytes);
  of_users("user_refusals", "Batches of the user's present streams that were refused.",
           &StreamTotals::refusals);
  of_users("user_cores", "Cores that this node has lately spent on decoding the user's streams.",
           &StreamTotals::cores);
  of_users("user_lag_seconds",
           "The worst recent time from a window being saved to its correction being sent.",
           [](const StreamTotals& totals) { return totals.lag_ms / 1000; });

  using Figure = std::optional<double>;
  const auto of_jobs = [&](std::string_view name, std::string_view help, const auto& value) {
    text += heading(name, help);
    for (const auto& [id, job] : node.catalog.jobs) {
      if (const Figure figure = is_recent(job, std::chrono::hours(24)) ? value(job) : Figure()) {
        text += fmt::format("seamgrid_{}{{id=\"{}\",user=\"{}\"}} {}\n", name, label_text(id),
                            label_text(job.owner), *figure);
      }
    }
  };
  const auto of_running_jobs = [&](std::string_view name, std::string_view help, const auto& value) {
    of_jobs(name, help, [&](const JobRecord& job) {
      const JobRun& run = job.current();
      const bool has_pace = run.state == RunState::kRunning && node.paces.contains(run.tag);
      return has_pace ? Figure(value(run, node.paces.at(run.tag))) : Figure();
    });
  };
  of_jobs("job_core_seconds", "What a job of the last day has used of the whole cluster.",
          [&](const JobRecord& job) { return Figure(JobAccount(job, node.paces).core_seconds); });
  of_jobs("job_lag_p99_seconds", "The worst p99 lag of its runs that have ended.", [](const JobRecord& job) {
    const Figure ms = JobAccount(job, {}).lag_p99_ms;
    return ms ? Figure(*ms / 1000) : ms;
  });
  of_running_jobs("job_lag_seconds", "A running job's worst recent lag, in the whole cluster.",
                  [](const JobRun&, const RunPace& pace) { return pace.lag_ms / 1000; });
  of_running_jobs("job_backlog_rounds", "Its rounds that are due and not yet corrected.",
                  [](const JobRun&, const RunPace& pace) { return pace.backlog; });
  of_running_jobs("job_cores", "The cores that it gets.",
                  [](const JobRun&, const RunPace& pace) { return pace.cores; });
  of_running_jobs("job_wanted_cores", "The cores that its clocks are expected to take.",
                  [](const JobRun& run, const RunPace&) { return run.cores; });
  return text;
}

}  // namespace seamgrid
