#include <memory>

#include "cli/allocator.h"
#include "cli/command.h"
#include "pool/unit/unit_main.h"

namespace seamgrid {
namespace {

/// What a unit needs for Z-basis windows of up to distance 51. On a virtual machine, each fresh huge page
/// would stall such a window for about 8 ms.
constexpr size_t kWarmBytes = size_t{32} << 20;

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
