#include <memory>

#include "cli/allocator.h"
#include "cli/command.h"
#include "pool/unit/unit_main.h"

namespace seamgrid {
namespace {

/// The scratch of a window of 100,000 defects, which takes 5 ms on warm memory and up to 60 on fresh.
constexpr size_t kWarmBytes = size_t{16} << 20;

Command::Action configure(CLI::App& app) {
  auto arguments = std::make_shared<pool::UnitArguments>();
  app.add_option("index", arguments->index)->required();
  app.add_option("pool_pid", arguments->pool_pid)->required();
  app.add_option("spin_us", arguments->spin_us)->required();
  return [arguments]() -> int {
    warm_heap_once(kWarmBytes);
    pool::run_unit(*arguments);
  };
}

const Command kUnit("unit", "", configure);

}  // namespace
}  // namespace seamgrid
