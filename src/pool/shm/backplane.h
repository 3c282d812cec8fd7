#pragma once

#include <csignal>
#include <memory>
#include <optional>

#include "base/file.h"
#include "pool/shm/core_placement.h"
#include "pool/shm/doorbell.h"
#include "pool/shm/ring_link.h"
#include "pool/shm/work_queue.h"
#include "pool/units.h"

namespace seamgrid::pool {

constexpr uint32_t kMaxUnits = 512;

/// Each unit process runs two workers, on threads of their own.
enum class WorkerClass : uint8_t {
  kPrompt,  ///< Takes from `Priority::kUrgent`, and then from `kPrompt`.
  kBulk,  ///< Takes from `Priority::kBulk`, and runs at a low priority, so that it yields at any instruction.
};
constexpr std::array kWorkerClasses{WorkerClass::kPrompt, WorkerClass::kBulk};

constexpr WorkerClass class_for(Priority priority) {
  return priority == Priority::kBulk ? WorkerClass::kBulk : WorkerClass::kPrompt;
}

/// The units whose worker of one class sleeps for want of work. A worker adds itself and then looks at its
/// queues once more. The pool fills a queue and then removes those that it wakes.
class Sleepers {
 public:
  void add(uint32_t unit) { words_[unit / 64].fetch_or(bit_of(unit)); }
  void remove(uint32_t unit) {
    if (has(unit)) words_[unit / 64].fetch_and(~bit_of(unit));
  }
  bool has(uint32_t unit) const { return (words_[unit / 64].load() & bit_of(unit)) != 0; }

 private:
  static uint64_t bit_of(uint32_t unit) { return uint64_t{1} << unit % 64; }

  alignas(64) std::array<std::atomic<uint64_t>, kMaxUnits / 64> words_;
};

/// A unit that one of these ends has crashed, and wasn't just killed.
inline constexpr std::array kCrashSignals{SIGABRT, SIGSEGV, SIGBUS, SIGILL, SIGFPE};

/// What a worker and its pool tell each other in the midst of an order.
struct WorkerSigns {
  /// Counts the steps of its boxes and of its kernel, so that the pool can tell slow work from stalled.
  std::atomic<uint32_t> steps;
  std::atomic<bool> has_crashed;     ///< The fault that ends its unit was on its thread.
  std::atomic<AttemptId> cancelled;  ///< The last of its orders that the pool gave up.
};

/// The memory that a pool shares with its units: queues of orders, doorbells, rings between the pool and each
/// worker, and rings between any two units. It is an anonymous sparse file, so only rings in use take memory,
/// and nothing outlives the processes.
class Backplane {
 public:
  /// The source that the pool rings a worker's doorbell as. Units ring as their numbers.
  static constexpr uint32_t kPoolSource = kMaxUnits;

  /// For the pool.
  explicit Backplane(uint32_t units);
  /// For a unit, from the pool's `memory` and `pool_eventfd`. Throws `Error` if the versions differ.
  Backplane(Fd memory, Fd pool_eventfd);

  const Fd& memory() const { return memory_; }
  const Fd& pool_eventfd() const { return pool_eventfd_; }

  uint32_t units() const { return units_; }
  uint32_t workers() const { return units_ * kWorkerClasses.size(); }
  /// A unit's prompt worker has the unit's number.
  uint32_t worker(uint32_t unit, WorkerClass worker_class) const {
    return worker_class == WorkerClass::kPrompt ? unit : units_ + unit;
  }
  WorkerClass class_of(uint32_t worker) const {
    return worker < units_ ? WorkerClass::kPrompt : WorkerClass::kBulk;
  }

  /// Its sources are workers.
  Doorbell& pool_doorbell() const;
  Doorbell& doorbell(uint32_t worker) const;
  WorkQueue& queue(Priority priority) const;
  Sleepers& sleepers(WorkerClass worker_class) const;
  WorkerSigns& signs(uint32_t worker) const;
  CorePlacement pool_placement() const;
  /// A bulk worker gives way to any other thread, so it has none.
  std::optional<CorePlacement> placement(uint32_t worker) const;

  /// Discards what the worker's last process left, so call it only while there is none.
  std::unique_ptr<RingLink> fresh_link_to_worker(uint32_t worker) const;
  std::unique_ptr<RingLink> link_to_pool(uint32_t worker) const;
  std::unique_ptr<RingLink> link_between(uint32_t unit, uint32_t neighbour) const;

 private:
  struct Header;

  void map();
  Header& header() const;
  std::span<ShownCore> cores() const;
  Ring worker_ring(uint32_t index) const;
  Ring unit_ring(uint32_t from, uint32_t to) const;

  Fd memory_;
  Fd pool_eventfd_;
  uint32_t units_ = 0;
  std::shared_ptr<uint8_t> mapping_;
};

}  // namespace seamgrid::pool
