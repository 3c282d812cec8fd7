#include "control/control_plane.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <asio/io_context.hpp>
#include <asio/post.hpp>

#include "catalog/history.h"
#include "catalog/plans.h"
#include "control/catalog_follower.h"
#include "control/catalog_log.h"
#include "control/certificate_facts.h"
#include "control/control_service.h"
#include "control/data_directory.h"
#include "control/etcd/gateway.h"
#include "control/etcd/process.h"
#include "control/etcd/supervisor.h"
#include "control/free_ports.h"
#include "control/monitor/page_server.h"
#include "net/peer_name.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;
using Outcome = CatalogResult::Outcome;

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

}  // namespace

class ControlPlane::State {
 public:
  State(asio::io_context& io, ClusterFile cluster_file, NodeId self, const Path& data_dir,
        const LocalAccess& access, Handlers handlers)
      : io_(io),
        cluster_(std::move(cluster_file)),
        tls_(node_identity(cluster_, self)),
        access_(access),
        handlers_(std::move(handlers)),
        directory_(take_over(data_dir, cluster_, self)),
        catalog_(directory_.load_catalog()),
        copy_(*catalog_, {.on_update = std::bind_front(&State::on_update, this),
                          .on_replace = std::bind_front(&State::on_replace, this)}),
        peers_(cluster_, tls_),
        etcd_(cluster_.node(self), tls_, directory_.path(), etcds_callers()),
        supervisors_gateway_(tls_),
        followers_gateway_(tls_),
        supervisor_(cluster_, self, directory_.strangers(), supervisors_gateway_, etcd_, copy_,
                    supervisors_host()),
        follower_(cluster_, self, followers_gateway_, copy_, followers_host()),
        saver_([this] { return save(); }),
        supervisor_loop_([this] { return supervisor_.step(); }),
        follower_loop_([this] { return follower_.step(); }),
        service_(cluster_, self, services_backend()),
        page_(cluster_, self, access_, [this] { return status(); }) {}

  ~State() { save(); }

  const IndexedCatalog& catalog() const { return catalog_; }
  double etcd_cpu_seconds() const { return etcd_.cpu_seconds(); }

  void observe(const DiskAge& disk, const std::set<NodeId>& down) {
    log_peers(down_.exchange(down), down);
    if (disk_.exchange(disk) != disk) supervisor_loop_.wake();
  }

  Caller identify(const Catalog& catalog, const std::string& peer_name) const {
    try {
      if (tls_.enabled()) return identify_caller(catalog, peer_name);
      if (access_.admits(peer_name, catalog.upgraded()))
        return {Caller::Role::kNode, std::string(kDefaultUser)};
      throw Error("this cluster belongs to {}; start your own, or have it started with --shared",
                  unix_user_name(access_.owner));
    } catch (const Error& error) {
      if (!peer_name.empty()) log_refusal(peer_name, error.what());
      throw;
    }
  }

  CatalogFollower::Plan plan(const CatalogChange& change) const {
    return [this, change](CatalogEdit& edit) { plan_change(change, {cluster_, down_.get()}, edit); };
  }
  CatalogFollower::Plan plan(const StreamRecord& wanted, uint64_t as_of) const {
    return [this, wanted, as_of](CatalogEdit& edit) {
      plan_creation(wanted, as_of, {cluster_, down_.get()}, edit);
    };
  }

  /// The result holds the stream that `subject` names, if there is one afterwards.
  void submit(CatalogFollower::Plan plan, const std::optional<StreamRecord>& subject, Done done) {
    follower_.submit(std::move(plan), [this, subject, done = std::move(done)](CatalogResult result,
                                                                              const IndexedCatalog* catalog) {
      if (subject && result.outcome == Outcome::kDone) {
        if (const StreamRecord* stream = catalog->stream(subject->user, subject->name))
          result.stream = *stream;
      }
      on_io([done, result = std::move(result)] { done(result); });
    });
    follower_loop_.wake();
  }

 private:
  /// Nothing if etcd needs no guard.
  EtcdPortGuard::Admits etcds_callers() const {
    if (tls_.enabled() || access_.shared) return nullptr;
    return [this](const std::string& peer_name) {
      return access_.admits(peer_name,
                            copy_.read([](const IndexedCatalog& catalog) { return catalog->upgraded(); }));
    };
  }

  EtcdSupervisor::Host supervisors_host() {
    return {.now = Clock::now,
            .survey = std::bind_front(&State::survey, this),
            .disk_age = [this] { return disk_.get(); },
            .on_disk_current = [this] { on_io(handlers_.on_disk_current); },
            .adopt = std::bind_front(&State::adopt, this),
            .on_foreign =
                [this] {
                  directory_.mark_foreign();
                  on_io(handlers_.on_restart_needed);
                },
            .on_upgraded =
                [this](const std::set<NodeId>& nodes) {
                  follower_.submit([nodes](CatalogEdit& edit) { plan_upgrade(nodes, edit); },
                                   [](auto&&...) {});
                }};
  }

  CatalogFollower::Host followers_host() {
    return {.now = Clock::now,
            .endpoint = [this] { return supervisor_.endpoint(); },
            .on_silence = [this] { supervisor_loop_.wake(); },
            .on_damage =
                [this](NodeId node) {
                  supervisor_.suspect(node);
                  supervisor_loop_.wake();
                }};
  }

  ControlService::Backend services_backend() {
    return {.identify =
                [this](const std::string& name) {
                  return copy_.read([&](const IndexedCatalog& catalog) { return identify(*catalog, name); });
                },
            .etcd_report = [this] { return supervisor_.view().report; },
            .status = [this] { return status(); },
            .change = [this](const CatalogChange& wanted) { return change(wanted); },
            .rebuild =
                [this](const RebuildCatalog& order) {
                  order.catalog ? supervisor_.restore(*order.catalog) : supervisor_.stand_down(order.base);
                  supervisor_loop_.wake();
                },
            .accept_losses = [this] { on_io(handlers_.on_losses_accepted); }};
  }

  /// Runs `work` on `io`'s thread, unless the control plane is destroyed first, or is about to be.
  void on_io(std::function<void()> work) {
    if (retired_) return;
    asio::post(io_, [alive = std::weak_ptr(alive_), work = std::move(work)] {
      if (!alive.expired() && work) work();
    });
  }

  void announce(const std::vector<StreamId>& changed) const {
    if (handlers_.on_change) handlers_.on_change(changed);
  }

  void on_update(const Catalog& before, const CatalogUpdate& update) {
    if (log_changes(before, update)) saver_.wake();
    unsaved_ = true;
    on_io([this, update] { announce(catalog_.apply(update)); });
  }

  void on_replace(const Catalog& before, const Catalog& after) {
    log_changes(before, after);
    unsaved_ = true;
    saver_.wake();
    on_io([this, copy = after]() mutable { announce(catalog_.replace(std::move(copy))); });
  }

  bool adopt(const Catalog& offered) {
    const Catalog own = copy_.read([](const IndexedCatalog& catalog) { return *catalog; });
    const bool goes_on = ancestry(own, offered) == Ancestry::kRecovered && accounts_for_streams(own, offered);
    spdlog::warn("catalog: taking the cluster's in place of this node's, which is kept in {}",
                 directory_.keep_aside(own).string());
    if (!goes_on) retired_ = true;
    while (!copy_.replace(copy_.revision(), offered)) {
    }
    save();
    if (!goes_on) asio::post(io_, handlers_.on_restart_needed);
    return goes_on;
  }

  std::map<NodeId, EtcdReport> survey(const std::map<NodeId, Member>& nodes) const {
    std::map<NodeId, EtcdReport> reports;
    for (auto& [id, answer] : peers_.ask_all<EtcdReport>(nodes, EtcdReportRequest{}, 1s)) {
      if (answer.reply) reports[id] = std::move(*answer.reply);
    }
    return reports;
  }

  Duration save() {
    constexpr int kRestsPerEffort = 20;  // So that saving takes a fixed share of the time, whatever the size.
    const std::lock_guard lock(save_mutex_);
    if (!unsaved_.exchange(false)) return 200ms;
    const Time start = Clock::now();
    const std::string record =
        copy_.read([&](const IndexedCatalog& catalog) { return directory_.record_of(*catalog); });
    const Duration effort = Clock::now() - start;
    try {
      directory_.save(record);
      return std::clamp<Duration>(kRestsPerEffort * effort, 200ms, 2s);
    } catch (const Error& error) {
      spdlog::warn("{}", error.what());
      unsaved_ = true;
      return 10s;
    }
  }

  NodeStatus status() {
    const EtcdSupervisor::View view = supervisor_.view();
    auto [report, catalog] =
        await<std::pair<NodeReport, Catalog>>(2s, "it is too busy to report", [this](const auto& deliver) {
          on_io([this, deliver] { deliver({handlers_.report(), *catalog_}); });
        });
    if (certificate_expiry_ != 0 && std::time(nullptr) >= certificate_expiry_) {
      report.trouble = "its certificate has expired; `seamgrid credentials` makes a new one";
    }
    std::error_code unknown;
    const std::filesystem::space_info space = std::filesystem::space(directory_.path(), unknown);
    return {.version = SEAMGRID_VERSION,
            .pid = getpid(),
            .data_dir = directory_.real_data_dir(),
            .etcd = view.report,
            .settled = view.settled && follower_.following() && catalog.revision != 0,
            .report = std::move(report),
            .catalog = std::move(catalog),
            .etcd_members = view.etcd_members,
            .free_disk_bytes = unknown ? 0 : space.available,
            .certificate_expiry = certificate_expiry_};
  }

  Catalog change(const CatalogChange& wanted) {
    using Reply = std::pair<CatalogResult, Catalog>;
    auto [result, catalog] = await<Reply>(8s, "the change is still under way", [&](const auto& deliver) {
      follower_.submit(plan(wanted), [deliver](CatalogResult end, const IndexedCatalog* after) {
        deliver({std::move(end), after != nullptr ? **after : Catalog()});
      });
      follower_loop_.wake();
    });
    if (result.outcome == Outcome::kUnavailable) throw Unavailable("{}", result.reason);
    if (result.outcome == Outcome::kRefused) throw Error("{}", result.reason);
    return std::move(catalog);
  }

  asio::io_context& io_;
  const ClusterFile cluster_;
  const TlsIdentity tls_;
  const int64_t certificate_expiry_ = tls_.enabled() ? tls_.expiry() : 0;
  const LocalAccess access_;
  const Handlers handlers_;
  const std::shared_ptr<int> alive_ = std::make_shared<int>();
  DataDirectory directory_;
  IndexedCatalog catalog_;  ///< For `io`'s thread.
  CatalogCopy copy_;        ///< For the others. Never behind `catalog_`.
  Guarded<DiskAge> disk_;
  Guarded<std::set<NodeId>> down_;
  std::atomic<bool> unsaved_ = false;
  std::atomic<bool> retired_ = false;  ///< `copy_` holds a catalog that this run of the node must not see.
  std::mutex save_mutex_;
  const ControlClient peers_;
  EtcdProcess etcd_;
  EtcdGateway supervisors_gateway_;
  EtcdGateway followers_gateway_;
  EtcdSupervisor supervisor_;
  CatalogFollower follower_;
  // Each of these has threads, which use only what is above it.
  BackgroundLoop saver_;
  BackgroundLoop supervisor_loop_;
  BackgroundLoop follower_loop_;
  ControlService service_;
  PageServer page_;
};

ControlPlane::ControlPlane(asio::io_context& io, const ClusterFile& cluster, NodeId self,
                           const Path& data_dir, const LocalAccess& access, Handlers handlers)
    : state_(std::make_unique<State>(io, cluster, self, data_dir, access, std::move(handlers))) {}

ControlPlane::~ControlPlane() = default;

const Catalog& ControlPlane::catalog() const { return *state_->catalog(); }

const StreamRecord* ControlPlane::stream(const std::string& user, const std::string& name) const {
  return state_->catalog().stream(user, name);
}

void ControlPlane::observe(const DiskAge& disk, const std::set<NodeId>& down) { state_->observe(disk, down); }

void ControlPlane::create_stream(const StreamRecord& wanted, Done done, uint64_t as_of) {
  state_->submit(state_->plan(wanted, as_of), wanted, std::move(done));
}

void ControlPlane::find_stream(const std::string& user, const std::string& name, Done done) {
  state_->submit(state_->plan(NoChange{}), StreamRecord{.user = user, .name = name}, std::move(done));
}

void ControlPlane::delete_stream(StreamId id, Done done, uint64_t acknowledged) {
  state_->submit(state_->plan(DeleteStreams{{{id, acknowledged}}}), std::nullopt, std::move(done));
}

void ControlPlane::finish_move(StreamId id, uint64_t placement) {
  state_->submit([=](CatalogEdit& edit) { plan_end_of_move(id, placement, edit); }, std::nullopt,
                 [](const CatalogResult&) {});
}

void ControlPlane::refresh(Done done) {
  state_->submit(state_->plan(NoChange{}), std::nullopt, std::move(done));
}

Caller ControlPlane::identify(const std::string& peer_name) const {
  return state_->identify(catalog(), peer_name);
}

double ControlPlane::etcd_cpu_seconds() const { return state_->etcd_cpu_seconds(); }

}  // namespace seamgrid
