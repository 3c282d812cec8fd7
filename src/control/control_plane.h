#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>

#include "catalog/cells.h"
#include "catalog/changes.h"
#include "catalog/index.h"
#include "catalog/opening_room.h"
#include "control/catalog_result.h"
#include "control/control_machine.h"
#include "control/local_access.h"
#include "control/node_report.h"

namespace seamgrid {

/// A node's share of the control plane. It runs and heals the node's etcd member, keeps a copy of the catalog
/// on disk, and answers the operator's commands. Use it on the machine's loop, on which it also
/// calls back, never from inside one of its own methods. No method waits for etcd.
class ControlPlane {
 public:
  struct Handlers {
    /// `catalog()` has changed. `streams` were created, deleted or given other replicas.
    std::function<void(const std::vector<StreamId>& streams)> on_change;
    /// It may answer in a later turn.
    std::function<void(std::function<void(NodeReport)>)> report;
    /// The control plane no longer needs to be told that the disk is `known_old`.
    std::function<void()> on_disk_current;
    /// Nor that it `is_suspect`.
    std::function<void()> on_disk_confirmed;
    /// An operator has accepted the loss of what the streams in doubt are waiting for.
    std::function<void(const AcceptLosses&)> on_losses_accepted;
    /// The node's state can't follow the cluster's catalog, as when its directory is another cluster's.
    /// Destroy the node, this included, and make it again.
    std::function<void()> on_restart_needed;
    /// `identify` may now turn more callers away, though `catalog()` is as it was.
    std::function<void()> on_shut_out;
  };
  using Done = std::function<void(const CatalogResult&)>;

  /// `machine` must outlive it. Throws `Error`.
  ControlPlane(ControlMachine& machine, const ClusterFile& cluster, NodeId self, const LocalAccess& access,
               Handlers handlers);
  ~ControlPlane();

  /// The local copy, which may be behind but never goes back. After a restart it is the copy last saved. With
  /// none, `revision` is 0 and the members are the cluster file's. Pointers into it last until `on_change`.
  const Catalog& catalog() const;
  const IndexedCatalog& indexed_catalog() const;
  /// In that copy.
  const StreamRecord* stream(const std::string& user, const std::string& name) const;

  /// Of the copy on the disk, or of an earlier one.
  uint64_t saved_revision() const;

  /// Tells it what the node has heard from its peers. Call it every 100 ms or so. Those that are `down` are
  /// the last choice for a replica, and so is this node while its disk `is_full` or stuck.
  void observe(const DiskAge& disk, const std::set<NodeId>& down, bool is_full = false);
  /// A machine that is no member has sent a heartbeat. It is asked who the members are.
  void note_caller(const Member& caller);
  /// The members of another node's later catalog that `catalog()` lacks, or has elsewhere. Exchange
  /// heartbeats with them too, since a quorum may need them. `on_change` tells of changes.
  const std::map<NodeId, Member>& later_members() const;
  /// As `EtcdReport::lost_quorum`.
  bool has_lost_quorum() const;

  // When `done` is called with `kDone`, `catalog()` already shows the result. A change is refused if the
  // present catalog doesn't admit whom it is `by`.

  /// Creates the stream, choosing its id and replicas, or finds it if it exists with the same model and rule.
  /// If its name may have been deleted after the revision `as_of`, or others have taken the `room`, it isn't
  /// created, and the result has none.
  void create_stream(const StreamRecord& wanted, Done done, uint64_t as_of = kAnyRevision,
                     const std::vector<NearNode>& near = {}, const Caller& by = {},
                     const OpeningRoom& room = {});
  /// Asks the cluster, not the local copy.
  void find_stream(const std::string& user, const std::string& name, Done done);
  /// By id, so that a late retry can't delete a newer stream of the same name.
  /// Its `acknowledged` rounds stay in the total that `status` gives.
  void delete_stream(StreamId id, Done done, uint64_t acknowledged = 0, const Caller& by = {});
  void delete_streams(const DeleteStreams& deletion, Done done, const Caller& by);
  /// Makes `moving_to` the stream's replicas, if its placement is still this one.
  void finish_move(StreamId id, uint64_t placement);
  void replace_replica(const ReplaceReplica& wanted);
  /// Records that the member is about to serve, and so is no longer new.
  void begin_service(NodeId id, Done done);
  /// Brings `catalog()` up to the present.
  void refresh(Done done);

  /// From `Connection::peer_name`. Throws `Error` for a user who is unknown or revoked, so ask again on each
  /// change. Without TLS a caller whom `LocalAccess` admits counts as a node, with the user name "default".
  Caller identify(const std::string& peer_name) const;

  /// Whether the certificate is that of a node which the catalog lacks, and which isn't known to have been
  /// removed. It may know that this disk is old, so it may ask for the etcd's report and send heartbeats.
  bool is_awaited_node(const std::string& peer_name) const;
  /// The journal on the disk has the cluster's identity.
  void on_journal_named();
  /// See `DataDirectory::is_of_first_release`.
  bool owns_unnamed_journal() const;
  const DataDirectory& directory() const;

  /// Of this node's etcd processes, those that have ended included.
  double etcd_cpu_seconds() const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace seamgrid
