#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>

namespace seamgrid {

/// The cores that this process may run on, or those that its cgroup's quota can keep busy if they are fewer.
size_t usable_cores();
/// The machine's memory in bytes, or its cgroup's limit if that is less.
uint64_t usable_memory();

/// Calls `task` with each number below `count`, in order of starting, on up to `threads` threads. After a
/// task throws no more start, and the first exception is thrown again here.
void parallel_for(size_t count, size_t threads, const std::function<void(size_t)>& task);

}  // namespace seamgrid
