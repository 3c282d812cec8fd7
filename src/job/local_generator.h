#pragma once

#include "base/file.h"

namespace seamgrid {

/// The process that a node starts while any job is unfinished. It runs this machine's share of the jobs'
/// streams, counts ranges of unlogged shots on the cores that are left, and may lead. It holds nothing worth
/// saving, and runs until it is killed. `setup` is a file with a `GeneratorSetup`.
[[noreturn]] void run_generator(const Path& setup);

}  // namespace seamgrid
