#include <memory>

#include "cli/command.h"
#include "pool/unit/unit_main.h"

namespace seamgrid {
namespace {

Command::Action configure(CLI::App& app) {
  auto arguments = std::make_shared<pool::UnitArguments>();
  app.add_option("index", arguments->index)->required();
  app.add_option("pool_pid", arguments->pool_pid)->required();
  app.add_option("spin_us", arguments->spin_us)->required();
  return [arguments]() -> int { pool::run_unit(*arguments); };
}

const Command kUnit("unit", "", configure);

}  // namespace
}  // namespace seamgrid
