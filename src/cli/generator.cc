#include <csignal>

#include "cli/allocator.h"
#include "cli/command.h"
#include "job/local_generator.h"

namespace seamgrid {
namespace {

Command::Action configure(CLI::App& app) {
  const auto setup = std::make_shared<Path>();
  app.add_option("setup", *setup)->required();
  return [setup]() -> int {
    std::signal(SIGPIPE, SIG_IGN);
    keep_freed_memory();
    run_generator(*setup);
  };
}

const Command kGenerator("generator", "", configure);

}  // namespace
}  // namespace seamgrid
