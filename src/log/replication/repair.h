#pragma once

#include "log/replication/extend.h"
#include "log/replication/fetch_pace.h"
#include "log/replication/peers.h"

namespace seamgrid::roundlog {

/// Copies entries between replicas in the background, a few streams and a bounded piece at a time.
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
  struct Fetching {
    NodeId source = 0;
    Time asked;
  };

  void fetch_more();

  const ServiceOptions& options_;
  Store& store_;
  Host& host_;
  Peers& peers_;
  /// Each stream here is in either `queue_` or `fetching_`.
  std::map<StreamId, std::optional<NodeId>> wanted_;
  std::deque<StreamId> queue_;
  std::map<StreamId, Fetching> fetching_;
  std::set<std::pair<StreamId, NodeId>> loading_for_;  ///< Fetches that wait for the disk.
  FetchPace pace_{options_.copy_bytes};
  Time lacks_room_until_;
  size_t turn_ = 0;  ///< Spreads fetches over the peers.
};

/// Whether the other replica has entries that this one should copy.
bool is_behind(const Replica& replica, const Summary& other);
/// Whether the replica would drop all its entries, and go on from where the copy starts.
bool is_past_log(const Replica& replica, const Copy& copy);

}  // namespace seamgrid::roundlog
