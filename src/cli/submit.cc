#include "job/submit.h"

#include "cli/cluster_verbs.h"
#include "cli/workload_flags.h"

namespace seamgrid {
namespace {

struct Arguments {
  Path cluster_file;
  Path workload;
  WorkloadChanges changes;
  FailureSaving failures;
  Path after;
};

Command::Action configure(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  add_workload_flags(app, arguments->workload, arguments->changes);
  add_failure_flags(app, arguments->failures);
  app.get_option("--save_failures")->description(kFailedShotsOfAJob);
  app.add_option("--after", arguments->after,
                 "Goes on from these results, whose shots count towards the stop rules")
      ->type_name("DIR")
      ->check(CLI::ExistingDirectory.description(""));
  add_cluster_flag(app, arguments->cluster_file);
  app.footer(
      "Example:\n"
      "  seamgrid submit night.toml --cluster cluster.toml\n\n"
      "It builds the models, hands the sweep to the cluster, and prints the job's id last. See "
      "docs/jobs.md.");
  return [arguments] {
    const std::string id = submit_job(Administration(arguments->cluster_file), arguments->workload,
                                      arguments->changes, arguments->failures, {.results = arguments->after});
    fmt::print("Submitted job {}\n", id);
    return 0;
  };
}

const Command kSubmit("submit", "Hand a sweep to the cluster, as a job", configure);

}  // namespace
}  // namespace seamgrid
