#include "control/control_service.h"

#include "base/log.h"
#include "base/printable.h"
#include "control/credentials.h"
#include "control/own_place.h"

namespace seamgrid {
namespace {

constexpr size_t kLongestRequest = size_t{32} << 20;
/// As much as etcd holds.
constexpr size_t kLongestCatalog = size_t{2} << 30;

void hide_others(const Caller& caller, Catalog& catalog) {
  std::erase_if(catalog.users, [&](const auto& user) { return !caller.may_touch(user.first); });
  std::erase_if(catalog.streams, [&](const auto& stream) { return !caller.may_touch(stream.second.user); });
  std::erase_if(catalog.jobs, [&](const auto& job) { return !caller.may_touch(job.second.owner); });
  if (caller.role != Caller::Role::kUser) return;
  catalog.deleted_rounds = catalog.deleted_streams = 0;
}

bool changes_administrator(const CatalogChange& change) {
  if (const auto* added = std::get_if<AddUser>(&change)) return added->name == kAdministratorName;
  const auto* revoked = std::get_if<RevokeUser>(&change);
  return revoked != nullptr && revoked->name == kAdministratorName;
}

ControlRequest request_in(const HttpRequest& http) {
  auto request = unpack<ControlRequest>(bytes_of(http.body));
  if (request.known_nodes != 0) return request;
  log_refusal("an older program", kCallerIsTooOld);  // Not all of them print it.
  throw Error("{}", kCallerIsTooOld);
}

}  // namespace

ControlService::ControlService(const ClusterFile& cluster, NodeId self, Backend backend)
    : cluster_(cluster),
      self_(self),
      backend_(std::move(backend)),
      server_({listen_host(cluster.node(self)), cluster.node(self).control_port},
              {.tls = node_tls(cluster, self),
               .knows = std::bind_front(&ControlService::knows, this),
               .longest_body = std::bind_front(&ControlService::longest_request, this)},
              [this](const HttpRequest& request) -> HttpReply {
                try {
                  return {200, std::string(text_of(answer(request))), kControlContentType};
                } catch (const Error& error) {
                  return {dynamic_cast<const Unavailable*>(&error) ? kHttpUnavailable : kHttpRefused,
                          error.what()};
                }
              }) {}

bool ControlService::knows(const std::string& peer_name) const try {
  if (!backend_.is_awaited_node || !backend_.is_awaited_node(peer_name)) backend_.identify(peer_name);
  return true;
} catch (const Error&) {
  return false;
}

size_t ControlService::longest_request(const std::string& peer_name) const try {
  // Those who may run a recovery send the whole catalog.
  return backend_.identify(peer_name).role == Caller::Role::kUser ? kLongestRequest : kLongestCatalog;
} catch (const Error&) {
  return kLongestRequest;
}

Bytes ControlService::answer(const HttpRequest& http) const {
  constexpr std::string_view kFolder = "/control/";
  const std::string path = http.head.path();
  if (http.head.method() != "POST" || !path.starts_with(kFolder))
    throw Unavailable("this is a node's control port, and that is no request for it");
  if (const std::string version = path.substr(kFolder.size()); version != std::to_string(kControlVersion)) {
    throw Error("the request has control version {:.9}, but this node speaks version {}", printable(version),
                kControlVersion);
  }
  // A web page can't send this type to another site, so a browser on the same machine can't be made to.
  if (http.head.header("content-type") != kControlContentType) {
    throw Error("a control request must have the type {}", kControlContentType);
  }
  const std::string& name = http.peer_name;
  if (backend_.is_awaited_node && backend_.is_awaited_node(name)) {
    const ControlRequest request = request_in(http);
    if (request.cluster == cluster_.name && std::holds_alternative<EtcdReportRequest>(request.body))
      return pack(backend_.etcd_report());
  }
  const bool has_read_catalog = backend_.has_read_catalog();
  const Caller caller = backend_.identify(name);
  const ControlRequest request = request_in(http);
  if (request.cluster != cluster_.name) throw Unavailable("it belongs to cluster \"{}\"", cluster_.name);

  if (const auto* wanted = std::get_if<EtcdReportRequest>(&request.body)) {
    const bool looks = wanted->look_for && caller.role == Caller::Role::kNode;
    return pack(looks ? backend_.look_for(*wanted->look_for) : backend_.etcd_report());
  }
  backend_.catalog->read([&](const IndexedCatalog& catalog) {
    check_is_callers_cluster(*catalog, cluster_, *backend_.directory,
                             {request.cluster_id, request.known_nodes});
    if (std::holds_alternative<CatalogChange>(request.body) ||
        std::holds_alternative<JobRequest>(request.body))
      check_is_files_cluster(*catalog, cluster_, *backend_.directory);
  });
  if (const auto* wanted = std::get_if<CatalogChange>(&request.body)) return pack(change(caller, *wanted));
  if (const auto* wanted = std::get_if<JobRequest>(&request.body)) {
    if (!has_read_catalog && caller.role != Caller::Role::kNode)
      throw Unavailable("it has yet to read the catalog");
    return backend_.jobs(caller, *wanted);
  }
  if (const auto* wanted = std::get_if<AskWrites>(&request.body)) {
    if (caller.role != Caller::Role::kNode) throw Error("only a node may follow the catalog");
    return pack(backend_.writes(*wanted));
  }
  if (const auto* order = std::get_if<FoundCluster>(&request.body)) {
    if (caller.role == Caller::Role::kUser) throw Error("only the administrator may found a cluster");
    backend_.found(*order);
    return pack(true);
  }
  if (!std::holds_alternative<AskStatus>(request.body)) {
    if (caller.role == Caller::Role::kUser) throw Error("only the administrator may recover the cluster");
    const auto* const order = std::get_if<RebuildCatalog>(&request.body);
    if (order != nullptr && order->program < kProgramVersion) {
      constexpr std::string_view kReason =
          "this `recover` is older than the node; use release " SEAMGRID_VERSION;
      log_refusal("seamgrid recover", kReason);  // Earlier releases don't print it.
      throw Error("{}", kReason);
    }
    if (order != nullptr) return pack(backend_.rebuild(*order));
    backend_.accept_losses(std::get<AcceptLosses>(request.body));
    return pack(true);
  }
  NodeStatus status = backend_.status();
  status.caller = caller;
  status.node = self_;
  hide_others(caller, status.catalog);
  std::erase_if(status.report.streams,
                [&](const StreamReport& stream) { return !status.catalog.streams.contains(stream.id); });
  std::erase_if(status.report.unlisted_streams,
                [&](const StreamRecord& stream) { return !caller.may_touch(stream.user); });
  std::erase_if(status.report.given_up_streams,
                [&](const StreamRecord& stream) { return !caller.may_touch(stream.user); });
  std::erase_if(status.report.unlisted_jobs,
                [&](const JobRecord& job) { return !caller.may_touch(job.owner); });
  std::erase_if(status.report.lacked_results,
                [&](RunTag tag) { return job_with_run(status.catalog.jobs, tag) == nullptr; });
  std::erase_if(status.paces,
                [&](const auto& run) { return job_with_run(status.catalog.jobs, run.first) == nullptr; });
  if (std::get<AskStatus>(request.body).only_own_streams)
    std::erase_if(status.catalog.streams, [&](const auto& stream) { return !stream.second.is_on(self_); });
  return pack(status);
}

Catalog ControlService::change(const Caller& caller, CatalogChange change) const {
  // Or whoever had stolen the administrator's certificate could shut its owner out.
  if (caller.role != Caller::Role::kNode && changes_administrator(change)) {
    throw Error(
        "\"{}\" is the administrator's name; `seamgrid credentials --renew_admin` replaces that certificate",
        kAdministratorName);
  }
  auto* const deletion = std::get_if<DeleteStreams>(&change);
  auto* const of_job = std::get_if<JobChange>(&change);
  if (of_job != nullptr) std::tie(of_job->caller, of_job->time_ms) = std::pair(caller, unix_milliseconds());
  if (auto* const limit = std::get_if<LimitUser>(&change)) limit->time_ms = unix_milliseconds();
  if (caller.role == Caller::Role::kUser && deletion == nullptr && of_job == nullptr &&
      !std::holds_alternative<NoChange>(change)) {
    throw Error("only the administrator may change users or machines");
  }
  if (deletion != nullptr) {
    const Catalog visible = this->change(caller, NoChange{});
    std::erase_if(deletion->acknowledged,
                  [&](const auto& stream) { return !visible.streams.contains(stream.first); });
    for (const auto& [id, rounds] : deletion->acknowledged) {
      if (caller.role == Caller::Role::kUser) break;
      const StreamRecord& stream = visible.streams.at(id);
      if (stream.job_run != 0 && caller.role == Caller::Role::kNode) continue;  // The job has ended.
      log_info("the administrator deletes stream {} of {}, with {} rounds", printable(stream.name),
               printable(stream.user), rounds);
    }
  }
  // In an outage each of these holds a thread for seconds, and the nodes need some to end the outage.
  const bool only_reads = std::holds_alternative<NoChange>(change);
  if (only_reads && !readers_.try_acquire()) throw Unavailable("too many callers wait for the catalog");
  const std::shared_ptr<void> turn(nullptr, [&](void*) { only_reads ? readers_.release() : void(); });
  Catalog catalog = backend_.change(caller, change);
  hide_others(caller, catalog);
  return catalog;
}

}  // namespace seamgrid
