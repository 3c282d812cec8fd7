#include <fmt/ranges.h>

#include "base/printable.h"
#include "catalog/job_plans.h"
#include "cli/cluster_verbs.h"
#include "cli/workload_flags.h"
#include "control/text_table.h"
#include "job/job_client.h"
#include "job/submit.h"
#include "sweep/results/display.h"
#include "sweep/sweep.h"

namespace seamgrid {
namespace {

using Json = nlohmann::ordered_json;

constexpr const char* kExamples = R"(Examples:
  seamgrid job list --cluster cluster.toml --since 12h
  export SEAMGRID_CLUSTER=cluster.toml
  seamgrid job show 3f9c01ab
  seamgrid job wait 3f9c01ab && seamgrid job fetch 3f9c01ab --out results
  seamgrid job extend 3f9c01ab night.toml --seconds 3600

See docs/jobs.md.)";

struct Options {
  std::string id;
  double since_s = INFINITY;
  bool json = false;
  bool plots = true;
  bool failed_shots = true;
  Path out;
  Path workload;
  WorkloadChanges changes;
  FailureSaving failures;
};

void list(const Options& options, const Administration& cluster) {
  const Json jobs = JobClient(cluster).list(std::chrono::duration<double>(options.since_s));
  fmt::print("{}", options.json
                       ? json_text(jobs)
                       : text_table(jobs, {"id", "user", "name", "state", "runs", "streams", "submitted",
                                           "seconds", "core_seconds", "lag_p99_ms", "reason"}));
}

std::string pace_text(const Json& job) {
  std::string text;
  if (job.at("streams") != 0 && !job.at("started").is_null() && job.at("lag_ms").at("max").is_number()) {
    const auto lag = [&](const char* key) { return job.at("lag_ms").at(key).get<double>(); };
    text += fmt::format(
        "\nLag: p50 {:.1f} ms, p99 {:.1f} ms, max {:.1f} ms; the worst stream's p99 {:.1f} ms. {} rounds "
        "refused.",
        lag("p50"), lag("p99"), lag("max"), job.at("worst_stream_lag_p99_ms").get<double>(),
        job.at("refused").dump());
  }
  const Json& now = job.at("now");
  if (now.is_null()) return text;
  text += fmt::format("\nNow: it gets {:.1f} cores", now.at("cores").get<double>());
  if (job.at("streams") != 0) {
    text += fmt::format(
        ", and its clocks want about {:.1f} if they run alone. Backlog {} rounds, worst lag {:.1f} ms",
        job.at("cores").get<double>(), now.at("backlog").dump(), now.at("lag_ms").get<double>());
  }
  const std::vector<NodeId> slow = now.at("slow_nodes");
  return text + (slow.empty() ? "." : fmt::format(". Slow nodes: {}.", fmt::join(slow, ", ")));
}

void show(const Options& options, const Administration& cluster) {
  const Json job = JobClient(cluster).show(options.id);
  if (options.json) return fmt::print("{}", json_text(job));
  std::string text = fmt::format("Job {} ({}) of {}: {}", options.id, job.at("name").get<std::string>(),
                                 job.at("user").get<std::string>(), job.at("state").get<std::string>());
  if (job.at("runs") != 1) text += fmt::format(", run {} of {}", job.at("run").dump(), job.at("runs").dump());
  if (!job.at("started").is_null()) text += ", after " + short_time(job.at("seconds"));
  if (job.at("ended").is_null() && !job.at("seconds_left").is_null())
    text += fmt::format(", about {} left", short_time(job.at("seconds_left")));
  if (const std::string failure = job.at("failure"); !failure.empty()) text += ": " + failure;
  if (const std::string reason = job.at("reason"); !reason.empty() && job.at("state") != "failed")
    text += "\nIt " + reason + ".";
  text += fmt::format("\nIt has used {:.1f} core-seconds.", job.at("core_seconds").get<double>());
  for (const Json& run : job.at("failed_runs")) {
    if (run.at("run") != job.at("run"))
      text += fmt::format("\nRun {} failed: {}", run.at("run").dump(), run.at("failure").get<std::string>());
  }
  text += pace_text(job);
  if (job.at("ended").is_null()) text += "\nOn any node's status page: " + job.at("page").get<std::string>();
  fmt::print("{}", printable(text + "\n\n" + points_table(job.at("points"))));
}

JobRecord wait_for_end(const std::string& id, const Administration& cluster) {
  StatusLine status;
  JobRecord job = JobClient(cluster).wait(id, [&](const std::string& line) { status.show(line); });
  status.say("");
  return job;
}

void wait(const Options& options, const Administration& cluster) {
  const JobRecord job = wait_for_end(options.id, cluster);
  if (job.current().state == RunState::kFailed)
    throw Error("job {} has failed: {}", job.id, job.current().failure);
  if (job.current().state == RunState::kCancelled) throw Error("job {} was cancelled", job.id);
  fmt::print("Job {} is done.\n", job.id);
}

void cancel(const Options& options, const Administration& cluster) {
  const auto runs = static_cast<uint32_t>(JobClient(cluster).find(options.id).runs.size());
  cluster.change(JobChange{options.id, CancelJob{runs}});
  const JobRecord job = wait_for_end(options.id, cluster);
  fmt::print("Job {} is {}. What it counted stays until you delete it.\n", job.id, job.state_name());
}

void fetch(const Options& options, const Administration& cluster) {
  fmt::print("{}", report_text(JobClient(cluster).fetch(options.id, options.out, options.failed_shots)));
  std::fflush(stdout);
  if (options.plots) plot_and_fit(options.out);
  fmt::print("The results are in {}.\n", options.out.string());
}

void extend(const Options& options, const Administration& cluster) {
  fmt::print("Extended job {}\n",
             submit_job(cluster, options.workload, options.changes, options.failures, {.job = options.id}));
}

void erase(const Options& options, const Administration& cluster) {
  // The change itself may be repeated, so it takes absence for success. And it may be late, so none is sent
  // that would be refused now.
  check_can_delete(JobClient(cluster).find(options.id));
  cluster.change(JobChange{options.id, DeleteJob{}});
  fmt::print("Deleted job {}.\n", options.id);
}

Command::Action configure(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.footer(kExamples);
  ClusterVerbs verbs(app);
  const auto add = [&](const char* name, const char* summary,
                       void (*run)(const Options&, const Administration&)) {
    CLI::App& verb = verbs.add(name, summary, [=](const Administration& cluster) { run(*options, cluster); });
    if (run != list) {
      verb.add_option("id", options->id, "As `submit` printed it")
          ->required()
          ->check([](const std::string& id) { return id.empty() ? "is empty" : ""; });
    }
    return &verb;
  };
  CLI::App* const listing =
      add("list", "List your jobs: what each has used, its lag, and why it waited or failed", list);
  listing->add_flag("--json", options->json, "Print JSON");
  listing
      ->add_option("--since", options->since_s,
                   "Leave out jobs that ended longer ago, such as 90m, 12h or 7d")
      ->check(CLI::NonNegativeNumber)
      ->transform(
          CLI::AsNumberWithUnit(std::map<std::string, double>{{"s", 1}, {"m", 60}, {"h", 3600}, {"d", 86400}},
                                CLI::AsNumberWithUnit::UNIT_REQUIRED));
  add("show", "Show its lag, backlog and cores, and each point's shots, errors and time left", show)
      ->add_flag("--json", options->json, "Print JSON");
  add("wait", "Wait for a job's end. The exit status is 1 unless it is done", wait);
  add("cancel", "Stop a job, and keep what it has counted", cancel);
  CLI::App* const fetching = add("fetch", "Write the files that a sweep writes, as of now", fetch);
  fetching->add_flag("--plots", options->plots, "--plots=false leaves out the plots and fits");
  fetching->add_flag("--failed_shots", options->failed_shots,
                     "--failed_shots=false leaves out any that the job has saved");
  fetching->add_option("--out", options->out, "A directory with no results but this job's")
      ->required()
      ->type_name("DIR");
  CLI::App* const extending = add("extend", "Add another run, whose shots add to the job's", extend);
  add_workload_flags(*extending, options->workload, options->changes);
  add_failure_flags(*extending, options->failures);
  extending->get_option("--save_failures")->description(kFailedShotsOfAJob);
  add("delete", "Discard a job that has ended, and its results", erase);
  return verbs.action();
}

const Command kJob("job", "List, watch, cancel, extend and fetch jobs", configure);

}  // namespace
}  // namespace seamgrid
