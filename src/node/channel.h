#pragma once

#include <deque>

#include "node/parts.h"
#include "node/repeat_limit.h"
#include "node/tail_limit.h"
#include "protocol/envelope.h"
#include "protocol/model_pieces.h"
#include "runtime/turn_clock.h"

namespace seamgrid {

/// The node's sending side of one accepted connection. It writes once in each turn of the loop.
class Channel {
 public:
  /// Nothing more is decoded for a connection that has this much waiting. What waits is sent even if its
  /// stream has gone to another node meanwhile.
  static constexpr size_t kMaxQueuedCorrections = size_t{1} << 20;
  /// A peer that lets this much pile up is asking without listening.
  static constexpr size_t kMaxQueued = 2 * kMaxFrameBytes;

  /// `on_room` is called when corrections that were held back may go on.
  Channel(Loop& loop, Traffic& traffic, std::shared_ptr<Connection> connection, std::function<void()> on_room)
      : loop_(loop), connection_(std::move(connection)), traffic_(traffic), on_room_(std::move(on_room)) {}

  template <class Message>
  void send(const Message& message) {
    if (queued_bytes() + model_bytes_ > kMaxQueued) close();
    if (!connection_) return;
    if (!std::exchange(is_flush_due_, true)) {
      loop_.defer([this, alive = std::weak_ptr(alive_)] {
        if (!alive.expired()) is_flush_due_ = false, flush();
      });
    }
    spoke_ = true;
    if constexpr (std::is_same_v<Message, roundlog::Reply>) {
      if (uses_envelopes_ && answers_.add(message)) return;
    }
    answers_.seal(pending_);
    wire::encode<wire::FromNode>(message, pending_);
  }

  /// Saves a packet, if the disk is about to release answers: it leaves with whatever is sent next, or else
  /// in the next turn. Only for a loop on a clock, which that doesn't wake.
  void send_with_next(const wire::Ping& ping) {
    if (!connection_ || pending_bytes() != 0) return send(ping);
    wire::encode<wire::FromNode>(ping, pending_);
    spoke_ = true;
    if (!flush_timer_) flush_timer_ = loop_.make_timer([this] { flush(); });
    flush_timer_->set(loop_.now() + TurnClock::kLongestPeriod);
  }

  /// From now on the usual answers to appends travel in envelopes.
  void use_envelopes() { uses_envelopes_ = true; }

  /// Drops what `TailLimit` or `RepeatLimit` doesn't admit.
  void send(const roundlog::Reply& reply) {
    if (TailLimit::applies_to(reply)) return send_with(tails_.admit(reply), reply);
    const std::optional<RepeatLimit::Key> key = RepeatLimit::key_of(reply);
    if (!key || queued_bytes() < RepeatLimit::kBusyBytes) return send<>(reply);
    send_with(repeats_.admit(*key), reply);
  }

  /// Sends the response's model a piece at a time.
  void send_in_pieces(wire::Response response) {
    model_bytes_ += response.model.size();
    models_.push_back(std::move(response));
    if (queued_bytes() + model_bytes_ > kMaxQueued) close();
    if (models_.size() == 1) send_next_piece();
  }

  size_t queued_bytes() const { return connection_ ? connection_->queued_bytes() + pending_bytes() : 0; }
  bool has_room_for_corrections() {
    const bool room = connection_ && queued_bytes() < kMaxQueuedCorrections;
    if (!room && !std::exchange(awaiting_room_, true)) {
      when_written([this] {
        awaiting_room_ = false;
        on_room_();
      });
    }
    return room;
  }
  /// Whether anything has been sent since the last call.
  bool take_spoke() { return std::exchange(spoke_, false); }
  void close() { connection_.reset(); }
  /// For the same connection, when it has moved to another thread.
  void replace(std::shared_ptr<Connection> connection) { connection_ = std::move(connection); }
  /// Null once closed.
  const std::shared_ptr<Connection>& connection() const { return connection_; }

 private:
  size_t pending_bytes() const { return pending_.size() + answers_.size(); }

  void flush() {
    answers_.seal(pending_);
    traffic_.bytes_to_clients += pending_.size();
    if (connection_ && pending_.size() != 0) connection_->send(pending_);
  }

  void when_written(std::function<void()> action) {
    if (!connection_) return;
    flush();
    connection_->when_written(std::move(action));
  }

  void send_with(const std::shared_ptr<const void>& ticket, const roundlog::Reply& reply) {
    if (!ticket) return;
    send<>(reply);
    when_written([ticket] {});
  }

  void send_next_piece() {
    wire::Response piece = models_.front();
    piece.model = wire::take_piece(models_.front().model);
    piece.to_come = models_.front().model.size();
    model_bytes_ -= piece.model.size();
    send(piece);
    when_written([this] {
      if (models_.front().model.size() == 0) models_.pop_front();
      if (!models_.empty()) send_next_piece();
    });
  }

  Loop& loop_;
  std::shared_ptr<Connection> connection_;
  Traffic& traffic_;
  const std::function<void()> on_room_;
  FrameQueue pending_;
  wire::AnswerEnvelope answers_;       ///< It follows `pending_`.
  std::deque<wire::Response> models_;  ///< Each with what is left to send of its model.
  size_t model_bytes_ = 0;
  TailLimit tails_;
  RepeatLimit repeats_;
  std::unique_ptr<Timer> flush_timer_;
  bool is_flush_due_ = false;
  bool uses_envelopes_ = false;
  bool spoke_ = false;
  bool awaiting_room_ = false;
  const std::shared_ptr<int> alive_ = std::make_shared<int>();
};

}  // namespace seamgrid
