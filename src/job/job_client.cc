#include "job/job_client.h"

#include <fmt/chrono.h>

#include <cmath>

#include "base/log.h"
#include "control/status_json.h"
#include "job/files/job_failures.h"
#include "job/files/job_files.h"
#include "job/policy.h"
#include "sweep/results/display.h"
#include "sweep/results/out_directory.h"

namespace seamgrid {
namespace {

using Json = nlohmann::ordered_json;

Json time_json(int64_t unix_ms) {
  return unix_ms == 0 ? Json()
                      : Json(fmt::format("{:%FT%TZ}", fmt::gmtime(static_cast<std::time_t>(unix_ms / 1000))));
}

Json if_finite(double seconds) {
  return std::isfinite(seconds) ? Json(std::round(seconds * 10) / 10) : Json();
}

/// After a restore, `take_count` may give all of a point's shots to `run`. This gives the `prior` runs theirs
/// back. Otherwise the next fetch would find that the results lack them, and add them again.
void return_prior_shots(const Tallies& prior, const RunIdentity& run, Tallies& tallies) {
  for (const auto& [strong_id, prior_runs] : prior.own) {
    for (const auto& [label, shots] : prior_runs) {
      if (shots.counted.shots == 0) continue;
      OwnShots& runs = tallies.own.at(strong_id);
      if (runs.at(label).counted.shots != 0) continue;
      runs[label].counted = tallies.points.at(strong_id).with_rivals_named(shots.counted);
      runs[run.label()].counted = runs[run.label()].counted.since(runs[label].counted);
    }
  }
}

std::string progress_line(const JobRecord& job, const JobProgress& progress) {
  const JobRun& run = job.current();
  if (run.still_waits) return "Waiting for " + run.waited_for;
  if (run.state != RunState::kRunning || progress.points.empty())
    return run.state == RunState::kQueued ? "Queued" : "Starting";
  const PointProgress sum = progress.total();
  return fmt::format("{}, {} left | {} shots, {} errors", short_time(seconds_run(run)),
                     std::isinf(sum.seconds_left) ? "unknown time" : short_time(sum.seconds_left),
                     short_count(sum.shots), short_count(sum.errors));
}

Json job_summary(const JobRecord& job, const Paces& paces) {
  const JobRun& run = job.current();
  Json summary = {{"id", job.id},
                  {"user", job.owner},
                  {"name", job.name},
                  {"state", job.state_name()},
                  {"run", job.number_of(run)},
                  {"runs", job.runs.size()},
                  {"streams", run.stream_count()},
                  {"cores", std::round(std::max(run.cores, run.cores_alone) * 10) / 10},
                  {"cores_wanted", std::round(run.cores * 10) / 10},
                  {"submitted", time_json(job.runs.front().submitted_ms)},
                  {"started", time_json(run.started_ms)},
                  {"ended", time_json(run.ended_ms)},
                  {"seconds", if_finite(seconds_run(run))},
                  {"failure", run.failure}};
  summary.update(account_json({job, paces}));
  return summary;
}

}  // namespace

std::optional<JobRecord> ended_during(const std::function<void()>& gather, RunTag run,
                                      const std::function<JobRecord()>& find_job) {
  std::exception_ptr failure;
  try {
    gather();
  } catch (const Unavailable&) {
    failure = std::current_exception();
  }
  JobRecord later = find_job();
  if (const JobRun* same = later.run(run); same != nullptr && same->has_ended()) return later;
  if (failure) std::rethrow_exception(failure);
  return std::nullopt;
}

const Catalog& JobClient::read_catalog() {
  catalog_ =
      cluster_.client().change(catalog_.members.empty() ? cluster_.cluster().members() : catalog_.members,
                               NoChange{.without_streams = true});
  return catalog_;
}

Json JobClient::list(std::chrono::duration<double> within) {
  std::vector<JobRecord> jobs;
  for (const auto& [id, job] : read_catalog().jobs) {
    if (is_recent(job, within)) jobs.push_back(job);
  }
  std::ranges::sort(jobs, {}, [](const JobRecord& job) { return job.runs.front().submitted_ms; });
  Paces paces;
  if (std::ranges::any_of(jobs, [](const JobRecord& job) { return job.current().is_active(); }))
    paces = paces_of(
        gather_status(cluster_.cluster(), cluster_.client(), JobPolicy::kCountEvery, CatalogCopies::kNewest));
  Json lines = Json::array();
  for (const JobRecord& job : jobs) lines.push_back(job_summary(job, paces));
  return lines;
}

JobRecord JobClient::find(const std::string& id) {
  if (!read_catalog().jobs.contains(id))
    throw Error("there is no job {}; `seamgrid job list` shows yours", id);
  return catalog_.jobs.at(id);
}

JobRecord JobClient::find_after_outage(const std::string& id, const OnProgress& on_progress) {
  while (true) {
    try {
      return find(id);
    } catch (const Unavailable& outage) {
      const std::map<NodeId, Member> nodes = cluster_.cluster().members();
      const auto answers =
          cluster_.client().ask_all<EtcdReport>(nodes, EtcdReportRequest{}, JobPolicy::kCountEvery);
      const size_t refusals =
          std::ranges::count_if(answers, [](const auto& each) { return each.second.refused; });
      if (refusals >= majority_of(nodes.size())) throw;
      on_progress(fmt::format("Waiting for the cluster: {}", outage.what()));
    }
    std::this_thread::sleep_for(JobPolicy::kCountEvery);
  }
}

ReadJobFile JobClient::reader() const {
  return [this](RunTag run, const JobFile& file) {
    return join_pieces(file, [&](const std::string& id) {
      return fetch_job_piece(cluster_.client(), catalog_.members, run, id);
    });
  };
}

RunResults JobClient::results_now(const JobRecord& job, const JobRun& run, Outlook* outlook) {
  const auto dated = [&](RunResults results) {
    results.report["started_unix_s"] = static_cast<double>(run.started_ms) / 1000;
    return results;
  };
  if (run.result.bytes != 0) return dated(RunResults::from(read_result(job, run, reader())));
  const PlannedRun planned(job, run, reader());
  RunCounts counts;
  if (run.state == RunState::kRunning) {
    const auto quorums =
        EnoughSightings::quorums(run.stream_count(), cluster_.cluster().replicas, catalog_.members.size());
    const auto gather = [&] {
      counts.gather(cluster_.client(), catalog_.members, run.tag,
                    outlook != nullptr ? EnoughSightings{} : quorums, /*makes_do=*/true);
    };
    if (const auto later = ended_during(gather, run.tag, [&] { return find(job.id); }))
      return results_now(*later, *later->run(run.tag));
    if (outlook != nullptr) outlook->pace = counts.progress.pace;
  }
  for (size_t i = 0; outlook != nullptr && i < planned.points.size(); ++i) {
    const std::vector<PointProgress>& points = counts.progress.points;
    const double left = i < points.size() ? points[i].seconds_left : INFINITY;
    outlook->seconds_left[planned.points[i].strong_id] = left;
    if (const auto& successor = planned.points[i].successor)
      outlook->seconds_left[successor->strong_id] = left;
  }
  return dated(results_of(planned, counts, seconds_run(run), run.has_ended(), /*is_final=*/false));
}

Json JobClient::show(const std::string& id) {
  const JobRecord job = find(id);
  Outlook outlook;
  const RunResults results = results_now(job, job.current(), &outlook);
  const Json& report = results.report;
  Json points = report.at("points");
  double longest = 0;
  for (Json& point : points) {
    const double left = job.current().has_ended() ? 0 : outlook.seconds_left[point.at("strong_id")];
    point["seconds_left"] = if_finite(left);
    longest = std::max(longest, left);
  }
  Json shown = job_summary(job, {{job.current().tag, outlook.pace.value_or(RunPace{})}});
  if (const auto p99 = results.lag_p99_ms())
    shown["lag_p99_ms"] = std::max(shown.at("lag_p99_ms"), Json(*p99));
  shown["seconds_left"] = if_finite(longest);
  shown["page"] = "/job-" + page_key(job);
  shown["now"] = pace_json(outlook.pace);
  for (const char* key : {"lag_ms", "worst_stream_lag_p99_ms", "refused"}) shown[key] = report.at(key);
  shown["failed_runs"] = Json::array();
  for (const JobRun& run : job.runs) {
    if (run.state == RunState::kFailed)
      shown["failed_runs"].push_back({{"run", job.number_of(run)}, {"failure", run.failure}});
  }
  shown["points"] = std::move(points);
  return shown;
}

JobRecord JobClient::wait(const std::string& id, const OnProgress& on_progress) {
  JobRecord job = find_after_outage(id, on_progress);
  constexpr size_t kTurnsToCancel = 30;
  for (size_t turn = 0, turns_cancelling = 0; !job.current().has_ended(); ++turn) {
    try {
      const RunTag run = job.current().tag;
      const Member node = std::next(catalog_.members.begin(), turn % catalog_.members.size())->second;
      const SurveyJobs survey{.run = run, .progress = true};
      on_progress(progress_line(
          job,
          cluster_.client().ask<JobSurvey>(node, JobRequest(survey), JobPolicy::kCountEvery).progress[run]));
    } catch (const Error&) {
      // The next turn asks another node. This one may only have yet to hear of the user.
    }
    if (job.current().cancelling && ++turns_cancelling == kTurnsToCancel) {
      log_warning(
          "job {} stops once a majority of each of its streams' replicas has given its counts. `seamgrid "
          "status` shows which nodes are away; if they are gone for good, delete their streams",
          id);
    }
    // Short jobs are seen to end soon, and long ones cost the nodes little.
    std::this_thread::sleep_for(JobPolicy::kVisitEvery * std::min<size_t>(1 + turn / 20, 8));
    job = find_after_outage(id, on_progress);
  }
  return job;
}

PriorRuns JobClient::prior_runs_of(const JobRecord& job) { return read_plan(job.current(), reader()).prior; }

std::set<std::string> JobClient::points_of(const std::string& id) {
  std::set<std::string> points;
  for (const JobRun& run : find(id).runs) {
    for (const JobPlan::Entry& entry : read_plan(run, reader()).entries) points.insert(entry.strong_id);
  }
  return points;
}

Json JobClient::fetch(const std::string& id, const Path& path, bool with_failed_shots) {
  const JobRecord job = find(id);
  OutDirectory out(path);
  const uint32_t last = job.number_of(job.current());
  const PriorRuns prior = prior_runs_of(job);
  const auto is_of_job = [&](const Json& run) { return run.value("job", "") == id; };
  const Json runs = out.runs();
  std::vector<Json> known;  // Of the job's own runs.
  for (size_t i = prior.count(); i < runs.size(); ++i) known.push_back(runs[i]);
  if (!prior.agree_with(runs) || !std::ranges::all_of(known, is_of_job))
    throw Error("{} holds other results than job {}'s; choose another --out", path.string(), id);
  // A run's number comes again after a restore, and so may its seed. Release 0.2.0 saved no tag.
  const auto is_same_run = [&](const Json& fetched, const JobRun& run) {
    return fetched.contains("tag")
               ? fetched.at("tag") == std::to_string(run.tag)
               : fetched.at("seed") == Json::parse(read_plan(run, reader()).record).at("seed");
  };
  for (size_t i = 0; i < known.size(); ++i) {
    if (i < last && is_same_run(known[i], job.runs[i])) continue;
    throw Error(
        "{} holds a run {} that job {} no longer has, as after a restore; keep it, and choose another --out",
        path.string(), prior.count() + i + 1, id);
  }
  Json report;
  bool had_more = false;
  Tallies tallies = out.read_tallies();
  prior.write_to(out, tallies);
  for (auto number = static_cast<uint32_t>(std::max<size_t>(known.size(), 1)); number <= last; ++number) {
    const JobRun& run = job.runs[number - 1];
    RunResults results = results_now(job, run);
    const JobPlan plan = read_plan(run, reader());
    const RunIdentity identity{.seed = plan.seed, .number = prior.count() + number};
    had_more = tallies.take_count(identity, results.tallies);
    return_prior_shots(prior.counted(), identity, tallies);
    if (number > known.size()) {
      Json record = Json::parse(plan.record);
      record.update({{"job", id},
                     {"tag", std::to_string(run.tag)},
                     {"started", time_json(run.started_ms != 0 ? run.started_ms : run.submitted_ms)}});
      if (identity.number == 1) out.write_tallies(tallies);  // It creates run.json.
      out.add_run(record, plan.workload);
    }
    out.write_tallies(tallies);
    out.write_report(report = std::move(results.report));
  }
  // Only now, since the file may be from a later fetch, and have rows of all these runs.
  out.write_stats(tallies, OutDirectory::Rows::kMerge);
  if (had_more) {
    log_warning(
        "an earlier fetch had more shots of some points than job {} has now, and {} keeps them. Fetch into "
        "another directory for the job's own counts",
        id, (path / "stats.csv").string());
  }
  // Last, since the counts matter more.
  for (const JobRun& run : job.runs) {
    if (!with_failed_shots || !run.keeps_devices) continue;
    if (const uint32_t number = job.number_of(run); number <= last)
      fetch_failed_shots(run, read_plan(run, reader()),
                         number == last ? report : results_now(job, run).report, reader(), path);
  }
  return report;
}

}  // namespace seamgrid
