#include "sweep/run/run_workers.h"

#include "base/parallel.h"

namespace seamgrid {
namespace {

size_t working_threads() { return std::min<size_t>(2 + usable_cores() / 3, 16); }

}  // namespace

RunWorkers::RunWorkers(size_t streams, Workers::Priority of_clocked)
    : clocked("clocked", working_threads(), of_clocked),
      prompt("prompt", working_threads(), Workers::Priority::kPrompt),
      unclocked("unclocked", working_threads(), Workers::Priority::kLow),
      blocking("blocking", calls_at_once(streams)) {}

void RunWorkers::stop() {
  clocked.stop();
  prompt.stop();
  unclocked.stop();
  blocking.stop();
}

}  // namespace seamgrid
