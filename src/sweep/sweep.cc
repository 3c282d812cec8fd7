#include "sweep/sweep.h"

#include <fmt/chrono.h>

#include <random>

#include "base/error.h"
#include "base/log.h"
#include "base/parallel.h"
#include "base/printable.h"
#include "base/random.h"
#include "sweep/cluster_limits.h"
#include "sweep/forecast.h"
#include "sweep/plan.h"
#include "sweep/python.h"
#include "sweep/results/display.h"
#include "sweep/results/leftovers.h"
#include "sweep/results/progress_text.h"
#include "sweep/results/report.h"
#include "sweep/results/status_line.h"
#include "sweep/stated_rounds.h"
#include "sweep/sweep_cluster.h"

namespace seamgrid {
namespace {

using Json = nlohmann::ordered_json;

std::vector<PreparedEntry> prepare(const Workload& workload, ModelCache& cache, bool has_cluster) {
  StatusLine status;
  std::vector<PreparedEntry> entries = build_models(workload, cache, status);
  status.say(describe(workload, choose_paths(entries, has_cluster)));
  return entries;
}

/// 0.2.0 extends a file's point under another id, and those shots count towards its stop rules too.
void allow_for_twins(const Tallies& earlier, std::vector<PreparedEntry>& entries) {
  for (PreparedEntry& each : entries) {
    const SweepPoint* const twin = earlier.twin_of(each.point);
    if (twin == nullptr) continue;
    auto& [max_shots, max_errors] = each.entry.stop_rules;
    if (max_shots) *max_shots -= std::min(*max_shots, twin->tally.shots);
    if (max_errors) *max_errors -= std::min(*max_errors, twin->tally.errors);
  }
}

/// Others' rows with this run's noise are left out once it counts a shot of their point.
void discount_repeated_noise(const OutDirectory& out, const RunIdentity& run,
                             const std::vector<PreparedEntry>& entries, Tallies& tallies) {
  std::map<std::string, Tally> repeated = out.rows_with(run);
  for (const PreparedEntry& each : entries) {
    Tally& tally = tallies.points.at(each.point.strong_id).tally;
    const auto& [max_shots, max_errors] = each.entry.stop_rules;
    if (tally.shots < max_shots.value_or(UINT64_MAX) && tally.errors < max_errors.value_or(UINT64_MAX))
      tally = tally.since(std::exchange(repeated[each.point.strong_id], {}));
  }
}

/// This run's streams are the last of the open ones.
template <class State>
void count_shots(const std::vector<State>& streams, Recorder& recorder) {
  const std::span ours = std::span(recorder.tallies().open_streams).last(streams.size());
  for (size_t i = 0; i < streams.size(); ++i) recorder.count(ours[i], streams[i].count());
}

/// This run's unlogged points come just before its streams.
void forget_deleted(size_t unlogged, const std::vector<StreamOutcome>& streams, Tallies& tallies) {
  std::vector<bool> gone(tallies.open_streams.size() - streams.size() - unlogged);
  gone.insert(gone.end(), unlogged, true);
  for (const StreamOutcome& stream : streams) gone.push_back(!stream.on_cluster);
  tallies.forget(gone);
}

/// The run can do without it.
void try_to_collect_leftovers(const StreamService& service, const RunIdentity& run, Recorder& recorder,
                              const std::set<std::string>& ended = {}) {
  try {
    collect_leftovers(service, run, recorder, ended);
    recorder.save();
  } catch (const std::exception& error) {
    log_warning("streams that are left on the cluster must wait for a later run: {}", error.what());
  }
}

/// A run that has been collected may be named again, so that the same command can be repeated.
void check_ended_runs(const std::set<std::string>& ended, const OutDirectory& out, const Tallies& tallies) {
  for (const std::string& tag : ended) {
    const auto is_its = [&](const Json& record) { return record.value("tag", "") == tag; };
    if (!tallies.open_runs.contains(tag) && std::ranges::none_of(out.runs(), is_its))
      throw Error("--ended: {} has no run with the tag {}", out.path().string(), tag);
  }
}

void warn_of_other_clusters(const Tallies& tallies, const RunIdentity& own) {
  for (const auto& [tag, run] : tallies.open_runs) {
    if (run.identity.cluster == own.cluster ||
        std::ranges::count(tallies.open_streams, tag, &OpenStream::run) == 0)
      continue;
    log_warning(
        "an earlier run may have left streams on the cluster {}; their user's next run there sees to them",
        run.identity.cluster);
  }
}

/// Returns why it couldn't, or "".
std::string try_to_save(Recorder& recorder, const OutDirectory& out, const Json& report) {
  try {
    recorder.save();
    out.write_report(report);
    return "";
  } catch (const std::exception& error) {
    return error.what();
  }
}

}  // namespace

uint64_t fresh_seed() {
  std::random_device entropy;
  return std::uniform_int_distribution<uint64_t>(0, (uint64_t{1} << 53) - 1)(entropy);
}

Json run_record(const Workload& workload, const RunOrigin& origin, const std::vector<PreparedEntry>& entries,
                const EntriesByPath& paths) {
  std::set<std::string> unlogged;
  for (const PreparedEntry& each : paths.unlogged) unlogged.insert(each.point.strong_id);
  Json listed = Json::array();
  for (const PreparedEntry& each : entries) {
    Json& entry = listed.emplace_back(
        Json{{"strong_id", each.point.strong_id}, {"unlogged", unlogged.contains(each.point.strong_id)}});
    if (!std::holds_alternative<StimFile>(each.entry.source)) continue;
    if (const uint64_t repeats = each.device->facts.measurement_repeats) entry["repeats"] = repeats;
    if (const std::optional<Round> steps = steps_in_time(*each.device)) entry["steps"] = *steps;
  }
  return {{"name", workload.name},
          {"started", fmt::format("{:%FT%TZ}", fmt::gmtime(origin.started))},
          {"seed", origin.seed},
          {"seconds", workload.seconds ? Json(*workload.seconds) : Json()},
          {"scale", origin.scale},
          {"source", std::filesystem::absolute(origin.source)},
          {"versions",
           {{"seamgrid", SEAMGRID_VERSION},
            {"rule", kRuleVersion},
            {"newest_rule", kHighestModelVersion},
            {"generator", kGeneratorVersion},
            {"stim", origin.stim_version}}},
          {"entries", std::move(listed)}};
}

void plot_and_fit(const Path& out) {
  try {
    std::fputs(printable(run_python("seamgrid.analysis", {"--after_sweep", out})).c_str(), stdout);
    std::fflush(stdout);
  } catch (const Error& error) {
    log_warning("the results are saved, but not their plots and fits: {}", error.what());
  }
}

std::vector<PreparedEntry> build_models(const Workload& workload, ModelCache& cache, StatusLine& status) {
  const auto show = [&](size_t done) {
    status.show(fmt::format("Building models: {} of {} ready", done, workload.entries.size()));
  };
  show(0);
  return prepare_entries(workload, cache, show);
}

void check_sweep(const SweepOptions& options,
                 const std::function<std::string(const std::vector<PreparedEntry>&)>& describe_needs) {
  const Workload workload = read_workload(options.workload, options.changes);
  options.failures.sample_format();
  if (!options.cluster_file.empty()) read_cluster_file(options.cluster_file);
  ModelCache cache;
  const bool has_cluster = !options.cluster_file.empty();
  const EntriesByPath paths = choose_paths(prepare(workload, cache, has_cluster), has_cluster);
  check_cluster_limits(paths.logged, workload.seconds, options.cluster_file);
  const std::string times = forecast(paths.unlogged, workload.seconds, cache);
  StatusLine().say(times + describe_needs(paths.logged) + "The workload can run, and its models are ready.");
}

bool run_sweep(const SweepOptions& options) {
  const Workload workload = read_workload(options.workload, options.changes);
  options.failures.sample_format();
  OutDirectory out(options.out);
  std::optional<StatusLine> status;  // It must outlast the cluster's threads.
  SweepCluster cluster(options.cluster_file, out);
  Tallies earlier = out.read_tallies();
  const uint32_t number = out.next_run(earlier);
  check_ended_runs(options.ended_runs, out, earlier);
  ModelCache cache;
  const bool has_cluster = !options.cluster_file.empty();
  std::vector<PreparedEntry> entries = prepare(workload, cache, has_cluster);
  std::set<std::string> known;
  for (const auto& [strong_id, point] : earlier.points) known.insert(strong_id);
  continue_known_points(known, entries);
  allow_for_twins(earlier, entries);
  const EntriesByPath paths = choose_paths(entries, has_cluster);
  if (!has_cluster) check_cluster_limits(paths.logged, workload.seconds, {});
  options.on_ready();

  status.emplace().show("Opening the streams");
  const RunIdentity run{workload.seed.value_or(fresh_seed()),
                        number,
                        random_name(),
                        cluster.name(),
                        out.inode(),
                        out.lock_id()};
  // Slurm and systemd tell every process to end at once, and then leave little time for the results.
  const auto nodes_were_stopped = [&] { return options.stop_requests() > 0 && cluster.has_lost_own_nodes(); };
  const auto stop_requests = [&] { return nodes_were_stopped() ? 2 : options.stop_requests(); };
  const StreamService service =
      paths.logged.empty() ? StreamService{} : cluster.connect(paths.logged, run.tag, [&] {
        if (stop_requests() >= 2) throw Error("the sweep was told to stop waiting for the cluster");
      });
  Recorder recorder(out, std::move(earlier), entries);
  Tallies& tallies = recorder.tallies();
  try_to_collect_leftovers(service, run, recorder, options.ended_runs);
  warn_of_other_clusters(tallies, run);
  if (workload.seed) discount_repeated_noise(out, run, entries, tallies);
  const OpenRun open_run{run, kGeneratorVersion, options.failures};
  UnloggedCount unlogged(paths.unlogged, open_run, recorder);
  std::vector<NamedPlan> plans = plan_streams(paths.logged, open_run, workload.seconds, tallies);
  deal_unlogged_shots(points_to_deal(paths.logged), run, plans, tallies);
  recorder.save();

  ProgressText progress_text(plans, workload.seconds);
  const RunOptions run_options{
      .seconds = workload.seconds,
      .kept_failed_shots = options.failures.per_point,
      .stop_requests = stop_requests,
      .on_start =
          [&] {
            Json record = run_record(
                workload,
                {std::time(nullptr), run.seed, options.changes.scale, options.workload, cache.stim_version()},
                entries, paths);
            record["tag"] = run.tag;
            record["on_cluster"] = has_cluster;
            recorder.start();
            out.add_run(record, workload.text);
            tallies.last_run = run.number;
            if (run.number > 1)
              status->say(
                  fmt::format("Adding run {} to the results in {}.", run.number, options.out.string()));
            unlogged.start({.threads = usable_cores(),
                            .low_priority = !plans.empty(),
                            .seconds = workload.seconds,
                            .is_interrupted = [&] { return options.stop_requests() > 0; }});
          },
      .store =
          [&](const std::vector<StreamState>& streams) {
            count_shots(streams, recorder);
            unlogged.count();
            recorder.save_progress();
          },
      .other_cpu_seconds = [&] { return unlogged.cpu_seconds(); },
      .on_progress = [&](const RunProgress& progress) { status->show(progress_text(progress)); }};
  RunOutcome outcome;
  try {
    if (plans.empty()) run_options.on_start();
    if (!plans.empty()) outcome = run_streams(plans, service, run_options);
  } catch (const std::exception&) {
    if (cluster.unreachable_seconds() == 0) try_to_collect_leftovers(service, run, recorder);
    throw;
  }
  count_shots(outcome.streams, recorder);
  const size_t saved_points = unlogged.finish(*status);

  Json report{{"name", workload.name},
              {"run", run.number},
              {"seed", run.seed},
              {"scale", options.changes.scale},
              {"unreachable_seconds", cluster.unreachable_seconds()}};
  report.update(make_report(plans, outcome, tallies));
  unlogged.report(options.stop_requests() > 0, report);
  forget_deleted(saved_points, outcome.streams, tallies);
  std::string unsaved = try_to_save(recorder, out, report);
  const bool needs_diagnosis = report.at("wrong") != 0 || (!is_sound(report) && !nodes_were_stopped());
  if (!needs_diagnosis || !unsaved.empty()) cluster.discard_files();
  if (!unsaved.empty()) unsaved = try_to_save(recorder, out, report);  // The nodes may have filled the disk.
  status->say("");
  status->flush();
  std::fputs(report_text(report).c_str(), stdout);
  std::fflush(stdout);
  if (!unsaved.empty()) {
    throw Error("the results above aren't all saved: {}.{}", unsaved,
                run.cluster.empty()
                    ? ""
                    : " The cluster keeps the tallies: mend that, and run again to collect them");
  }
  if (options.plots) plot_and_fit(out.path());
  const bool is_moved = std::filesystem::weakly_canonical(options.out) != out.path();
  status->say(fmt::format("The results are in {}.", (is_moved ? out.path() : options.out).string()));
  return is_sound(report);
}

}  // namespace seamgrid
