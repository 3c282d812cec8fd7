#pragma once

#include "node/subscription.h"

namespace seamgrid {

/// The subscriptions of one connection, at most one to each stream. The caller may touch each stream that it
/// names, and the node is ready for it.
class Subscriptions {
 public:
  Subscriptions(const Parts& parts, Channel& channel) : parts_(parts), channel_(channel) {}

  bool empty() const { return by_stream_.empty(); }
  /// Null if there is none.
  Subscription* find(StreamId stream) const { return pointer_in(by_stream_, stream); }

  void handle(const wire::Subscribe& subscribe);
  void handle(const wire::Credit& credit);
  void handle(const wire::Cancel& cancel);
  /// Call it when the channel has room again.
  void pump();
  /// Call it every 100 ms or so. It drops those that have ended, and tells other replicas of backlogs.
  void review(Time now);
  void clear() { by_stream_.clear(); }

 private:
  const Parts& parts_;
  Channel& channel_;
  std::vector<StreamId> watched_;  ///< Those that the next review visits. Some may have gone.
  IdMap<std::unique_ptr<Subscription>> by_stream_;
};

}  // namespace seamgrid
