#include "control/control_plane.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <asio/io_context.hpp>
#include <asio/post.hpp>

#include "control/catalog_plans.h"
#include "control/catalog_store.h"
#include "control/control_service.h"
#include "control/data_directory.h"
#include "control/etcd/keeper.h"
#include "control/free_ports.h"
#include "control/monitor/page_server.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;
using Outcome = CatalogResult::Outcome;
using Snapshot = CatalogStore::Snapshot;

std::vector<StreamId> changed_streams(const Catalog& before, const Catalog& after) {
  std::vector<StreamId> changed;
  for (const auto& [id, stream] : before.streams) {
    if (!after.streams.contains(id)) changed.push_back(id);
  }
  for (const auto& [id, stream] : after.streams) {
    const StreamRecord* old = before.stream(id);
    if (old == nullptr || old->placement != stream.placement) changed.push_back(id);
  }
  return changed;
}

/// A killed node lets go of its directory some time before it and its etcd close their sockets.
DataDirectory take_over(const Path& data_dir, const ClusterFile& cluster, NodeId self) {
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
  State(asio::io_context& io, ClusterFile cluster_file, NodeId self, const Path& data_dir, Handlers handlers)
      : io_(io),
        cluster_(std::move(cluster_file)),
        handlers_(std::move(handlers)),
        directory_(take_over(data_dir, cluster_, self)),
        catalog_(directory_.saved_catalog()),
        latest_(std::make_shared<const Catalog>(catalog_)),
        saved_revision_(catalog_.revision),
        saver_([this] { return save(); }),
        keeper_(cluster_, self, directory_.path(), [this] { return latest_.get(); }),
        store_(cluster_, node_identity(cluster_, self), latest_.get(),
               {.on_change = [this](const Snapshot& catalog) { publish(catalog); },
                .endpoint = [this] { return keeper_.view().endpoint; },
                .on_silence = [this] { keeper_.look_again(); },
                .on_damage = [this](NodeId node) { keeper_.distrust(node); }}),
        service_(cluster_, self,
                 {.identify = [this](const std::string& name) { return identify(name); },
                  .standing = [this] { return keeper_.view().standing; },
                  .status = [this] { return status(); },
                  .change = [this](const CatalogChange& wanted) { return change(wanted); }}),
        page_(cluster_, self, [this] { return status(); }) {}

  const Catalog& catalog() const { return catalog_; }
  double etcd_cpu_seconds() const { return keeper_.cpu_seconds(); }

  Caller identify(const std::string& peer_name) const {
    if (cluster_.credentials.empty()) return {Caller::Role::kNode, "default"};
    return identify_caller(*latest_.get(), peer_name);
  }

  CatalogStore::Plan plan(const CatalogChange& change) const {
    return [this, change](CatalogEdit& edit) { plan_change(change, {cluster_, keeper_.silent()}, edit); };
  }
  CatalogStore::Plan plan(const StreamRecord& wanted, uint64_t as_of) const {
    return [this, wanted, as_of](CatalogEdit& edit) {
      plan_creation(wanted, as_of, {cluster_, keeper_.silent()}, edit);
    };
  }

  /// The result holds the stream that `subject` names, if there is one afterwards.
  void submit(CatalogStore::Plan plan, const std::optional<StreamRecord>& subject, Done done) {
    store_.submit(std::move(plan),
                  [this, subject, done = std::move(done)](CatalogResult result, const Snapshot& catalog) {
                    if (subject && result.outcome == Outcome::kDone) {
                      if (const StreamRecord* stream = catalog->stream(subject->user, subject->name))
                        result.stream = *stream;
                    }
                    on_io([done, result = std::move(result)] { done(result); });
                  });
  }

 private:
  /// Runs `work` on `io`'s thread, unless the control plane is destroyed first.
  void on_io(std::function<void()> work) {
    asio::post(io_, [alive = std::weak_ptr(alive_), work = std::move(work)] {
      if (!alive.expired()) work();
    });
  }

  void publish(const Snapshot& next) {
    std::vector<StreamId> changed = changed_streams(*latest_.get(), *next);
    latest_.set(next);
    on_io([this, copy = *next, changed = std::move(changed)]() mutable {
      catalog_ = std::move(copy);
      if (handlers_.on_change) handlers_.on_change(changed);
    });
  }

  Duration save() {
    const Snapshot catalog = latest_.get();
    try {
      if (catalog->revision != saved_revision_) directory_.save(*catalog);
      saved_revision_ = catalog->revision;
      return 200ms;
    } catch (const Error& error) {
      spdlog::warn("{}", error.what());
      return 10s;
    }
  }

  NodeStatus status() {
    const EtcdKeeper::View view = keeper_.view();
    auto [report, catalog] =
        await<std::pair<NodeReport, Catalog>>(2s, "it is too busy to report", [this](const auto& deliver) {
          on_io([this, deliver] { deliver({handlers_.report(), catalog_}); });
        });
    return {.version = SEAMGRID_VERSION,
            .pid = getpid(),
            .data_dir = directory_.real_data_dir(),
            .etcd = view.standing,
            .settled = view.settled && store_.following() && catalog.revision != 0,
            .report = std::move(report),
            .catalog = std::move(catalog),
            .seats = view.seats};
  }

  Catalog change(const CatalogChange& wanted) {
    using Reply = std::pair<CatalogResult, Snapshot>;
    const auto [result, catalog] =
        await<Reply>(8s, "the change is still under way", [&](const auto& deliver) {
          store_.submit(plan(wanted), [deliver](CatalogResult end, const Snapshot& after) {
            deliver({std::move(end), after});
          });
        });
    if (result.outcome == Outcome::kUnavailable) throw Unavailable("{}", result.reason);
    if (result.outcome == Outcome::kRefused) throw Error("{}", result.reason);
    return *catalog;
  }

  asio::io_context& io_;
  const ClusterFile cluster_;
  const Handlers handlers_;
  const std::shared_ptr<int> alive_ = std::make_shared<int>();
  const DataDirectory directory_;
  Catalog catalog_;           ///< For `io`'s thread.
  Guarded<Snapshot> latest_;  ///< For the others. Never behind `catalog_`.
  uint64_t saved_revision_;   ///< For the saver's thread.
  // Each of these has threads, which use only what is above it.
  BackgroundLoop saver_;
  EtcdKeeper keeper_;
  CatalogStore store_;
  ControlService service_;
  PageServer page_;
};

ControlPlane::ControlPlane(asio::io_context& io, const ClusterFile& cluster, NodeId self,
                           const Path& data_dir, Handlers handlers)
    : state_(std::make_unique<State>(io, cluster, self, data_dir, std::move(handlers))) {}

ControlPlane::~ControlPlane() = default;

const Catalog& ControlPlane::catalog() const { return state_->catalog(); }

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

Caller ControlPlane::identify(const std::string& peer_name) const { return state_->identify(peer_name); }

double ControlPlane::etcd_cpu_seconds() const { return state_->etcd_cpu_seconds(); }

}  // namespace seamgrid
