#include "control/monitor/page_server.h"

#include <httplib.h>
#include <spdlog/spdlog.h>

#include "control/monitor/metrics.h"
#include "control/monitor/status_page.h"
#include "control/status_json.h"
#include "control/text_table.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

/// A web site can point its own name at loopback, and so have a browser read the page for it.
bool names_loopback(const httplib::Request& request) {
  std::string host = request.get_header_value("Host");
  if (host.starts_with('[')) return is_loopback(host.substr(1, host.find(']') - 1));
  return is_loopback(host.substr(0, host.find(':')));
}

nlohmann::ordered_json without_names(nlohmann::ordered_json status) {
  for (auto& user : status["users"]) user["name"] = "(hidden)";
  for (auto& stream : status["streams"]) stream["user"] = stream["name"] = "(hidden)";
  for (auto& job : status["jobs"]) {
    job["id"] = job["user"] = job["name"] = "(hidden)";
    job["x_name"] = job["shots"] = job["errors"] = nullptr;
    job["points"].clear();
  }
  for (auto& node : status["nodes"]) node["data_dir"] = nullptr;
  return status;
}

}  // namespace

PageServer::PageServer(ClusterFile cluster, NodeId self, const LocalAccess& access,
                       std::function<NodeStatus()> own_status, std::function<nlohmann::ordered_json()> jobs)
    : cluster_(std::move(cluster)),
      access_(access),
      client_(cluster_, node_identity(cluster_, self)),
      own_status_(std::move(own_status)),
      jobs_(std::move(jobs)) {
  try {
    server_.emplace(Address{cluster_.page_host, cluster_.node(self).page_port}, TlsIdentity{},
                    [this](httplib::Server& server) { add_routes(server); });
  } catch (const Error& error) {
    spdlog::error("{}; the node runs without its status page and metrics", error.what());
  }
}

void PageServer::add_routes(httplib::Server& server) {
  server.set_keep_alive_max_count(1);  // A browser's idle connection would hold a thread.
  server.set_default_headers({{"Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'"},
                              {"X-Content-Type-Options", "nosniff"},
                              {"Cache-Control", "no-store"}});
  const auto serve = [&](const char* path, const char* type,
                         std::function<std::string(bool with_names)> content) {
    server.Get(
        path, [this, type, content = std::move(content)](const auto& request, httplib::Response& response) {
          if (is_loopback(cluster_.page_host) && !names_loopback(request)) {
            response.status = 403;
            response.set_content("Ask for this page as localhost, or set page_host in the cluster file.\n",
                                 "text/plain");
            return;
          }
          try {
            response.set_content(content(access_.admits(peer_name(request), /*upgraded=*/true)), type);
          } catch (const Error& error) {
            response.status = kHttpUnavailable;
            response.set_content(error.what(), "text/plain");
          }
        });
  };
  serve("/", "text/html; charset=utf-8",
        [this](bool with_names) { return status_page(recent_status(with_names)); });
  serve(R"(/status\.json)", "application/json; charset=utf-8",
        [this](bool with_names) { return json_text(recent_status(with_names)); });
  serve("/metrics", "text/plain; version=0.0.4; charset=utf-8", [this](bool with_names) {
    NodeStatus status = own_status_();
    if (!with_names) status.report.streams.clear();
    return metrics_text(status);
  });
}

nlohmann::ordered_json PageServer::recent_status(bool with_names) {
  const std::lock_guard lock(mutex_);
  if (Clock::now() >= stale_at_) {
    status_ = status_json(cluster_, gather_status(cluster_, client_, 1s, CatalogCopies::kNewest));
    status_["jobs"] = jobs_();
    stale_at_ = Clock::now() + 1s;
  }
  return with_names ? status_ : without_names(status_);
}

}  // namespace seamgrid
