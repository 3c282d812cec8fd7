#include <fmt/format.h>

#include "cli/command.h"
#include "control/local_cluster.h"

namespace seamgrid {
namespace {

Command::Action configure(CLI::App& app) {
  struct Options {
    std::string directory;
    LocalClusterOptions cluster;
  };
  const auto options = std::make_shared<Options>();
  app.add_option("--dir", options->directory, "Holds the cluster file, and each node's data and log")
      ->required();
  app.add_option("--nodes", options->cluster.nodes, "How many nodes a new cluster has (default 3)")
      ->check(CLI::Range(1, 256));
  app.add_option("--units", options->cluster.units, "Unit processes of each node (default: cores / nodes)")
      ->check(CLI::Range(1, 512));
  app.add_option("--replicas", options->cluster.replicas,
                 "Copies of each stream (default: one on every node)")
      ->check(CLI::IsMember({3, 5}));
  app.add_option("--racks", options->cluster.racks,
                 "Deal the nodes to so many racks, in runs of consecutive ids")
      ->check(CLI::Range(1, 256));
  app.add_option("--only", options->cluster.only, "Start just this node, and leave other stopped ones");
  app.add_flag("--tls", options->cluster.tls,
               "Give a new cluster credentials, so that users must authenticate");
  app.add_flag("--shared", options->cluster.shared,
               "Let every Unix user of this machine use and administer the nodes that this starts");
  app.footer(
      "Examples:\n"
      "  seamgrid up --nodes 3 --dir cluster    Start three nodes\n"
      "  seamgrid up --dir cluster              Restart those that have stopped");
  return [options] {
    const LocalCluster local(options->directory);
    local.up(options->cluster);
    const ClusterFile cluster = read_cluster_file(local.cluster_file());
    fmt::print("The cluster serves.\nCluster file:  {}\nStatus page:   http://{}/\n",
               local.cluster_file().string(),
               to_string(Address{cluster.page_host, cluster.nodes.front().page_port}));
    return 0;
  };
}

const Command kUp("up", "Start a local cluster, or its stopped nodes", configure);

}  // namespace
}  // namespace seamgrid
