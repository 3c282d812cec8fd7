#include "control/local_cluster.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <regex>

#include "base/file_lock.h"
#include "base/parallel.h"
#include "base/process.h"
#include "base/random.h"
#include "control/administration.h"
#include "control/certificates.h"
#include "control/cluster_status.h"
#include "control/etcd/process.h"
#include "control/founding.h"
#include "control/free_ports.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kDefaultNodes = 3;
/// An etcd that will recover may fail once on damaged data, and again each time that it joins beside another.
constexpr uint32_t kMostFailedStarts = 4;
constexpr Duration kStartLimit = 120s;
constexpr Duration kStopLimit = 10s;

/// Keeps two commands from starting the same cluster at once.
Fd take_turn(const Path& directory) {
  Fd lock = open_file(directory, O_RDONLY | O_DIRECTORY);
  take_lock(lock, LOCK_EX, directory);  // Where there are no locks, the nodes say so.
  return lock;
}

/// Reaps the process if it is our child. A zombie of another parent's has ended too.
bool has_ended(pid_t pid) {
  if (const pid_t reaped = waitpid(pid, nullptr, WNOHANG); reaped >= 0) return reaped == pid;
  std::error_code gone;
  return std::filesystem::is_empty(fmt::format("/proc/{}/fd", pid), gone) || gone;
}

void signal_and_wait(std::vector<pid_t>& pids, int signal) {
  for (const pid_t pid : pids) {
    if (kill(pid, signal) != 0 && errno != ESRCH) throw_errno(fmt::format("can't stop process {}", pid));
    kill(pid, SIGCONT);
  }
  for (const Time deadline = Clock::now() + kStopLimit; !pids.empty() && Clock::now() < deadline;) {
    std::this_thread::sleep_for(10ms);
    std::erase_if(pids, has_ended);
  }
}

void stop_processes(std::vector<pid_t> pids) {
  signal_and_wait(pids, SIGTERM);
  signal_and_wait(pids, SIGKILL);
  if (!pids.empty()) throw Error("process {} is still there after SIGKILL", pids.front());
}

/// Where the directory that a node of `up` holds open is now. Nothing while the node starts.
std::optional<Path> locked_directory(pid_t pid) {
  static const std::regex kName("node[0-9]+");
  std::error_code gone;
  for (std::filesystem::directory_iterator open(fmt::format("/proc/{}/fd", pid), gone), end; open != end;
       open.increment(gone)) {
    Path target = std::filesystem::read_symlink(*open, gone);
    if (std::regex_match(target.filename().string(), kName)) return target;
  }
  return std::nullopt;
}

/// A node that is paused or out of disk won't mend by being waited for.
bool can_do_without(const ClusterStatus& status, NodeId id) {
  const NodeState state = status.state(id);
  return (state == NodeState::kUnreachable || state == NodeState::kFailing) && status.why_needed(id).empty();
}

void deal_to_racks(std::vector<Member>& nodes, uint32_t racks) {
  if (racks > nodes.size()) throw Error("{} racks need at least as many nodes, not {}", racks, nodes.size());
  for (size_t i = 0; i < nodes.size(); i++) nodes[i].rack = fmt::format("r{}", i * racks / nodes.size());
}

std::vector<Member> new_members(uint32_t count, uint32_t racks) {
  std::vector<Member> nodes = free_local_members(count);
  if (racks == 0) return nodes;
  deal_to_racks(nodes, racks);
  // Nodes at one address would be one machine.
  for (Member& node : nodes) node.host.replace(node.host.rfind('.') + 1, 3, std::to_string(node.id));
  return nodes;
}

}  // namespace

LocalCluster::LocalCluster(const Path& directory)
    : directory_(std::filesystem::weakly_canonical(std::filesystem::absolute(directory))) {}

Path LocalCluster::data_dir(NodeId id) const { return directory_ / fmt::format("node{}", id); }
Path LocalCluster::log(NodeId id) const { return directory_ / fmt::format("node{}.log", id); }

std::vector<std::string> LocalCluster::command(NodeId id) const {
  return {"node", "--cluster", cluster_file(), "--id", std::to_string(id)};
}

// No pid file is trusted, and a command line is out of date once the folder has been renamed.
std::multimap<NodeId, pid_t> LocalCluster::processes() const {
  static const std::regex kName("node([0-9]{1,3})");
  std::multimap<NodeId, pid_t> nodes;
  for (const pid_t pid : find_processes({"node", "--cluster"})) {
    std::error_code gone;
    std::string name;
    if (const std::optional<Path> held = locked_directory(pid)) {
      if (std::filesystem::equivalent(*held, directory_ / held->filename(), gone)) name = held->filename();
    } else if (const std::vector<std::string> words = arguments_of(pid);
               words.size() > 4 && words[2] == cluster_file() && words[3] == "--id") {
      name = "node" + words[4];
    }
    if (std::smatch id; std::regex_match(name, id, kName)) nodes.emplace(std::stoul(id[1]), pid);
  }
  return nodes;
}

std::vector<pid_t> LocalCluster::pids(std::optional<NodeId> id) const {
  std::vector<pid_t> found;
  for (const auto& [node, pid] : processes()) {
    if (node == id.value_or(node)) found.push_back(pid);
  }
  return found;
}

ClusterFile LocalCluster::read_or_create(const LocalClusterOptions& options) const {
  if (!std::filesystem::exists(cluster_file())) {
    const uint32_t nodes = options.nodes != 0 ? options.nodes : kDefaultNodes;
    if (options.replicas > nodes)
      throw Error("{} replicas need at least as many nodes, not {}", options.replicas, nodes);
    write_cluster_file(cluster_file(), {.name = "local-" + random_name(),
                                        .nodes = new_members(nodes, options.racks),
                                        .replicas = options.replicas,
                                        .credentials = options.tls ? directory_ / "credentials" : Path()});
  }
  ClusterFile cluster = read_cluster_file(cluster_file());
  if (options.nodes != 0 && options.nodes != cluster.nodes.size()) {
    throw Error(
        "the cluster in {} has {} nodes, not {}; change it with `seamgrid machine`, or use another directory",
        directory_.string(), cluster.nodes.size(), options.nodes);
  }
  if (options.replicas != 0 && options.replicas != cluster.replicas) {
    throw Error("the cluster in {} wasn't made with {} replicas", directory_.string(), options.replicas);
  }
  for (const Member& member : cluster.nodes) {
    if (!is_loopback(member.host)) {
      throw Error("node {} is at {}, but `up` runs only local clusters; run `seamgrid node` on each machine",
                  member.id, member.host);
    }
  }
  if (options.racks != 0) {
    const std::vector<Member> before = cluster.nodes;
    deal_to_racks(cluster.nodes, options.racks);
    if (cluster.nodes != before) replace_nodes_in_cluster_file(cluster_file(), cluster.nodes);
  }
  if (options.tls) make_credentials(cluster);
  return cluster;
}

// A node that root starts becomes its directory's owner, and nodes turn other users away.
void LocalCluster::make_data_dir_for_owner(const ClusterFile& cluster, NodeId id) const {
  std::vector<Path> signs;
  std::ranges::transform(cluster.nodes, std::back_inserter(signs),
                         [this](const Member& node) { return data_dir(node.id); });
  signs.push_back(log(id));
  struct stat owned {};
  const auto is_a_users = [&](const Path& sign) {
    return stat(sign.c_str(), &owned) == 0 && owned.st_uid != 0;
  };
  if (std::filesystem::exists(data_dir(id)) || std::ranges::none_of(signs, is_a_users)) return;
  make_directories(data_dir(id));
  std::filesystem::permissions(data_dir(id), std::filesystem::perms::owner_all);
  if (lchown(data_dir(id).c_str(), owned.st_uid, owned.st_gid) != 0)
    throw_errno("can't give away " + data_dir(id).string());
  if (std::filesystem::exists(log(id))) return;
  const Fd new_log = open_file(log(id), O_WRONLY | O_CREAT | O_EXCL, 0600);
  if (fchown(new_log.get(), owned.st_uid, owned.st_gid) != 0)
    throw_errno("can't give away " + log(id).string());
}

void LocalCluster::up(const LocalClusterOptions& options) const {
  find_etcd();
  make_directories(directory_);
  const Fd turn = take_turn(directory_);
  const ClusterFile cluster = read_or_create(options);
  const ControlClient client(cluster, client_identity(cluster));
  const size_t units =
      options.units != 0 ? options.units : std::max<size_t>(1, usable_cores() / cluster.nodes.size());

  const std::vector<Member> wanted = options.only ? std::vector{cluster.node(*options.only)} : cluster.nodes;

  const Duration rest = std::max<Duration>(50ms, 4ms * cluster.nodes.size());
  std::map<NodeId, pid_t> started;
  for (const Time deadline = Clock::now() + kStartLimit;; std::this_thread::sleep_for(rest)) {
    // Checked each time, since a node that was killed a moment ago may have looked alive at first.
    std::multimap<NodeId, pid_t> running;
    if (started.size() < wanted.size()) running = processes();
    for (const Member& member : wanted) {
      if (started.contains(member.id) || running.contains(member.id)) continue;
      if (geteuid() == 0) make_data_dir_for_owner(cluster, member.id);
      std::vector<std::string> arguments = command(member.id);
      arguments.insert(arguments.end(), {"--dir", data_dir(member.id), "--units", std::to_string(units)});
      if (options.shared) arguments.emplace_back("--shared");
      started[member.id] = spawn({.program = std::filesystem::canonical(options.program),
                                  .arguments = arguments,
                                  .log = log(member.id),
                                  .dies_with_parent = !options.detached});
    }
    for (const auto& [id, pid] : started) {
      if (has_ended(pid))
        throw Error("node {} ended: {} (see {}); any others were left running", id, last_log_line(log(id)),
                    log(id).string());
    }
    ClusterStatus status = gather_status(cluster, client, 2s, CatalogCopies::kNewest);
    status.overlook_reserves();
    if (cluster.id.value_or(0) == 0) order_founding(client, status);
    for (const auto& [id, node] : status.nodes) {
      if (started.contains(id) && node.reply && node.reply->etcd.failed_starts > kMostFailedStarts) {
        throw Error("node {}: {}; the nodes were left running", id, status.problem(id));
      }
    }
    const auto awaited = std::ranges::find_if(wanted, [&](const Member& node) {
      if (!status.nodes.contains(node.id)) return false;
      // If this folder is a copy, the original's node may be the one that answers.
      if (options.awaits_service ? status.healthy(node.id) : status.nodes.at(node.id).reply.has_value())
        return started.contains(node.id) && status.nodes.at(node.id).reply->pid != started.at(node.id);
      return started.contains(node.id) || !can_do_without(status, node.id) || pids(node.id).empty();
    });
    if (awaited == wanted.end()) {
      SetRacks missing;  // Nodes that were running have read the file as it was.
      for (const Member& node : cluster.nodes) {
        const auto known = status.catalog.members.find(node.id);
        if (options.racks != 0 && known != status.catalog.members.end() && known->second.rack != node.rack)
          missing.racks[node.id] = node.rack;
      }
      if (!missing.racks.empty()) Administration(cluster_file()).change(missing);
      return;
    }
    if (const NodeId id = awaited->id; Clock::now() > deadline) {
      throw Error("node {} is still {} after {} s: {} (see {}); the nodes were left running", id,
                  state_name(status.state(id)), to_seconds(kStartLimit), status.problem(id),
                  log(id).string());
    }
  }
}

size_t LocalCluster::down() const {
  const std::vector<pid_t> nodes = pids(std::nullopt);
  if (nodes.empty() && !std::filesystem::exists(cluster_file())) {
    throw Error("there is no cluster in {}", directory_.string());
  }
  stop_processes(nodes);
  return nodes.size();
}

}  // namespace seamgrid
