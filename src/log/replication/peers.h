#pragma once

#include "log/storage/store.h"

namespace seamgrid::roundlog {

/// A node's neighbours: who is heard, by which way each is reached, and how far each one's disk had
/// got. A node can't recognise an old copy of its own disk, but its peers can.
class Peers {
 public:
  struct Handlers {
    std::function<void(NodeId)> on_return;  ///< It is heard again, after a silence or a restart.
    /// A peer saw this node write more than its disk now holds, perhaps on another machine during this run.
    std::function<void(bool may_have_twin)> on_old_disk;
  };

  Peers(const ServiceOptions& options, Store& store, Host& host, Handlers handlers);

  /// Its peers are the members, and the replicas of its streams.
  void set_cluster(const ClusterInfo& cluster);
  void meet(const Placement& placement);
  /// A stream has gone or moved.
  void part();
  void tick();

  /// Through a third node, if the link is cut and there is one.
  void send(NodeId node, const PeerMessage& message);
  /// For every message from a peer.
  void heard(NodeId node, bool directly);
  void on_hello(NodeId node, const Hello& hello);
  /// Compares this node's disk with what a peer remembers of it.
  void check_disk(NodeId node, const Stamp& remembered);
  /// Takes note if that peer's disk was found old after this node last saw it.
  void check_peers_disk(NodeId node, uint64_t found_old_at);
  /// Whether the journal, as this run found it, lacked `ServiceOptions::noted_stamp`.
  bool journal_went_back() const { return journal_went_back_; }
  /// The first synced stamp after this run's last record of a stream. 0 until there is one.
  uint64_t stamp_to_note() const { return stamp_to_note_; }
  Stamp witnessed(NodeId node) const;
  DiskAge disk_age() const;
  /// Whether that peer has checked its disk against a heartbeat that this node sent after it had this stamp.
  bool has_compared(NodeId node, uint64_t stamp) const {
    return is_known(node) && peers_.at(node).hello.yours.count > stamp;
  }

  /// Whether some peer has lately answered this very run. Peers send to a node's name, so a machine whose
  /// name has gone to another gets no answers.
  bool is_answered() const;

  NodeId self() const { return options_.self; }
  bool is_known(NodeId node) const { return peers_.contains(node); }
  const FailureDetector& detector() const { return detector_; }
  bool is_lively(NodeId node) const {
    return node == options_.self || detector_.is_lively(node, host_.now());
  }
  bool is_absent(NodeId node) const { return detector_.is_absent(node, host_.now()); }
  /// The peers that aren't lively.
  std::vector<NodeId> silent() const;
  /// How much longer than on idle links a question and its answer take. A silence adds nothing. Every timeout
  /// that sends rounds again must grow with it, or full links stay full.
  Duration queueing(NodeId node) const;
  /// The least within which a lively quorum answers, or none if there is no such quorum.
  Duration queueing(const Placement& placement) const;
  bool takes_forwarded(NodeId node) const { return is_known(node) && peers_.at(node).hello.cluster != 0; }

 private:
  struct Peer {
    bool is_wanted = false;  ///< By this node. If not, it is kept only for as long as it wants this one.
    std::optional<Time> last_heard_directly;
    std::optional<Time> last_reached;  ///< At a heartbeat, in its present run.
    Hello hello;                       ///< Its last.
    bool has_checked = false;          ///< It has told this run what it remembers.
    uint64_t found_old_at = 0;         ///< The latest that this run has looked into.
    uint64_t stamp = 0;  ///< What it is told. The disk will show at least this at the next start.
    /// A stamp that it was sent and has yet to repeat, or 0, and how many of its heartbeats have come since.
    uint64_t unechoed = 0;
    uint32_t beats_without_echo = 0;
    uint32_t beats_before_last_echo = 0;
    Time unechoed_since;
  };

  Peer& meet(NodeId node);
  void review_wanted();
  void forget_strangers();
  void advance_stamp(Time now);
  void greet(NodeId node, const Peer& peer);
  /// Whether the link to it works both ways, and it takes forwarded messages.
  bool reaches(NodeId node) const;
  bool is_recent(const std::optional<Time>& heard) const;
  /// False if there is no need or no way.
  bool send_round(NodeId node, const PeerMessage& message);

  const ServiceOptions& options_;
  Store& store_;
  Host& host_;
  Handlers handlers_;
  std::vector<NodeId> members_;
  std::map<NodeId, Peer> peers_;
  FailureDetector detector_;  ///< Invariant: it watches exactly `peers_`.
  bool disk_was_old_ = false;
  bool journal_went_back_ = false;
  uint64_t stamp_to_note_ = 0;
  uint64_t stamp_frame_ = 0;  ///< Holds the latest stamp.
  Time last_stamp_;
  Time last_beat_;
  std::optional<Time> last_answered_beat_;
  bool may_have_parted_ = true;
};

}  // namespace seamgrid::roundlog
