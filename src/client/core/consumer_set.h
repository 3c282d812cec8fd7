#pragma once

#include <span>

#include "client/core/links.h"
#include "client/core/stream_table.h"
#include "log/writer.h"

namespace seamgrid {

class ConsumerCore;
class StreamEnd;

/// Watches over all of a client's consumers: passes on what the nodes send them, reports their progress, and
/// keeps their deadlines.
class ConsumerSet {
 public:
  /// A consumer whose producer is among these knows at once when a window is due, and gets early corrections.
  ConsumerSet(Links& links, const StreamTable<StreamEnd>& producers) : links_(links), producers_(producers) {}

  /// It fails this client's earlier consumer of the stream.
  void add(ConsumerCore& consumer, Time now);
  void remove(ConsumerCore& consumer);

  void receive(NodeId from, wire::Corrections& corrections, Time now);
  void receive(NodeId from, const wire::Declined& declined, Time now);
  void receive(NodeId from, const wire::Saved& saved, Time now);
  /// A producer of the stream has changed, and has committed these entries.
  void on_written(StreamId stream, std::span<const roundlog::Writer::Committed> entries, Time now);
  /// Whether `on_written` may yet bring this mark.
  bool may_commit(StreamId stream, const roundlog::Mark& mark) const;
  /// Has the stream's producer tell the replicas its commit point. See `Writer::share_commits`.
  void share_commits(StreamId stream, const std::vector<NodeId>& readers);
  void on_lost(NodeId node);
  /// Reviews the consumer often, until it is calm.
  void watch(ConsumerCore& consumer);
  /// Call it whenever the view of the nodes has changed.
  void review(Time now);
  void tick(Time now);

  /// Whether corrections have come lately, so that a node's pause is worth noticing at once.
  bool flowing(Time now) const;

 private:
  ConsumerCore* find(StreamId stream) const;
  void review_watched(Time now);
  void report(Time now);

  Links& links_;
  const StreamTable<StreamEnd>& producers_;
  StreamTable<ConsumerCore> consumers_;  ///< At most one for a stream.
  std::vector<StreamId> watched_;        ///< Invariant: it has each consumer whose `is_watched` is set.
  Time last_delivery_;
  Time next_report_;
  /// Many consumers report over several ticks, by id. Nothing once all have.
  std::optional<StreamId> next_reporter_;
  size_t reports_ = 0;
  Time next_review_;
};

}  // namespace seamgrid
