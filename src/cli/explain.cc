#include "base/error.h"
#include "base/parallel.h"
#include "base/printable.h"
#include "cli/command.h"
#include "sweep/failed_shot.h"
#include "sweep/python.h"
#include "sweep/results/replay.h"
#include "sweep/sweep.h"
#include "sweep/unlogged.h"

namespace seamgrid {
namespace {

constexpr const char* kExamples = R"(Example:
  seamgrid explain results --point 3fa2 --failure 2
      Draws the second shot that failed, of the point whose strong_id starts so.

Unless a job has saved that shot, it counts the point's shots again up to it. See docs/sweeps.md.)";

struct Arguments {
  Path results;
  std::string point;
  uint64_t failure = 1;
  Path workload;
};

std::string chosen_point(const Tallies& tallies, const std::string& start) {
  std::vector<std::string> ids;
  std::string choices;
  for (const auto& [id, point] : tallies.points) {
    if (sum_of(tallies.own_of(id)).errors == 0) continue;
    if (id.starts_with(start)) ids.push_back(id);
    choices += fmt::format("\n  {:.8} {} {}", id, point.decoder, point.metadata.dump());
  }
  if (choices.empty()) throw Error("the results have no failed shots");
  if (ids.size() != 1) throw Error("choose one of these with --point:{}", choices);
  return ids[0];
}

/// Throws `Error` unless the run's `record` shows that it counted the point without streams.
PreparedEntry entry_of(const SweepPoint& point, const nlohmann::ordered_json& record,
                       const Arguments& arguments, StatusLine& status) {
  const std::string& id = point.strong_id;
  const bool has_cluster = !record.contains("job") && record.value("on_cluster", true);
  const auto refusal = [&] {
    return Error(
        "run {} used --cluster, a clock or an earlier release for that point, so its shots may have been "
        "those of streams; sweep again",
        record.at("run").dump());
  };
  const bool lists_entries = record.contains("entries");
  const auto is_unlogged = [&](const auto& entry) {
    return entry.at("strong_id") == id && entry.value("unlogged", false);
  };
  if (lists_entries ? std::ranges::none_of(record["entries"], is_unlogged) : has_cluster) throw refusal();

  Path source = record.at("source").get<std::string>();
  const Path kept = arguments.results / "tasks" / source.parent_path().filename() / source.filename();
  if (!std::filesystem::exists(source) && std::filesystem::exists(kept)) source = kept;
  source = std::filesystem::absolute(arguments.workload.empty() ? source : arguments.workload);
  const bool is_gone = arguments.workload.empty() && !std::filesystem::exists(source);
  // Without the list, only the run's own copy says which points had a clock.
  const Path workload =
      lists_entries && !is_gone ? source : arguments.results / record.at("workload").get<std::string>();
  const WorkloadChanges changes{.seconds = 1,
                                .folder = is_gone ? std::nullopt : std::optional(source.parent_path())};
  Workload work = read_workload(workload, changes);
  // The point's id says whether its run trusted the stated rounds, as 0.4.0 always did.
  for (StreamEntry& entry : work.entries) entry.trusts_rounds = !point.metadata.contains("unchecked_rounds");
  ModelCache cache;
  std::vector<PreparedEntry> entries = build_models(work, cache, status);
  continue_known_points({id}, entries);
  const auto id_of = [](const PreparedEntry& entry) { return entry.point.strong_id; };
  if (!lists_entries &&
      std::ranges::count(choose_paths(entries, /*has_cluster=*/false).logged, id, id_of) != 0)
    throw refusal();
  if (const auto entry = std::ranges::find(entries, id, id_of); entry != entries.end()) return *entry;
  if (std::ranges::any_of(entries, [&](const PreparedEntry& each) { return each.point.replaces == id; }))
    throw Error("an earlier release drew or decoded the point {:.16} otherwise; sweep again", id);
  throw Error("{} has no point {:.16}. If it or its files have changed, give the original with --workload",
              workload.string(), id);
}

/// Of the shot that was a run's so manyth error.
uint64_t number_of(const ShotSource& source, const Tally& counted, uint64_t failure, StatusLine& status) {
  LocalCount search({{.stop_rules = {{counted.shots, failure}},
                      .shots = source,
                      .shot_work = work_of_shot(source.device->model, source.shot_length),
                      .kept_failed_shots = failure}},
                    {.threads = usable_cores()});
  while (!search.wait(std::chrono::seconds(1)))
    status.show(fmt::format("Searching: {} shots", search.progress().counts.at(0).tally.shots));
  const RangeCount found = search.progress().counts.at(0);
  if (found.tally.errors != failure)
    throw Error("the point's shots gave fewer errors when they were drawn again");
  return found.failed_shots.back();
}

/// A job reports only its totals so far. A fetch by an earlier release, or after a restore, may have put them
/// under another run. `errors` are those that the directory has up to run `number`.
void check_fetched(const Path& results, uint32_t number, const std::string& id, uint64_t errors) {
  auto report = read_results_json(results / fmt::format("report-{}.json", number), kResultsVersion);
  uint64_t reported = 0;
  for (const auto& point : report["points"]) {
    if (point.at("strong_id") == id) reported = point.at("errors");
  }
  if (report["run"] != number || reported != errors) {
    throw Error(
        "{} doesn't show which of the job's runs counted that error; fetch the job into a new directory",
        results.string());
  }
}

/// Whether `record` is a job's, and its count may hold shots of the run after it, or lack some. Another job
/// can only have gone on from these results, and it keeps their shots apart from its own.
bool may_share_count(const nlohmann::ordered_json& record, const nlohmann::ordered_json& next) {
  return record.contains("job") && next.value("job", record["job"]) == record["job"];
}

int run(const Arguments& arguments) {
  const Path& results = arguments.results;
  const Tallies tallies = StoredTallies(results / kTalliesFile).tallies();
  const std::string id = chosen_point(tallies, arguments.point);
  const OwnShots& own = tallies.own_of(id);
  const nlohmann::ordered_json runs = read_results_json(results / kRunsFile, kResultsVersion)["runs"];
  uint64_t earlier = 0;
  for (const auto& record : runs) {
    const RunIdentity identity{record.at("seed"), record.at("run")};
    const Tally counted = own.contains(identity.label()) ? own.at(identity.label()).counted : Tally();
    const uint64_t failure = arguments.failure - std::exchange(earlier, earlier + counted.errors);
    if (identity.number < runs.size() && may_share_count(record, runs[identity.number]))
      check_fetched(results, identity.number, id, earlier);
    if (failure > counted.errors) continue;
    StatusLine status;
    const Replay replay = Replay::read(Replay::path_in(results, id, identity.number));
    const bool is_saved = failure <= replay.shots.size();
    const ShotSource source =
        !is_saved ? shots_of(entry_of(tallies.points.at(id), record, arguments, status), identity)
                  : replay.source(identity.noise_key(id, 0));
    const Path file = results / "failed_shots" / fmt::format("{:.16}-failure{}.json", id, arguments.failure);
    const std::string shot = describe_shot(source, is_saved ? replay.shots[failure - 1]
                                                            : number_of(source, counted, failure, status))
                                 .dump();
    make_directories(file.parent_path());
    replace_file(file, bytes_of(shot + '\n'), 0666);
    status.say("");
    fmt::print("{}", printable(run_python("seamgrid._shot_plot", {std::filesystem::absolute(file)})));
    return 0;
  }
  throw Error("--failure is {}, but the point has only {} errors", arguments.failure, earlier);
}

Command::Action configure(CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  app.add_option("results", arguments->results, "A sweep's or a job's directory")
      ->required()
      ->type_name("DIR");
  app.add_option("--point", arguments->point, "The start of its strong_id, if several points have errors")
      ->type_name("ID");
  app.add_option("--failure", arguments->failure, "Which of its failed shots, from 1")
      ->type_name("N")
      ->check(CLI::Range(1, 1000000).description(""));
  app.add_option("--workload", arguments->workload, "Where the workload lies now, beside its files")
      ->type_name("FILE");
  app.footer(kExamples);
  return [arguments] { return run(*arguments); };
}

const Command kExplain("explain", "Draw a failed shot's faults, defects and correction", configure);

}  // namespace
}  // namespace seamgrid
