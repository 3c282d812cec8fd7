#pragma once

#include <deque>

#include "protocol/frames.h"
#include "protocol/node_link.h"

namespace seamgrid {

/// What waits to be sent to one node. Rounds stay here until the connection is nearly ready for them, so that
/// small messages can pass them. Otherwise each round would wait in a backlog twice: once to be saved, and
/// once for its commit point.
class SendQueue {
 public:
  enum class Priority : uint8_t { kUrgent, kBehindRounds };

  /// Rounds go to the connection in parts of about this size, while it holds less than two.
  static constexpr size_t kPartBytes = size_t{128} << 10;

  template <class Message>
  void push(const Message& message, Priority priority) {
    if (priority == Priority::kUrgent) return wire::encode<wire::ToNode>(message, urgent_);
    if (rounds_.size() >= kPartBytes) {
      older_bytes_ += rounds_.size();
      older_.emplace_back().splice(rounds_);
    }
    wire::encode<wire::ToNode>(message, rounds_);
  }

  size_t size() const { return urgent_.size() + rounds_.size() + older_bytes_; }

  /// Gives the link all that is urgent and some rounds now, and the rest as it makes room. If the link loses
  /// its connection, the queue must be replaced.
  void drain_to(NodeLink& link);

 private:
  FrameQueue urgent_;
  FrameQueue rounds_;             ///< The latest.
  std::deque<FrameQueue> older_;  ///< Whole parts, which go before `rounds_`.
  size_t older_bytes_ = 0;
  bool awaits_room_ = false;
};

}  // namespace seamgrid
