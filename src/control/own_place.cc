#include "control/own_place.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <ranges>
#include <thread>

#include "control/control_client.h"
#include "control/credentials.h"
#include "control/data_directory.h"
#include "control/etcd/etcd.h"

namespace seamgrid {

using namespace std::chrono_literals;

namespace {

/// Whether these nodes, at the addresses of the directory's catalog, have gone on without this one.
bool has_been_removed(const Catalog& own, const std::map<NodeId, Member>& nodes, const ClusterFile& cluster,
                      NodeId self) {
  if (nodes.empty()) return false;
  // They are asked only once, so one that is busy mustn't pass for gone.
  const auto answers = ControlClient(cluster, node_identity(cluster, self))
                           .ask_all<EtcdReport>(nodes, EtcdReportRequest{}, 10s);
  return std::ranges::any_of(answers | std::views::values, [&](const Answer<EtcdReport>& answer) {
    const std::optional<EtcdReport>& other = answer.reply;
    return other && other->identity == own.identity && other->revision > own.revision &&
           !other->members.contains(self);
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

void wait_for_own_place(const Path& data_dir, const ClusterFile& cluster, NodeId self) {
  const Member& node = cluster.node(self);
  DataDirectory directory(data_dir, cluster, self);
  const Catalog own = directory.load_catalog();
  const bool is_member = own.members.contains(self);
  const auto is_in_place = [&](const Member& each) {
    return own.members.contains(each.id) && !is_listed_elsewhere(each, own.members);
  };
  if (is_member && is_in_place(node)) {
    // An id may have been used again elsewhere, since the directory or the file was made. Most ids haven't.
    std::map<NodeId, Member> moved;
    for (const Member& each : cluster.nodes) {
      if (is_listed_elsewhere(each, own.members)) moved.emplace(each.id, own.members.at(each.id));
    }
    if (2 * moved.size() < cluster.nodes.size() && !has_been_removed(own, moved, cluster, self)) return;
    spdlog::error(
        "this directory has nodes {} at other addresses than the cluster file, so the node serves nothing "
        "unless the file's other nodes know better. A backup needs its old addresses. If the file is old, "
        "restart the node with the present one",
        fmt::join(moved | std::views::keys, ", "));
  } else {
    // A catalog has no address for a machine that has left, or has yet to come.
    if (!is_member && std::ranges::any_of(cluster.nodes, is_in_place)) return;
    spdlog::error(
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
    return other.identity == own.identity && other.revision > own.revision &&
           (other.members.contains(self) ? !is_listed_elsewhere(node, other.members) : !is_member);
  };
  for (;; std::this_thread::sleep_for(500ms)) {
    const std::map<NodeId, EtcdReport> answers = peers.survey(others);
    if (is_outnumbered(own.identity, cluster, answers)) return directory.mark_foreign();
    if (std::ranges::any_of(answers | std::views::values, has_moved_it)) return;
  }
}

}  // namespace seamgrid
