#pragma once

#include "client/core/client_core.h"
#include "log/proposer.h"

namespace seamgrid {

/// What a producer and a consumer share: a session with the stream's replicas, the search for them when they
/// have moved, and a way to fail for good.
class StreamEnd {
 public:
  enum class Role : uint8_t { kProducer, kConsumer };

  StreamEnd(const StreamEnd&) = delete;
  StreamEnd& operator=(const StreamEnd&) = delete;
  virtual ~StreamEnd();

  StreamId id() const { return record_.id; }
  const StreamRecord& record() const { return record_; }
  Role role() const { return role_; }
  /// Why it has failed for good, or empty.
  const std::string& failure() const { return failure_; }
  static constexpr std::string_view kDeleted =
      "it was deleted";  ///< A node's `Declined` says it in these words too.

  // For `ClientCore`.

  void on_reply(NodeId from, const roundlog::Reply& reply, Time now);
  void on_located(const std::optional<StreamRecord>& record, Time now);
  void tick(Time now);
  /// The first reason counts.
  void fail(const std::string& reason);
  /// Returns when to call `tick`.
  Time end_turn(Time now);
  /// How far a producer knows the stream to be on a majority.
  virtual Position acknowledged() const { return {}; }
  /// Whether a producer may yet tell the consumer that this mark is committed.
  virtual bool may_commit(const roundlog::Mark& /*mark*/) const { return false; }
  /// See `Writer::share_commits`.
  virtual void share_commits(const std::vector<NodeId>& /*readers*/) {}

  size_t alarm = 0;

 protected:
  /// `on_change` is called at the end of each turn in which the status may have changed. It must not destroy
  /// this.
  StreamEnd(ClientCore& core, Role role, StreamRecord record, std::function<void()> on_change);

  roundlog::ProposerOptions proposer_options(bool needs_leave = false);
  void touch();

  ClientCore& core_;
  const StreamRecord record_;  ///< As it was on opening.

 private:
  virtual roundlog::Proposer& proposer() = 0;
  /// The work that is done once a turn, unless the stream has failed. Returns whether the status may have
  /// changed.
  virtual bool advance(Time now) = 0;
  /// No replica has answered for a second.
  virtual void on_silence(Time /*now*/) {}

  void send(NodeId to, const roundlog::Request& request);
  void locate(Time now);

  const Role role_;
  const std::function<void()> on_change_;
  std::string failure_;
  bool touched_ = false;
  /// About when the first request went out that no replica has answered since.
  std::optional<Time> silent_since_;
  bool asked_ = false;  ///< In this turn.
  Time may_locate_;
  size_t locates_ = 0;
};

}  // namespace seamgrid
