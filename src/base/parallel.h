#pragma once

#include <cstddef>
#include <functional>

namespace seamgrid {

/// The cores that this process may run on.
size_t usable_cores();

/// Calls `task` with each number below `count`, in order of starting, on up to `threads` threads. After a
/// task throws no more start, and the first exception is thrown again here.
void parallel_for(size_t count, size_t threads, const std::function<void(size_t)>& task);

}  // namespace seamgrid
