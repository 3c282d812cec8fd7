#pragma once

#include <mutex>
#include <nlohmann/json.hpp>

#include "control/control_client.h"
#include "control/http_server.h"
#include "control/local_access.h"

namespace seamgrid {

/// Serves the whole cluster's status at / and /status.json, and this node's metrics at /metrics. Nothing here
/// changes anything.
class PageServer {
 public:
  /// The two functions are called on the server's threads.
  PageServer(ClusterFile cluster, NodeId self, const LocalAccess& access,
             std::function<NodeStatus()> own_status, std::function<nlohmann::ordered_json()> jobs);

 private:
  HttpReply answer(const HttpRequest& request);
  /// However many people look, the nodes are asked at most once a second. See `page_key`.
  nlohmann::ordered_json recent_status(bool with_names, const std::string& key = {});

  const ClusterFile cluster_;
  const NodeId self_;
  const LocalAccess access_;
  const ControlClient client_;
  const std::function<NodeStatus()> own_status_;
  const std::function<nlohmann::ordered_json()> jobs_;
  std::mutex mutex_;
  nlohmann::ordered_json status_;  ///< Guarded by `mutex_`, as are the next two.
  std::map<std::string, std::string> jobs_by_key_;
  Time stale_at_;
  std::optional<HttpServer> server_;  ///< Unset if its port is taken, which is no reason to lose a replica.
};

}  // namespace seamgrid
