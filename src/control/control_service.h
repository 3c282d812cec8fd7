#pragma once

#include <semaphore>

#include "catalog/copy.h"
#include "catalog/keys.h"
#include "control/control_client.h"
#include "control/data_directory.h"
#include "control/http_server.h"

namespace seamgrid {

/// A node's control port: it checks who asks, and lets each see and do only what they may.
class ControlService {
 public:
  /// Called on the service's threads. They may block, and throw `Error` or `Unavailable`.
  struct Backend {
    std::function<Caller(const std::string& peer_name)> identify;
    std::function<bool(const std::string& peer_name)> is_awaited_node;
    std::function<bool()> has_read_catalog;
    std::function<EtcdReport()> etcd_report;
    /// See `EtcdReportRequest::look_for`.
    std::function<EtcdReport(NodeId)> look_for;
    std::function<NodeStatus()> status;
    std::function<Catalog(const Caller&, const CatalogChange&)> change;
    std::function<std::optional<LastChanges>(const RebuildCatalog&)> rebuild;
    std::function<void(const AcceptLosses&)> accept_losses;
    std::function<void(const FoundCluster&)> found;
    std::function<Bytes(const Caller&, const JobRequest&)> jobs;
    std::function<std::vector<EtcdEntry>(const AskWrites&)> writes;
    const CatalogCopy* catalog = nullptr;
    const DataDirectory* directory = nullptr;
  };

  ControlService(const ClusterFile& cluster, NodeId self, Backend backend);

 private:
  bool knows(const std::string& peer_name) const;
  size_t longest_request(const std::string& peer_name) const;
  Bytes answer(const HttpRequest& http) const;
  Catalog change(const Caller& caller, CatalogChange change) const;

  const ClusterFile cluster_;
  const NodeId self_;
  const Backend backend_;
  mutable std::counting_semaphore<> readers_{48};
  HttpServer server_;
};

}  // namespace seamgrid
