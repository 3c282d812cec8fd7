#include "pool/shm/core_placement.h"

#include <fmt/format.h>
#include <sched.h>

#include <algorithm>
#include <bitset>
#include <fstream>
#include <numeric>

namespace seamgrid::pool {
namespace {

/// On a machine that is short of cores, moving helps nobody.
constexpr Duration kRestAfterMove = std::chrono::milliseconds(1);

uint16_t read(const ShownCore& entry) { return entry.load(std::memory_order_relaxed); }

}  // namespace

Siblings read_siblings(const Path& folder) {
  cpu_set_t allowed;
  if (sched_getaffinity(0, sizeof allowed, &allowed) != 0) return {};
  Siblings siblings(CPU_SETSIZE);
  std::iota(siblings.begin(), siblings.end(), 0);
  for (int core = 0; core < CPU_SETSIZE; core++) {
    if (!CPU_ISSET(core, &allowed)) continue;
    // The list is sorted, as in "0,16" or "0-1".
    std::ifstream list(folder / fmt::format("cpu{}/topology/thread_siblings_list", core));
    if (uint16_t lowest = 0; list >> lowest && lowest < CPU_SETSIZE) siblings[core] = lowest;
  }
  return siblings;
}

uint16_t CorePlacement::physical_core(uint16_t entry) const {
  return entry <= siblings_.size() ? siblings_[entry - 1] : entry - 1;
}

void CorePlacement::show(uint16_t entry) {
  if (read(own_) != entry) own_.store(entry, std::memory_order_relaxed);
}

void CorePlacement::take() { show(sched_getcpu() + 1); }

void CorePlacement::avoid_others() {
  take();
  if (read(own_) == 0) return;
  const auto is_beside = [&, own = physical_core(read(own_))](uint16_t shown) {
    return shown != 0 && physical_core(shown) == own;
  };
  if (std::ranges::count_if(table_, is_beside, read) < 2) return;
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
  std::bitset<CPU_SETSIZE> is_used;  // By physical core.
  for (const ShownCore& entry : table_) {
    const uint16_t shown = read(entry);
    if (shown == 0 || shown > CPU_SETSIZE) continue;
    CPU_CLR(shown - 1, &vacant);
    is_used[physical_core(shown)] = true;
  }
  cpu_set_t whole = vacant;
  for (size_t core = 0; core < siblings_.size(); core++) {
    if (is_used[siblings_[core]]) CPU_CLR(core, &whole);
  }
  const bool shares_its_core = std::ranges::count(table_, read(own_), read) > 1;
  const cpu_set_t& better = CPU_COUNT(&whole) == 0 && shares_its_core ? vacant : whole;
  if (CPU_COUNT(&better) == 0) return;
  leave();  // Or the thread that stays would move too.
  sched_setaffinity(0, sizeof better, &better);
  take();
  sched_setaffinity(0, sizeof allowed, &allowed);
}

}  // namespace seamgrid::pool
