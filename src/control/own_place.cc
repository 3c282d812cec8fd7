#include "control/own_place.h"

#include <fmt/ranges.h>

#include <ranges>
#include <thread>

#include "base/log.h"
#include "control/control_client.h"
#include "control/credentials.h"
#include "control/etcd/etcd.h"

namespace seamgrid {

using namespace std::chrono_literals;

namespace {

/// Of the directory's cluster, from these nodes, at the addresses in its catalog.
std::map<NodeId, EtcdReport> reports_of(const std::map<NodeId, Member>& nodes, const Catalog& own,
                                        const ClusterFile& cluster, NodeId self) {
  std::map<NodeId, EtcdReport> reports;
  if (nodes.empty()) return reports;
  // They are asked only once, so one that is busy mustn't pass for gone.
  const ControlClient client(cluster, node_identity(cluster, self));
  for (auto& [id, answer] : client.ask_all<EtcdReport>(nodes, EtcdReportRequest{}, 10s)) {
    if (answer.reply && answer.reply->identity == own.identity) reports[id] = std::move(*answer.reply);
  }
  return reports;
}

/// Whether these nodes have gone on without this one.
bool has_been_removed(const Catalog& own, const std::map<NodeId, Member>& nodes, const ClusterFile& cluster,
                      NodeId self) {
  return std::ranges::any_of(reports_of(nodes, own, cluster, self), [&](const auto& other) {
    return other.second.revision > own.revision && !other.second.members.contains(self);
  });
}

/// A file from before the cluster grew omits nodes too, so only those of the last run's file count. Half of
/// them may have been replaced since a backup, but then the file has their successors, and they are no
/// members.
bool leaves_the_cluster_out(const Catalog& own, const std::map<NodeId, Member>& last_listed,
                            const ClusterFile& cluster, NodeId self) {
  std::map<NodeId, Member> dropped = last_listed;
  for (const Member& each : cluster.nodes) {
    if (!is_listed_elsewhere(each, last_listed)) dropped.erase(each.id);
  }
  if (dropped.empty() || 2 * dropped.size() < last_listed.size()) return false;
  if (2 * cluster.nodes.size() <= last_listed.size()) return true;
  return std::ranges::any_of(reports_of(dropped, own, cluster, self), [&](const auto& other) {
    const std::map<NodeId, Member>& members = other.second.members;
    return members.contains(other.first) && !is_listed_elsewhere(dropped.at(other.first), members);
  });
}

}  // namespace

bool is_outnumbered(uint64_t own, const ClusterFile& cluster, const std::map<NodeId, EtcdReport>& answers) {
  return own != 0 && std::ranges::any_of(answers | std::views::values, [&](const EtcdReport& other) {
           const auto agrees = [&](const Member& node) {
             return answers.contains(node.id) && answers.at(node.id).identity == other.identity;
           };
           return other.serving && other.identity != 0 && other.identity != own &&
                  size_t(std::ranges::count_if(cluster.nodes, agrees)) >= majority_of(cluster.nodes.size());
         });
}

bool is_listed_elsewhere(const Member& node, const std::map<NodeId, Member>& members) {
  const auto listed = members.find(node.id);
  return listed != members.end() && etcd_peer_address(listed->second) != etcd_peer_address(node);
}

void check_is_callers_cluster(const Catalog& catalog, const ClusterFile& cluster,
                              const DataDirectory& directory, const MeantCluster& meant) {
  if (meant.id != 0 && catalog.identity != 0 && meant.id != catalog.identity) {
    throw Unavailable("its cluster has the same name, but the id {:016x}, not {:016x}", catalog.identity,
                      meant.id);
  }
  const size_t ever = std::max({catalog.members.size() + catalog.former_members.size(), cluster.nodes.size(),
                                catalog.has_all_former_members ? 0 : directory.known_nodes()});
  if (meant.nodes <= 2 * ever) return;
  throw Unavailable(
      "it knows only {} of the cluster's {} nodes; give it and its callers the present cluster file", ever,
      meant.nodes);
}

void check_is_files_cluster(const Catalog& catalog, const ClusterFile& cluster,
                            const DataDirectory& directory) {
  if (directory.file_has_matched()) return;
  std::set<NodeId> unknown;
  for (const Member& node : cluster.nodes) {
    if (!catalog.members.contains(node.id) && !catalog.has_removed(node.id)) unknown.insert(node.id);
  }
  if (unknown.empty()) return;
  // The catalog has forgotten the machines that never came, and those that release 0.2.0 removed.
  const bool has_later_members = catalog.members.upper_bound(*unknown.rbegin()) != catalog.members.end();
  if (has_later_members && 2 * unknown.size() < cluster.nodes.size()) return;
  const size_t listed = std::ranges::count_if(
      cluster.nodes, [&](const Member& node) { return catalog.members.contains(node.id); });
  if (2 * listed > catalog.members.size()) return;
  throw Unavailable(
      "its cluster file lacks half of the members, and has node {}, which the catalog doesn't know; use the "
      "present file, and after a restore run `seamgrid recover`",
      *unknown.begin());
}

void wait_for_own_place(const Path& data_dir, const ClusterFile& cluster, NodeId self, bool is_copy) {
  const Member& node = cluster.node(self);
  DataDirectory directory(data_dir, cluster, self);
  const Catalog own = directory.load_catalog();
  const bool is_member = own.members.contains(self);
  const auto is_in_place = [&](const Member& each) {
    return own.members.contains(each.id) && !is_listed_elsewhere(each, own.members);
  };
  if (cluster.excludes(own.identity)) {
    log_error(
        "this directory is of the cluster with id {:016x}, but the cluster file has {:016x}, so the node "
        "serves "
        "nothing until most of the file's nodes do. It then sets the data aside. If the file is wrong, "
        "restart "
        "the node with the right one",
        own.identity, *cluster.id);
  } else if (is_member && is_in_place(node)) {
    // An id may have been used again elsewhere, since the directory or the file was made. Most ids haven't.
    std::map<NodeId, Member> moved;
    for (const Member& each : cluster.nodes) {
      if (is_listed_elsewhere(each, own.members)) moved.emplace(each.id, own.members.at(each.id));
    }
    const auto& last_listed =
        is_copy && directory.last_listed().empty() ? own.members : directory.last_listed();
    std::string cause;
    if (2 * moved.size() >= cluster.nodes.size() || has_been_removed(own, moved, cluster, self)) {
      cause = fmt::format("this directory has nodes {} at other addresses than the cluster file",
                          fmt::join(moved | std::views::keys, ", "));
    } else if (leaves_the_cluster_out(own, last_listed, cluster, self)) {
      cause =
          fmt::format("the cluster file lacks half or more of nodes {}, with which this directory last ran",
                      fmt::join(last_listed | std::views::keys, ", "));
    } else {
      return;
    }
    log_error(
        "{}, so the node serves nothing unless the file's other nodes know better. A backup needs its old "
        "addresses. If the file is old, restart the node with the present one",
        cause);
  } else {
    // A catalog has no address for a machine that has left, or has yet to come.
    if (!is_member && std::ranges::any_of(cluster.nodes, is_in_place)) return;
    log_error(
        "this directory is that of node {} {}, not at {}, so the node serves nothing unless the cluster "
        "file's other nodes know better. A backup needs its old addresses. To move one node, use `seamgrid "
        "machine replace`",
        self, is_member ? "at " + to_string(own.members.at(self).address()) : "of a cluster elsewhere",
        to_string(node.address()));
  }

  const ControlClient peers(cluster, node_identity(cluster, self));
  std::map<NodeId, Member> others = cluster.members();
  others.erase(self);
  const auto has_moved_it = [&](const EtcdReport& other) {
    return other.identity == own.identity && !cluster.excludes(own.identity) &&
           other.revision > own.revision &&
           (other.members.contains(self) ? !is_listed_elsewhere(node, other.members) : !is_member);
  };
  for (;; std::this_thread::sleep_for(500ms)) {
    const std::map<NodeId, EtcdReport> answers = peers.survey(others);
    if (is_outnumbered(own.identity, cluster, answers)) return directory.mark_foreign();
    if (std::ranges::any_of(answers | std::views::values, has_moved_it)) return;
  }
}

}  // namespace seamgrid
