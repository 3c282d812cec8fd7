#pragma once

#include "client/core/catalog_client.h"
#include "client/core/consumer_set.h"
#include "log/punctuality.h"
#include "runtime/alarms.h"

namespace seamgrid {

class StreamEnd;

/// A client on one loop: its connections, requests and streams. Nothing here or below blocks, takes a lock or
/// reads a clock of its own. It must outlive its stream ends and its pending operations.
///
/// In a turn of the loop, messages and calls only change state. At the turn's end, each stream that was
/// touched tells its owner once, and each connection is written at most once.
class ClientCore {
 public:
  /// For `Links::flush`. A client with few streams has little to gather. See
  /// journal/measurements/packets-and-waits.md.
  static constexpr Duration kLongestRest = std::chrono::milliseconds(2);
  /// While it `may_turn_slowly`. It is the one long wait on a job's way, and sets how often the nodes answer.
  /// See journal/decisions/one-cadence.md.
  static constexpr Duration kLongestRestForJobs = std::chrono::microseconds(3500);
  static constexpr Duration kRestPerOtherStream = std::chrono::microseconds(100);

  ClientCore(Loop& loop, Network& network, const std::vector<Member>& members, wire::Hello hello,
             HomeCells home = {});
  ClientCore(const ClientCore&) = delete;
  ClientCore& operator=(const ClientCore&) = delete;

  Loop& loop() { return loop_; }
  Links& links() { return links_; }
  roundlog::Punctuality& punctuality() { return punctuality_; }
  Requests& requests() { return requests_; }
  CatalogClient& catalog() { return catalog_; }
  ConsumerSet& consumers() { return consumers_; }
  size_t streams() const { return std::max(producer_ends_.size(), consumer_ends_.size()); }
  /// Whether all of its streams `may_wait_long`.
  bool may_turn_slowly() const { return impatient_ends_ == 0; }
  void never_rest() { may_rest_ = false; }

  // For `StreamEnd`.

  void add(StreamEnd& stream);
  void remove(StreamEnd& stream);
  /// Has `stream.end_turn` called. Once a turn is enough.
  void touch(StreamEnd& stream);

 private:
  void receive(NodeId from, wire::FromNode& message, Time now);
  void defer_end_of_turn();
  void end_turn();
  Duration longest_rest() const;
  void stop_idling();
  void ring_alarms(Time now);
  void tick();
  void on_reply(NodeId replica, const roundlog::Reply& reply, Time now);
  StreamTable<StreamEnd>& table_of(const StreamEnd& stream);

  Loop& loop_;
  Links links_;
  Requests requests_;
  CatalogClient catalog_{loop_, links_, requests_};
  StreamTable<StreamEnd> producer_ends_;
  StreamTable<StreamEnd> consumer_ends_;
  ConsumerSet consumers_{links_, producer_ends_};
  std::vector<StreamEnd*> ends_;     ///< Invariant: an end's `alarm` is its index here.
  std::vector<size_t> free_alarms_;  ///< The indexes at which that has none.
  Alarms alarms_;                    ///< Each end's next timeout.
  std::vector<StreamEnd*> touched_;  ///< In this turn. Null for one that has gone since.
  /// Set while an end of turn is deferred. The task holds it weakly, in case this is destroyed first.
  std::shared_ptr<ClientCore*> ending_turn_;
  const std::unique_ptr<Timer> timer_;
  const std::unique_ptr<Timer> flush_timer_;
  bool may_rest_ = true;
  Time next_slow_tick_;
  size_t impatient_ends_ = 0;
  size_t thin_ends_ = 0;
  roundlog::Punctuality punctuality_;
  bool idle_ = false;  ///< The timer is set for `kIdleTick`.
};

}  // namespace seamgrid
