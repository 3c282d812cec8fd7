#pragma once

#include <map>
#include <set>

#include "base/clock.h"
#include "job/takeover_messages.h"

namespace seamgrid {

/// The generators with which one shares streams, and how fit its own machine is beside theirs.
///
/// Lateness counts only against the median machine's, so when all are slow none is late.
class Crew {
 public:
  Crew(NodeId self, Time now) : self_(self), sound_since_(now) {}

  void set_peers(const std::set<NodeId>& peers);
  std::vector<NodeId> peers() const;
  void on_vitals(NodeId from, const Vitals& vitals, Time now);
  void on_down(NodeId node, Time now);
  struct Sample {
    Duration gap;        ///< Since the last tick.
    double streams = 0;  ///< The mean `lateness_of` their delays.
    bool disk_is_stalled = false;
    bool counts = true;  ///< While no run has started, machines load models, and their delays say nothing.
  };
  /// Call it at each tick.
  void measure(const Sample& sample, Time now);
  static double lateness_of(Duration delay, Duration prompt);

  Health health() const { return health_; }
  /// For the log.
  std::string describe(Time now) const;
  /// That is no reason to move streams, which need only a majority's disks. Clients decode elsewhere.
  bool has_slow_disk() const { return has_slow_disk_; }
  /// For a beat to that peer, but for `work` and `ready`.
  Vitals vitals_for(NodeId peer, Time now) const;
  /// Null unless the peer's beats are coming.
  const Vitals* present(NodeId peer, Time now) const;
  /// Whether it may be handed streams of that run.
  bool welcomes(NodeId peer, RunTag run, Time now) const;
  /// This generator and those that are present.
  bool has_majority_of(const std::vector<NodeId>& nodes, Time now) const;

 private:
  struct Peer {
    std::optional<Vitals> vitals;  ///< Set while its link is up, from its first beat on.
    Time heard_at;
    Duration delay{};  ///< One way, at its last beat.
    /// A generator that starts again has forgotten its relapses, so the others count its ends.
    Duration probation{};
    Time back_at;
  };

  /// To the nearer half of the peers.
  Duration link_delay(Time now) const;
  /// Of the machines that are present. Nothing unless those are a majority.
  std::optional<Lateness> usual_lateness(Time now) const;
  void judge(const Lateness& usual, Time now);

  const NodeId self_;
  std::map<NodeId, Peer> peers_;  ///< Invariant: without `self_`.
  Lateness lateness_;
  bool has_slow_disk_ = false;
  Health health_ = Health::kProving;
  /// It has had a majority, and not been late, from then on. Invariant: if it is fit, for `kProving`.
  Time sound_since_;
  Time late_since_;
  Duration probation_{};  ///< After its last relapse.
};

}  // namespace seamgrid
