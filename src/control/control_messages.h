#pragma once

// What is said on a node's control port. Variants and structs may only grow at their ends.

#include <optional>
#include <variant>

#include "control/etcd/report.h"
#include "control/node_report.h"

namespace seamgrid {

constexpr uint32_t kControlVersion = 1;

struct EtcdReportRequest {
  SG_FIELDS()
};
struct AskStatus {
  SG_FIELDS()
};

/// Gives a user a new certificate, which ends the last one's validity.
struct AddUser {
  std::string name;
  std::string key_id;
  SG_FIELDS(name, key_id)
};
struct LimitUser {
  std::string name;
  std::optional<uint64_t> undecoded_bytes;
  std::optional<uint64_t> unread_bytes;
  std::optional<uint32_t> streams;
  std::optional<uint64_t> model_bytes;
  std::optional<uint32_t> weight;
  std::optional<double> cores;
  SG_FIELDS(name, undecoded_bytes, unread_bytes, streams, model_bytes, weight, cores)
};
struct RevokeUser {
  std::string name;
  SG_FIELDS(name)
};
struct DeleteStreams {
  std::map<StreamId, uint64_t> acknowledged;  ///< The streams, each with its count of rounds.
  SG_FIELDS(acknowledged)
};
/// Makes a machine a member that holds no streams yet.
struct RegisterNode {
  Member member;
  SG_FIELDS(member)
};
/// Lets a member hold streams: those of the node that it replaces, or else all if every node holds all.
struct AdmitNode {
  NodeId id = 0;
  std::optional<NodeId> replaces;
  SG_FIELDS(id, replaces)
};
struct DrainNode {
  NodeId id = 0;
  SG_FIELDS(id)
};
struct RemoveNode {
  NodeId id = 0;
  SG_FIELDS(id)
};
/// Changes nothing, and so reads the present catalog.
struct NoChange {
  SG_FIELDS()
};

/// Each can be repeated without harm. It is answered with the catalog that results.
using CatalogChange = std::variant<NoChange, AddUser, LimitUser, RevokeUser, DeleteStreams, RegisterNode,
                                   AdmitNode, DrainNode, RemoveNode>;

/// Stops the node's etcd for good, since a recovery will found another at this `Lineage::base`. The node that
/// is given the catalog founds it.
struct RebuildCatalog {
  uint64_t base = 0;
  std::optional<Catalog> catalog;
  SG_FIELDS(base, catalog)
};
/// Lets the node's streams that wait for copies that are lost go on from the best that remain.
struct AcceptLosses {
  SG_FIELDS()
};

struct ControlRequest {
  std::string cluster;  ///< The cluster's name.
  std::variant<EtcdReportRequest, AskStatus, CatalogChange, RebuildCatalog, AcceptLosses> body;
  SG_FIELDS(cluster, body)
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
  SG_FIELDS(version, pid, data_dir, etcd, settled, report, catalog, etcd_members, caller, free_disk_bytes,
            certificate_expiry)
};

}  // namespace seamgrid
