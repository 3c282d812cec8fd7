#include "control/test_cluster.testing.h"

#include <algorithm>
#include <asio/executor_work_guard.hpp>
#include <asio/post.hpp>

#include "base/random.h"
#include "control/free_ports.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTimeout = 120s;

}  // namespace

ControlTestCluster::ControlTestCluster(size_t nodes)
    : file{.name = random_name(), .nodes = free_local_members(nodes)}, thread_([this] {
        const auto busy = asio::make_work_guard(io_);
        io_.run();
      }) {}

ControlTestCluster::~ControlTestCluster() {
  stop_all();
  io_.stop();
  thread_.join();
}

void ControlTestCluster::on_io(const std::function<void()>& work) {
  std::packaged_task<void()> task(work);
  std::future<void> done = task.get_future();
  asio::post(io_, [task = std::move(task)]() mutable { task(); });
  done.get();
}

void ControlTestCluster::start(NodeId id) {
  on_io([&] { start_here(id); });
}

void ControlTestCluster::start_here(NodeId id) {
  const auto restart = [this, id] {
    planes_.erase(id);
    start_here(id);
  };
  const ControlPlane::Handlers handlers{.report = [this](const auto& done) { done(report); },
                                        .on_restart_needed = restart};
  planes_.emplace(id, std::make_unique<Node>(loop_, file, id, data_dir(id), handlers));
  DiskAge disk;  // There is no journal here, so no disk is ever found to be old.
  for (const Member& member : file.nodes) disk.compared_with.push_back(member.id);
  planes_.at(id)->plane.observe(disk, {});
}

void ControlTestCluster::start_all() {
  for (const Member& member : file.nodes) start(member.id);
}

void ControlTestCluster::stop(NodeId id) {
  on_io([&] { planes_.erase(id); });
}

void ControlTestCluster::stop_all() {
  on_io([&] { planes_.clear(); });
}

Path ControlTestCluster::data_dir(NodeId id) const { return directory.path() / std::to_string(id); }

ClusterStatus ControlTestCluster::status() const {
  return gather_status(file, ControlClient(file, client_identity(file)), 5s);
}

bool ControlTestCluster::wait_until(const std::function<bool(const ClusterStatus&)>& condition) const {
  for (const Time deadline = Clock::now() + kTimeout; Clock::now() < deadline;) {
    if (condition(status())) return true;
    std::this_thread::sleep_for(100ms);
  }
  return false;
}

bool ControlTestCluster::wait_until_running_nodes_are_healthy() const {
  return wait_until([&](const ClusterStatus& status) {
    return std::ranges::all_of(planes_, [&](const auto& plane) {
      return status.nodes.contains(plane.first) && status.healthy(plane.first);
    });
  });
}

CatalogResult ControlTestCluster::call(NodeId id,
                                       const std::function<void(ControlPlane&, ControlPlane::Done)>& call) {
  const auto result = std::make_shared<std::promise<CatalogResult>>();
  on_io([&] { call(planes_.at(id)->plane, [result](const CatalogResult& end) { result->set_value(end); }); });
  return result->get_future().get();
}

CatalogResult ControlTestCluster::create(NodeId id, const std::string& name, const std::string& user) {
  for (const Time deadline = Clock::now() + kTimeout;;) {
    CatalogResult result = call(id, [&](ControlPlane& plane, ControlPlane::Done done) {
      plane.create_stream({.user = user, .name = name, .model_id = "model"}, std::move(done));
    });
    if (result.outcome != CatalogResult::Outcome::kUnavailable || Clock::now() > deadline) return result;
  }
}

Catalog ControlTestCluster::catalog(NodeId id) {
  const auto refresh = [](ControlPlane& plane, ControlPlane::Done done) { plane.refresh(std::move(done)); };
  const Time deadline = Clock::now() + kTimeout;
  while (call(id, refresh).outcome != CatalogResult::Outcome::kDone) {
    if (Clock::now() > deadline) throw Error("node {} can't read the catalog", id);
  }
  Catalog copy;
  on_io([&] { copy = planes_.at(id)->plane.catalog(); });
  return copy;
}

Catalog ControlTestCluster::change(const CatalogChange& change) const {
  return ControlClient(file, client_identity(file)).change(file.members(), change);
}

}  // namespace seamgrid
