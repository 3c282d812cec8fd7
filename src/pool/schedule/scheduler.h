#pragma once

#include <map>

#include "pool/schedule/placement.h"
#include "pool/schedule/warmer.h"

namespace seamgrid::pool {

/// Places tasks on workers, and gets each a result whichever workers stall or die. A state machine: it is
/// told the time and what workers said, and has no I/O but `Send`.
class Scheduler {
 public:
  using Send = std::function<void(WorkerId, ToWorker)>;

  Scheduler(Send send, Placer::HasModel has_model, LateWindows late_windows)
      : send_(std::move(send)), late_windows_(late_windows), placer_(roster_, std::move(has_model)) {}

  /// It gets orders once it is `heard`.
  WorkerId add_worker(WorkerKind kind) { return roster_.add(kind); }
  void retire_worker(WorkerId worker, Time now);

  // These only queue and withdraw. Orders leave in `dispatch`.
  void submit(const TaskPtr& task);
  void cancel(Task& task);
  void expect(const std::shared_ptr<const PoolModel>& model, Rule rule) { warmer_.expect(model, rule); }

  /// Call it first for every message from a worker.
  void heard(WorkerId worker, Time now);
  /// May call the task's `on_result`, last of all. Throws `Error` if the worker had no such order.
  void answered(WorkerId worker, Answer answer, Time now);
  /// Passes a frame on to the box that it is for.
  void relay(Relay relay);
  /// Its orders will never be answered. It may be `heard` again, as a new process.
  void lost(WorkerId worker, const Death& death, Time now);

  /// Call it after any of the above.
  void dispatch(Time now);
  /// Looks for late workers. Call it every few milliseconds while `needs_ticks`, and then `dispatch`.
  void tick(Time now);
  /// A tick came this much later than it was due.
  void note_pause(Duration pause, Time now) { roster_.note_pause(pause, now); }
  bool needs_ticks() const { return !attempts_.empty() || !held_.empty() || !forced_.empty(); }

  // For orders that other pools give to this one's units.
  AttemptId new_attempt_id() { return ++last_attempt_; }
  /// Adds to a worker's backlog, unless this pool's own tasks need it.
  bool reserve(WorkerId worker, Duration cost, Time now);
  void unreserve(WorkerId worker, Duration cost) { roster_[worker].give_back(cost); }

  const Roster& roster() const { return roster_; }
  /// Attempts beyond the first of each task.
  uint64_t repeats() const { return repeats_; }

 private:
  struct Member {
    WorkerId worker;
    bool answered = false;
  };
  /// Lasts until all its members have answered or died, since until then they may read its model.
  struct Attempt {
    TaskPtr task;
    std::vector<Member> members;  ///< By box.
    Duration share{};             ///< The expected cost to each member.
    Time started;
    bool cuts_time = false;
    bool live = true;
    size_t unanswered = 0;
    std::vector<Outcome> outcomes;  ///< By box.
    TaskResult result;
  };
  using Attempts = std::map<AttemptId, Attempt>;

  /// Whether units have fallen silent on two attempts at this stream's windows, which are then the likely
  /// cause. One attempt is too few, since one hiccup may silence several units of a grid.
  bool stalls_units(const TaskSource& source) const;
  FairQueue<TaskPtr>& queue_for(const Task& task);
  bool is_covered(const Task& task) const;
  /// Queues a task again if nothing else will bring its result. Returns whether it did.
  bool requeue(const TaskPtr& task);
  template <class Place>
  void drain(FairQueue<TaskPtr>& queue, Time now, const Place& place);
  void start(const TaskPtr& task, const Placement& placement, Time now);
  void release(Attempt& attempt, Member& member);
  void abandon(AttemptId id);
  void finish(Task& task, TaskResult result);
  void repeat_late_windows(Time now);
  /// Boxes that wait for a silent unit hold the room that their window needs to be repeated.
  void abandon_stalled_grids(Time now);
  void watch(const Attempt& attempt, WorkerId id, Time now);

  Send send_;
  LateWindows late_windows_;
  Roster roster_;
  Placer placer_;
  Warmer warmer_;
  FairQueue<TaskPtr> prompt_;
  FairQueue<TaskPtr> forced_;  ///< Apart, since a grid that waits for its units must hold up nobody else.
  FairQueue<TaskPtr> bulk_;
  std::multimap<Time, TaskPtr> held_;  ///< Tasks that units keep dying on, by the time of their next attempt.
  Attempts attempts_;
  AttemptId last_attempt_ = 0;
  uint64_t repeats_ = 0;
  Time
      repeats_paid_at_;  ///< When the repeats of late windows so far will be within their share of the units.
};

}  // namespace seamgrid::pool
