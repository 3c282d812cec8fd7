#include "control/monitor/page_server.h"

#include "base/log.h"
#include "control/monitor/metrics.h"
#include "control/monitor/status_page.h"
#include "control/status_json.h"
#include "control/text_table.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

constexpr const char* kReplyHeaders =
    "Content-Security-Policy: default-src 'none'; style-src 'unsafe-inline'\r\n"
    "X-Content-Type-Options: nosniff\r\nCache-Control: no-store\r\n";

nlohmann::ordered_json without_names(nlohmann::ordered_json status, const std::string& own_job) {
  for (auto& user : status["users"]) user["name"] = "(hidden)";
  for (auto& stream : status["streams"]) stream["user"] = stream["name"] = "(hidden)";
  for (auto& job : status["jobs"]) {
    if (job["id"] == own_job) continue;
    job["id"] = job["user"] = job["name"] = "(hidden)";
    job["reason"] = job["x_name"] = job["shots"] = job["errors"] = nullptr;
    job["points"].clear();
  }
  for (auto& node : status["nodes"]) node["data_dir"] = nullptr;
  return status;
}

}  // namespace

PageServer::PageServer(ClusterFile cluster, NodeId self, const LocalAccess& access,
                       std::function<NodeStatus()> own_status, std::function<nlohmann::ordered_json()> jobs)
    : cluster_(std::move(cluster)),
      self_(self),
      access_(access),
      client_(cluster_, node_identity(cluster_, self)),
      own_status_(std::move(own_status)),
      jobs_(std::move(jobs)) {
  try {
    server_.emplace(
        Address{cluster_.page_host, cluster_.node(self).page_port},
        HttpServer::Options{.most_connections = 32, .strangers_grace = {}, .reply_headers = kReplyHeaders},
        std::bind_front(&PageServer::answer, this));
  } catch (const Error& error) {
    log_error("{}; the node runs without its status page and metrics", error.what());
  }
}

HttpReply PageServer::answer(const HttpRequest& request) {
  if (request.head.method() != "GET" && request.head.method() != "HEAD")
    return {.status = 404, .body = "This page can only be read.\n"};
  if (is_loopback(cluster_.page_host) && !request.head.names_loopback())
    return {.status = 403, .body = "Ask for this page as localhost, or set page_host in the cluster file.\n"};
  const bool with_names = access_.admits(request.peer_name);
  const std::string path = request.head.path();
  if (path == "/") return {200, status_page(recent_status(with_names)), "text/html; charset=utf-8"};
  if (constexpr std::string_view kOfJob = "/job-"; path.starts_with(kOfJob))
    return {200, status_page(recent_status(with_names, path.substr(kOfJob.size()))),
            "text/html; charset=utf-8"};
  if (path == "/status.json")
    return {200, json_text(recent_status(with_names)), "application/json; charset=utf-8"};
  if (path != "/metrics") return {.status = 404};
  NodeStatus status = own_status_();
  const bool is_behind = lacks_entries(cluster_, self_, status, client_, 2s);
  return {200, metrics_text(status, is_behind, with_names), "text/plain; version=0.0.4; charset=utf-8"};
}

nlohmann::ordered_json PageServer::recent_status(bool with_names, const std::string& key) {
  const std::lock_guard lock(mutex_);
  if (Clock::now() >= stale_at_) {
    const ClusterStatus found = gather_status(cluster_, client_, 1s, CatalogCopies::kNewest);
    status_ = status_json(cluster_, found);
    const nlohmann::ordered_json counts = jobs_();
    for (auto& job : status_["jobs"]) {
      job.update({{"shots", nullptr},
                  {"errors", nullptr},
                  {"x_name", ""},
                  {"points", nlohmann::ordered_json::array()}});
      if (const std::string id = job["id"]; counts.contains(id)) job.update(counts.at(id));
    }
    jobs_by_key_.clear();
    for (const auto& [id, job] : found.catalog.jobs) jobs_by_key_[page_key(job)] = id;
    stale_at_ = Clock::now() + 1s;
  }
  return with_names ? status_
                    : without_names(status_, jobs_by_key_.contains(key) ? jobs_by_key_.at(key) : "");
}

}  // namespace seamgrid
