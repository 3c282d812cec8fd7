#pragma once

#include <atomic>
#include <span>

#include "base/clock.h"

namespace seamgrid::pool {

/// One more than the number of a thread's core, or 0 while it sleeps.
using ShownCore = std::atomic<uint16_t>;

/// Keeps the threads of a pool on different cores. The system may wake several on one core while others are
/// idle, and takes milliseconds to part them, in which a chain runs at a fraction of its speed.
///
/// Each thread writes only its own entry of a shared table, and the entries are only hints.
class CorePlacement {
 public:
  CorePlacement(std::span<ShownCore> table, size_t own) : table_(table), own_(table[own]) {}

  /// Shows the calling thread's core to the others.
  void take();
  void leave() { show(0); }
  /// If another thread shows the same core, moves the calling one to a core that none shows. It isn't pinned.
  void avoid_others();
  /// Whether the thread with that entry is awake, and was last seen on another core than this one.
  bool is_elsewhere(size_t other) const;

 private:
  void show(uint16_t entry);
  void move();

  std::span<ShownCore> table_;
  ShownCore& own_;
  Time next_move_{};
};

}  // namespace seamgrid::pool
