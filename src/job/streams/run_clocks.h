#pragma once

#include "base/clock.h"
#include "job/job_catalog.h"

namespace seamgrid {

/// How long ago a run's clocks started.
struct RunAge {
  double seconds = 0;
  bool is_sure = false;  ///< If not, it is by the machine's wall clock.
  SG_FIELDS(seconds, is_sure)
};

/// When each running run's clocks started, by one generator's monotonic clock. It has no clock or socket of
/// its own.
///
/// A generator that saw the start when its wall clock expected it is sure of it, whatever that clock does
/// later. At another time it may have seen it late, as after a pause. So it too, like one that didn't see it,
/// takes the word of one that is sure. If none is, as after a power loss, it goes by the median of the wall
/// clocks, but never makes a run younger than it is known to be.
class RunClocks {
 public:
  /// Call it with each news from the node. `is_current` says that the node hears etcd.
  void follow(const JobCatalog& catalog, bool is_current, int64_t unix_ms, Time now);
  /// A run has been going for at least so long.
  void on_least_age(RunTag run, double seconds, Time now);
  /// What another generator has said in `ages`.
  void on_answer(NodeId node, const std::map<RunTag, RunAge>& ages, Time now);

  /// Nothing while it isn't known.
  std::optional<Time> start_of(RunTag run) const;
  std::map<RunTag, RunAge> ages(Time now) const;
  /// How often to ask other generators, if at all.
  std::optional<Duration> ask_every() const;

 private:
  struct Run {
    std::optional<Time> opening_at;  ///< When it was last known not to have started.
    std::optional<Time> guess;       ///< By the wall clock.
    Time guessed_since;
    Time latest_start = Time::max();
    std::map<NodeId, Time> others_guesses;
    std::optional<Time> start;
    bool saw_start = false;
    bool is_sure = false;

    /// Wall clocks that agree are more exact than anything that was measured across the network.
    void settle_near(Time time);
  };

  std::map<RunTag, Run> runs_;
};

}  // namespace seamgrid
