#include "sim/machine.testing.h"

#include <algorithm>
#include <ranges>

#include "base/hash.h"
#include "control/locked_directory.h"
#include "sim/cluster.testing.h"

namespace seamgrid::simulator {
namespace {

/// Of requests to etcd and to control ports.
constexpr Duration kRequestTimeout = 1s;

std::shared_ptr<void> on_drop(std::function<void()> action) {
  return {nullptr, [action = std::move(action)](void*) { action(); }};
}

}  // namespace

class Server::Directory final : public Files {
 public:
  Directory(Server& server, Process& process, Folder& folder, const char* name)
      : server_(server), process_(process), folder_(folder), name_(name) {}

  std::vector<std::string> names() const override {
    const auto names = folder_ | std::views::keys;
    return {names.begin(), names.end()};
  }
  bool exists(const std::string& name) const override { return folder_.contains(name); }
  Blob read(const std::string& name) const override {
    if (!exists(name)) throw Error("{} doesn't exist", name);
    return folder_.at(name);
  }
  std::string id_of(const std::string& name) const override { return content_id(read(name).view()); }
  Blob map(const std::string& name) const override { return read(name); }
  void replace(const std::string& name, ByteView bytes) override {
    if (process_.has_ended()) return;  // A killed node runs no destructors.
    if (server_.disk_is_stalled()) throw Error("can't write {}", name);
    process_.block_for(server_.world_.between(1ms, 5ms));
    folder_[name] = Blob(Bytes(bytes.begin(), bytes.end()));
  }
  void remove(const std::string& name) override { folder_.erase(name); }
  void make_directory() override {}
  Path path() const override { return Path(std::to_string(server_.id_)) / name_; }

 private:
  Server& server_;
  Process& process_;
  Folder& folder_;
  const char* const name_;
};

/// The seams for one run of the node, and the node.
class Server::Run final : public Machine, public ControlMachine {
 public:
  explicit Run(Server& server)
      : server_(server),
        cluster_(server.cluster_),
        process(std::make_shared<Process>(server.world_, fmt::format("node {}", server.id_),
                                          std::bind_front(&Server::on_exit, &server))),
        network_(cluster_.wires.attach(server.id_, *process)),
        directory_(std::make_unique<Directory>(server, *process, server.disk_.control, "control"),
                   cluster_.file, server.id_) {}

  void start_node() {
    NodeOptions options{cluster_.file, server_.id_, {.shared = true}, cluster_.options.log};
    options.log.started_at = std::chrono::system_clock::time_point(process->now().time_since_epoch());
    process->run([&] { node_.emplace(*this, options); });
  }

  ControlMachine& control() override { return *this; }
  void set_least_period(Duration) override {}
  Network& network() override { return *network_; }
  TlsContext tls() const override { return nullptr; }
  std::shared_ptr<void> listen(Listener::OnAccept on_accept) override {
    return cluster_.wires.listen(server_.id_, *process, std::move(on_accept));
  }
  size_t most_connections() const override { return 4096; }

  std::unique_ptr<roundlog::Disk> open_journal() override {
    const auto post = [weak = std::weak_ptr(process)](Loop::Task task) {
      if (const auto alive = weak.lock()) alive->run(std::move(task));
    };
    auto disk = std::make_unique<roundlog::sim::SimulatedDisk>(server_.world_, server_.disk_.journal, post);
    disk->stalled_until = server_.stalled_until_;
    disk->reports_before_sync = cluster_.options.bug == Bug::kAcknowledgesBeforeSync;
    journal = disk.get();
    return disk;
  }
  std::unique_ptr<Files> open_models() override { return server_.open(&DiskImage::models, *process); }
  std::optional<uint64_t> free_disk_bytes() const override {
    return server_.disk_is_stalled() && server_.is_full_ ? 0 : uint64_t{1} << 40;
  }

  std::unique_ptr<Decoders> start_pool() override {
    const auto start_units = [this](Units::Handlers handlers) {
      auto made = std::make_unique<Units>(server_.world_, *process, cluster_.options.units, server_.slowness,
                                          std::move(handlers));
      units = made.get();
      return made;
    };
    return std::make_unique<Pool>(
        pool::PoolSeams{.loop = process,
                        .prepare = Units::prepare,
                        .start_units = start_units,
                        .connect = [this](const LenderAddress& to) { return network_->connect(to.address); }},
        LateWindows::kRepeat);
  }
  double cpu_seconds() const override { return 0; }

  Loop& loop() override { return *process; }
  Threads& threads() override { return *process; }
  DataDirectory& directory() override { return directory_; }
  std::unique_ptr<EtcdServer> make_etcd_server(const Admits&) override { return make_etcd(); }
  std::unique_ptr<Etcd> make_etcd_client() override { return make_etcd(); }

  std::map<NodeId, EtcdReport> survey(const std::map<NodeId, Member>& nodes) override {
    std::map<NodeId, EtcdReport> reports;
    bool any_silent = false;
    for (const auto& [id, member] : nodes) {
      server_.control_requests++;
      Server& peer = cluster_.server(id);
      if (!cluster_.wires.carries(server_.id_, id) || !cluster_.wires.carries(id, server_.id_) ||
          (peer.is_up() && peer.process().is_paused())) {
        any_silent = true;
      } else if (peer.is_up() && !peer.process().has_ended()) {
        reports[id] = peer.control().etcd_report();
      }
    }
    process->block_for(any_silent ? kRequestTimeout : 2ms);
    return reports;
  }

  std::optional<EtcdReport> look_for_self(const Member& through) override {
    std::map<NodeId, EtcdReport> reports = survey({{through.id, through}});
    if (reports.empty()) return std::nullopt;
    reports[through.id].found_instance = backend.etcd_report().instance;
    return reports[through.id];
  }

  std::shared_ptr<void> serve(ControlBackend given) override {
    backend = std::move(given);
    return cluster_.start_companion ? cluster_.start_companion(server_) : nullptr;
  }
  JobService& jobs() override { return server_.jobs.expired() ? no_jobs_ : *server_.jobs.lock(); }

 private:
  std::unique_ptr<sim::SimulatedEtcd> make_etcd() {
    return make_etcd_with(cluster_.options.bug, cluster_.etcd, server_.id_, [this](NodeId at) {
      server_.control_requests++;
      const sim::EtcdHost& host = cluster_.etcd.hosts.at(at);
      const auto leads_there = [&](const auto& other) {
        return other.second.matched && other.second.side == host.side;
      };
      if (host.running && std::ranges::none_of(cluster_.etcd.hosts, leads_there))
        process->block_until(process->now() + kRequestTimeout);
      const bool is_silent = host.side != server_.etcd().side || !cluster_.wires.host(at).powered;
      process->block_for(is_silent ? kRequestTimeout : server_.world_.between(300us, 3ms));
    });
  }

  Server& server_;
  Cluster& cluster_;

 public:
  const std::shared_ptr<Process> process;
  roundlog::sim::SimulatedDisk* journal = nullptr;
  Units* units = nullptr;
  ControlBackend backend;

 private:
  const std::unique_ptr<Network> network_;
  DataDirectory directory_;
  JobService no_jobs_;
  std::optional<Node> node_;
};

Server::Server(Cluster& cluster, NodeId id) : cluster_(cluster), world_(cluster.world), id_(id) {
  cluster.etcd.hosts[id] = {.peer_address = etcd_peer_address(Cluster::member(id))};
}

Server::~Server() { kill(); }

void Server::start() {
  if (is_up() || std::ranges::count(cluster_.file.nodes, id_, &Member::id) == 0) return;
  if (disk_.control.contains(kForeignMark)) put_disk({.models = disk_.models});
  cluster_.wires.host(id_).powered = true;
  run_ = std::make_unique<Run>(*this);
  run_->start_node();
}

void Server::kill() {
  if (!is_up()) return;
  run_->process->end();
  if (run_->journal != nullptr) run_->journal->lose_power();
  run_.reset();
  etcd().stop();
}

void Server::lose_power() {
  cluster_.wires.host(id_).powered = false;
  kill();
}

// As a service manager does, it starts a node again that has ended by itself.
void Server::on_exit(const std::exception_ptr& reason) {
  try {
    std::rethrow_exception(reason);
  } catch (const RestartNeeded&) {
    world_.count("node asks for a restart");
  } catch (const Error& error) {
    require(std::string_view(error.what()).starts_with("the journal's disk has failed"), "node {} ended: {}",
            id_, error.what());
    world_.count("node ended by its disk");
  }
  world_.after(1ms, [this, ended = std::weak_ptr(run_->process)] {
    if (!is_up() || run_->process != ended.lock()) return;
    kill();
    start();
  });
}

std::shared_ptr<void> Server::pause() {
  if (!is_up()) return nullptr;
  std::vector<std::weak_ptr<Process>> paused{run_->process, generator};
  for (const auto& each : paused) {
    if (const auto process = each.lock()) process->pause();
  }
  return on_drop([paused, etcd = put_etcd_on_side(int(id_) + 1)]() mutable {
    etcd.reset();
    for (const auto& each : paused) {
      if (const auto process = each.lock()) process->resume();
    }
  });
}

std::shared_ptr<void> Server::cut_off(bool outgoing, bool incoming) {
  const auto severs = [=, id = id_](HostId from, HostId to) {
    return (outgoing && from == id) || (incoming && to == id);
  };
  return on_drop([cut = cluster_.wires.cut(severs), etcd = put_etcd_on_side(int(id_) + 1)] {});
}

std::shared_ptr<void> Server::put_etcd_on_side(int side) {
  const auto place = etcd_sides_.insert(side);
  etcd().side = *etcd_sides_.rbegin();
  return on_drop([this, place] {
    etcd_sides_.erase(place);
    etcd().side = etcd_sides_.empty() ? 0 : *etcd_sides_.rbegin();
  });
}

std::shared_ptr<void> Server::slow_down(double factor) {
  const auto set = [this](double by, Duration delay) {
    slowness *= by;
    cluster_.wires.host(id_).extra_delay = delay;
    if (is_up()) journal().slowness = 2 * delay;
  };
  set(factor, from_seconds(factor * 1e-3));
  return on_drop([=] { set(1 / factor, {}); });
}

void Server::stall_disk_for(Duration span, bool full) {
  stalled_until_ = span == Duration::max() ? Time::max() : world_.now() + span;
  is_full_ = full;
  if (is_up()) journal().stalled_until = stalled_until_;
}

bool Server::disk_is_stalled() const { return world_.now() < stalled_until_; }

void Server::store_model(const Model& model) {
  if (!disk_is_stalled()) disk_.models.try_emplace(model.id(), model.bytes());
}

std::unique_ptr<Files> Server::open(Folder DiskImage::*folder, Process& process) {
  return std::make_unique<Directory>(*this, process, disk_.*folder,
                                     folder == &DiskImage::jobs ? "jobs" : "models");
}

bool Server::reaches(NodeId node, Process& process) {
  control_requests++;
  Server& peer = cluster_.server(node);
  const bool is_silent = !cluster_.wires.carries(id_, node) || !cluster_.wires.carries(node, id_) ||
                         (peer.is_up() && peer.process().is_paused());
  process.block_until(process.now() + (is_silent ? kRequestTimeout : 2ms));
  return !is_silent && peer.is_up() && !peer.process().has_ended();
}

DiskImage Server::image() const {
  DiskImage image = disk_;
  image.etcd = etcd().data;
  return image;
}

void Server::put_disk(DiskImage image) {
  SG_CHECK(!is_up());
  etcd().data = std::exchange(image.etcd, std::nullopt);
  disk_ = std::move(image);
}

Process& Server::process() { return *run_->process; }
Units& Server::units() { return *run_->units; }
roundlog::sim::SimulatedDisk& Server::journal() { return *run_->journal; }
const ControlBackend& Server::control() const { return run_->backend; }
sim::EtcdHost& Server::etcd() const { return cluster_.etcd.hosts.at(id_); }

std::optional<NodeStatus> Server::status() {
  if (!is_up() || process().has_ended()) return std::nullopt;
  const auto status = std::make_shared<std::optional<NodeStatus>>();
  control().status([status](NodeStatus given) { *status = std::move(given); });
  world_.run_for({});
  return std::move(*status);
}

}  // namespace seamgrid::simulator
