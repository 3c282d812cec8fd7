#pragma once

// What the nodes' states say about the need for a recovery, and about its progress. None of it changes
// anything.

#include <algorithm>
#include <ranges>

#include "control/cluster_status.h"

namespace seamgrid {

constexpr Duration kRecoveryPollPeriod = std::chrono::milliseconds(250);

template <class Predicate>
size_t count_nodes(const ClusterStatus& status, Predicate predicate) {
  return std::ranges::count_if(status.nodes | std::views::values, [&](const Answer<NodeStatus>& node) {
    return node.reply && predicate(*node.reply);
  });
}

std::set<NodeId> silent_nodes(const ClusterStatus& status);
std::vector<NodeId> silent_and_unnamed(const ClusterFile& file, const ClusterStatus& status);
bool has_intact_disk(const NodeStatus& node);
bool has_full_disk(const NodeStatus& node);
bool catalog_is_sound(const ClusterStatus& status);
/// An earlier recovery left it waiting for that machine.
bool has_stream_on_stranger(const Catalog& catalog);
bool has_forgotten_something(const ClusterStatus& status);
/// A node's saved catalog may be behind its journal. It says so only once a rebuilt one is behind too.
bool has_missed_a_move(const ClusterStatus& status);
/// If the machine has left, it is the cluster file that is old. Release 0.2.0 recorded no removals, but a
/// former voter keeps etcd's data. One that has no catalog at all shows no past, and its id may have been
/// used again.
bool may_be_later_than(const Catalog& catalog, NodeId id, const NodeStatus& node);
/// Restored nodes start with the present file, so the caller's alone, which may be old, shows nothing.
bool is_expected(const ClusterStatus& status, NodeId id);
/// Beside a sound catalog.
bool was_added_since(const ClusterStatus& status, NodeId id, const Answer<NodeStatus>& node);
/// Each with one stream that waits for it.
std::map<NodeId, StreamId> awaited_nodes(const ClusterStatus& status);
/// A line for each node that some stream waits for, or that isn't healthy.
std::string obstacles(const ClusterStatus& status);

/// Whether a stream lacks a healthy majority, and has a silent replica that the cluster file doesn't name.
bool awaits_unnamed_machine(const ClusterFile& file, const ClusterStatus& status);

/// Whether old disks have resumed by themselves, and a stream waits for a machine in whose place the cluster
/// file has another.
bool awaits_replaced_machine(const ClusterFile& file, const ClusterStatus& status,
                             std::map<NodeId, Answer<NodeStatus>> unknown);

/// Asks, for a limited time, until the nodes know whether they are stuck. A node restarts to take another
/// history's catalog, so it also waits for one that has answered and then falls silent. Unless the catalog is
/// sound it waits for every node, since one that is only starting may have the newest data, and for them to
/// compare their disks.
ClusterStatus status_to_judge(const std::function<ClusterStatus()>& status);

/// Whether the nodes have stopped their etcd for the recovery at `base`. The silence of one that was
/// `present` is no answer, since the operator was told that its copy would be kept.
bool has_stopped_for(const ClusterStatus& status, const std::vector<NodeId>& present, uint64_t base);

}  // namespace seamgrid
