#pragma once

#include <memory>

#include "base/file.h"

namespace seamgrid::pool {

/// An empty file in memory, with no path. `name` only shows in /proc.
Fd create_shared_file(const char* name);

/// `protection` is that of mmap(2). The last reference unmaps it.
std::shared_ptr<uint8_t> map_shared(const Fd& file, uint64_t offset, size_t size, int protection);

}  // namespace seamgrid::pool
