#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "catalog/catalog.h"
#include "client/core/health.h"
#include "rounds/batch.h"

namespace seamgrid {

/// Chooses which replica decodes a stream for its consumer. Pure: events in, subscriptions out.
///
/// All live subscriptions are at the same position. The first to deliver wins and the others are cancelled,
/// so a hedge never delays a node that was only slow, and no round arrives twice.
class Route {
 public:
  /// How long a segment that some replica has whole may stay undelivered, at first and at most.
  static constexpr Duration kLeastTimeout = std::chrono::milliseconds(180);
  static constexpr Duration kMostTimeout = 32 * kLeastTimeout;

  /// A stream that gets nothing for this long is hedged, however busy the other nodes are.
  static constexpr Duration kStuck = std::chrono::seconds(2);

  struct Step {
    enum class Kind : uint8_t { kSubscribe, kCancel };
    Kind kind;
    NodeId node;
    uint32_t subscription;
    bool operator==(const Step&) const = default;
  };

  Route(const StreamRecord& stream, const Windowing& windowing, const Position& next);

  /// Where the next corrections must start.
  const Position& next() const { return next_; }
  /// The node of the oldest live subscription.
  std::optional<NodeId> serving() const;
  /// The same, once any move has been made.
  std::optional<NodeId> destination() const;
  /// Whether a segment has been awaited for a good part of the least timeout.
  bool late(Time now) const { return awaited_ && !background_ && now - awaited_->since >= kLeastTimeout / 2; }
  /// The nodes that have a live subscription.
  std::vector<NodeId> subscribed() const;
  /// The replicas that the stream could move to without a wait.
  std::vector<NodeId> alternatives(const Health& health, Time now) const;

  void set_replicas(const std::vector<NodeId>& replicas);
  /// Returns whether these are the next corrections. If not, they are to be dropped.
  bool on_corrections(NodeId node, uint32_t subscription, const Extent& extent, Health& health, Time now);
  /// The replicas have just been asked how far they have the stream.
  void on_asked() { asked_at_ = next_.round; }
  void on_saved(NodeId node, const Position& saved, Time now);
  /// The consumer has no room, so nothing can be overdue.
  void on_full() { awaited_.reset(); }
  /// The node's connection is gone, and its subscription with it.
  void on_lost(NodeId node);
  /// The node can't serve this subscription. Returns whether it was a live one.
  bool on_declined(NodeId node, uint32_t subscription, Time now);
  /// The node's units can't decode the next segment. Returns whether every replica has now said so.
  bool on_cannot_decode(NodeId node, Health& health, Time now);
  /// Moves just after the next delivery, when least work is under way and the next window is furthest off.
  void move_soon(NodeId node) { moving_to_ = node; }
  void cancel_all();
  /// Call it often, and whenever the nodes' health has changed.
  void review(Health& health, Time now);

  std::vector<Step> take_steps() { return std::exchange(steps_, {}); }

 private:
  struct Replica {
    NodeId node = 0;
    uint32_t subscription = 0;  ///< 0 for none. Later ones have higher numbers.
    bool behind = false;  ///< It lacked delivered rounds when last asked, or hasn't said since it was lost.
    std::optional<Position> saved;  ///< How far it last said that it has the stream.
    Time shunned_until;
    std::optional<Position> undecodable;  ///< The last segment that it said it can't decode.
  };
  /// A replica had the stream up to `saved` at `since`, and that holds a segment not yet delivered.
  struct Awaited {
    Position saved;
    Time since;
    std::optional<Time> progressed;  ///< The last delivery since.
  };

  Replica* find(NodeId node);
  /// The best usable replica without a subscription.
  Replica* spare(const Health& health, Time now);
  /// The same, if it would do better than a node that lags.
  Replica* relief(const Health& health, Time now);
  /// By its own account, it can't decode the next segment.
  bool lacks_rounds(const Replica& replica) const;
  void move_to(NodeId node);
  void subscribe(Replica& replica);
  void cancel(Replica& replica);
  void cancel_all_but(const Replica& kept);
  void act_on_overdue(Health& health, Time now);

  const StreamId id_;
  const bool background_;
  const Windowing windowing_;
  Position next_;
  Round asked_at_ = 0;
  std::vector<Replica> replicas_;  ///< The most preferred first.
  uint32_t last_subscription_ = 0;
  std::optional<Awaited> awaited_;
  Duration timeout_ = kLeastTimeout;
  Time last_overdue_;
  std::optional<NodeId> accused_;  ///< Answers, but sat on a segment. It is blamed if a hedge beats it.
  std::optional<NodeId> moving_to_;
  std::vector<Step> steps_;
};

}  // namespace seamgrid
