#include <fmt/format.h>

#include "cli/command.h"
#include "control/backups.h"
#include "control/local_cluster.h"

namespace seamgrid {
namespace {

struct Options {
  std::vector<Path> directories;
  std::optional<Path> drill;
};

void mark(const std::vector<Path>& directories) {
  for (const Path& directory : directories) {
    mark_as_copy(directory);
    fmt::print("{} is marked as a copy. Its node will wait for the others to confirm it.\n",
               directory.string());
  }
}

void start_drill(const std::vector<Path>& backups, const Path& directory) {
  make_drill(backups, directory);
  const LocalCluster local(directory);
  local.up({.awaits_service = false});
  fmt::print(
      "Copies of the backups now run as a cluster of their own, and wait to be recovered.\n"
      "See what they hold:  seamgrid recover --cluster {0}\n"
      "Have them serve:     seamgrid recover --cluster {0} --yes\n"
      "End the drill:       seamgrid down --dir {1}\n",
      (directory / local.cluster_file().filename()).string(), directory.string());
}

Command::Action configure(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.add_option("dir", options->directories, "Copies of nodes' directories")
      ->required()
      ->check(CLI::ExistingDirectory);
  app.add_option("--as", options->drill,
                 "Try them as a local cluster in this new directory, and leave them as they are")
      ->type_name("NAME");
  app.footer(
      "Run it after putting a backup or a snapshot back, and before starting its node.\n"
      "With --as, nothing can reach the cluster that the backups are of.\n\nExamples:\n"
      "  seamgrid restore /var/lib/seamgrid/node0\n"
      "  seamgrid restore backup/node0 backup/node1 backup/node2 --as drill");
  return [options] {
    options->drill ? start_drill(options->directories, *options->drill) : mark(options->directories);
    return 0;
  };
}

const Command kRestore("restore", "Mark a node's directory as a copy, or try backups safely", configure);

}  // namespace
}  // namespace seamgrid
