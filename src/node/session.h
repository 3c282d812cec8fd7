#pragma once

#include "net/frames_ahead.h"
#include "node/calling_node.h"
#include "node/job_mentions.h"
#include "node/parked_messages.h"
#include "node/socket_threads.h"
#include "node/subscriptions.h"

namespace seamgrid {

/// One connection that a node has accepted, from a client or from another node: who is calling, what they
/// may do, and which part of the node each message is for. A message that breaks the protocol ends it.
class Session : public std::enable_shared_from_this<Session> {
 public:
  Session(const Parts& parts, roundlog::ClientId id, std::shared_ptr<Connection> connection);

  /// The node should drop it.
  bool closed() const { return channel_.connection() == nullptr; }
  /// Whose connection it is: empty until it is admitted, and nothing if it is another node's.
  std::optional<std::string> user() const;
  /// When the caller last did more than keep in touch. Long ago, if it never has.
  Time last_used() const { return last_used_; }
  /// As in `wire::Hello`.
  const std::string& client_name() const { return client_name_; }
  /// Drops it if the caller is far behind.
  template <class Reply>
  void send_log_reply(const Reply& reply) {
    if (caller_ && channel_.queued_bytes() < wire::kMaxQueuedLogBytes) channel_.send(reply);
  }
  /// Checks the caller's rights again.
  void on_users_changed();
  void on_members_changed();
  /// Call it when the catalog has changed or a model has become ready.
  void retry_parked();
  /// Call it every 100 ms or so. A busy connection moves to `threads`, if they are given.
  void tick(Time now, SocketThreads* threads);

 private:
  void on_frame(ByteView frame);
  void on_closed();
  void move_to(SocketThreads& threads);
  /// The log's requests from one read are handled in groups, so that their streams' cache misses overlap.
  void receive(std::span<Arrival> arrivals);
  void receive(Arrival& arrival);
  /// Runs `step`. An `Error` from it rejects the caller.
  template <class Step>
  void guarded(const Step& step);
  void reject(const std::string& reason);
  /// Throws `Error` if the stream is known, and isn't the caller's.
  void authorise(StreamId stream) const;
  /// Whether messages for the stream can be handled now. If not, it sets about making it so.
  bool prepare(StreamId stream);
  /// Throws `Error` if the caller is none.
  const CallingNode& calling_node() const;

  void dispatch(wire::ToNode& message);
  void handle(const wire::Hello& hello);
  void handle(const wire::Ping& ping);
  void handle(wire::Request& request);
  void handle(const wire::Locate& locate);
  void handle(const roundlog::Request& request);
  void handle(const wire::Reading& reading);
  void handle(const wire::Relay& relay);

  const Parts& parts_;
  const roundlog::ClientId id_;
  Channel channel_;
  const FramesAhead* ahead_;      ///< The connection, if it is one. Only until it is closed.
  std::optional<Caller> caller_;  ///< From Hello until a rejection.
  std::optional<CallingNode> peer_;
  std::string client_name_;
  /// Unless the caller is admitted by then. A rejection needs a moment to leave.
  Time close_at_;
  Time last_used_;
  JobMentions mentions_{parts_.streams, id_};
  Time next_sign_of_life_;    ///< To a node.
  bool is_stranger_ = false;  ///< See `ControlPlane::is_awaited_node`. Only its heartbeats are heard.
  bool rejected_ = false;
  bool heard_ = false;           ///< Since the last sign of life was due.
  bool has_appended_ = false;    ///< Since its last ping.
  bool had_frame_ = false;       ///< Since the last tick.
  uint64_t received_bytes_ = 0;  ///< As of the last tick.
  int busy_ticks_ = 0;           ///< In a row. They stop at the number that makes it move.
  size_t open_requests_ = 0;
  std::vector<Arrival> arrivals_;  ///< Empty between reads, until it is closed or rejected.
  wire::ModelPieces upload_;
  ParkedMessages parked_{channel_};
  Subscriptions subscriptions_{parts_, channel_};
  std::unique_ptr<Loan> loan_;  ///< If it is set, the connection is the pool's.
};

}  // namespace seamgrid
