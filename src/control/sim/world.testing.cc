#include "control/sim/world.testing.h"

#include <algorithm>
#include <ranges>

#include "catalog/history.h"
#include "catalog/plans.h"

namespace seamgrid::sim {
namespace {

using namespace std::chrono_literals;

struct Crash {};

Catalog saved_or_blank(const Disk& disk, const ClusterFile& file) {
  return disk.catalog.revision != 0 ? disk.catalog : Catalog{.members = file.members()};
}

std::set<NodeId> strangers(const World& world, const Disk& disk) {
  std::set<NodeId> found;
  for (const Member& node : world.file.nodes) {
    if (disk.catalog.revision != 0 && !disk.known_nodes.contains(node.id) &&
        !disk.catalog.members.contains(node.id) && world.bug != Bug::kIgnoresNewNodesInTheFile) {
      found.insert(node.id);
    }
  }
  return found;
}

}  // namespace

bool CarelessEtcd::commit(const Member& at, const EtcdTransaction& given) {
  if (!drops_conditions) return SimulatedEtcd::commit(at, given);
  EtcdTransaction transaction = given;
  for (EtcdWrite& write : transaction.writes) write.blind |= write.key.find("/stream/") != std::string::npos;
  transaction.unchanged_prefixes.clear();
  return SimulatedEtcd::commit(at, transaction);
}

Process::Process(World& world, NodeId id)
    : world_(world),
      id_(id),
      file_(world.file),
      disk_(world.disks.at(id)),
      etcd_(world.etcd, id,
            {.terms = world.bug == Bug::kFollowsAForkThatHasCaughtUp,
             .local_damage = world.bug == Bug::kNeverChecksItsStore,
             .versions = world.bug == Bug::kIgnoresEtcdVersions},
            [&world](NodeId) { world.interrupt(); }),
      copy_(saved_or_blank(disk_, file_), {[](auto&&...) {}, [](auto&&...) {}}),
      follower_(file_, id, etcd_, copy_,
                {.now = [&world] { return world.now; },
                 .endpoint = [this] { return supervisor.endpoint(); },
                 .on_silence = [this] { next_look_ = {}; },
                 .on_damage = [this](NodeId node) { supervisor.suspect(node); }}),
      supervisor(file_, id, strangers(world, disk_), etcd_, etcd_, copy_, supervisors_host()) {
  etcd_.drops_conditions = world.bug == Bug::kCommitsWithoutConditions;
}

EtcdSupervisor::Host Process::supervisors_host() {
  const auto survey = [this](const std::map<NodeId, Member>& nodes) {
    world_.interrupt();
    std::map<NodeId, EtcdReport> reports;
    for (const auto& [id, node] : nodes) {
      if (world_.connected(id_, id)) reports[id] = world_.running.at(id)->supervisor.view().report;
    }
    return reports;
  };
  const auto adopt = [this](const Catalog& offered) {
    const bool recovered = ancestry(catalog(), offered) == Ancestry::kRecovered;
    world_.count(recovered ? "recovered catalog adopted" : "fork given up");
    must_restart = !recovered || !accounts_for_streams(catalog(), offered);
    copy_.replace(copy_.revision(), offered);
    save();
    return !must_restart;
  };
  return {.now = [this] { return world_.now; },
          .survey = survey,
          .disk_age =
              [this] {
                return DiskAge{disk_.known_old && world_.bug != Bug::kResumesFromOldDisks,
                               {compared_with.begin(), compared_with.end()},
                               disk_.is_suspect};
              },
          .on_disk_current = [this] { disk_.known_old = false; },
          .on_disk_confirmed = [this] { disk_.is_suspect = false; },
          .adopt = adopt,
          .on_foreign =
              [this] {
                world_.count("foreign disk set aside");
                etcd_.wipe();
                disk_ = {.lost = {{Time(), world_.now}}};
                must_restart = true;
              },
          .on_upgraded =
              [this](const std::set<NodeId>& nodes) {
                submit(std::bind_front(plan_upgrade, nodes), [](auto&&...) {});
              },
          .set_most_voters =
              [this](const auto& count) {
                submit([count](CatalogEdit& edit) { edit.set_most_voters(count(edit.catalog())); },
                       [](auto&&...) {});
              }};
}

Catalog Process::catalog() const {
  return copy_.read([](const IndexedCatalog& catalog) { return *catalog; });
}

void Process::submit(CatalogFollower::Plan plan, CatalogFollower::Done done) {
  follower_.submit(std::move(plan), std::move(done));
  next_follow_ = {};
}

void Process::save() {
  if (copy_.revision() == disk_.catalog.revision && copy_.head().founding == disk_.catalog.founding) return;
  for (const auto& [id, member] : disk_.catalog.members) disk_.known_nodes.insert(id);
  for (const Member& node : file_.nodes) disk_.known_nodes.insert(node.id);
  disk_.catalog = catalog();
  disk_.catalog.last_deletion.clear();
  disk_.catalog.deleted_by.clear();
}

void Process::run() {
  if (std::exchange(busy_, true)) return;
  if (!must_restart && world_.now >= next_look_) next_look_ = world_.now + supervisor.step();
  if (!must_restart && world_.now >= next_follow_) next_follow_ = world_.now + follower_.step();
  if (!must_restart && world_.now >= next_save_) {
    save();
    next_save_ = world_.now + 200ms;
  }
  busy_ = false;
}

World::World(uint64_t seed, NodeId nodes, Bug bug) : dice(seed), bug(bug), has_racks(seed % 7 < 3) {
  etcd.count = [this](const char* event) { count(event); };
  for (NodeId id = 0; id < nodes; ++id) add_machine(id);
}

Member World::member(NodeId id) const {
  Member listed = member_at(id, {"127.0.0.1", uint16_t(7000 + 5 * id)});
  if (has_racks) listed.rack = std::to_string(id / 2);
  return listed;
}

void World::add_machine(NodeId id) {
  file.nodes.push_back(member(id));
  disks[id] = {};
  etcd.hosts[id] = {.peer_address = etcd_peer_address(member(id))};
}

void World::start(NodeId id) {
  if (!running.contains(id) && file.members().contains(id))
    running[id] = std::make_unique<Process>(*this, id);
}

void World::crash(NodeId id) {
  running.erase(id);
  etcd.hosts.at(id).stop();
}

bool World::connected(NodeId one, NodeId other) const {
  return running.contains(one) && running.contains(other) &&
         etcd.hosts.at(one).side == etcd.hosts.at(other).side;
}

void World::exchange_stamps() {
  for (const auto& [id, process] : running) {
    Disk& disk = disks.at(id);
    for (const auto& [peer, member] : disk.catalog.members) {
      Disk& theirs = disks.at(peer);
      if (peer == id || !connected(id, peer) || theirs.catalog.identity != disk.catalog.identity ||
          !theirs.catalog.members.contains(id) || !dice.percent(40)) {
        continue;
      }
      const Time heard = std::exchange(theirs.heard[id], now);
      const auto was_heard = [&](const auto& lost) {
        return lost.first + 1s < heard && heard <= lost.second;
      };
      if (std::ranges::any_of(disk.lost, was_heard)) {
        disk.known_old = true;
        disk.lost.clear();
      }
      process->compared_with.insert(peer);
    }
  }
}

void World::interrupt() {
  if (depth_ != 0 || !dice.percent(5)) return;
  if (crashes_in_mid_step && dice.percent(1)) throw Crash();
  ++depth_;
  etcd.tick();
  dice.pick(running | std::views::transform([](const auto& node) { return node.second.get(); }))->run();
  --depth_;
}

void World::tick() {
  now += 50ms;
  etcd.tick();
  exchange_stamps();
  for (const auto& [id, disk] : disks) {
    if (!running.contains(id)) continue;
    try {
      running.at(id)->run();
      if (!running.at(id)->must_restart) continue;
    } catch (const Crash&) {
      count("crash in mid-step");
    }
    crash(id);
    start(id);
  }
}

}  // namespace seamgrid::sim
