#pragma once

#include <map>

#include "base/clock.h"
#include "job/placement/takeover_messages.h"
#include "job/placement/takeover_policy.h"

namespace seamgrid {

/// The generators with which one shares streams: which of them are there, and what each last said of itself.
///
/// A machine is compared only with its *mates*, who share most of its streams. Another cell has its own load
/// and its own majorities, and could take few of them.
class PeerHealth {
 public:
  explicit PeerHealth(NodeId self) : self_(self) {}

  NodeId self() const { return self_; }
  /// Each with the number of streams that it shares.
  void set_peers(const std::map<NodeId, size_t>& peers);
  void on_vitals(NodeId from, const Vitals& vitals, Time now);
  void on_down(NodeId node, Time now);
  /// Rounds of a stream that it claims came at that time. They end no silence, since they may be its heir's.
  void on_rounds(NodeId from, Time came_at, Time now);
  /// `gap` is the time since the last tick.
  void tick(Duration gap, Time now);

  /// For how long a peer may be silent, or a stream show no progress. It is longer while most beats are late.
  Duration patience() const { return patience_; }
  bool has_prompt_links() const { return patience_ == TakeoverPolicy::kPatience; }
  /// One way, to the nearer half of the mates.
  Duration link_delay(Time now) const;
  /// See `Vitals::echo_us`.
  std::optional<int64_t> echo_for(NodeId peer, Time now) const;

  bool is_mate(NodeId peer) const { return peers_.at(peer).is_mate; }
  /// With this machine, and those that are away.
  size_t cell_size() const { return mates_ + 1; }
  /// By its last beat.
  bool is_shunned(NodeId peer) const;
  /// The time of its last beat.
  Time heard_at(NodeId peer) const { return peers_.at(peer).heard_at; }
  /// Neither its beats nor its rounds have come for longer than its stalls last.
  bool is_silent(NodeId peer, Time now) const;
  /// Null unless the peer's beats are coming, and it isn't silent.
  const Vitals* present(NodeId peer, Time now) const;
  std::vector<std::pair<NodeId, const Vitals*>> present_peers(Time now) const;
  std::vector<std::pair<NodeId, const Vitals*>> present_mates(Time now) const;
  /// Whether its generator has run for long enough since it last ended. That takes less if it `is_wanted`.
  bool has_served_probation(NodeId peer, bool is_wanted, Time now) const;
  /// This generator and those that are present.
  bool has_majority_of(const std::vector<NodeId>& nodes, Time now) const;

 private:
  struct Peer {
    std::optional<Vitals> vitals;  ///< Set while its link is up, from its first beat on.
    Time heard_at;
    Time stirred_at;           ///< By its beats or its rounds.
    double worst_delay_s = 0;  ///< Of the beats that did come. It fades.
    bool is_mate = false;
    Duration delay{};  ///< One way, at its last beat.
    /// A generator that starts again has forgotten its relapses, so the others count its ends.
    Duration probation{};
    Time back_at;
  };

  const NodeId self_;
  std::map<NodeId, Peer> peers_;  ///< Invariant: without `self_`.
  size_t mates_ = 0;
  Duration patience_ = TakeoverPolicy::kPatience;
};

}  // namespace seamgrid
