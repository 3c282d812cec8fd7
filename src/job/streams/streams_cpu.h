#pragma once

namespace seamgrid {

/// The CPU time so far of the threads that make, send, check and tend a generator's streams. Call it on the
/// generator's loop, which is one of them.
double streams_cpu_seconds();

}  // namespace seamgrid
