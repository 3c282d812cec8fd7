#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "client/core/cluster_view.h"

namespace seamgrid {

/// Chooses which replica decodes a stream for its consumer. Pure: events in, subscriptions out.
///
/// All live subscriptions are at the same position. The first to deliver wins and the others are cancelled,
/// so a hedge never delays a node that was only slow, and no round arrives twice. A node that is slow but
/// steady would win every race, so a stream that should leave it moves just after a delivery.
class Route {
 public:
  struct Step {
    enum class Kind : uint8_t { kSubscribe, kCancel };
    Kind kind;
    NodeId node;
    uint32_t subscription;
    bool operator==(const Step&) const = default;
  };

  /// The view must outlive it.
  Route(ClusterView& view, const StreamRecord& stream, const Windowing& windowing, const Position& next);

  /// Where the next corrections must start.
  const Position& next() const { return next_; }
  /// The nodes that have a live subscription.
  std::vector<NodeId> subscribed() const;
  /// How long a whole segment may now stay undelivered.
  Duration timeout() const { return routing::kLeastTimeout + 2 * usual_wait_; }

  void set_replicas(const std::vector<NodeId>& replicas);
  /// Returns whether these are the next corrections. If not, they are to be dropped.
  bool on_corrections(NodeId node, uint32_t subscription, const Extent& extent, Time now);
  /// The replicas have just been asked how far they have the stream.
  void on_asked() { asked_at_ = next_.round; }
  void on_saved(NodeId node, const Position& saved, Time now);
  /// A majority has the stream up to here.
  void on_acknowledged(const Position& saved, Time now);
  /// The consumer has no room, so nothing can be overdue.
  void on_full() { awaited_.reset(); }
  /// The node's connection is gone, and its subscription with it.
  void on_lost(NodeId node);
  /// The node can't serve this subscription. Returns whether it was a live one.
  bool on_declined(NodeId node, uint32_t subscription, Time now);
  /// What this subscription has sent beyond `next` is void. If it is live, the same node is asked again.
  void renew(NodeId node, uint32_t subscription);
  /// The node's units can't decode the next segment. Returns whether every replica has now said so.
  bool on_cannot_decode(NodeId node, Time now);
  void cancel_all();
  /// Call it often, and whenever the view has changed.
  void review(Time now);
  /// Compares its node's load with another replica's. Call it at each report.
  void balance(double work_per_s, Time now);

  std::vector<Step> take_steps() { return std::exchange(steps_, {}); }

 private:
  struct Replica {
    NodeId node = 0;
    uint32_t subscription = 0;  ///< 0 for none. Later ones have higher numbers.
    bool behind = false;  ///< It lacked delivered rounds when last asked, or hasn't said since it was lost.
    /// Off probation, since it was last behind. One that has only copied the rounds is level for a moment.
    Time trusted_from;
    std::optional<Position> saved;  ///< How far it last said that it has the stream.
    Time shunned_until;
    std::optional<Position> undecodable;  ///< The last segment that it said it can't decode.
  };
  /// The stream was saved up to `saved` at `since`, and that holds a segment not yet delivered.
  struct Awaited {
    Position saved;
    Time since;
    std::optional<Time> progressed;  ///< The last delivery since.
  };

  Replica* find(NodeId node);
  /// That of the oldest live subscription.
  Replica* serving();
  /// The best connected replica without a subscription.
  Replica* spare(Time now);
  bool is_fit(const Replica* replica) const {
    return replica && !replica->behind && view_.prompt(replica->node);
  }
  bool is_trusted(const Replica& replica, Time now) const {
    return now >= replica.trusted_from && view_.trusted(replica.node, now);
  }
  /// For a node that isn't prompt. If so, that is taken from the budget.
  bool may_leave(const Replica& suspect, Time now);
  /// By its own account, it can't decode the next segment.
  bool lacks_rounds(const Replica& replica) const;
  void act_on_overdue(Replica& current, Time now);
  void subscribe(Replica& replica);
  void cancel(Replica& replica);
  void cancel_all_but(const Replica& kept);

  ClusterView& view_;
  const bool background_;
  const Windowing windowing_;
  Position next_;
  Round asked_at_ = 0;
  std::vector<Replica> replicas_;  ///< The catalog's preferred decoder first.
  uint32_t last_subscription_ = 0;
  std::optional<Awaited> awaited_;
  /// For a whole segment, smoothed. It starts high, since a stream's first windows meet cold units.
  Duration usual_wait_ = routing::kLeastTimeout;
  std::optional<NodeId> accused_;  ///< Answers, but sat on a segment. It is blamed if a hedge beats it.
  std::optional<NodeId> moving_to_;
  std::vector<Step> steps_;
};

}  // namespace seamgrid
