#pragma once

#include <deque>
#include <set>
#include <unordered_map>

#include "pool/schedule/task.h"

namespace seamgrid::pool {

/// Start-time fair queueing of CPU time, among owners by weight and then equally among an owner's streams.
/// Work that never waits here is charged too, so this can tell who is past their share. Nobody gains credit
/// by idling, and all debts end when nobody waits.
class FairQueue {
 public:
  void set_share(uint64_t owner, const CpuShare& share) { owners_[owner].share = share; }

  /// A negative cost corrects an estimate.
  void charge(uint64_t owner, Duration cost, Time now);
  /// Counts the clocked work that an owner has in the pool.
  void add_unfinished(uint64_t owner, Duration cost) { owners_[owner].unfinished += cost; }
  /// Whether the owner is under its limit, has less than `allowance` unfinished, and is no more than that
  /// ahead of those who wait.
  bool is_within_share(uint64_t owner, Duration allowance, Time now);
  bool is_under_limit(uint64_t owner, Time now) const;

  bool empty() const { return waiting_.empty(); }
  size_t waiting_owners() const { return waiting_.size(); }
  size_t waiting_streams(uint64_t owner) const;
  /// A task that has been tried goes ahead of its stream's others.
  void push(TaskPtr task);
  /// Null if all who wait are at their limits. The caller charges it.
  TaskPtr pop(Time now);
  /// The next task of each stream whose owner has at most so many waiting.
  std::vector<TaskPtr> next_tasks(size_t most_streams) const;
  /// Takes out one of those, which runs elsewhere. Returns its stream's next, or null.
  TaskPtr remove(const Task& task);
  /// Call it before judging shares.
  void update_level(Time now);
  size_t owners() const { return owners_.size(); }

 private:
  struct Stream {
    Duration served{};
    std::deque<TaskPtr> tasks;  ///< Never empty.
  };
  struct Owner {
    CpuShare share;
    Duration served{};  ///< Divided by the weight. It counts as at least `level_`.
    Duration unfinished{};
    Time allowed_at;  ///< By its limit.
    std::unordered_map<uint64_t, Stream> streams;
    std::set<std::pair<Duration, uint64_t>> turns;  ///< Each of `streams`, by `served`.

    bool is_allowed(Time now) const { return share.cores == 0 || now >= allowed_at; }
  };

  /// Of those who wait and are under their limits.
  Owner* least_served(Time now) const;

  /// Those that are no different from a newcomer.
  void forget_idle_owners();

  std::unordered_map<uint64_t, Owner> owners_;
  size_t owners_kept_ = 0;       ///< By the last `forget_idle_owners`.
  std::vector<Owner*> waiting_;  ///< Those with streams.
  Duration level_{};             ///< The virtual time. Invariant: it only grows, up to `most_served_`.
  Duration most_served_{};
};

}  // namespace seamgrid::pool
