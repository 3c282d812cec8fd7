#include <fmt/format.h>

#include "cli/command.h"
#include "control/local_cluster.h"

namespace seamgrid {
namespace {

Command::Action configure(CLI::App& app) {
  const auto directory = std::make_shared<std::string>();
  app.add_option("--dir", *directory, "The directory that was given to `up`")->required();
  app.footer("The data stays, and `up` starts the cluster again.\n\nExample:\n  seamgrid down --dir cluster");
  return [directory] {
    fmt::print("Nodes stopped: {}\n", LocalCluster(*directory).down());
    return 0;
  };
}

const Command kDown("down", "Stop a local cluster", configure);

}  // namespace
}  // namespace seamgrid
