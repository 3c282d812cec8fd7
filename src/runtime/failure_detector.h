#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "base/clock.h"

namespace seamgrid {

/// Judges other nodes by their signs of life. It is the only such judge in a node or a client, and is told
/// the time.
///
/// A node is *suspect* when others have answered later probes than the one that it owes: any other if it is
/// silent, and most if it talks. So a pause of the watcher, or an overload of all, accuses nobody. That
/// adapts, takes milliseconds, and only starts a hedge. It is *absent* after a fixed silence, on which the
/// log's recovery leans, and *dead* after minutes.
class FailureDetector {
 public:
  using Node = uint32_t;

  struct Policy {
    using Ms = std::chrono::milliseconds;

    /// Between heartbeats. Call `tick` at least as often.
    static constexpr Duration kHeartbeat = Ms(100);
    static constexpr Duration kLivelyWithin = 4 * kHeartbeat;
    static constexpr Duration kAbsentAfter = Ms(1000);

    /// From a probe's answer to the next probe, for a node that is in use.
    static constexpr Duration kProbeRest = Ms(3);
    /// How far a probe may be overtaken, beyond two of most nodes' round trips.
    static constexpr Duration kLeastTimeout = Ms(8);
    /// A hedge can't beat a silence this short, so one as long as the node's recent delays is waited out.
    static constexpr Duration kLongestHiccup = Ms(30);
    static constexpr Duration kHiccupFading = Ms(5000);
    /// A node is suspected quickly four times in a row, and twice a second after that.
    static constexpr Duration kCostOfSuspicion = Ms(500);
    static constexpr Duration kMostOwed = 3 * kCostOfSuspicion;
    static_assert(kLeastTimeout < kLongestHiccup && kLongestHiccup < kLivelyWithin &&
                  kLivelyWithin < kAbsentAfter);
  };

  /// Its silence counts from now, unless it is watched already.
  void watch(Node node, Time now);
  void forget(Node node) { nodes_.erase(node); }
  bool watches(Node node) const { return nodes_.contains(node); }
  /// Any message from a watched node.
  void heard(Node node, Time now);
  /// Returns whether any node has become suspect, or ceased to be.
  bool tick(Time now);

  // All are false of a node that isn't watched.

  /// Heard within the last few heartbeats.
  bool is_lively(Node node, Time now) const;
  /// Not heard for long, through which the watcher was listening.
  bool is_absent(Node node, Time now) const;
  /// Not heard for `after`, leaving out the watcher's own pauses.
  bool is_dead(Node node, Duration after, Time now) const;
  bool is_suspect(Node node) const;

  // Only a watcher that probes has suspects.

  /// True if the caller must probe the watched node now, which is `rest` after its last answer.
  bool take_probe(Node node, Time now, Duration rest);
  void answered(Node node, Time now);
  /// How long most nodes take to answer.
  Duration usual_delay() const { return usual_delay_; }
  /// How long a probe waits behind the node's other messages. A silence adds nothing.
  Duration queueing(Node node) const;

 private:
  struct Watched {
    Time since;
    std::optional<Time> last_heard;
    Duration paused{};  ///< The watcher's pauses since the node was last heard.

    std::optional<Time> probed;  ///< And not yet answered.
    Time answered_probe;         ///< When the last probe that it answered was sent.
    Duration delay{};            ///< How long that took.
    Duration measured_delay{};   ///< The same, whatever is suspected.
    Duration hiccup{};
    Time suspicions_paid;  ///< Each suspicion pushes this on.
    bool suspect = false;

    Time silent_since() const { return last_heard.value_or(since); }
  };

  const Watched* find(Node node) const;
  bool review_probes(Time now);

  std::map<Node, Watched> nodes_;
  Time last_tick_;
  Time listening_since_;
  Duration usual_delay_{};
};

}  // namespace seamgrid
