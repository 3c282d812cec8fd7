#pragma once

#include "node/channel.h"

namespace seamgrid {

/// A connection's messages for streams that the node doesn't know yet, or whose models it is loading. What
/// waits too long or finds no room is dropped: the log sends its messages again, and a consumer is sent
/// elsewhere.
class ParkedMessages {
 public:
  explicit ParkedMessages(Channel& channel) : channel_(channel) {}

  bool empty() const { return streams_.empty(); }
  bool has(StreamId stream) const { return streams_.contains(stream); }
  void add(StreamId stream, wire::ToNode message, size_t bytes, Time now);
  /// Hands over, in order, the messages of each stream that `is_ready`.
  void release(const std::function<bool(StreamId)>& is_ready, const std::function<void(wire::ToNode&)>& take);
  void drop_old(Time now);
  /// Sends away the consumers of streams that the catalog has lacked for a while.
  void decline_unknown(const Catalog& catalog, Time now);
  void clear();

 private:
  struct Parked {
    Time since;
    size_t bytes = 0;
    std::vector<wire::ToNode> messages;
  };

  /// If it is a subscription, sends the consumer elsewhere and returns true.
  bool decline(const wire::ToNode& message);

  Channel& channel_;
  std::map<StreamId, Parked> streams_;
  size_t bytes_ = 0;  ///< Invariant: the sum of theirs.
};

}  // namespace seamgrid
