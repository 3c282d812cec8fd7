#pragma once

#include <cstddef>

namespace seamgrid {

/// From now on the calling thread allocates memory that another thread has already touched. On a virtual
/// machine a first touch can take 2 ms a megabyte, which is half the time of a node whose cache is filling.
/// Call it once. It does nothing if the system refuses the address space.
void keep_heap_warm();
/// Lets the calling thread allocate from the same memory, if there is any.
void share_warm_heap();

/// For a process that makes rounds. Freed memory is kept for minutes and not seconds, so that a steady load
/// takes no fresh pages, and a thread of its own gives the rest back. See
/// journal/measurements/client-cost.md.
void keep_freed_memory();

/// Touches the next `bytes` that the calling thread will allocate, a multiple of 2 MiB.
void warm_heap_once(size_t bytes);

}  // namespace seamgrid
