#pragma once

// What is said on a node's control port. Variants and structs may only grow at their ends.

#include <optional>
#include <variant>

#include "catalog/changes.h"
#include "control/etcd/report.h"
#include "control/job_messages.h"
#include "control/node_report.h"

namespace seamgrid {

constexpr uint32_t kControlVersion = 1;

struct EtcdReportRequest {
  /// From a node, its own id. The other first asks who answers at that member's address.
  std::optional<NodeId> look_for;
  SG_FIELDS(look_for)
};
struct AskStatus {
  bool only_own_streams = false;  ///< The catalog may leave out the streams that aren't on the node.
  SG_FIELDS(only_own_streams)
};

/// Stops the node's etcd for good, since a recovery will found another at this `Lineage::base`. The node that
/// is given the catalog founds it. The answer is `std::optional<LastChanges>`, which is empty until etcd has
/// stopped.
struct RebuildCatalog {
  uint64_t base = 0;
  std::optional<Catalog> catalog;
  /// The sender's. It rebuilds the catalog, and would drop the fields that it lacks. Releases before 0.4.0
  /// don't say.
  ClusterVersion program = ClusterVersion::k1;
  SG_FIELDS(base, catalog, program)
};
/// What a node has found in the files of its stopped etcd. See `LastReading`.
struct LastChanges {
  /// If the log is ahead of the node's copy: that copy, with the changes that etcd knew to be committed.
  std::optional<Catalog> committed;
  /// The same with the rest of the log, if that changes anything.
  std::optional<Catalog> with_tail;
  RaftPosition log_end;
  bool is_intact = false;  ///< It has a log, and nothing suggests that the disk has gone back.
  bool is_old = false;     ///< The disk is known to have gone back.
  std::string failure;     ///< Why the files can't be read, or "".
  SG_FIELDS(committed, with_tail, log_end, is_intact, is_old, failure)
};
/// Lets the node's streams that wait for copies that are lost go on from the best that remain.
struct AcceptLosses {
  /// The nodes that report each stream among their `left_out_streams`. Their copies count too.
  std::map<StreamId, std::vector<NodeId>> former_holders;
  /// The ids and tokens of the `given_up_streams` that the operator has now been told of.
  std::vector<std::pair<StreamId, uint64_t>> named;
  SG_FIELDS(former_holders, named)
};

/// From a node, for what a member of etcd wrote after one revision and up to another. The answer is
/// `std::vector<EtcdEntry>`. Earlier releases refuse it. See `WriteRelay`.
struct AskWrites {
  uint64_t etcd_member = 0;
  uint64_t after = 0;
  uint64_t through = 0;
  SG_FIELDS(etcd_member, after, through)
};

/// Lets an empty node take part in founding a cluster. Only for one that reports `EtcdReport::awaits_order`.
struct FoundCluster {
  uint64_t instance = 0;  ///< Its `EtcdReport::instance`, so that the order holds for no later run.
  SG_FIELDS(instance)
};

struct ControlRequest {
  std::string cluster;  ///< The cluster's name.
  std::variant<EtcdReportRequest, AskStatus, CatalogChange, RebuildCatalog, AcceptLosses, JobRequest,
               AskWrites, FoundCluster>
      body;
  uint32_t known_nodes =
      0;  ///< How many the caller's cluster file has. It is 0 from a program that is too old.
  uint64_t cluster_id = 0;  ///< That of the caller's cluster file, or 0.
  SG_FIELDS(cluster, body, known_nodes, cluster_id)
};

/// The answer to `AskStatus`. A user sees only their own streams in it.
struct NodeStatus {
  std::string version;
  int pid = 0;
  std::string data_dir;
  EtcdReport etcd;
  /// It follows the catalog, and is a voter in etcd or rightly isn't.
  bool settled = false;
  NodeReport report;
  Catalog catalog;
  uint32_t etcd_members = 0;  ///< How many etcd has, as far as this node knows.
  Caller caller;              ///< Whom the node took the asker for.
  uint64_t free_disk_bytes = 0;
  /// In Unix seconds: of its own certificate, or an authority's if that is sooner. 0 without credentials.
  int64_t certificate_expiry = 0;
  /// The nodes with which it should be in touch, and isn't.
  std::vector<NodeId> unreached;
  /// Which node this is.
  std::optional<NodeId> node;
  /// The ids in the cluster file with which it was started.
  std::vector<NodeId> listed;
  /// `etcd_members` and `etcd.voters` may be seconds old, but were read after the catalog had this revision.
  /// Earlier releases don't say.
  std::optional<uint64_t> etcd_members_as_of;
  std::map<RunTag, RunPace> paces;  ///< While it hears a lead.
  /// What the node would write to its disk in a day, at the rate of the last minute.
  std::optional<uint64_t> disk_bytes_a_day;
  SG_FIELDS(version, pid, data_dir, etcd, settled, report, catalog, etcd_members, caller, free_disk_bytes,
            certificate_expiry, unreached, node, listed, etcd_members_as_of, paces, disk_bytes_a_day)
};

}  // namespace seamgrid
