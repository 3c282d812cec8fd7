#pragma once

#include <set>

#include "catalog/copy.h"
#include "control/catalog_result.h"
#include "control/control_messages.h"
#include "control/data_directory.h"
#include "control/etcd/etcd.h"
#include "control/job_service.h"
#include "runtime/loop.h"
#include "runtime/threads.h"

namespace seamgrid {

/// What a control plane offers on its node's control port. Any thread may call these, and none blocks.
struct ControlBackend {
  /// Throws `Error` for a caller who isn't admitted.
  std::function<Caller(const std::string& peer_name)> identify;
  /// See `ControlPlane::is_awaited_node`.
  std::function<bool(const std::string& peer_name)> is_awaited_node;
  /// From etcd, since the node started. Until then `identify` goes by a copy that may be of any age.
  std::function<bool()> has_read_catalog;
  std::function<EtcdReport()> etcd_report;
  /// It leaves out what only the machine knows: the process, the directory and the certificate.
  std::function<void(std::function<void(NodeStatus)>)> status;
  /// With `kDone`, the callback gets the catalog that results, which is locked meanwhile.
  std::function<void(const Caller&, const CatalogChange&, std::function<void(CatalogResult, const Catalog&)>)>
      change;
  std::function<std::optional<LastChanges>(const RebuildCatalog&)> rebuild;
  std::function<void(const AcceptLosses&)> accept_losses;
  std::function<void(const FoundCluster&)> found;
  // For jobs. See `JobHost`.
  const CatalogCopy* catalog = nullptr;
  std::function<bool()> follows_catalog;
  std::function<std::set<NodeId>()> down;
  std::function<void(const ReplaceReplica&)> replace_replica;
};

/// All that a control plane needs of the world, for one run of its node. `LocalControlMachine` is the real
/// one.
class ControlMachine {
 public:
  /// Whether a caller of this name may reach etcd.
  using Admits = std::function<bool(const std::string& peer_name)>;

  virtual ~ControlMachine() = default;

  virtual Loop& loop() = 0;
  virtual Threads& threads() = 0;
  virtual DataDirectory& directory() = 0;
  /// Without `admits`, anyone may reach it.
  virtual std::unique_ptr<EtcdServer> make_etcd_server(const Admits& admits) = 0;
  virtual std::unique_ptr<Etcd> make_etcd_client() = 0;
  /// Asks them all at once, and leaves out those that don't answer. Blocks.
  virtual std::map<NodeId, EtcdReport> survey(const std::map<NodeId, Member>& nodes) = 0;
  /// That node's report, with the instance that it finds at this node's address. Blocks.
  virtual std::optional<EtcdReport> look_for_self(const Member& through) = 0;
  /// The serial number of the node's certificate, if it has one.
  virtual std::string certificate() const { return {}; }
  /// Opens the control port and the status page, until the result is dropped.
  virtual std::shared_ptr<void> serve(ControlBackend backend) = 0;
  /// Only while it serves.
  virtual JobService& jobs() = 0;
};

}  // namespace seamgrid
