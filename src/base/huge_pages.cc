#include "base/huge_pages.h"

#include <sys/mman.h>

#include <new>

namespace seamgrid {

std::shared_ptr<uint8_t[]> map_huge_pages(size_t size) {
  const size_t used = huge_page_aligned(size);
  void* const start =
      mmap(nullptr, used + kHugePage, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) throw std::bad_alloc();
  uint8_t* const aligned = static_cast<uint8_t*>(start) + -reinterpret_cast<uintptr_t>(start) % kHugePage;
  madvise(aligned, used, MADV_HUGEPAGE);
  return {aligned, [start, used](uint8_t*) { munmap(start, used + kHugePage); }};
}

}  // namespace seamgrid
