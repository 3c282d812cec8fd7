#pragma once

#include <set>

#include "control/control_client.h"

namespace seamgrid {

enum class NodeState : uint8_t {
  kServing,
  kCatchingUp,  ///< It runs, but doesn't yet hold all that it should.
  kNoQuorum,    ///< It runs, but can't reach a majority.
  kFailing,     ///< It runs, but reports trouble. Lack of room counts only if it has streams.
  kDraining,    ///< It is healthy, and takes no streams.
  kUnreachable,
};

std::string_view state_name(NodeState state);
/// "NAME of USER", or its id if it has no name.
std::string describe_stream(const StreamRecord& stream);

/// A stream, from the reports of all its replicas.
struct StreamStatus {
  StreamRecord record;
  StreamReport report;
  std::vector<StreamStatus> substreams;  ///< Of a user's striped stream, whose report is that of the whole.
};

/// What the nodes said at one moment.
struct ClusterStatus {
  /// The newest that any node gave. If none answered, it has only the cluster file's members.
  Catalog catalog;
  std::map<NodeId, Answer<NodeStatus>> nodes;  ///< One for each member.
  /// Those that haven't heard of a stream that has moved to them, or lack entries. Invariant: a healthy node
  /// has on its disk all that was acknowledged before the status was asked for.
  std::set<NodeId> behind;
  std::set<NodeId> unsure;  ///< See `OwedEntries::unsure`.

  /// Throws `Error` unless some node answered.
  void check_any_answers() const;
  /// A node whose disk is down to its reserve takes no new rounds, but can do its part in a move or a
  /// recovery.
  void overlook_reserves();
  NodeState state(NodeId id) const;
  /// Both sides of a fork may have used one term's number. Raft then takes their logs for the same, and each
  /// node is content with its own etcd.
  bool follows_a_fork(NodeId id) const;
  /// The node holds a stream, or a move of one, that the catalog lacks, as when it was away during a
  /// recovery.
  bool has_forgotten_stream_of(NodeId id) const;
  /// The same, for a run of a job.
  bool has_forgotten_job_of(NodeId id) const;
  /// Either of those, or it has yet to take the catalog, and its own copy or its journal shows such a stream.
  bool is_needed_for_recovery(NodeId id) const;
  /// What is wrong with it, or what it waits for. It may be empty.
  std::string problem(NodeId id) const;
  /// It answers, has no trouble, and is a full replica of every stream that it should hold.
  bool healthy(NodeId id) const;
  /// Why the cluster or some stream would lose its majority without this node. Empty if it can safely stop.
  /// One that `is_leaving` runs until etcd has removed it, so the majority is that of the voters who remain.
  std::string why_needed(NodeId id, bool is_leaving = false) const;
  /// A removed machine has no member of etcd any more, and another votes in its place if one can. The
  /// catalog lacked it at that revision. What a node saw before then may be from before the machine joined.
  bool has_left_etcd(NodeId id, uint64_t removed_by) const;
  /// Some voter has yet to restart after a revocation, and enough are up for that.
  bool voters_are_restarting() const;
  std::vector<StreamStatus> streams() const;
  /// Of all streams, the deleted included.
  uint64_t acknowledged() const;
};

enum class CatalogCopies : uint8_t {
  kAll,
  kNewest,  ///< Each node's own may have only its own streams, so that a large cluster sends little.
};

/// Whether the node has heard `other` since it started, on the port for rounds, which checks ids.
bool has_heard(const ClusterFile& cluster, NodeId id, const NodeStatus& node, NodeId other);

/// An answer from another node than the one that was asked becomes a failure.
void refuse_other_nodes_answers(std::map<NodeId, Answer<NodeStatus>>& answers);

/// Asks every member at once, those that the cluster file doesn't know of included.
ClusterStatus gather_status(const ClusterFile& cluster, const ControlClient& client, Duration timeout,
                            CatalogCopies copies = CatalogCopies::kAll);

/// Whether `gather_status` would find that this node lacks entries. It asks only its neighbours, and those
/// that share its streams.
bool lacks_entries(const ClusterFile& cluster, NodeId id, const NodeStatus& node, const ControlClient& client,
                   Duration timeout);

}  // namespace seamgrid
