#pragma once

#include "log/storage/store.h"

namespace seamgrid::roundlog {

/// The nodes that share streams with this one: who is heard, and how far each one's disk had got. A node
/// can't recognise an old copy of its own disk, but its peers can.
class Peers {
 public:
  struct Handlers {
    std::function<void(NodeId)> on_return;  ///< It is heard again, after a silence or a restart.
    std::function<void()> on_old_disk;      ///< A peer saw this node write more than its disk now holds.
  };

  Peers(const ServiceOptions& options, Store& store, Host& host, Handlers handlers);

  void meet(const Placement& placement);
  /// A stream has gone or moved.
  void part() { may_have_parted_ = true; }
  void tick();
  /// For every message from a peer.
  void heard(NodeId node);
  void on_hello(NodeId node, const Hello& hello);
  /// Compares this node's disk with what a peer remembers of it.
  void check_disk(const Stamp& remembered);
  Stamp witnessed(NodeId node) const;

  /// Heard within the last few heartbeats, or this node itself.
  bool is_lively(NodeId node) const;
  /// Not heard for long, through which this node was listening.
  bool is_absent(NodeId node) const;

 private:
  struct Peer {
    Time known_since;
    std::optional<Time> last_heard;
    uint64_t run = 0;
    bool has_checked = false;  ///< It has told this run what it remembers.
    bool shares_streams = false;
  };

  Peer& peer(NodeId node);
  void forget_strangers();
  void greet(NodeId node, const Peer& peer);

  const ServiceOptions& options_;
  Store& store_;
  Host& host_;
  Handlers handlers_;
  std::map<NodeId, Peer> peers_;
  const uint64_t count_at_start_;
  uint64_t synced_count_;      ///< What it tells others. The disk will show at least this at the next start.
  uint64_t offset_frame_ = 0;  ///< Holds the latest change to the stamp offset.
  bool disk_was_old_ = false;
  bool stamps_changed_ = false;  ///< Since the journal last got them.
  Time listening_since_;
  Time last_beat_;
  bool may_have_parted_ = true;
};

}  // namespace seamgrid::roundlog
