#pragma once

#include <memory>

#include "base/file.h"
#include "base/huge_pages.h"

namespace seamgrid::pool {

/// A sparse file of zeros in memory, with no path. `name` only shows in /proc.
Fd create_shared_file(const char* name, uint64_t size = 0);

/// Rounds up to a multiple of every page size.
constexpr uint64_t page_aligned(uint64_t size) {
  constexpr uint64_t kAlignment = 1 << 16;
  return (size + kAlignment - 1) / kAlignment * kAlignment;
}

/// Puts the whole huge pages of this part, which must be written, on huge pages if the system can. `offset`
/// is that of a huge page.
void use_huge_pages(const Fd& file, uint64_t offset, uint64_t size);

/// Lengthens the file if need be.
void write_shared(const Fd& file, uint64_t offset, ByteView bytes);
/// Frees this part's memory at once, whoever still maps it.
void free_shared(const Fd& file, uint64_t offset, uint64_t size);

/// `protection` is that of mmap(2). The last reference unmaps it.
std::shared_ptr<uint8_t> map_shared(const Fd& file, uint64_t offset, size_t size, int protection);

}  // namespace seamgrid::pool
