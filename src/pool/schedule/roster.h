#pragma once

#include <optional>
#include <vector>

#include "base/clock.h"
#include "pool/planner.h"

namespace seamgrid {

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

  bool has_room() const;
};

/// The workers of a pool, and the choice among them.
class Roster {
 public:
  WorkerId add(WorkerKind kind);
  WorkerState& operator[](WorkerId id) { return workers_[id]; }
  const WorkerState& operator[](WorkerId id) const { return workers_[id]; }

  /// The workers of a kind that aren't silent.
  uint32_t responsive(WorkerKind kind) const;
  uint32_t idle_units() const;

  /// Up to `count` workers with room, the best first. Equal `affinity` favours the same ones, whose caches
  /// are then warm.
  std::vector<WorkerId> choose(WorkerKind kind, size_t count, uint64_t affinity) const;
  /// The best worker for a job of its own. That may be one that is about to finish, which saves a wake-up.
  std::optional<WorkerId> choose_one(WorkerKind kind, uint64_t affinity) const;

 private:
  const std::vector<WorkerId>& of_kind(WorkerKind kind) const { return by_kind_[static_cast<size_t>(kind)]; }

  std::vector<WorkerState> workers_;
  std::array<std::vector<WorkerId>, 3> by_kind_;
};

}  // namespace seamgrid
