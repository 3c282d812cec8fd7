#include "control/local_control_machine.h"

#include <unistd.h>

#include "control/certificate_facts.h"
#include "control/control_service.h"
#include "control/disk_room.h"
#include "control/etcd/gateway.h"
#include "control/etcd/process.h"
#include "control/free_ports.h"
#include "control/monitor/page_server.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

/// A killed node lets go of its directory some time before it and its etcd close their sockets.
DataDirectory take_over(const Path& data_dir, const ClusterFile& cluster, NodeId self) {
  if (const TlsIdentity tls = node_identity(cluster, self);
      tls.enabled() && !read_certificate(tls.certificate_and_key).is_for(cluster.node(self).host)) {
    throw Error("node {}'s certificate isn't for {}; `seamgrid credentials` makes a new one", self,
                cluster.node(self).host);
  }
  DataDirectory directory(data_dir, cluster, self);
  wait_for_ports(cluster, self);
  return directory;
}

/// Runs `start`, and waits for it to pass a value to the function that it is given.
template <class T, class Start>
T await(Duration timeout, const char* failure, Start start) {
  const auto promise = std::make_shared<std::promise<T>>();
  std::future<T> future = promise->get_future();
  start([promise](T value) { promise->set_value(std::move(value)); });
  if (future.wait_for(timeout) != std::future_status::ready) throw Unavailable("{}", failure);
  return future.get();
}

Catalog change(const ControlBackend& backend, const Caller& caller, const CatalogChange& wanted) {
  using Reply = std::pair<CatalogResult, Catalog>;
  const bool is_brief =
      std::holds_alternative<NoChange>(wanted) && std::get<NoChange>(wanted).without_streams;
  auto [result, catalog] = await<Reply>(8s, "the change is still under way", [&](const auto& deliver) {
    backend.change(caller, wanted, [deliver, is_brief](CatalogResult end, const Catalog& after) {
      deliver({std::move(end), is_brief ? without_streams(after) : Catalog(after)});
    });
  });
  if (result.outcome == CatalogResult::Outcome::kUnavailable) throw Unavailable("{}", result.reason);
  if (result.outcome == CatalogResult::Outcome::kRefused) throw Error("{}", result.reason);
  return std::move(catalog);
}

struct Servers {
  Servers(const ClusterFile& cluster, NodeId self, const LocalAccess& access,
          std::unique_ptr<JobService> job_host, const ControlService::Backend& backend)
      : jobs(std::move(job_host)),
        service(cluster, self, backend),
        page(cluster, self, access, backend.status, [this] { return jobs->jobs_json(); }) {}

  std::unique_ptr<JobService> jobs;
  ControlService service;
  PageServer page;
};

}  // namespace

LocalControlMachine::LocalControlMachine(Loop& loop, ClusterFile cluster, NodeId self, const Path& data_dir,
                                         const LocalAccess& access, MakeJobs make_jobs)
    : loop_(loop),
      cluster_(std::move(cluster)),
      self_(self),
      control_dir_(data_dir / "control"),
      access_(access),
      tls_(node_identity(cluster_, self)),
      directory_(take_over(data_dir, cluster_, self)),
      peers_(cluster_, tls_),
      make_jobs_(std::move(make_jobs)) {}

std::unique_ptr<EtcdServer> LocalControlMachine::make_etcd_server(const Admits& admits) {
  return std::make_unique<EtcdProcess>(cluster_.node(self_), tls_, control_dir_, admits);
}

std::unique_ptr<Etcd> LocalControlMachine::make_etcd_client() {
  return std::make_unique<EtcdGateway>(tls_, &relay_);
}

std::map<NodeId, EtcdReport> LocalControlMachine::survey(const std::map<NodeId, Member>& nodes) {
  return surveyor_.survey(nodes);
}

std::string LocalControlMachine::certificate() const {
  return tls_.enabled() ? read_certificate(tls_.certificate_and_key).serial() : "";
}

std::optional<EtcdReport> LocalControlMachine::look_for_self(const Member& through) try {
  return peers_.ask<EtcdReport>(through, EtcdReportRequest{self_}, 2s);
} catch (const Error&) {
  return std::nullopt;
}

std::shared_ptr<void> LocalControlMachine::serve(ControlBackend backend) {
  std::unique_ptr<JobService> jobs = make_jobs_(backend);
  JobService* const host = jobs_ = jobs.get();
  const std::string serial = certificate();
  return std::make_shared<Servers>(cluster_, self_, access_, std::move(jobs),
                                   ControlService::Backend{
                                       .identify = backend.identify,
                                       .is_awaited_node = backend.is_awaited_node,
                                       .has_read_catalog = backend.has_read_catalog,
                                       .etcd_report =
                                           [backend, serial] {
                                             EtcdReport report = backend.etcd_report();
                                             report.certificate = serial;
                                             return report;
                                           },
                                       .look_for =
                                           [this, backend](NodeId id) {
                                             EtcdReport report = backend.etcd_report();
                                             if (const auto member = report.members.find(id);
                                                 member != report.members.end())
                                               report.found_instance = this->survey({*member})[id].instance;
                                             return report;
                                           },
                                       .status =
                                           [this, backend, host, serial] {
                                             NodeStatus found = status(backend);
                                             host->add_to(found);
                                             found.etcd.certificate = serial;
                                             return found;
                                           },
                                       .change = std::bind_front(change, backend),
                                       .rebuild = backend.rebuild,
                                       .accept_losses = backend.accept_losses,
                                       .found = backend.found,
                                       .jobs = std::bind_front(&JobService::answer, host),
                                       .writes = std::bind_front(&WriteRelay::answer, &relay_),
                                       .catalog = backend.catalog,
                                       .directory = &directory_,
                                   });
}

NodeStatus LocalControlMachine::status(const ControlBackend& backend) const {
  auto status = await<NodeStatus>(2s, "it is too busy to report", backend.status);
  if (certificate_expiry_ != 0 && std::time(nullptr) >= certificate_expiry_) {
    status.report.trouble = "its certificate has expired; `seamgrid credentials` makes a new one";
  }
  status.pid = getpid();
  status.data_dir = directory_.real_data_dir();
  status.free_disk_bytes = free_bytes_of_node(control_dir_.parent_path()).value_or(0);
  status.certificate_expiry = certificate_expiry_;
  status.disk_bytes_a_day = writes_.bytes_a_day();
  return status;
}

}  // namespace seamgrid
