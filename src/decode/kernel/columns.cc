#include "decode/kernel/columns.h"

#include <sys/mman.h>

#include <cstdlib>
#include <new>

namespace seamgrid::kernel {
namespace {

constexpr size_t kCacheLine = 64;
constexpr size_t kHugePage = 2 << 20;
constexpr size_t kLeastMapped = kHugePage / 4;

size_t round_up(size_t value, size_t unit) { return (value + unit - 1) / unit * unit; }

}  // namespace

Block::Block(size_t size) {
  if (size < kLeastMapped) {
    owner_ = {std::aligned_alloc(kCacheLine, round_up(size, kCacheLine)), Release{0}};
    if (!owner_) throw std::bad_alloc();
    data_ = static_cast<uint8_t*>(std::memset(owner_.get(), 0, size));
    return;
  }
  const size_t mapped = round_up(size, kHugePage) + kHugePage;
  void* const start = mmap(nullptr, mapped, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) throw std::bad_alloc();
  owner_ = {start, Release{mapped}};
  data_ = static_cast<uint8_t*>(start) + -reinterpret_cast<uintptr_t>(start) % kHugePage;
  madvise(data_, mapped - kHugePage, MADV_HUGEPAGE);
}

void Block::Release::operator()(void* start) const {
  if (mapped == 0) {
    std::free(start);
  } else {
    munmap(start, mapped);
  }
}

}  // namespace seamgrid::kernel
