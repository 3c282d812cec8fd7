#include "control/recovery/rebuilding.h"

#include <fmt/ranges.h>

#include "catalog/history.h"
#include "control/credentials.h"
#include "control/recovery/judging.h"

namespace seamgrid {
namespace {

/// A removed machine that was wiped looks like one that came after the disks were copied. But a machine that
/// left before a restore is in no running node's file, and has been heard by none.
void check_has_left(const ClusterFile& file, const ClusterStatus& status, NodeId gone) {
  std::vector<NodeId> witnesses;
  for (const auto& [id, answer] : status.nodes) {
    const std::optional<NodeStatus>& node = answer.reply;
    if (node && node->catalog.members.contains(gone) &&
        (std::ranges::count(node->listed, gone) != 0 || has_heard(file, id, *node, gone)))
      witnesses.push_back(id);
  }
  if (witnesses.empty()) return;
  throw Error(
      "this cluster file lacks node {0}, which is silent, but nodes {1} have it in theirs or have heard it "
      "since "
      "they started; use the present file, or if node {0} has left for good, restart those nodes with this "
      "one",
      gone, fmt::join(witnesses, ", "));
}

/// Every disk may be from before machines were changed. A newcomer then takes the place of a machine that is
/// silent and not in the cluster file, as if it were that machine with an empty disk.
std::map<NodeId, NodeId> replacements(const ClusterFile& file, const ClusterStatus& status,
                                      const std::set<NodeId>& named_gone) {
  std::vector<NodeId> gone = silent_and_unnamed(file, status);
  std::ranges::stable_partition(gone, [&](NodeId id) { return named_gone.contains(id); });
  std::map<NodeId, NodeId> successors;
  for (const auto& [id, node] : status.nodes) {
    if (node.reply && may_be_later_than(status.catalog, id, *node.reply) && successors.size() < gone.size())
      successors.emplace(gone[successors.size()], id);
  }
  for (const auto& [left, successor] : successors) check_has_left(file, status, left);
  return successors;
}

/// Those of `gone` that are members. Throws `Error` if anything speaks against the operator's word.
std::vector<NodeId> members_that_left(const ClusterFile& file, const ClusterStatus& status,
                                      const std::set<NodeId>& gone) {
  std::vector<NodeId> left;
  for (const NodeId id : gone) {
    if (!status.catalog.members.contains(id)) continue;
    if (file.members().contains(id) || status.nodes.at(id).reply)
      throw Error(
          "node {} answers or is in the cluster file; if it is gone, stop it and take it out of the file",
          id);
    check_has_left(file, status, left.emplace_back(id));
  }
  return left;
}

/// Every disk may also be from before an id was given to another machine. Nodes are asked at the cluster
/// file's address. One that answers there with a catalog may be the former machine, named by an old file.
void take_new_addresses(const ClusterFile& file, const ClusterStatus& status, Catalog& rebuilt) {
  for (Member listed : file.nodes) {
    const auto member = rebuilt.members.find(listed.id);
    const auto node = status.nodes.find(listed.id);
    if (member == rebuilt.members.end() || node == status.nodes.end() || !node->second.reply ||
        node->second.reply->catalog.revision != 0 || member->second.address() == listed.address())
      continue;
    member->second = std::move(listed);
  }
}

/// Silent is not gone: nodes that are only cut off would go on with a catalog of their own.
void check_absent_have_no_quorum(const ClusterStatus& status) {
  std::vector<NodeId> absent;
  std::vector<std::vector<NodeId>> lists_of_voters;
  for (const auto& [id, node] : status.nodes) {
    if (!node.reply) absent.push_back(id);
    if (node.reply && !node.reply->etcd.voters.empty()) lists_of_voters.push_back(node.reply->etcd.voters);
  }
  // The least that it may be, since only the absent may know that fewer vote now.
  const size_t quorum = majority_of(std::min(status.nodes.size(), kUsualVoters));
  if (lists_of_voters.empty()) lists_of_voters.push_back(absent);
  for (std::vector<NodeId>& voters : lists_of_voters) {
    std::erase_if(voters, [&](NodeId id) { return std::ranges::count(absent, id) == 0; });
    if (voters.size() < quorum) continue;
    throw Error(
        "nodes {} don't answer, and may be going on with the catalog by themselves; reach or start all but "
        "{} of "
        "them, with empty directories where a disk is gone",
        fmt::join(voters, ", "), quorum - 1);
  }
}

/// An old cluster file or an old copy may bring back a machine that was removed.
void check_none_is_shut_out(const ClusterFile& file, const ClusterStatus& status, const Catalog& rebuilt) {
  for (const auto& [id, node] : status.nodes) {
    if (!node.reply || !rebuilt.members.contains(id) || !rebuilt.revokes(node.reply->etcd.certificate))
      continue;
    throw Error(
        "node {} was removed, and its certificate revoked; stop it and take it out of the cluster file, or "
        "delete "
        "{}, run `seamgrid credentials`, and restart it with the new one",
        id, CredentialFiles{file.credentials}.node(id).string());
  }
}

}  // namespace

RebuiltCatalog rebuild_from(const ClusterFile& file, ClusterStatus& status,
                            std::map<NodeId, Answer<NodeStatus>> unknown, uint64_t base,
                            const std::set<NodeId>& named_gone) {
  refuse_other_nodes_answers(unknown);
  std::map<NodeId, Answer<NodeStatus>> arrived = unknown;
  std::erase_if(arrived, [](const auto& answer) { return !answer.second.reply; });
  status.nodes.insert(arrived.begin(), arrived.end());
  const std::map<NodeId, NodeId> successors = replacements(file, status, named_gone);
  const std::vector<NodeId> left = members_that_left(file, status, named_gone);
  for (const NodeId id : left) status.nodes.erase(id);
  for (const auto& [gone, successor] : successors) status.nodes.erase(gone);
  status.nodes.merge(unknown);  // A silent one may have joined since these disks were copied.
  std::map<NodeId, Catalog> copies;
  std::map<NodeId, std::vector<StreamRecord>> unlisted;
  std::map<NodeId, std::vector<RunTag>> lacked_results;
  for (const auto& [id, node] : status.nodes) {
    if (!node.reply) continue;
    if (node.reply->etcd.program < kProgramVersion)
      throw Error("node {} runs an older program; upgrade it first", id);
    if (node.reply->etcd.program > kProgramVersion)
      throw Error("node {} runs a newer program; use that one's `recover`", id);
    copies[id] = node.reply->catalog;
    note_counts(copies[id].jobs, node.reply->report.counted);
    unlisted[id] = node.reply->report.unlisted_streams;
    lacked_results[id] = node.reply->report.lacked_results;
  }
  // Or the rest might go on as a second cluster.
  if (copies.size() < majority_of(status.nodes.size())) {
    throw Error(
        "only {} of the {} nodes answer; start a majority, with empty directories where a disk is gone",
        copies.size(), status.nodes.size());
  }
  check_absent_have_no_quorum(status);
  prefer_held_results(copies, lacked_results);
  RebuiltCatalog rebuilt = rebuild_catalog(copies, base, unlisted);
  std::map<uint64_t, uint64_t> rounds;
  for (const auto& [id, copy] : copies) {
    if (copy.identity != rebuilt.catalog.identity) continue;
    for (const StreamReport& held : status.nodes.at(id).reply->report.streams) {
      if (const StreamRecord* const stream = copy.stream(held.id))
        rounds[stream->token] = std::max(rounds[stream->token], held.acknowledged);
    }
    for (const JobRecord& job : status.nodes.at(id).reply->report.unlisted_jobs) keep_job(rebuilt, job);
  }
  keep_longest_streams_of_runs(rebuilt, rounds);
  for (const auto& [id, answer] : arrived) rebuilt.catalog.members.emplace(id, file.node(id));
  take_new_addresses(file, status, rebuilt.catalog);
  check_none_is_shut_out(file, status, rebuilt.catalog);
  for (const auto& [gone, successor] : successors) replace_machine(rebuilt, gone, successor);
  for (const NodeId id : left) {
    if (!successors.contains(id)) drop_machine(rebuilt, id);
  }
  const auto expected = status.nodes | std::views::keys;
  replace_strangers(rebuilt, {expected.begin(), expected.end()}, silent_nodes(status));
  return rebuilt;
}

std::map<StreamId, StreamRecord> streams_at_risk(const ClusterStatus& status, const RebuiltCatalog& rebuilt) {
  const bool all_are_old = std::ranges::any_of(
      status.nodes | std::views::keys, [&](NodeId id) { return !status.catalog.members.contains(id); });
  // A fork shows that disks went back, even if they haven't noticed yet, or have forgotten it.
  const Catalog& newest = status.nodes.at(rebuilt.source).reply->catalog;
  std::set<uint64_t> from_before_a_fork;
  for (const auto& [id, node] : status.nodes) {
    if (!node.reply || ancestry(node.reply->catalog, newest) != Ancestry::kDiverged) continue;
    for (const auto& [stream_id, stream] : node.reply->catalog.streams) {
      if (const StreamRecord* const same = newest.stream(stream_id); same && same->token == stream.token)
        from_before_a_fork.insert(stream.token);
    }
  }
  std::map<StreamId, StreamRecord> at_risk;
  // A node without a catalog can't yet say what it lacks.
  for (const auto& [id, stream] : rebuilt.catalog.streams) {
    const size_t others = std::ranges::count_if(stream.replicas, [&](NodeId node) {
      return !status.nodes.contains(node) || !status.nodes.at(node).reply ||
             !has_intact_disk(*status.nodes.at(node).reply);
    });
    if (all_are_old || others >= majority_of(stream.replicas.size()) || rebuilt.on_strangers.contains(id) ||
        from_before_a_fork.contains(stream.token))
      at_risk[id] = stream;
  }
  return at_risk;
}

void check_swaps(const RebuiltCatalog& rebuilt, const std::set<NodeId>& gone) {
  for (const auto& [member, successor] : rebuilt.replaced) {
    if (gone.contains(member)) continue;
    throw Error(
        "node {1} would take the place of node {0}, which may only be down, with the newest rounds; use the "
        "present cluster file, and if node {0} has left for good, add --gone {0}",
        member, successor);
  }
}

uint64_t next_base(const ClusterStatus& status) {
  uint64_t newest = 0;
  for (const auto& [id, node] : status.nodes) {
    if (node.reply) newest = std::max({newest, node.reply->catalog.revision, node.reply->etcd.newest_base});
  }
  return recovery_base(newest, unix_milliseconds() / 1000);
}

NodeId founder(const ClusterStatus& status, const RebuiltCatalog& rebuilt) {
  const auto version = [&](NodeId id) { return status.nodes.at(id).reply->etcd.etcd_version; };
  const auto rank = [&](NodeId id) {
    return std::pair(has_full_disk(*status.nodes.at(id).reply), version(id));
  };
  NodeId chosen = rebuilt.source;
  for (const auto& [id, node] : status.nodes) {
    if (!node.reply || !rebuilt.catalog.members.contains(id) || version(id) == 0) continue;
    const Catalog& copy = node.reply->catalog;
    if ((copy.revision == 0 || copy.identity == rebuilt.catalog.identity) && rank(id) < rank(chosen))
      chosen = id;
  }
  return chosen;
}

std::set<NodeId> members_lacking_streams(const ClusterStatus& status, const RebuiltCatalog& rebuilt) {
  const Catalog& newest = status.nodes.at(rebuilt.source).reply->catalog;
  std::set<NodeId> found;
  for (const auto& [id, member] : newest.members) {
    const auto node = status.nodes.find(id);
    if (member.draining || node == status.nodes.end() ||
        (node->second.reply && has_full_disk(*node->second.reply)))
      continue;
    const auto lacks = [&, id = id](const StreamRecord& stream) {
      return !newest.stream(stream.id) && !stream.is_on(id);
    };
    if (std::ranges::any_of(rebuilt.catalog.streams | std::views::values, lacks)) found.insert(id);
  }
  return found;
}

std::set<StreamId> nameless_streams(const ClusterStatus& status, const Catalog& rebuilt) {
  std::set<StreamId> found;
  for (const auto& [id, node] : status.nodes) {
    if (!node.reply || node.reply->catalog.identity != rebuilt.identity) continue;
    for (const StreamRecord& stream : node.reply->report.unlisted_streams) {
      if (!rebuilt.stream(stream.id) && !rebuilt.deleted(stream.id)) found.insert(stream.id);
    }
  }
  return found;
}

}  // namespace seamgrid
