#pragma once

#include <deque>
#include <map>

#include "protocol/envelope.h"
#include "protocol/node_link.h"

namespace seamgrid {

/// What waits to be sent to one node. Rounds stay here until the connection is nearly ready for them, so that
/// small messages can pass them. Otherwise each round would wait in a backlog twice: once to be saved, and
/// once for its commit point. And a writer that has gone back doesn't wait behind what it has given up.
class SendQueue {
 public:
  enum class Priority : uint8_t { kUrgent, kBehindRounds };

  /// Rounds go to the connection in parts of about this size, while it holds less than two.
  static constexpr size_t kPartBytes = size_t{128} << 10;

  template <class Message>
  void push(const Message& message, Priority priority) {
    if (priority == Priority::kUrgent) return wire::encode<wire::ToNode>(message, urgent_);
    if constexpr (std::is_constructible_v<Waiting, Message>) {
      if (is_backed_up()) return hold_back(message);
    }
    put_behind_rounds(message);
  }

  /// From now on appends travel in envelopes.
  void use_envelopes() { uses_envelopes_ = true; }

  /// About the bytes that it holds.
  size_t size() const { return urgent_.size() + ready_bytes() + backlog_bytes_; }

  /// Gives the link all that is urgent and some rounds now, and the rest as it makes room. If the link loses
  /// its connection, the queue must be replaced.
  void drain_to(NodeLink& link);

 private:
  using Waiting = std::variant<wire::Ping, roundlog::Request, wire::Relay>;

  size_t ready_bytes() const { return rounds_.size() + envelope_.size(); }
  bool is_backed_up() const { return !backlog_.empty() || ready_bytes() >= 2 * kPartBytes; }
  template <class Message>
  void put_behind_rounds(const Message& message) {
    if constexpr (std::is_same_v<Message, roundlog::Request>) {
      if (uses_envelopes_ && std::holds_alternative<roundlog::Append>(message.body))
        return envelope_.add(message, rounds_);
    }
    envelope_.seal(rounds_);
    wire::encode<wire::ToNode>(message, rounds_);
  }
  void hold_back(Waiting message);
  void take_part();

  FrameQueue urgent_;
  FrameQueue rounds_;
  wire::AppendEnvelope envelope_;  ///< It follows `rounds_`.
  std::deque<Waiting> backlog_;    ///< It follows both.
  size_t backlog_bytes_ = 0;
  /// The latest epoch and pass in the backlog, for each stream and the replica to which it is relayed, if
  /// any.
  std::map<std::pair<StreamId, std::optional<NodeId>>, std::pair<roundlog::Epoch, uint32_t>> passes_;
  bool uses_envelopes_ = false;
  bool awaits_room_ = false;
};

}  // namespace seamgrid
