#pragma once

#include <deque>

#include "base/clock.h"
#include "net/frame_queue.h"
#include "protocol/model_transfer.h"

namespace seamgrid {

/// A node that is silent this long is given up. After a partition, a new connection gets through long before
/// TCP's next retry on the old one.
constexpr Duration kHangUpAfter = std::chrono::seconds(3);

/// A standing connection to one node, made again whenever it fails or falls silent. What is sent while there
/// is none is dropped. Use it on the loop of its `network`.
class NodeLink {
 public:
  struct Handlers {
    std::function<void(wire::FromNode& message)> on_message;
    /// Some of what was sent may never arrive, and the node has forgotten this end.
    std::function<void()> on_lost;
    std::function<Time()> now;
  };

  /// The node has rejected every connection that reached it from `first` on, the latest at `last`.
  struct Rejections {
    Time first;
    Time last;
    std::string reason;
    bool is_misdirected = false;  ///< They have reached some other node.
  };

  NodeLink(Network& network, Address address, wire::Hello hello, Handlers handlers);
  NodeLink(const NodeLink&) = delete;
  NodeLink& operator=(const NodeLink&) = delete;

  void send(ByteView frame);
  void send(FrameQueue& frames) { connection_ ? connection_->send(frames) : void(frames = {}); }
  size_t queued_bytes() const { return connection_ ? connection_->queued_bytes() : 0; }
  /// As `Connection::when_written`.
  void when_written(std::function<void()> action);
  /// Call it every 100 ms or more often. It pings a node that has been quiet for `ping_after`.
  void tick(Time now, Duration ping_after = std::chrono::milliseconds(200));
  /// The node may just have returned. TCP would take seconds to try a silent connection again.
  void redial_if_silent(Time now);

  /// For a ping that the caller sends, so that each answer can be matched with its ping.
  void note_ping(Time now) { pings_.push_back(now); }
  /// The shortest on any connection so far, which no later queue lengthens. 0 until a ping is answered.
  Duration round_trip() const { return round_trip_.value_or(Duration()); }
  /// The last ping's, queues included.
  Duration last_round_trip() const { return last_round_trip_; }

  const Address& address() const { return address_; }
  Time last_heard() const { return last_heard_; }
  /// Why the last connection failed. Empty once another is welcomed.
  const std::string& trouble() const { return trouble_; }
  const std::optional<Rejections>& rejections() const { return rejections_; }

 private:
  void dial(Time now);
  void on_frame(ByteView frame);
  void receive(wire::FromNode& message);
  void note_rejection(const std::string& reason);
  void hang_up(const std::string& reason);

  Network& network_;
  const Address address_;
  const wire::Hello hello_;
  const Handlers handlers_;
  std::shared_ptr<Connection> connection_;
  Time last_heard_;
  Time dialled_;
  Time pinged_;                  ///< Or when bytes last came, while the answer is awaited.
  uint64_t received_bytes_ = 0;  ///< By then.
  Duration redial_wait_{};       ///< From one dial to the next.
  std::deque<Time> pings_;       ///< When the unanswered ones were sent.
  std::optional<Duration> round_trip_;
  Duration last_round_trip_{};
  std::string trouble_;
  std::optional<Rejections> rejections_;
};

}  // namespace seamgrid
