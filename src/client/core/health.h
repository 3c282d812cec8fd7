#pragma once

#include <map>
#include <optional>

#include "base/clock.h"
#include "client/core/detours.h"
#include "control/cluster_file.h"

namespace seamgrid {

/// What a client believes about each node, from when it last heard it. Pure: it is told the time.
///
/// A node is suspected when it leaves a ping unanswered while another node is heard. Silence all round says
/// nothing about any one node: the client may be the one that was paused.
///
/// A node lags when it keeps talking, but its ping is overtaken by later ones to most other nodes. Pings
/// queue behind rounds and corrections, so all that passes through that node is as late.
class Health {
 public:
  /// A node is pinged this long after its last answer, and a shorter silence means nothing.
  static constexpr Duration kQuiet = std::chrono::milliseconds(3);
  /// How long a ping may go unanswered, beyond two usual round trips, by a node with no recent hiccups.
  static constexpr Duration kShortTimeout = std::chrono::milliseconds(6);
  /// The same, for a node that has often been suspected lately.
  static constexpr Duration kLongTimeout = std::chrono::milliseconds(200);

  /// How far a ping may be overtaken, beyond two of most nodes' round trips.
  static constexpr Duration kLagTimeout = std::chrono::milliseconds(8);

  /// Any frame counts. The first makes the node usable.
  void heard(NodeId node, Time now);
  /// The frame was the answer to its ping. Call it after `heard`.
  void answered(NodeId node, Time now);
  /// Its connection is gone.
  void lost(NodeId node, Time now);
  /// It answered, but another node had to do its work.
  void blame(NodeId node, Time now);

  /// How many of the streams that each node decodes are late. A node with any isn't trusted for a while:
  /// other clients may have filled it, however little of this one's work it has.
  void set_late_streams(std::map<NodeId, size_t> counts, Time now);
  /// Whether `to` is doing so much better than `from` that a late stream should go there. If so, it counts
  /// there from now on. When all nodes are overloaded, none is, and nobody makes more work by moving.
  bool take_late_stream(NodeId from, NodeId to);

  /// True if the caller must ping the node now.
  bool take_ping(NodeId node, Time now);
  /// Returns whether any node has become usable, unusable or lagging, or ceased to lag, since the last call.
  bool review(Time now);

  bool usable(NodeId node) const;
  /// Usable, and not lagging.
  bool prompt(NodeId node) const;
  /// Prompt, and without trouble for long enough to be given work that is going well elsewhere.
  bool trusted(NodeId node, Time now) const;
  /// A link that lagged stays slow for a while, since a detour relieves it and so hides its state.
  Detours detours(Time now) const;

 private:
  struct Node {
    bool connected = false;
    bool suspected = false;
    bool lagging = false;
    Time slow_until;
    Time last_heard;
    std::optional<Time> pinged;  ///< And not yet answered.
    Time answered_ping;          ///< When the last ping that it answered was sent.
    Duration delay{};            ///< How long that took.
    Duration round_trip{};       ///< Smoothed, and little moved by one pause.
    /// The longest recent silence that ended too soon for a hedge to be of use. It fades.
    Duration hiccup{};
    /// Each suspicion pushes this on, and the timeout is short only while it is near.
    Time suspicions_paid;
    Time trusted_from;
    Time full_until;
    Duration penalty{};  ///< The last wait for blame.

    /// Since when it has been quiet with a ping to answer.
    std::optional<Time> overdue() const;
    bool may_be_suspected(Time now) const;
    void pay_for_suspicion(Time now);
  };

  const Node& state(NodeId node) const;
  void review_silence(Node& node, Time now);
  void review_lags(Time now);

  std::map<NodeId, Node> nodes_;
  std::map<NodeId, size_t> late_streams_;
  Time last_heard_;  ///< Of any node.
  Time last_review_;
  bool changed_ = false;
};

}  // namespace seamgrid
