#include "cli/cluster_verbs.h"
#include "control/founding.h"

namespace seamgrid {
namespace {

struct Options {
  std::string cluster_file;
  uint32_t timeout_s = 1800;
};

int init(const Options& options) {
  if (init_cluster(options.cluster_file, std::chrono::seconds(options.timeout_s))) {
    fmt::print("The cluster serves, and {} now has its id. Hand that file out.\n", options.cluster_file);
  } else {
    fmt::print("The cluster has been founded already, and nothing was changed.\n");
  }
  return 0;
}

Command::Action configure(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  add_cluster_flag(app, options->cluster_file);
  app.add_option("--timeout_s", options->timeout_s, "How long to wait for the nodes")->capture_default_str();
  app.footer(
      "Rewrites the cluster file, and waits for you to start every node with it. A node with that\n"
      "file founds nothing by itself, even after it is wiped. For a cluster that already runs, this\n"
      "only writes its id into the file. It can be interrupted and run again.\n\n"
      "Example:\n  seamgrid init --cluster cluster.toml");
  return [options] { return init(*options); };
}

const Command kInit("init", "Found a new cluster on several machines", configure);

}  // namespace
}  // namespace seamgrid
