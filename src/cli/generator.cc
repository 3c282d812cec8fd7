#include <csignal>

#include "cli/allocator.h"
#include "cli/command.h"
#include "job/local_generator.h"
#include "net/local_link.h"

namespace seamgrid {
namespace {

Command::Action configure(CLI::App& app) {
  const auto setup = std::make_shared<Path>();
  app.add_option("setup", *setup)->required();
  const auto node = std::make_shared<std::string>();
  app.add_option("node", *node, "The address for which descriptor 3 is the door")->required();
  return [setup, node]() -> int {
    reach_through(Fd(3), parse_address(*node));
    std::signal(SIGPIPE, SIG_IGN);
    keep_freed_memory();
    run_generator(*setup);
  };
}

const Command kGenerator("generator", "", configure);

}  // namespace
}  // namespace seamgrid
