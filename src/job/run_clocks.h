#pragma once

#include "base/clock.h"
#include "control/job_messages.h"

namespace seamgrid {

/// When each running run's clocks started, by one generator's monotonic clock. It has no clock or socket of
/// its own.
///
/// A generator that saw the start is sure of it, whatever its wall clock does later. One that didn't takes
/// the word of one that is sure. If none is, as after a power loss, it goes by the median of the wall clocks.
class RunClocks {
 public:
  /// Call it at each poll. `is_current` says that the node hears etcd.
  void follow(const JobCatalog& catalog, bool is_current, int64_t unix_ms, Time now);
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
    std::map<NodeId, Time> others_guesses;
    std::optional<Time> start;
    bool is_sure = false;

    /// Wall clocks that agree are more exact than anything that was measured across the network.
    void settle_near(Time time);
  };

  std::map<RunTag, Run> runs_;
};

}  // namespace seamgrid
