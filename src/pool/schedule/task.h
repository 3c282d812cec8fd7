#pragma once

#include <functional>
#include <memory>

#include "pool/messages.h"
#include "pool/pool.h"
#include "pool/pool_model.h"
#include "pool/schedule/box_speeds.h"
#include "pool/schedule/recent_work.h"

namespace seamgrid::pool {

/// What the tasks of one stream have in common.
struct TaskSource {
  std::shared_ptr<const PoolModel> model;
  DecodeOptions options;
  uint64_t stream = 0;    ///< Tells it from the pool's other streams.
  bool is_guest = false;  ///< Another pool has lent it out, so it goes no further.

  // The scheduler keeps these.
  mutable RecentWork recent_work;           ///< Expected, of the attempts that have started.
  mutable CoresTaken cpu;                   ///< Taken by those that have ended.
  mutable std::optional<Time> short_since;  ///< Of units for the grid that it asked for, until one ends well.
  mutable BoxSpeeds box_speeds;
};

struct TaskResult {
  /// Unset if the task kept crashing units, or is a leg that failed.
  std::optional<Outcome> outcome;
  Duration cpu{};
  uint32_t units = 1;
  GridCounts counts;
  Duration cold{};  ///< The part of `cpu` that went on fresh memory.
  bool refutes_transcript = false;
};

using Work = std::variant<Parcel, Junction>;

/// Work that needs one result, however many attempts that takes.
struct Task {
  std::shared_ptr<const TaskSource> source;
  Work work;
  Duration cost{};  ///< Expected, on one unit.
  /// Null once the task has its result or is cancelled.
  std::function<void(TaskResult)> on_result;
  Leg leg;  ///< Of a parcel.

  // The rest is the scheduler's.

  std::vector<AttemptId> live;  ///< The attempts that may yet give the result.
  bool waiting = false;         ///< For its next attempt.
  bool needs_one_unit = false;  ///< A grid has failed on it.
  bool has_overrun = false;     ///< A prompt worker has given it up.
  bool is_in_share = false;     ///< It counts among its owner's unfinished work here.
  uint64_t number = 0;          ///< Rises in the order of submission.
  uint32_t attempts = 0;
  uint32_t unstarted = 0;  ///< Of those, the ones that were declined or withdrawn.
  uint32_t stalls = 0;  ///< Of the attempts, the chains that gave up waiting. They say nothing of the task.
  uint32_t stalled_boxes = 0;  ///< Of the last of those.
  uint32_t deaths = 0;         ///< Of units while they ran it.
  uint32_t crashes = 0;        ///< Of those deaths, the ones that came from within.

  const DecodeOptions& options() const { return source->options; }
  uint32_t tries() const { return attempts - stalls; }
  /// Whether it is a parcel that a grid can take.
  bool is_one_window() const;
  bool is_last_leg() const { return !leg.is_whole() && !leg.has_scout(); }
};

using TaskPtr = std::shared_ptr<Task>;

/// For boxes `begin` up to `end`, or for the whole task if the shape has one box. A whole grid that
/// `is_at_home` gets one order. Otherwise each box gets its own, with only its rounds.
std::vector<Order> make_orders(const Task& task, AttemptId attempt, const GridShape& shape, BoxIndex begin,
                               BoxIndex end, bool is_at_home, Duration patience);

}  // namespace seamgrid::pool
