#include "sweep/sweep.h"

#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include <random>

#include "base/error.h"
#include "base/random.h"
#include "sweep/plan.h"
#include "sweep/python.h"
#include "sweep/results/display.h"
#include "sweep/results/report.h"
#include "sweep/sweep_cluster.h"

namespace seamgrid {
namespace {

using Json = nlohmann::ordered_json;

/// Tallies are saved every second at first, and less often as a run grows long.
constexpr double kLongestUnsavedSeconds = 10;

/// Below 2^53, so that TOML and every JSON reader keep it whole.
uint64_t fresh_seed() {
  std::random_device entropy;
  return std::uniform_int_distribution<uint64_t>(0, (uint64_t{1} << 53) - 1)(entropy);
}

std::vector<PreparedEntry> prepare(const Workload& workload, ModelCache& cache, StatusLine& status) {
  const auto show = [&](size_t done) {
    status.show(fmt::format("Building models: {} of {} ready", done, workload.entries.size()));
  };
  show(0);
  std::vector<PreparedEntry> entries = prepare_entries(workload, cache, show);
  status.say(describe(workload, entries));
  return entries;
}

Json run_record(const SweepOptions& options, const Workload& workload, uint64_t seed,
                const ModelCache& cache) {
  return {
      {"name", workload.name},
      {"started", fmt::format("{:%FT%TZ}", fmt::gmtime(std::time(nullptr)))},
      {"seed", seed},
      {"seconds", workload.seconds ? Json(*workload.seconds) : Json()},
      {"scale", options.changes.scale},
      {"source", std::filesystem::absolute(options.workload)},
      {"versions", {{"seamgrid", SEAMGRID_VERSION}, {"rule", kRuleVersion}, {"stim", cache.stim_version()}}}};
}

/// This run's streams are the last of the open ones.
template <class State>
void count_shots(const std::vector<State>& streams, Tallies& tallies) {
  const std::span ours = std::span(tallies.open_streams).last(streams.size());
  for (size_t i = 0; i < streams.size(); ++i) tallies.count(ours[i], streams[i].deliveries.tally);
}

void forget_deleted(const std::vector<StreamOutcome>& streams, Tallies& tallies) {
  const size_t first = tallies.open_streams.size() - streams.size();
  for (size_t i = streams.size(); i-- > 0;) {
    if (!streams[i].on_cluster) tallies.open_streams.erase(tallies.open_streams.begin() + first + i);
  }
}

void draw_plots(const Path& out) {
  try {
    run_python("seamgrid.plots", {std::filesystem::absolute(out)});
  } catch (const Error& error) {
    spdlog::warn("the results are saved, but not their plots: {}", error.what());
  }
}

}  // namespace

void check_sweep(const SweepOptions& options) {
  const Workload workload = read_workload(options.workload, options.changes);
  StatusLine status;
  ModelCache cache;
  const SweepCluster cluster(options.cluster_file, options.out);
  prepare(workload, cache, status);
  status.say("The workload can run, and its models are ready.");
}

bool run_sweep(const SweepOptions& options) {
  const Workload workload = read_workload(options.workload, options.changes);
  options.failures.sample_format();
  const OutDirectory out(options.out);
  SweepCluster cluster(options.cluster_file, options.out);
  Tallies tallies = out.read_tallies();
  StatusLine status;
  ModelCache cache;
  const std::vector<PreparedEntry> entries = prepare(workload, cache, status);
  options.on_ready();

  status.show("Opening the streams");
  const StreamService& service = cluster.connect(entries);
  cluster.collect_leftovers(tallies);
  RunIdentity run{
      .seed = workload.seed.value_or(fresh_seed()), .tag = random_name(), .cluster = cluster.name()};
  run.number = out.add_run(run_record(options, workload, run.seed, cache), workload.text);
  if (run.number > 1)
    status.say(fmt::format("Adding run {} to the results in {}.", run.number, out.path().string()));
  const std::vector<NamedPlan> plans = plan_streams(entries, run, tallies);
  out.write_tallies(tallies);

  ProgressText progress_text(plans, workload.seconds);
  double next_save = 0;
  const RunOptions run_options{.seconds = workload.seconds,
                               .kept_failed_shots = options.failures.per_point,
                               .stop_requests = options.stop_requests,
                               .on_progress = [&](const RunProgress& progress) {
                                 status.show(progress_text(progress));
                                 if (progress.seconds < next_save) return;
                                 next_save = progress.seconds +
                                             std::min(progress.seconds / 60, kLongestUnsavedSeconds);
                                 count_shots(progress.streams, tallies);
                                 out.write_tallies(tallies);
                               }};
  RunOutcome outcome;
  try {
    outcome = run_streams(plans, service, run_options);
  } catch (const Error&) {
    cluster.try_to_collect_leftovers(tallies);
    out.write_tallies(tallies);
    throw;
  }
  count_shots(outcome.streams, tallies);
  forget_deleted(outcome.streams, tallies);
  out.write_tallies(tallies);

  Json report{
      {"name", workload.name}, {"run", run.number}, {"seed", run.seed}, {"scale", options.changes.scale}};
  report.update(make_report(plans, outcome, tallies));
  out.write_report(report);
  status.say("");
  std::fputs(report_text(report).c_str(), stdout);
  std::fflush(stdout);
  if (is_sound(report)) cluster.discard_files();
  save_failed_shots(plans, outcome, options.failures, out.path() / "failed_shots", run.number);
  draw_plots(out.path());
  status.say(fmt::format("The results are in {}.", out.path().string()));
  return is_sound(report);
}

}  // namespace seamgrid
