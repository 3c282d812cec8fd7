#pragma once

#include <unordered_map>

#include "client/health.h"
#include "client/send_queue.h"

namespace seamgrid {

class StreamConsumer;

/// Watches over all of a client's consumers: passes on what the nodes send them, reports their progress, and
/// spreads their work. Use it from the client's thread.
class ConsumerSet {
 public:
  ConsumerSet(SendQueue& queue, Health& health) : queue_(queue), health_(health) {}

  /// It fails this client's earlier consumer of the stream.
  void add(StreamConsumer& consumer, Time now);
  void remove(StreamConsumer& consumer);

  void receive(NodeId from, wire::Corrections& corrections, Time now);
  void receive(NodeId from, const wire::Declined& declined, Time now);
  void receive(NodeId from, const wire::Saved& saved, Time now);
  void on_lost(NodeId node);
  /// Call it whenever the nodes' health has changed.
  void review(Time now);
  void tick(Time now);

  /// Whether corrections have come lately, so that a node's pause is worth noticing at once.
  bool flowing(Time now) const;

 private:
  StreamConsumer* find(StreamId stream) const;
  void rebalance(Time now);

  SendQueue& queue_;
  Health& health_;
  std::unordered_map<StreamId, StreamConsumer*> consumers_;
  Time last_delivery_;
  Time next_report_;
  Time next_rebalance_;
};

}  // namespace seamgrid
