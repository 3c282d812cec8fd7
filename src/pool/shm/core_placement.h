#pragma once

#include <atomic>
#include <span>
#include <vector>

#include "base/clock.h"
#include "base/file.h"

namespace seamgrid::pool {

/// One more than the number of a thread's core, or 0 while it sleeps.
using ShownCore = std::atomic<uint16_t>;

/// By the number of a core: the lowest that shares its hardware, as the system shows in `folder`. A core that
/// is past the end stands alone. Virtual machines often show none that share.
using Siblings = std::vector<uint16_t>;
Siblings read_siblings(const Path& folder = "/sys/devices/system/cpu");

/// Keeps the threads of a pool on different cores. The system may wake several on one core while others are
/// idle, and takes milliseconds to part them, in which a chain runs at a fraction of its speed. Two
/// threads of one physical core each run at two thirds of theirs, so it parts those too if there is room.
///
/// Each thread writes only its own entry of a shared table, and the entries are only hints.
class CorePlacement {
 public:
  CorePlacement(std::span<ShownCore> table, size_t own, Siblings siblings = {})
      : table_(table), own_(table[own]), siblings_(std::move(siblings)) {}

  /// Shows the calling thread's core to the others.
  void take();
  void leave() { show(0); }
  /// If another thread shows the same core or its sibling, moves the calling one to a better core. It isn't
  /// pinned.
  void avoid_others();
  /// Whether the thread with that entry is awake, and was last seen on another core than this one.
  bool is_elsewhere(size_t other) const;

 private:
  void show(uint16_t entry);
  /// Of an entry that isn't 0.
  uint16_t physical_core(uint16_t entry) const;
  void move();

  std::span<ShownCore> table_;
  ShownCore& own_;
  const Siblings siblings_;
  Time next_move_{};
};

}  // namespace seamgrid::pool
