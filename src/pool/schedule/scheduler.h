#pragma once

#include <map>

#include "pool/schedule/roster.h"
#include "pool/schedule/task.h"

namespace seamgrid {

/// How a worker ended.
struct Death {
  AttemptId running = 0;  ///< What it was computing, or 0.
  bool crashed = false;   ///< It broke an invariant or faulted, and wasn't just killed.
};

/// Places tasks on workers, and gets each a result whichever workers stall or die. A state machine: it is
/// told the time and what workers said, and has no I/O but `Send`.
class Scheduler {
 public:
  using Send = std::function<void(WorkerId, const ToWorker&)>;

  Scheduler(Send send, LateWindows late_windows) : send_(std::move(send)), late_windows_(late_windows) {}

  /// It gets orders once it is `heard`.
  WorkerId add_worker(WorkerKind kind) { return roster_.add(kind); }

  // These only queue and withdraw. Orders leave in `dispatch`.
  void submit(const TaskPtr& task);
  void cancel(Task& task);

  void heard(WorkerId worker, Time now);
  /// May call the task's `on_result`, last of all.
  void answered(WorkerId worker, Answer answer, Time now);
  /// Its orders will never be answered. It may be `heard` again, as a new process.
  void lost(WorkerId worker, const Death& death, Time now);

  /// Call it after any of the above.
  void dispatch(Time now);
  /// Looks for late workers. Call it every few milliseconds while `needs_ticks`, and then `dispatch`.
  void tick(Time now);
  bool needs_ticks() const { return !attempts_.empty() || !held_.empty(); }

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
    bool live = true;
    size_t unanswered = 0;
    std::vector<Outcome> outcomes;  ///< By box.
    TaskResult result;
  };
  using Attempts = std::map<AttemptId, Attempt>;

  FairQueue<TaskPtr>& queue_for(const Task& task);
  bool is_covered(const Task& task) const;
  void requeue(const TaskPtr& task);
  /// False if the workers that it needs have no room.
  bool place(const TaskPtr& task, WorkerKind kind, Time now);
  void start(const TaskPtr& task, const GridShape& shape, const std::vector<WorkerId>& workers, Time now);
  void release(Attempt& attempt, Member& member);
  void abandon(AttemptId id);
  void finish(Task& task, TaskResult result);
  void watch(const Attempt& attempt, WorkerId id, Time now);
  double load(Time now);

  Send send_;
  LateWindows late_windows_;
  Roster roster_;
  FairQueue<TaskPtr> prompt_;
  FairQueue<TaskPtr> bulk_;
  std::multimap<Time, TaskPtr> held_;  ///< Tasks that units keep dying on, by the time of their next attempt.
  Attempts attempts_;
  AttemptId last_attempt_ = 0;
  uint64_t repeats_ = 0;
  double recent_work_ = 0;  ///< Seconds of work started, fading from `recent_work_at_`.
  Time recent_work_at_;
};

}  // namespace seamgrid
