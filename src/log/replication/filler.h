#pragma once

#include "log/replication/peers.h"

namespace seamgrid::roundlog {

/// Fetches the bytes of thin entries. A replica doesn't know who has them, so it asks its peers in turn.
class Filler {
 public:
  Filler(const ServiceOptions& options, Store& store, Host& host, Peers& peers)
      : options_(options), store_(store), host_(host), peers_(peers) {}

  /// For all that the replica now has, in the background.
  void request(const Replica& replica);
  /// The same for one that rejoins. If its stream `needs_vote`, it may use the disk's last room, since only a
  /// consumer can free any.
  void request_for_vote(const Replica& replica, const std::vector<NodeId>& former_holders, bool needs_vote);
  /// For those from this one on, at once.
  void request_for_reader(const Replica& replica, Index from);
  /// The nodes that answered without the bytes of the replica's first thin entry, when all were last asked.
  std::vector<NodeId> lackers(const Replica& replica) const;

  void tick();
  void on_copy(NodeId from, Replica& replica, const Copy& copy);

 private:
  /// For one thin entry.
  struct Search {
    Index index = 0;
    std::vector<NodeId> asked;    ///< In this round of the peers.
    std::vector<NodeId> lacking;  ///< Of those.
    std::vector<NodeId> lacked;   ///< In the round before.
    uint32_t rounds = 0;
    Time due;  ///< Of the next question.
  };
  struct Wanted {
    Index from = UINT64_MAX;
    Index until = 0;
    bool has_reader = false;
    bool takes_last_room = false;
    std::vector<NodeId> former_holders;
    std::optional<NodeId> source;  ///< The last that gave any bytes.
    Search search;
  };
  struct Refill {
    Time due;
    StreamId stream = 0;
    Index until = 0;
  };

  Wanted& want(StreamId stream, Index from, Index until);
  /// A peer that falls silent may have had a copy of anything so far.
  void watch_peers();
  void ask_more();
  /// False if the stream wants nothing more.
  bool ask(StreamId stream, Wanted& wanted);

  const ServiceOptions& options_;
  Store& store_;
  Host& host_;
  Peers& peers_;
  std::map<StreamId, Wanted> wanted_;
  std::set<StreamId> awaited_;  ///< Those that are owed an answer. Invariant: each is in `wanted_`.
  StreamId last_asked_ = 0;
  std::vector<NodeId> silent_;
  std::deque<Refill> refills_;
};

}  // namespace seamgrid::roundlog
