#include "control/recovery/judging.h"

#include <fmt/format.h>

#include <thread>

#include "catalog/recovery.h"
#include "control/disk_room.h"
#include "control/etcd/membership_rules.h"

namespace seamgrid {
namespace {

/// Nodes that are cut off from each other never compare their disks.
constexpr int kMostLooksForComparison = 12;

bool has_forked(const ClusterStatus& status) {
  return std::ranges::any_of(status.nodes, [&](const auto& node) {
    return node.second.reply && (node.second.reply->etcd.diverged || status.follows_a_fork(node.first));
  });
}

size_t etcds_quorum(const ClusterStatus& status) {
  return majority_of(status.catalog.voters_among(status.nodes.size()));
}

bool may_resume_by_itself(const ClusterStatus& status) {
  const bool has_lost_a_disk = count_nodes(status, std::not_fn(has_intact_disk)) != 0;
  const auto can_vote = [&](const NodeStatus& node) {
    return node.etcd.has_data && !node.etcd.data_unusable && !node.etcd.failing &&
           (node.etcd.running || node.etcd.resumes_with != ResumesWith::kAllIntact || !has_lost_a_disk);
  };
  return count_nodes(status, can_vote) >= etcds_quorum(status);
}

/// A cluster that has only just started mustn't be taken for one that is stuck. Nor must it be taken for
/// sound while a node has yet to notice the loss of its quorum, or to hear that its disk is old.
bool is_past_doubt(const ClusterStatus& status) {
  if (has_forked(status)) return true;
  if (!may_resume_by_itself(status)) return !catalog_is_sound(status);
  return catalog_is_sound(status) &&
         count_nodes(status, [](const NodeStatus& node) {
           const NodeReport& report = node.report;
           return !node.etcd.failing &&
                  (!node.settled || report.streams_catching_up >
                                        report.streams_in_doubt.size() + report.streams_without_quorum);
         }) == 0;
}

/// A node that has only just started seems intact until it hears what its peers remember of its disk.
bool have_compared_disks(const ClusterStatus& status) {
  return std::ranges::all_of(status.nodes, [&](const auto& peer) {
    if (!peer.second.reply || !has_intact_disk(*peer.second.reply)) return true;
    return count_nodes(status, [&](const NodeStatus& node) {
             return has_intact_disk(node) && &node != &*peer.second.reply &&
                    node.catalog.members.contains(peer.first) &&
                    std::ranges::count(node.etcd.compared_with, peer.first) == 0;
           }) == 0;
  });
}

}  // namespace

std::set<NodeId> silent_nodes(const ClusterStatus& status) {
  std::set<NodeId> silent;
  for (const auto& [id, node] : status.nodes) {
    if (!node.reply) silent.insert(id);
  }
  return silent;
}

std::vector<NodeId> silent_and_unnamed(const ClusterFile& file, const ClusterStatus& status) {
  std::vector<NodeId> found;
  for (const auto& [id, node] : status.nodes) {
    if (!node.reply && !file.members().contains(id)) found.push_back(id);
  }
  return found;
}

bool has_intact_disk(const NodeStatus& node) {
  return node.catalog.revision != 0 && !node.etcd.data_unusable;
}

bool has_full_disk(const NodeStatus& node) { return beyond_reserve(node.free_disk_bytes) == 0; }

bool catalog_is_sound(const ClusterStatus& status) {
  return count_nodes(status, [](const NodeStatus& node) { return node.etcd.serving; }) != 0 &&
         !has_forked(status);
}

bool has_stream_on_stranger(const Catalog& catalog) {
  return std::ranges::any_of(catalog.streams | std::views::values,
                             [&](const StreamRecord& stream) { return is_on_stranger(stream, catalog); });
}

bool has_forgotten_something(const ClusterStatus& status) {
  return std::ranges::any_of(status.nodes | std::views::keys, [&](NodeId id) {
    return status.has_forgotten_stream_of(id) || status.has_forgotten_job_of(id);
  });
}

bool has_missed_a_move(const ClusterStatus& status) {
  const auto is_listed_otherwise = [&](const StreamRecord& stream) {
    const StreamRecord* const listed = status.catalog.stream(stream.id);
    return listed != nullptr && listed->token == stream.token && listed->placement != stream.placement;
  };
  return count_nodes(status, [&](const NodeStatus& node) {
           return std::ranges::any_of(node.report.unlisted_streams, is_listed_otherwise);
         }) != 0;
}

bool may_be_later_than(const Catalog& catalog, NodeId id, const NodeStatus& node) {
  if (catalog.members.contains(id)) return false;
  if (node.catalog.revision == 0) return true;
  return !catalog.has_removed(id) && (!node.etcd.has_data || node.catalog.members.contains(id));
}

bool is_expected(const ClusterStatus& status, NodeId id) {
  const auto omits_it = [&](const NodeStatus& member) { return std::ranges::count(member.listed, id) == 0; };
  return !status.catalog.has_removed(id) && count_nodes(status, omits_it) == 0;
}

bool was_added_since(const ClusterStatus& status, NodeId id, const Answer<NodeStatus>& node) {
  return node.reply && node.reply->node == id && is_expected(status, id) &&
         may_be_later_than(status.catalog, id, *node.reply);
}

std::map<NodeId, StreamId> awaited_nodes(const ClusterStatus& status) {
  std::map<NodeId, StreamId> awaited;
  for (const auto& [id, node] : status.nodes) {
    if (node.reply)
      awaited.insert(node.reply->report.awaited_nodes.begin(), node.reply->report.awaited_nodes.end());
  }
  return awaited;
}

std::string obstacles(const ClusterStatus& status) {
  std::map<NodeId, StreamId> awaited = awaited_nodes(status);
  std::string lines;
  for (const auto& [id, node] : status.nodes) {
    if (status.healthy(id) && !awaited.contains(id)) continue;
    lines += fmt::format("\n  node {} is {}", id, state_name(status.state(id)));
    if (const std::string problem = status.problem(id); !problem.empty())
      lines += fmt::format(" ({})", problem);
    if (!awaited.contains(id)) continue;
    const StreamRecord* const stream = status.catalog.stream(awaited[id]);
    lines += fmt::format(", and {} waits for its answer",
                         describe_stream(stream ? *stream : StreamRecord{awaited[id]}));
  }
  return lines;
}

bool awaits_unnamed_machine(const ClusterFile& file, const ClusterStatus& status) {
  const std::vector<NodeId> unnamed = silent_and_unnamed(file, status);
  const auto is_healthy = [&](NodeId id) { return status.nodes.contains(id) && status.healthy(id); };
  return std::ranges::any_of(status.catalog.streams | std::views::values, [&](const StreamRecord& stream) {
    return std::ranges::find_first_of(stream.replicas, unnamed) != stream.replicas.end() &&
           size_t(std::ranges::count_if(stream.replicas, is_healthy)) < majority_of(stream.replicas.size());
  });
}

bool awaits_replaced_machine(const ClusterFile& file, const ClusterStatus& status,
                             std::map<NodeId, Answer<NodeStatus>> unknown) {
  refuse_other_nodes_answers(unknown);
  const auto is_successor = [&](const auto& node) {
    return node.second.reply && may_be_later_than(status.catalog, node.first, *node.second.reply);
  };
  return std::ranges::any_of(unknown, is_successor) && awaits_unnamed_machine(file, status);
}

ClusterStatus status_to_judge(const std::function<ClusterStatus()>& status) {
  std::set<NodeId> heard;
  int looks_for_comparison = kMostLooksForComparison;
  ClusterStatus now = status();
  for (const Time deadline = Clock::now() + 2 * MembershipRules::kResumeAllAfter; Clock::now() < deadline;
       now = status()) {
    for (const auto& [id, node] : now.nodes) {
      if (node.reply) heard.insert(id);
    }
    const auto is_awaited = [&](NodeId id) { return heard.contains(id) || !catalog_is_sound(now); };
    if (is_past_doubt(now) && std::ranges::none_of(silent_nodes(now), is_awaited) &&
        (catalog_is_sound(now) || have_compared_disks(now) || looks_for_comparison-- == 0))
      break;
    std::this_thread::sleep_for(kRecoveryPollPeriod);
  }
  return now;
}

bool has_stopped_for(const ClusterStatus& status, const std::vector<NodeId>& present, uint64_t base) {
  const std::set<NodeId> silent = silent_nodes(status);
  return std::ranges::none_of(present, [&](NodeId id) { return silent.contains(id); }) &&
         count_nodes(status, [&](const NodeStatus& node) {
           return node.etcd.running || node.etcd.newest_base < base;
         }) == 0;
}

}  // namespace seamgrid
