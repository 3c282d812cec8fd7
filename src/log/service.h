#pragma once

#include <map>
#include <memory>
#include <set>
#include <span>

#include "base/clock.h"
#include "log/disk.h"
#include "log/given_up.h"
#include "log/messages.h"
#include "runtime/failure_detector.h"

namespace seamgrid::roundlog {

/// The host's name for a client's connection.
using ClientId = uint64_t;

/// For some streams, the nodes that are no longer their replicas, and still have a copy.
using FormerHolders = std::map<StreamId, std::vector<NodeId>>;

/// What the log needs from its node. Only `on_change` may call back into the service.
class Host {
 public:
  virtual ~Host() = default;

  virtual Time now() const = 0;
  // Both may drop the message: if there is no connection, or its queue is full (allow it 32 MB).
  virtual void send_to_client(ClientId client, const Reply& reply) = 0;
  virtual void send_to_peer(NodeId node, const PeerMessage& message) = 0;

  /// Asked for each new batch that has rounds, except those that a quorum has or may have taken already. So a
  /// reader must still check what it reads against the model.
  virtual std::optional<Refused> admit(StreamId stream, const RoundBatch& batch) = 0;
  /// Why `admit` would refuse any batch just now. Asked after each append, and on each tick while it would.
  /// Otherwise the writer is told to go on, so its next batch should be admitted.
  virtual std::optional<Refused> lack_of_room(StreamId stream) = 0;
  /// Asked for those others, by their cost, since a replica has only the sender's word for them. If the
  /// answer is no, it takes them only as another replica's copies.
  virtual bool take_on_trust(StreamId stream, uint64_t bytes) = 0;
  /// Whether the node has saved what it takes to decode the stream. If not, it vouches for no entry.
  virtual bool has_model(StreamId stream) const = 0;
  /// The same for a model that a batch names (rounds/named_model.h). Without it, the replica takes the batch
  /// only as another's copy. The node must keep, or else fetch, each of `StreamView::named_models`.
  virtual bool has_named_model(StreamId /*stream*/, const std::string& /*id*/) const { return true; }
  /// Whether the stream's writers may send thin entries, for whose bytes a replica has only their word. Its
  /// batches must name no models.
  virtual bool takes_thin_entries(StreamId /*stream*/) const { return false; }
  /// What the catalog says of a stream that is being placed. The journal saves it before the first vote, so
  /// it names the stream even if no copy of the catalog does.
  virtual Blob label_of(StreamId /*stream*/) const { return {}; }
  /// The size at which the journal stops copying other replicas' rounds, since the disk has no more room.
  virtual uint64_t journal_room() const { return UINT64_MAX; }
  /// May put the task off until all that has arrived is handled, so that one frame saves it all. It must not
  /// outlive the service.
  virtual void defer(const std::function<void()>& task) { task(); }
  /// When anything but a sign of life last came from that client.
  virtual Time last_delivery(ClientId /*client*/) const { return {}; }
  /// While it does, it can't tell whether a writer has gone.
  virtual bool turns_clients_away() const { return false; }
  /// Whether the stream is temporary, and this node has long heard nothing from its clients.
  virtual bool is_unused(StreamId /*stream*/) const { return false; }
  /// The stream's `view` has changed, or a `read` that came back empty may now succeed.
  virtual void on_change(StreamId stream) = 0;
  /// The stream is safe on `moving_to`. If its placement still has this version, the catalog should now make
  /// those nodes its replicas. Repeated every few seconds until it does.
  virtual void on_moved(StreamId stream, const Placement& placement) = 0;
  /// A write or a sync failed. The service will acknowledge nothing more; the process should exit.
  virtual void on_disk_failure(const std::string& reason) = 0;
};

struct ServiceOptions {
  NodeId self = 0;
  uint64_t run = 0;  ///< Random, and so different for each run of a node.
  /// A shot whose writer has been silent for this long is sealed. A live writer speaks every second.
  Duration seal_after = std::chrono::seconds(60);
  size_t cache_bytes = size_t{256} << 20;   ///< Of recent entries, which are read without the disk.
  size_t segment_bytes = size_t{60} << 20;  ///< So with its last frame, a segment fits a file of the reserve.
  size_t unsynced_bytes = size_t{64} << 20;  ///< With more than this waiting for the disk, it refuses.
  size_t copy_bytes = size_t{1} << 20;       ///< Of committed entries in one message, or one read.
  /// The calendar's time. It only helps to tell which of two runs from copies of one disk came later.
  std::chrono::system_clock::time_point started_at;
  /// The last `Service::stamp_to_note` that an earlier run saved outside the journal, or 0.
  uint64_t noted_stamp = 0;
  bool resumes_with_all = false;  ///< See `ClusterFile`.
  // Stored entries are read back at this rate, with this rest after each pass.
  size_t scrub_bytes_per_s = size_t{2} << 20;
  Duration scrub_rest = std::chrono::seconds(30);
};

/// What the catalog says of the whole cluster.
struct ClusterInfo {
  ClusterId identity = 0;
  /// The catalog beside the journal was of version 0.1.0, whose journals have no identity.
  bool owns_unnamed_journal = false;
  /// Those with which this node exchanges heartbeats, beside the replicas of its streams.
  std::vector<NodeId> members;
  /// Placements up to this version come from before a recovery, and may be unknown to any journal.
  uint64_t recovered_until = 0;
  std::vector<NodeId> machines;  ///< All of the cluster's, in order. Empty if they aren't known.
  bool operator==(const ClusterInfo&) const = default;
};

/// What a node knows of its data directory's age.
struct DiskAge {
  /// A peer saw it write more than it holds. This lasts, through restarts, until `forget_old_disk`.
  bool known_old = false;
  /// The peers that have told this run what they remember. One that doesn't know its cluster never does.
  std::vector<NodeId> compared_with;
  /// Its files are copies, or its machine saw it get further. This lasts, through restarts, until
  /// `confirm_disk`.
  bool is_suspect = false;
};

/// Whether the stream is moving to that node, and wasn't on it before.
inline bool is_newcomer(const Placement& placement, NodeId node) {
  return contains(placement.moving_to, node) && !contains(placement.replicas, node);
}

/// A stream as this node has it. Other replicas may be further on.
struct StreamView {
  Position committed;  ///< Rounds before this are on a quorum, and can be read here.
  Position end;        ///< Uncommitted rounds included.
  bool closed = false;
  Progress released;        ///< Of the latest cursor known to be on a quorum.
  Round first_round = 0;    ///< Earlier ones are discarded.
  uint64_t held_bytes = 0;  ///< `Entry::cost` of all that isn't discarded.
  /// It isn't a full, voting replica just now. What it has committed is right all the same.
  bool catching_up = false;
  std::set<std::string> named_models;  ///< The ids of those that its batches name.
};

/// How many entries a replica has.
struct EntryCounts {
  Index taken = 0;
  Index committed = 0;
  Index saved = 0;  ///< Committed and synced, thin ones included. 0 without the model.
};

/// A reader's place in a stream. The first batch is the one that holds `from`, or starts there.
struct ReadPoint {
  StreamId stream = 0;
  Round from = 0;
  /// Uncommitted batches are read too. The reader must then ask `is_replaced` after each change.
  bool reads_ahead = false;
  // The service's own.
  std::optional<Mark> next;
  std::optional<Mark> unconfirmed;  ///< After the last batch that was read, until that is committed.
};

struct CatchingUp {
  uint32_t streams = 0;
  /// Those of them that lack nothing known, but can't know, since they hear no quorum.
  uint32_t without_quorum = 0;
};

struct ServiceStatus {
  /// Those of which it lacks the vote, rounds or model, or doesn't hear a quorum. A stream that was just
  /// opened gets a few seconds for its rounds and model.
  uint32_t streams_catching_up = 0;
  uint64_t journal_bytes = 0;
  uint64_t held_bytes = 0;
  uint64_t rounds_saved = 0;  ///< Since it started.
  uint64_t bytes_saved = 0;   ///< Of those rounds.
  std::string trouble;        ///< Empty, or why the disk can't do its part.
  /// Those that wait for `accept_losses`, since too few replicas are whole. They may have lost rounds.
  std::vector<StreamId> streams_in_doubt;
  /// Those that have moved to other nodes, which have yet to show that they hold this node's rounds, and
  /// can still take them.
  std::vector<StreamId> left_out;
  GivenUp given_up;
  /// The nodes without whose answers a replica can't win its vote, each with one such stream.
  std::map<NodeId, StreamId> awaited;
};

/// One node's replicas of many streams, in one journal. Single-threaded; only the constructor blocks.
/// Messages may hold anything, but the host decides who may send them.
class Service {
 public:
  /// Replays the journal. Damage is survived, but a format or a disk that it can't read throws `Error`.
  Service(const ServiceOptions& options, Disk& disk, Host& host);
  ~Service();

  /// Call it at the start and after each change, before `place`. The identity may change only from 0. The
  /// service is silent until its journal is known to be that cluster's. Another's is set aside once the
  /// catalog is current.
  void set_cluster(const ClusterInfo& cluster);
  /// Tells it the catalog's record of a stream: each at the start, then each change. It ignores an old one.
  /// If it is in neither list, it discards its copy once the replicas hold its rounds. A newcomer passes the
  /// record on to the other replicas.
  void place(StreamId stream, const Placement& placement);
  /// Discards a deleted stream.
  void remove(StreamId stream);
  /// The same, but any rounds are set aside and listed in `ServiceStatus::given_up`.
  void give_up(StreamId stream);
  /// Gives one of its `streams` an id that none of them has.
  void renumber(StreamId from, StreamId to);
  /// Whether its copy, which must exist, has rounds that no other replica has confirmed since the last
  /// recovery.
  bool is_unchecked(StreamId stream) const;
  /// A catalog that was just read says that this node has never served. Without that, an empty journal counts
  /// as a lost one. Once `on_saved` is called, the catalog must stop saying so, before `catalog_is_current`.
  void begin_as_new(std::function<void()> on_saved);
  /// Call it once, after placing the streams of a catalog that was read from the cluster since this process
  /// started. `revision` is that of any such catalog. Until then it serves only the streams in its journal.
  void catalog_is_current(uint64_t revision);
  /// Those of which it has a copy.
  std::vector<StreamId> streams() const;
  /// That of its copy, which must exist. It is empty if the first release saved it last.
  Blob label(StreamId stream) const;
  /// That of its copy, if it has one.
  std::optional<uint64_t> placement_version(StreamId stream) const;
  /// That of its copy, which must exist.
  const Placement& placement(StreamId stream) const;
  /// Whether a recovery gave the catalog an older placement than that of its copy, which must exist. It then
  /// takes no later one, since that would come from the wrong replicas, until the next recovery.
  bool catalog_missed_move(StreamId stream) const;
  /// Whether the journal on the disk says whose it is.
  bool has_saved_identity() const;

  /// Requests for these streams are about to come. Their cache misses overlap if they are taken together.
  void prefetch(std::span<const StreamId> streams) const;
  void receive_from_client(ClientId client, const Request& request);
  void receive_from_peer(NodeId node, const PeerMessage& message);
  /// Part of a long message has come from it. Its heartbeats wait behind that.
  void on_peer_sending(NodeId node);
  /// From a node that the catalog doesn't name. A machine that came after a copy of this disk was made may be
  /// the only one to know that it is old.
  void receive_from_stranger(NodeId node, const Hello& hello);
  /// Call it every 10 ms or so.
  void tick();

  /// For a stream that `Host::is_unused`, about once a second. True if a quorum has said the same since the
  /// last call, and no replica otherwise.
  bool check_abandoned(StreamId stream);

  std::optional<StreamView> view(StreamId stream) const;
  /// The last of its committed batches, even if that is discarded.
  std::optional<Extent> last_committed(StreamId stream) const;
  /// All 0 if the stream isn't here.
  EntryCounts entry_counts(StreamId stream) const;
  /// Its own copy, which a quorum may have passed, or may not hold yet. Empty if the stream isn't here.
  SavedCursor cursor(StreamId stream) const;
  /// The next batch. If there is none in memory, `on_change` says when to try again. Throws `Error`
  /// if the stream isn't here, the rounds are discarded, or the disk can't give them just now.
  std::optional<RoundBatch> read(ReadPoint& point);
  /// Of the committed batches that have been read. Nothing if there are none, or the stream has gone.
  std::optional<Mark> committed_mark(const ReadPoint& point) const;
  /// Whether the stream is here, and goes on from this mark.
  bool reaches(StreamId stream, const Mark& mark) const;
  /// Whether some batch that was read ahead may no longer be in the log.
  bool is_replaced(ReadPoint& point) const;
  ServiceStatus status() const { return status(streams()); }
  /// Of the streams that it has a copy of, only these count as catching up.
  ServiceStatus status(std::span<const StreamId> counted) const;
  /// Their part of `ServiceStatus::streams_catching_up`.
  CatchingUp count_catching_up(std::span<const StreamId> streams) const;
  uint64_t journal_bytes() const;

  /// Of the nodes with which it exchanges heartbeats. Don't keep the reference.
  const FailureDetector& detector() const;
  /// It keeps no stream up to date just now, since its disk has long been busy with one write.
  bool is_stalled() const;
  /// At least so long has the write under way taken, or one that has just ended.
  Duration write_time() const;

  DiskAge disk_age() const;
  void forget_old_disk();
  void confirm_disk();
  /// The catalog's copy beside the journal is saved up to this revision. One that goes back is an old disk's.
  void note_saved_catalog(uint64_t revision);
  /// Save it outside the journal whenever it changes, so that a journal that goes back alone is noticed even
  /// without peers. 0 until this run has one.
  uint64_t stamp_to_note() const;
  /// An operator has been told of these among `ServiceStatus::given_up`, and of how many more there are.
  void forget_given_up(const std::set<std::pair<StreamId, Token>>& named);
  /// An operator's order, for every node: each stream that is now in doubt goes on from the best log and
  /// cursor that any of its replicas or former holders has, as soon as all of them answer.
  void accept_losses(const FormerHolders& former_holders = {});

 private:
  class State;
  /// Sets another cluster's journal aside. Only a current catalog can tell.
  void settle_in();

  std::unique_ptr<State> state_;
};

}  // namespace seamgrid::roundlog
