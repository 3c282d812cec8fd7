#include "cli/allocator.h"

#include <fmt/format.h>
#include <jemalloc/jemalloc.h>
#include <pthread.h>
#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <thread>

#include "base/huge_pages.h"

// The program is linked with jemalloc, which reads its options from this variable. A node and its units touch
// hundreds of streams and models in turn, and on small pages spend much of their time on misses of the TLB.
// By default a batch of a few kilobytes would get a slab to itself, which is slow to make and to free.
[[gnu::visibility("default")]] const char* malloc_conf =
    "thp:always,metadata_thp:always,narenas:4,oversize_threshold:0,slab_sizes:1025-14336:16";

#pragma weak mallctl  // Builds with sanitizers have their own allocator.

namespace seamgrid {
namespace {

constexpr size_t kRegionBytes = size_t{1} << 37;
constexpr size_t kWarmAhead = size_t{48} << 20;

/// The heap is one region, which jemalloc takes into use from the bottom up.
uint8_t* region = nullptr;
unsigned arena = 0;  // The region's, once it has one.
std::atomic<size_t> handed_out = 0;
/// The offset after the memory that jemalloc last took into use.
std::atomic<size_t> frontier = 0;

// jemalloc's hooks, which return false for success. The region is always writable, but calling it
// uncommitted makes jemalloc say when it starts to use a part.

void* hand_out(extent_hooks_t*, void* wanted, size_t size, size_t alignment, bool* zero, bool* commit,
               unsigned) {
  const size_t room = size + std::max(alignment, kHugePage) - kHugePage;
  if (wanted != nullptr || room > kRegionBytes - handed_out) return nullptr;
  const size_t offset = handed_out.fetch_add(huge_page_aligned(room));
  if (offset + room > kRegionBytes) return nullptr;
  *zero = *commit;
  return region + offset + (-reinterpret_cast<uintptr_t>(region + offset) & (alignment - 1));
}

bool commit(extent_hooks_t*, void* start, size_t, size_t offset, size_t length, unsigned) {
  frontier = static_cast<uint8_t*>(start) - region + offset + length;
  frontier.notify_one();
  return false;
}

bool decommit(extent_hooks_t*, void* start, size_t, size_t offset, size_t length, unsigned) {
  return madvise(static_cast<uint8_t*>(start) + offset, length, MADV_DONTNEED) != 0;
}

extent_hooks_t hooks{.alloc = hand_out,
                     .commit = commit,
                     .decommit = decommit,
                     .split = [](auto...) { return false; },
                     .merge = [](auto...) { return false; }};

[[noreturn]] void touch_ahead() {
  pthread_setname_np(pthread_self(), "seamgrid-heap");
  for (size_t warm_from = 0, warm_until = 0;;) {
    const size_t seen = frontier;
    const size_t from = seen / kHugePage * kHugePage;
    if (from < warm_from || from > warm_until) warm_until = from;
    warm_from = from;
    for (; warm_until < std::min(from + kWarmAhead, kRegionBytes); warm_until += kHugePage) {
      madvise(region + warm_until, kHugePage, MADV_POPULATE_WRITE);
    }
    frontier.wait(seen);
  }
}

}  // namespace

void keep_heap_warm() {
  if (mallctl == nullptr) return;
  void* mapped = mmap(nullptr, kRegionBytes + kHugePage, PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapped == MAP_FAILED) return;
  region = static_cast<uint8_t*>(mapped) + (-reinterpret_cast<uintptr_t>(mapped) & (kHugePage - 1));
  madvise(region, kRegionBytes, MADV_HUGEPAGE);

  size_t size = sizeof arena;
  extent_hooks_t* chosen = &hooks;
  if (mallctl("arenas.create", &arena, &size, static_cast<void*>(&chosen), sizeof(void*)) != 0) return;
  share_warm_heap();
  std::thread(touch_ahead).detach();
}

void share_warm_heap() {
  if (arena != 0) mallctl("thread.arena", nullptr, nullptr, &arena, sizeof arena);
}

void keep_freed_memory() {
  if (mallctl == nullptr) return;
  ssize_t decay_ms = 120'000;
  // The arena of the one thread so far, and those to come.
  for (const char* const name : {"arena.0.dirty_decay_ms", "arenas.dirty_decay_ms"})
    mallctl(name, nullptr, nullptr, &decay_ms, sizeof decay_ms);
  bool is_on = true;
  mallctl("background_thread", nullptr, nullptr, &is_on, sizeof is_on);
}

void warm_heap_once(size_t bytes) {
  if (mallctl == nullptr) return;
  // jemalloc keeps the addresses of a freed block, and hands them out next. Touching them only after its
  // purge keeps it from giving the pages back.
  void* volatile block = std::aligned_alloc(kHugePage, bytes);
  const auto start = reinterpret_cast<uintptr_t>(block);
  std::free(block);
  mallctl(fmt::format("arena.{}.purge", MALLCTL_ARENAS_ALL).c_str(), nullptr, nullptr, nullptr, 0);
  madvise(reinterpret_cast<void*>(start), bytes, MADV_POPULATE_WRITE);  // NOLINT(performance-no-int-to-ptr)
}

}  // namespace seamgrid
