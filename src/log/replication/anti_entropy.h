#pragma once

#include "log/cursor_writer.h"
#include "log/replication/batch_pace.h"
#include "log/replication/rejoin.h"
#include "log/writer.h"

namespace seamgrid::roundlog {

/// What replicas do unasked: compare themselves until they agree, and act as the recovery coordinator for an
/// owner that is silent, to recover a tail, seal a shot or finish a move. A stream at rest has no timer and
/// costs nothing. One whose owners reach every replica costs little, since they keep the replicas in step.
class AntiEntropy {
 public:
  /// `send` takes a recovery coordinator's requests, those for this node included.
  AntiEntropy(const ServiceOptions& options, Store& store, Host& host, Peers& peers, Repair& repair,
              Rejoin& rejoin, SendRequest send)
      : options_(options),
        store_(store),
        host_(host),
        peers_(peers),
        repair_(repair),
        rejoin_(rejoin),
        send_(std::move(send)) {}

  void on_change(StreamId stream);
  /// For a new replica too.
  void on_new_placement(StreamId stream);
  /// Gossips at once, even to replicas that haven't been heard, so that they learn its placement.
  void announce(const Replica& replica, bool wants_reply = false);
  /// A client knows a later one, and waits. Another replica may have told it, before the catalog tells this
  /// one.
  void ask_for_placement(const Replica& replica);
  void forget(StreamId stream);
  void on_peer_return(NodeId node);
  /// See `Service::prefetch`.
  void prefetch(std::span<const StreamId> streams) const;
  /// One that has the replica's own placement. `client` is unset if a peer sent it.
  void on_request(const Request& request, std::optional<ClientId> client);
  void on_reply(NodeId from, const Reply& reply);
  /// The replica must have absorbed the gossip's summary.
  void on_gossip(NodeId from, Replica& replica, const Gossip& gossip);
  void tick();
  /// A writer that reaches this replica will send what it lacks, or else tell it to fetch. A copy would only
  /// bring a node that is already late the same rounds twice.
  bool is_fed(const Replica& replica) const;

 private:
  /// When a writer or a cursor writer last spoke, be it the owner or a recovery coordinator.
  struct Heard {
    Time here;
    Time anywhere;
  };
  /// A voting peer's latest word on the writer, and on its own log.
  struct Testimony {
    Time given;
    Time heard;
    Index commit = 0;
  };
  /// What each batch needs comes first.
  struct Watch {
    Time due = Time::max();
    bool changed = false;    ///< Since it was last due.
    uint32_t idle_asks = 0;  ///< Since the stream last changed.
    // Whether the log and the cursor have been written to a quorum of this placement.
    bool log_settled = false;
    bool cursor_settled = false;
    std::vector<NodeId> agreeing;
    Heard writer;
    std::optional<ClientId> writers_client;
    BatchPace pace;
    Heard cursor_writer;
    StreamId stream = 0;
    size_t place = 0;  ///< Among those that are due with it.
    Time last_gossip;
    Time cursor_saved;    ///< The last time that anyone asked for that, or else when the watch began.
    Time watchful_until;  ///< Some replica has lately seemed to be out of an owner's reach.
    Time may_ask_for_placement;
    std::map<NodeId, Testimony> testimonies;
    std::optional<Time> asking_since;  ///< Before becoming a recovery coordinator.
    std::optional<Time> move_reported;
    Duration coordinator_timeout{};  ///< Of this node's last, unless that finished.
  };
  struct Coordinator {
    Time until;
    std::optional<Writer> writer;
    std::optional<CursorWriter> cursor_writer;
  };
  struct Duties {
    bool recover = false;
    bool seal = false;
    bool copy_cursor = false;
  };

  void wake(Watch& watch, Time due);
  void unset_timer(Watch& watch);
  void attend(Replica& replica, Watch& watch, Time now);
  /// Whether the writer's batches come as usual, so that there is nothing to ask or to do.
  static bool is_calm(const Replica& replica, const Watch& watch, Time now);
  /// Those who can be reached, and aren't known to agree or must testify.
  std::vector<NodeId> hearers(const Replica& replica, const Watch& watch) const;
  void speak(const Replica& replica, Watch& watch, const std::vector<NodeId>& nodes, bool asks);
  /// A writer with a tail may be queued behind its client's other streams, so that client speaks for it.
  Time writer_heard_here(const Replica& replica, const Watch& watch) const;
  /// Since when this node and a quorum haven't heard the writer. With `given_since`, only what peers have
  /// said since then counts. Without it, this is a guess at what they would say.
  Time silent_since(const Replica& replica, const Watch& watch, std::optional<Time> given_since = {}) const;
  /// Whether a peer has just shown committed entries that this replica lacks.
  bool lacks_commits(const Replica& replica, const Watch& watch) const;
  Duties duties(const Replica& replica, const Watch& watch, Time now,
                std::optional<Time> given_since = {}) const;
  void discount_pause(Duration pause);
  void coordinate(const Replica& replica, const Duties& duties, Time now);
  void report_move(const Replica& replica, Watch& watch, Time now);
  Gossip gossip_of(Summary summary, const Replica& replica, const Watch& watch) const;

  const ServiceOptions& options_;
  Store& store_;
  Host& host_;
  Peers& peers_;
  Repair& repair_;
  Rejoin& rejoin_;
  SendRequest send_;
  IdMap<std::unique_ptr<Watch>> watches_;
  /// Invariant: each watch with a finite `due` is there, at its `place`, and no list is empty.
  std::map<Time, std::vector<Watch*>> timers_;
  std::map<StreamId, Coordinator> coordinators_;
  uint64_t coordinator_count_ = 0;
  Time last_tick_ = host_.now();
  Time last_shut_;  ///< When the node last turned clients away.
};

}  // namespace seamgrid::roundlog
