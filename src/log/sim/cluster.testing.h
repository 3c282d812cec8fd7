#pragma once

#include "log/proposer.h"
#include "log/service.h"
#include "log/sim/checker.testing.h"
#include "log/sim/disk.testing.h"

namespace seamgrid::roundlog::sim {

/// Planted in a node's surroundings, each has the effect of a mistake in the node.
enum class Bug : uint8_t {
  kNone,
  kAcknowledgeBeforeSync,
  kSkipFence,     ///< A replica answers a Prepare without remembering it.
  kTrustOldDisk,  ///< A replica votes after a restart, whatever its peers would have said.
  // With thin entries.
  kThinTail,        ///< A replica takes an uncommitted entry without its bytes, and counts.
  kVotesWhileThin,  ///< A replica with an empty disk votes once it has copied its peers' marks.
  kMovesWhileThin,  ///< A replica neither fetches its bytes for a move, nor says that it lacks them.
};

class Cluster;

/// A machine: the real service, on a simulated disk.
class Node final : public Host {
 public:
  Node(Cluster& cluster, NodeId id);

  void start();
  void crash();
  bool is_up() const { return service != nullptr; }
  /// Up, with its vote on every stream safely on its disk.
  bool is_whole() const;
  /// Runs `action` now, or after a pause, or never if this run has ended by then.
  void run(const std::function<void()>& action);
  void read_catalog();
  /// Checks every committed batch again, from the first that isn't discarded.
  void reread() { readers_.clear(); }
  bool has_read_all(StreamId stream) const;

  void receive(Endpoint client, Request request);
  void receive(NodeId peer, PeerMessage message);

  Time now() const override;
  void send_to_client(ClientId client, const Reply& reply) override;
  void send_to_peer(NodeId node, const PeerMessage& message) override;
  std::optional<Refused> admit(StreamId stream, const RoundBatch& batch) override;
  std::optional<Refused> lack_of_room(StreamId stream) override;
  bool take_on_trust(StreamId stream, uint64_t bytes) override;
  bool has_model(StreamId /*stream*/) const override { return !lacks_models; }
  bool has_named_model(StreamId /*stream*/, const std::string& id) const override {
    return named_models.contains(id);
  }
  bool takes_thin_entries(StreamId /*stream*/) const override { return takes_thin; }
  uint64_t journal_room() const override { return disk_room; }
  Time last_delivery(ClientId /*client*/) const override { return other_traffic(); }
  bool turns_clients_away() const override { return is_shut; }
  void on_change(StreamId stream) override;
  void on_moved(StreamId stream, const Placement& placement) override;
  void on_disk_failure(const std::string& reason) override;

  Platter platter;
  std::unique_ptr<SimulatedDisk> disk;
  std::unique_ptr<Service> service;
  Time paused_until;
  Time refusing_until;
  std::optional<int64_t> room;    ///< It takes batches while this many bytes are above 0.
  uint64_t bytes_received = 0;    ///< Of batches, from clients.
  uint64_t link_bytes_per_s = 0;  ///< To each peer, in order. 0 for no limit.
  uint64_t bytes_to_peers = 0;    ///< Counted only under that limit.
  bool lacks_models = false;
  bool takes_thin = true;
  std::set<std::string> named_models;
  bool is_shut = false;       ///< To clients, whom the test must cut off too.
  bool reads = true;          ///< Now and then, every stream that it has.
  ClusterInfo saved_cluster;  ///< By the copy of the catalog that lies beside its journal.
  bool reaches_catalog = true;
  bool is_new = true;  ///< As the catalog has it.
  uint64_t disk_room = UINT64_MAX;
  /// When the client was last heard on any stream, if a test says so.
  std::function<Time()> other_traffic = [] { return Time(); };
  /// Whether it notes its stamp beside the journal, where a test that replaces `platter` leaves it be.
  bool notes_stamp = false;
  bool hears_resumptions = true;  ///< False as in an earlier release.
  bool disk_is_copy = false;      ///< Set it while the node is down.
  bool crashes_reboot = true;     ///< Otherwise only the process ends, and the machine keeps its witness.
  bool disk_is_full = false;      ///< From its next start.

 private:
  struct Reader {
    ReadPoint point;
    Position reached;
  };

  void tick();
  /// `action`, for this run only.
  std::function<void()> in_this_run(std::function<void()> action);
  void read(StreamId stream);
  /// For `Bug::kVotesWhileThin`: the replica takes its peers for empty, and so votes without their bytes. But
  /// it gets no request until it has all their entries.
  void hide_log(RecoveryResponse& response);
  bool lacks_hidden_log(StreamId stream) const;

  Cluster& cluster_;
  World& world_;
  const NodeId id_;
  uint64_t run_ = 0;
  uint64_t noted_stamp_ = 0;
  std::optional<Milestone> witnessed_;
  bool has_catalog_ = false;
  std::optional<uint64_t> first_revision_;  ///< That this run read.
  std::map<StreamId, Reader> readers_;
  std::map<NodeId, Time> links_free_at_;
  std::map<std::pair<Endpoint, StreamId>, Epoch> unrecorded_prepares_;
  std::map<StreamId, Index> hidden_ends_;
};

struct ClusterOptions {
  uint32_t nodes = 3;
  /// Small, so that short runs roll segments, miss the cache and copy in pieces.
  ServiceOptions service{.seal_after = 3s,
                         .cache_bytes = 16 << 10,
                         .segment_bytes = 64 << 10,
                         .unsynced_bytes = 32 << 10,
                         .copy_bytes = 4 << 10,
                         .scrub_bytes_per_s = 32 << 10,
                         .scrub_rest = 2s};
  Duration longest_catalog_delay = 5ms;
  Bug bug = Bug::kNone;
};

/// Nodes, and the catalog that they learn of late.
class Cluster {
 public:
  Cluster(uint64_t seed, const ClusterOptions& cluster_options);

  StreamId create_stream(std::vector<NodeId> replicas);
  void move_stream(StreamId stream, std::vector<NodeId> to);
  void finish_move(StreamId stream, uint64_t version);
  void delete_stream(StreamId stream);

  /// For a new client, whose replies go to `on_reply` until it is erased from `clients`.
  Endpoint add_client(std::function<void(NodeId, const Reply&)> on_reply);
  ProposerOptions proposer_options(Endpoint client, StreamId stream);

  World world;
  const ClusterOptions options;
  std::deque<Node> nodes;
  ClusterInfo info;
  uint64_t revision = 1;
  std::map<StreamId, Placement> catalog;
  std::map<StreamId, Checker> checkers;
  std::map<Endpoint, std::function<void(NodeId, const Reply&)>> clients;
  std::function<void()> after_move = [] {};
  uint64_t peer_messages = 0;  ///< Heartbeats aside.

 private:
  void announce();

  Endpoint next_client_ = kFirstClient;
};

}  // namespace seamgrid::roundlog::sim
