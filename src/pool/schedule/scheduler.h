#pragma once

#include <map>
#include <unordered_map>

#include "pool/schedule/chain_limit.h"
#include "pool/schedule/fair_queue.h"
#include "pool/units.h"

namespace seamgrid::pool {

/// Decides when each task runs and on how many units, and gets it a result whichever units stall or die. A
/// state machine: it is told the time and the units' answers.
///
/// Clocked work within its owner's share starts at once, first come, first served. All other work is *bulk*:
/// it waits in a fair queue for the time that is left. A late attempt is retried, and the first result wins.
class Scheduler {
 public:
  Scheduler(Units& local, LateWindows late_windows) : local_(local), late_windows_(late_windows) {}

  /// Other machines. One that is dropped must have answered all its orders.
  void set_lenders(std::vector<Units*> lenders);
  void set_share(uint64_t owner, const CpuShare& share) { bulk_.set_share(owner, share); }

  void submit(const TaskPtr& task, Time now);
  void cancel(Task& task, Time now);
  /// May call the task's `on_result`, last of all.
  void answered(Answer&& answer, Time now);
  /// Passes a frame on to the machine that has its box.
  void relay(Relay relay);

  /// Starts waiting tasks for which there is room. Call it after any of the above.
  void dispatch(Time now);
  /// Retries late attempts. Call it every few milliseconds while `has_work`, and then `dispatch`.
  void tick(Time now);
  bool has_work() const { return !attempts_.empty() || !bulk_.empty() || !forced_.empty() || !held_.empty(); }

  /// For orders that other pools give to this one's units.
  AttemptId new_attempt_id() { return ++last_attempt_; }
  /// Those of other machines included.
  uint32_t units() const;
  uint32_t local_units() const { return local_.count(); }
  /// The share of the local units' time that prompt work has lately taken.
  double load(Time now) const { return recent_work_.units(now) / local_.count(); }
  double others_load(const TaskSource& stream, Time now) const {
    return std::max(load(now) - stream.recent_work.units(now) / local_.count(), 0.0);
  }
  /// The prompt work that waits for each local unit.
  Duration queue() const { return local_.backlog(Priority::kPrompt) / local_.count(); }
  /// Whether work with a clock has waited for a prompt worker for longer than any box should take.
  bool has_waiting_clock(Time now) const;
  /// Whether a grid of this pool's has boxes both here and on other machines.
  bool has_spanning_grid() const;
  /// Whether units keep being killed on a task that still lacks its result.
  bool has_deadly_task() const;
  /// Attempts beyond the first of each task.
  uint64_t retries() const { return retries_; }

 private:
  /// Consecutive boxes, on one machine.
  struct Part {
    Units* units;
    BoxIndex begin;
    BoxIndex end;
  };
  /// Lasts until all its orders are answered, since until then units may read its model.
  struct Attempt {
    TaskPtr task;
    std::vector<Part> parts;  ///< In order, without those of lenders that were dropped.
    Duration timeout{};
    Duration longest_step = Duration::max();
    Time queued;
    bool live = true;
    bool retried = false;
    bool is_lent = false;               ///< Wholly, so the lender charges its owner.
    bool needs_prompt_workers = false;  ///< Of this machine.
    size_t unanswered = 0;
    std::vector<Outcome> outcomes;               ///< By box.
    std::vector<BoxSpeeds::Sample> round_times;  ///< By box.
    TaskResult result;
  };

  enum class Lateness : uint8_t { kStalled, kLate };

  void place(const TaskPtr& task, Time now);
  /// The chain that would finish a prompt task sooner, as far as the pool has units and cores for that.
  GridShape shape_for_speed(const Task& task, const PoolLoad& pool, Time now);
  /// Of so many, those that no prompt work needs for over a moment. A wider grid's first boxes would only
  /// poll.
  uint32_t free_units(uint32_t units) const;
  PoolLoad load_for(const Task& task, Time now) const;
  /// For a task from the fair queue: one unit, unless its window outgrows a cache.
  GridShape shape_in_turn(const Task& task, Time now) const;
  /// For longer than a busy machine would starve them.
  bool has_no_units(Time now) const;
  /// A machine with room for the task, if this one should spread its stream.
  Units* lender_for(const Task& task, Time now) const;
  /// A stream that lent windows out only as they came would leave its share there to its rivals in between.
  void lend_waiting_tasks(Time now);
  /// Background grids that would hold the prompt workers for long go on as bulk work.
  void make_way(Time now);
  /// All background grids go on as bulk work if they do hold up a clock, whatever was expected of them.
  void clear_the_way(Time now);
  /// Behind a grid that has stalled, each would hold the healthy units until its own timeout.
  void withdraw_queued_grids(Time now);
  /// Returns whether the task has left `forced_`.
  bool start_forced(const TaskPtr& task, Time now);
  void start(const TaskPtr& task, const GridShape& shape, std::vector<Part> parts, Priority priority,
             Time now, Duration patience = {});
  void on_mishap(AttemptId id, Mishap mishap, Time now);
  /// The oldest first.
  std::map<AttemptId, Lateness> late_attempts(Time now) const;
  void abandon(AttemptId id, Time now);
  void finish(Task& task, TaskResult result, Time now);

  Units& local_;
  const LateWindows late_windows_;
  std::vector<Units*> lenders_;
  FairQueue bulk_;
  bool last_turn_was_a_grid_ = false;  ///< Then the prompt queue paces the fair one.
  /// By number, the windows that wait for the grid that their streams asked for. The oldest goes first, since
  /// nothing
  /// later can be delivered without it.
  std::map<uint64_t, TaskPtr> forced_;
  std::multimap<Time, TaskPtr> held_;  ///< Tasks that units keep dying on, by the time of their next attempt.
  std::weak_ptr<Task> deadly_;         ///< The last on which a unit died after many others.
  std::unordered_map<AttemptId, Attempt> attempts_;
  AttemptId last_attempt_ = 0;
  uint64_t last_task_ = 0;
  std::set<AttemptId> requested_;   ///< The live attempts on grids that were asked for.
  std::set<AttemptId> in_the_way_;  ///< Of those, for `make_way`.
  std::optional<Time> last_clocked_;
  RecentWork recent_work_;  ///< Of tasks with a clock, lent ones included.
  RecentWork starved_;      ///< The local units' waits for a core.
  ChainLimit chain_limit_;
  Time without_units_since_ = Time::max();
  uint64_t retries_ = 0;
  Time retries_paid_at_;  ///< When the retries so far will be within their share of the units.
};

}  // namespace seamgrid::pool
