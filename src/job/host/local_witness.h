#pragma once

#include "job/host/messages.h"

namespace seamgrid {

/// Runs a generator that `is_witness` on a thread of this process, until the result is dropped. It reads no
/// job's files. So a node counts towards the jobs' majorities, even if it can't keep a generator's process.
std::shared_ptr<void> start_witness(GeneratorSetup setup);

}  // namespace seamgrid
