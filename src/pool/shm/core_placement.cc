#include "pool/shm/core_placement.h"

#include <sched.h>

#include <algorithm>

namespace seamgrid::pool {
namespace {

/// On a machine that is short of cores, moving helps nobody.
constexpr Duration kRestAfterMove = std::chrono::milliseconds(1);

uint16_t read(const ShownCore& entry) { return entry.load(std::memory_order_relaxed); }

}  // namespace

void CorePlacement::show(uint16_t entry) {
  if (read(own_) != entry) own_.store(entry, std::memory_order_relaxed);
}

void CorePlacement::take() { show(sched_getcpu() + 1); }

void CorePlacement::avoid_others() {
  take();
  if (std::ranges::count(table_, read(own_), read) < 2) return;
  const Time now = Clock::now();
  if (now < next_move_) return;
  next_move_ = now + kRestAfterMove;
  move();
}

bool CorePlacement::is_elsewhere(size_t other) const {
  const uint16_t shown = read(table_[other]);
  return shown != 0 && shown != read(own_);
}

void CorePlacement::move() {
  cpu_set_t allowed;
  if (sched_getaffinity(0, sizeof allowed, &allowed) != 0) return;
  cpu_set_t vacant = allowed;
  for (const ShownCore& entry : table_) {
    if (const uint16_t shown = read(entry)) CPU_CLR(shown - 1, &vacant);
  }
  if (CPU_COUNT(&vacant) == 0) return;
  leave();  // Or the thread that stays would move too.
  sched_setaffinity(0, sizeof vacant, &vacant);
  take();
  sched_setaffinity(0, sizeof allowed, &allowed);
}

}  // namespace seamgrid::pool
