#pragma once

#include "log/replication/extend.h"
#include "log/replication/fetch_pace.h"
#include "log/replication/peers.h"

namespace seamgrid::roundlog {

/// Copies entries between replicas in the background, a few streams at a time, in the room that live rounds
/// leave.
class Repair {
 public:
  Repair(const ServiceOptions& options, Store& store, Host& host, Peers& peers)
      : options_(options), store_(store), host_(host), peers_(peers) {}

  /// Brings the replica level with `source`, or with any lively peer. It gives up if the peer doesn't answer.
  void request(const Replica& replica, std::optional<NodeId> source = std::nullopt);
  bool is_repairing(StreamId stream) const { return wanted_.contains(stream); }
  /// Whether it has rounds to copy, and the disk has no room for them.
  bool lacks_room() const;
  void tick();

  void on_fetch(NodeId from, const Fetch& fetch);
  /// The replica must have absorbed the copy's summary.
  void on_copy(NodeId from, Replica& replica, const Copy& copy, const Gate& gate);

 private:
  /// A stream's spell in one of a source's places.
  struct Turn {
    Time began;
    Index source_end = 0;  ///< Then.
    uint64_t copied = 0;   ///< Entries, since.
  };
  struct Wanted {
    NodeId source = 0;
    std::optional<NodeId> named;  ///< By the latest request that named one.
    bool is_asked = false;        ///< Invariant: it is in its source's `owed` if so, and else in its `queue`.
    std::optional<Turn> turn;
  };
  /// Each peer has its own places, so that one which is silent holds up no fetch from another.
  struct Source {
    FetchPace pace;
    std::deque<StreamId> queue;
    /// When each was asked for. It keeps its place even if the stream has turned to another peer.
    std::map<StreamId, Time> owed;
    Time awaited_since;  ///< Its next answer, while it owes any.
  };

  Source& source_at(NodeId node);
  bool is_prompt(NodeId node) const;
  std::optional<NodeId> choose_source(const Replica& replica, std::optional<NodeId> named);
  /// Turns the source's streams to other peers where it can. Those of a peer that is gone are given up else.
  void pass_over(NodeId node, Source& source);
  void fetch_more();
  void fetch(StreamId stream, NodeId node, Source& source);
  /// For a stream that its source has just answered, and that is still behind.
  void go_on(Wanted& wanted, const Copy& copy);

  const ServiceOptions& options_;
  Store& store_;
  Host& host_;
  Peers& peers_;
  std::map<StreamId, Wanted> wanted_;
  std::map<NodeId, Source> sources_;
  std::set<std::pair<StreamId, NodeId>> loading_for_;  ///< Fetches that wait for the disk.
  Time lacks_room_until_;
  size_t choices_ = 0;  ///< Spreads fetches over the peers.
};

/// Whether the other replica has entries that this one should copy.
bool is_behind(const Replica& replica, const Summary& other);
/// Whether the replica would drop all its entries, and go on from where the copy starts.
bool is_past_log(const Replica& replica, const Copy& copy);

}  // namespace seamgrid::roundlog
