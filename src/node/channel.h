#pragma once

#include "base/clock.h"
#include "node/parts.h"
#include "protocol/frames.h"

namespace seamgrid {

/// The node's sending side of one accepted connection.
class Channel {
 public:
  /// Nothing more is decoded for a connection that has this much waiting.
  static constexpr size_t kMaxQueuedCorrections = size_t{8} << 20;
  /// A peer that lets this much pile up is asking without listening.
  static constexpr size_t kMaxQueued = 2 * kMaxFrameBytes;

  Channel(std::shared_ptr<Connection> connection, Traffic& traffic)
      : connection_(std::move(connection)), traffic_(traffic) {}

  template <class Message>
  void send(const Message& message) {
    if (!connection_) return;
    if (connection_->queued_bytes() > kMaxQueued) return close();
    const ByteView frame = wire::encode<wire::FromNode>(message);
    traffic_.bytes_to_clients += frame.size() + sizeof(uint32_t);
    connection_->send(frame);
    spoke_ = true;
  }

  size_t queued_bytes() const { return connection_ ? connection_->queued_bytes() : 0; }
  bool has_room_for_corrections() {
    const bool room = connection_ && queued_bytes() < kMaxQueuedCorrections;
    was_full_ |= !room;
    return room;
  }
  /// Whether corrections have been held back since the last call.
  bool take_was_full() { return std::exchange(was_full_, false); }
  /// Whether anything has been sent since the last call.
  bool take_spoke() { return std::exchange(spoke_, false); }
  void close() { connection_.reset(); }
  /// Null once closed.
  const std::shared_ptr<Connection>& connection() const { return connection_; }

 private:
  std::shared_ptr<Connection> connection_;
  Traffic& traffic_;
  bool spoke_ = false;
  bool was_full_ = false;
};

}  // namespace seamgrid
