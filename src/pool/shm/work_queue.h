#pragma once

#include <array>
#include <atomic>
#include <optional>

#include "pool/shm/order_store.h"

namespace seamgrid::pool {

/// A first-in, first-out queue in shared memory, which the pool fills and any worker takes from. It starts as
/// zero bytes.
///
/// Taking an entry is one compare-and-swap that writes the taker's name into it. So a worker that stops or
/// dies at any instruction holds up nobody else, and the pool knows what it had. The entries of a *gang* lie
/// together, and all are taken before any later one: that starts a grid's units together, without deadlock.
class WorkQueue {
 public:
  /// Counts entries from 0.
  using Ticket = uint64_t;
  static constexpr size_t kCapacity = 4096;

  struct Taken {
    OrderPlace order;
    Ticket first = 0;  ///< Of its gang.
    uint32_t index = 0;
    uint32_t gang_size = 1;
  };

  // For the pool.

  /// The tickets from `first` on must be the next ones, and the gangs that they overwrite wholly taken or
  /// withdrawn.
  void push(Ticket first, std::span<const OrderPlace> gang);
  /// False if a worker has taken it.
  bool withdraw(Ticket ticket) { return close(ticket, kWithdrawn); }

  // For workers.

  /// Of a gang it prefers the entry with the worker's number, so that the lowest workers keep their boxes
  /// from window to window.
  std::optional<Taken> take(uint32_t worker);
  /// Of the gang that `take` would look at first, or 0. It is only a hint.
  uint32_t first_gang_size() const { return has_entries() ? entry(head_.load()).gang_size.load() : 0; }
  /// Whether `take` has anything to do.
  bool has_entries() const;

  /// Nothing if the entry is open, withdrawn or overwritten.
  std::optional<uint32_t> taker(Ticket ticket) const;

 private:
  static constexpr uint32_t kOpen = 0;
  static constexpr uint32_t kWithdrawn = 1;
  static constexpr uint32_t kFirstWorker = 2;
  static constexpr int kHolderBits = 12;

  /// A worker may read the fields while they are overwritten. Its swap of `state` then fails.
  struct alignas(64) Entry {
    std::atomic<uint64_t> state;  ///< From `state_of`.
    std::atomic<uint64_t> offset;
    std::atomic<uint64_t> size;
    std::atomic<uint32_t> index;
    std::atomic<uint32_t> gang_size;
  };

  /// Never 0, and it grows with the ticket.
  static uint64_t state_of(Ticket ticket, uint32_t holder) { return (ticket + 1) << kHolderBits | holder; }
  Entry& entry(Ticket ticket) { return entries_[ticket % kCapacity]; }
  const Entry& entry(Ticket ticket) const { return entries_[ticket % kCapacity]; }
  bool close(Ticket ticket, uint32_t holder);

  alignas(64) std::atomic<Ticket> head_;  ///< Invariant: no earlier entry is open.
  std::array<Entry, kCapacity> entries_;
};

}  // namespace seamgrid::pool
