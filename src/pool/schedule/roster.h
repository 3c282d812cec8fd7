#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/clock.h"

namespace seamgrid::pool {

using WorkerId = uint32_t;

enum class WorkerKind : uint8_t {
  kPrompt,    ///< See `Lane`.
  kBulk,      ///< See `Lane`.
  kBorrowed,  ///< The prompt worker of another machine's unit.
};

/// What the scheduler believes about a worker.
struct WorkerState {
  WorkerKind kind = WorkerKind::kPrompt;
  /// Gets no orders: it hasn't started, has died, or has let a ping go unanswered.
  bool silent = true;
  uint32_t orders = 0;  ///< Unanswered.
  Duration backlog{};   ///< The expected cost of those orders.
  Time heard;
  std::optional<Time> pinged;  ///< Set until it is next heard.
  uint32_t idle_pings = 0;     ///< Since its last answer to an order.
  Time rests_until;            ///< A borrowed worker that declined an order gets none until then.

  bool takes_orders() const;
  void take(Duration cost) {
    orders++;
    backlog += cost;
  }
  void give_back(Duration cost) {
    orders--;
    backlog -= cost;
  }
};

/// The workers of a pool, and their order of preference. Equal `affinity` favours the same ones, whose caches
/// are then warm.
class Roster {
 public:
  WorkerId add(WorkerKind kind);
  /// Its id may be used again.
  void remove(WorkerId id);
  WorkerState& operator[](WorkerId id) { return workers_[id]; }
  const WorkerState& operator[](WorkerId id) const { return workers_[id]; }

  /// The pool's thread was this late.
  void note_pause(Duration pause, Time now);
  void forget_pauses() { pause_ = {}; }
  bool has_room(WorkerId id, Time now) const;

  uint32_t count(WorkerKind kind) const { return of_kind(kind).size(); }
  /// The workers of a kind that aren't silent.
  uint32_t responsive(WorkerKind kind) const;
  uint32_t idle_units(Time now) const;
  /// The prompt workers that have been silent for so long that their units should be replaced.
  std::vector<WorkerId> hung(Time now) const;

  /// The least busy first.
  std::vector<WorkerId> with_room(WorkerKind kind, uint64_t affinity, Time now) const;
  /// For a job of its own. That may be a worker that is about to finish, which saves a wake-up.
  std::optional<WorkerId> best(WorkerKind kind, uint64_t affinity, Time now) const;
  /// Of those that take orders, with room or not.
  std::optional<WorkerId> least_busy(WorkerKind kind) const;

 private:
  const std::vector<WorkerId>& of_kind(WorkerKind kind) const { return by_kind_[static_cast<size_t>(kind)]; }

  std::vector<WorkerState> workers_;
  std::array<std::vector<WorkerId>, 3> by_kind_;
  std::vector<WorkerId> unused_;
  Duration pause_{};  ///< The longest, fading with time.
  Time pause_noted_;
};

}  // namespace seamgrid::pool
