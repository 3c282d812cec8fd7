#include "control/recovery.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "base/log.h"
#include "catalog/history.h"
#include "control/credentials.h"
#include "control/disk_room.h"
#include "control/etcd/membership_rules.h"
#include "control/last_changes.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRequestTimeout = 15s;
constexpr Duration kStatusTimeout = 5s;
/// Some streams go on without an absent replica once they are told to.
constexpr Duration kTimeToObey = 15s;
constexpr Duration kPollPeriod = 250ms;
/// Nodes that are cut off from each other never compare their disks.
constexpr int kMostLooksForComparison = 12;

template <class Predicate>
size_t count_nodes(const ClusterStatus& status, Predicate predicate) {
  return std::ranges::count_if(status.nodes | std::views::values, [&](const Answer<NodeStatus>& node) {
    return node.reply && predicate(*node.reply);
  });
}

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

bool has_forked(const ClusterStatus& status) {
  return std::ranges::any_of(status.nodes, [&](const auto& node) {
    return node.second.reply && (node.second.reply->etcd.diverged || status.follows_a_fork(node.first));
  });
}

bool catalog_is_sound(const ClusterStatus& status) {
  return count_nodes(status, [](const NodeStatus& node) { return node.etcd.serving; }) != 0 &&
         !has_forked(status);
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

/// An earlier recovery left it waiting for that machine.
bool has_stream_on_stranger(const Catalog& catalog) {
  return std::ranges::any_of(catalog.streams | std::views::values,
                             [&](const StreamRecord& stream) { return is_on_stranger(stream, catalog); });
}

bool has_forgotten_something(const ClusterStatus& status) {
  return std::ranges::any_of(status.nodes | std::views::keys, [&](NodeId id) {
    return status.has_forgotten_stream_of(id) || status.has_forgotten_job_of(id);
  });
}

/// A node's saved catalog may be behind its journal. It says so only once a rebuilt one is behind too.
bool has_missed_a_move(const ClusterStatus& status) {
  const auto is_listed_otherwise = [&](const StreamRecord& stream) {
    const StreamRecord* const listed = status.catalog.stream(stream.id);
    return listed != nullptr && listed->token == stream.token && listed->placement != stream.placement;
  };
  return count_nodes(status, [&](const NodeStatus& node) {
           return std::ranges::any_of(node.report.unlisted_streams, is_listed_otherwise);
         }) != 0;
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

/// The machines that the cluster file names, and that no copy of the catalog knows.
std::map<NodeId, Answer<NodeStatus>> newcomers(const Administration& cluster, const ClusterStatus& status) {
  std::map<NodeId, Member> unknown = cluster.cluster().members();
  std::erase_if(unknown, [&](const auto& member) { return status.nodes.contains(member.first); });
  return cluster.client().ask_all<NodeStatus>(unknown, AskStatus{}, kStatusTimeout);
}

/// If the machine has left, it is the cluster file that is old. Release 0.2.0 recorded no removals, but a
/// former voter keeps etcd's data. One that has no catalog at all shows no past, and its id may have been
/// used again.
bool may_be_later_than(const Catalog& catalog, NodeId id, const NodeStatus& node) {
  if (catalog.members.contains(id)) return false;
  if (node.catalog.revision == 0) return true;
  return !catalog.has_removed(id) && (!node.etcd.has_data || node.catalog.members.contains(id));
}

/// Restored nodes start with the present file, so the caller's alone, which may be old, shows nothing.
bool is_expected(const ClusterStatus& status, NodeId id) {
  const auto omits_it = [&](const NodeStatus& member) { return std::ranges::count(member.listed, id) == 0; };
  return !status.catalog.has_removed(id) && count_nodes(status, omits_it) == 0;
}

/// Beside a sound catalog.
bool was_added_since(const ClusterStatus& status, NodeId id, const Answer<NodeStatus>& node) {
  return node.reply && node.reply->node == id && is_expected(status, id) &&
         may_be_later_than(status.catalog, id, *node.reply);
}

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

/// Of the nodes with room, the one with the oldest etcd founds, since it couldn't join a newer one.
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

/// Without `replicas`, the members that came after the copy from which a stream was brought back.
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

uint64_t next_base(const ClusterStatus& status) {
  uint64_t newest = 0;
  for (const auto& [id, node] : status.nodes) {
    if (node.reply) newest = std::max({newest, node.reply->catalog.revision, node.reply->etcd.newest_base});
  }
  return recovery_base(newest, unix_milliseconds() / 1000);
}

/// Adds the streams that nodes say are in doubt, and returns them.
std::set<StreamId> note_doubts(const ClusterStatus& status, const Catalog& catalog, RecoveryReport& report) {
  std::set<StreamId> found;
  for (const auto& [id, node] : status.nodes) {
    if (!node.reply) continue;
    for (const StreamId stream : node.reply->report.streams_in_doubt) {
      if (catalog.stream(stream) && found.insert(stream).second)
        report.in_doubt[stream] = *catalog.stream(stream);
    }
  }
  return found;
}

/// Adds the streams that nodes have given up, and returns whether there are any.
bool note_given_up(const ClusterStatus& status, RecoveryReport& report) {
  bool found = false;
  for (const auto& [id, node] : status.nodes) {
    if (!node.reply) continue;
    const NodeReport& said = node.reply->report;
    for (const StreamRecord& stream : said.given_up_streams)
      report.given_up.try_emplace({stream.id, stream.token}, GivenUpStream{stream})
          .first->second.nodes.insert(id);
    if (said.more_given_up != 0) report.more_given_up[id] = said.more_given_up;
    found |= !said.given_up_streams.empty();
  }
  return found;
}

/// Each with one stream that waits for it.
std::map<NodeId, StreamId> awaited_nodes(const ClusterStatus& status) {
  std::map<NodeId, StreamId> awaited;
  for (const auto& [id, node] : status.nodes) {
    if (node.reply)
      awaited.insert(node.reply->report.awaited_nodes.begin(), node.reply->report.awaited_nodes.end());
  }
  return awaited;
}

/// A line for each node that some stream waits for, or that isn't healthy.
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

AcceptLosses order_to_accept_losses(const ClusterStatus& status) {
  AcceptLosses order;
  for (const auto& [id, node] : status.nodes) {
    if (!node.reply) continue;
    for (const StreamId stream : node.reply->report.left_out_streams)
      order.former_holders[stream].push_back(id);
    for (const StreamRecord& stream : node.reply->report.given_up_streams)
      order.named.emplace_back(stream.id, stream.token);
  }
  return order;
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
    std::this_thread::sleep_for(kPollPeriod);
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

ClusterStatus Recovery::status() const {
  ClusterStatus status = gather_status(cluster_.cluster(), cluster_.client(), kStatusTimeout);
  status.check_any_answers();
  return status;
}

RecoveryReport Recovery::examine() {
  std::set<NodeId> refusers;
  const auto seeks_admission = [&](const std::map<NodeId, Answer<NodeStatus>>& answers) {
    const size_t known = refusers.size();
    for (const auto& [id, node] : answers) {
      if (node.refused) refusers.insert(id);
    }
    if (refusers.size() > known) cluster_.seek_admission();
    return refusers.size() > known;
  };
  ClusterStatus now = status_to_judge([&] {
    ClusterStatus found = gather_status(cluster_.cluster(), cluster_.client(), kStatusTimeout);
    if (seeks_admission(found.nodes))
      found = gather_status(cluster_.cluster(), cluster_.client(), kStatusTimeout);
    // All may be starting, unless one turns the caller away.
    if (std::ranges::any_of(found.nodes | std::views::values, &Answer<NodeStatus>::refused))
      found.check_any_answers();
    return found;
  });
  now.check_any_answers();
  RecoveryReport report;
  std::map<NodeId, Answer<NodeStatus>> unknown;
  for (const Time deadline = Clock::now() + kStatusTimeout;; std::this_thread::sleep_for(kPollPeriod)) {
    unknown = newcomers(cluster_, now);
    if (seeks_admission(unknown)) unknown = newcomers(cluster_, now);
    report.missing.clear();
    for (const auto& [id, node] : unknown) {  // They may only be starting.
      if (!node.reply && is_expected(now, id)) report.missing.push_back(id);
    }
    if (report.missing.empty() || Clock::now() > deadline) break;
  }
  const auto is_member = [&](NodeId id) { return now.catalog.members.contains(id); };
  std::ranges::copy_if(gone_, std::back_inserter(report.left), is_member);
  if (!catalog_is_sound(now) || !report.left.empty() || has_forgotten_something(now) ||
      has_stream_on_stranger(now.catalog) || awaits_replaced_machine(cluster_.cluster(), now, unknown))
    report.rebuilt = rebuild_from(cluster_.cluster(), now, unknown, next_base(now), gone_);
  for (const auto& [id, node] : now.nodes) {
    (node.reply ? report.present : report.absent).push_back(id);
    if (node.reply) heard_.insert(id);
    if (!node.reply || !node.reply->settled) report.unsettled.push_back(id);
    if (!node.reply || report.rebuilt) continue;
    for (auto& [job, runs] : rival_runs(now.catalog.jobs, node.reply->report.unlisted_jobs))
      report.runs_left_out[job].merge(runs);
  }
  std::set<NodeId> added;
  if (report.rebuilt && cluster_.cluster().replicas == 0)
    added = members_lacking_streams(now, *report.rebuilt);
  for (const auto& [id, node] : unknown) {
    if (report.rebuilt ? report.rebuilt->catalog.members.contains(id) : was_added_since(now, id, node))
      added.insert(id);
  }
  report.added.assign(added.begin(), added.end());
  const Catalog& catalog = report.rebuilt ? report.rebuilt->catalog : now.catalog;
  note_doubts(now, catalog, report);
  note_given_up(now, report);
  has_found_work_ |= report.has_work();
  for (const NodeId id : gone_) {
    if (is_member(id) || catalog.members.contains(id)) continue;
    const bool is_listed = cluster_.cluster().members().contains(id) ||
                           std::ranges::any_of(now.nodes | std::views::values, [&](const auto& node) {
                             return node.reply && std::ranges::count(node.reply->listed, id) != 0;
                           });
    // An earlier run may have ended between its rebuild, which removed the machine, and the revocation.
    const bool is_spared = is_listed || (!has_found_work_ && !catalog.has_removed(id));
    try {
      if (!cluster_.has_valid_certificate(id, catalog)) continue;
    } catch (const Error&) {
      if (!is_spared) throw;  // Its file is damaged. Better now than after changes that it would cut short.
    }
    (is_spared ? report.spared : report.left).push_back(id);
  }
  report.unnamed = silent_and_unnamed(cluster_.cluster(), now);
  report.awaits_unnamed = awaits_unnamed_machine(cluster_.cluster(), now);
  if (!report.rebuilt) return report;
  report.may_lose_changes = !catalog_is_sound(now);
  report.missing.clear();  // They count as `absent`.
  report.runs_left_out = report.rebuilt->runs_left_out;
  report.nameless = nameless_streams(now, report.rebuilt->catalog);
  report.in_doubt.merge(streams_at_risk(now, *report.rebuilt));
  return report;
}

bool Recovery::run(RecoveryReport& report, const std::function<void()>& on_doubts) {
  if (report.rebuilt) rebuild_catalog(report);
  Resumption outcome = resume_streams(report, on_doubts, /*may_give_up=*/report.rebuilt.has_value());
  if (outcome == Resumption::kMissedMove) {
    log_info("a journal has moves that its node's copy lacked, so the catalog is rebuilt once more");
    ClusterStatus now = status();
    report.rebuilt = rebuild_from(cluster_.cluster(), now, newcomers(cluster_, now), next_base(now), gone_);
    rebuild_catalog(report);
    outcome = resume_streams(report, on_doubts, /*may_give_up=*/false);
  }
  if (outcome == Resumption::kNodeAppeared) return false;
  if (!cluster_.cluster().credentials.empty()) {
    for (const NodeId id : report.left) cluster_.see_off(id);
  }
  if (report.takes_in_added()) {
    for (const NodeId id : report.added) cluster_.take_in(id);
  }
  return true;
}

void Recovery::wait_for(std::string_view what, const ClusterStatus& last,
                        const std::function<bool()>& done) const {
  try {
    cluster_.wait_for(what, done);
  } catch (const Error& error) {
    throw Error("{}{}", error.what(), obstacles(last));
  }
}

std::map<NodeId, LastChanges> Recovery::stand_down(const RecoveryReport& report, ClusterStatus& now) const {
  const RebuildCatalog order{.base = report.rebuilt->catalog.lineage.base, .program = kProgramVersion};
  std::map<NodeId, LastChanges> read;
  wait_for("the nodes to stop their etcd", now, [&] {
    auto answers = cluster_.client().ask_all<std::optional<LastChanges>>(report.rebuilt->catalog.members,
                                                                         order, kRequestTimeout);
    now = status();
    read.clear();
    for (auto& [id, answer] : answers) {
      if (!now.nodes.contains(id) || !now.nodes.at(id).reply) continue;
      if (!answer.reply || !*answer.reply) return false;
      read[id] = **std::move(answer.reply);
    }
    return has_stopped_for(now, report.present, order.base);
  });
  return read;
}

void Recovery::rebuild_catalog(RecoveryReport& report) const {
  const uint64_t base = report.rebuilt->catalog.lineage.base;
  check_swaps(*report.rebuilt, gone_);
  ClusterStatus now;
  const std::map<NodeId, LastChanges> read = stand_down(report, now);
  for (const auto& [id, changes] : read) {
    if (!changes.failure.empty())
      log_warning("node {} can't read its etcd, whose last 2 s of changes may be lost: {}", id,
                  changes.failure);
  }
  const std::vector<UnsureTail> tails = take_last_changes(now, read);
  std::map<NodeId, Answer<NodeStatus>> unknown = newcomers(cluster_, now);
  for (const NodeId id : now.catalog.members | std::views::keys) {  // The last changes may have added it.
    if (!unknown.contains(id)) now.nodes.try_emplace(id);
  }
  RebuiltCatalog& rebuilt =
      report.rebuilt.emplace(rebuild_from(cluster_.cluster(), now, std::move(unknown), base, gone_));
  check_swaps(rebuilt, gone_);  // Other nodes may answer by now.
  for (const UnsureTail& tail : tails) keep_unsure_changes(rebuilt, tail);
  cluster_.client().ask<std::optional<LastChanges>>(rebuilt.catalog.members.at(founder(now, rebuilt)),
                                                    RebuildCatalog{base, rebuilt.catalog, kProgramVersion},
                                                    kRequestTimeout);
}

Recovery::Resumption Recovery::resume_streams(RecoveryReport& report, const std::function<void()>& on_doubts,
                                              bool may_give_up) {
  const auto is_absent = [&](NodeId node) { return std::ranges::count(report.absent, node) != 0; };
  const uint64_t base = report.rebuilt ? report.rebuilt->catalog.lineage.base : 0;
  ClusterStatus now;
  std::set<StreamId> last_waiting;
  Time last_change = Clock::now();
  wait_for("the nodes to serve", now, [&] {
    now = status();
    const auto all_present = [&](const auto& predicate) {
      return std::ranges::all_of(now.nodes | std::views::keys,
                                 [&](NodeId id) { return is_absent(id) || predicate(id); });
    };
    const bool have_catalog = all_present([&](NodeId id) {
      const std::optional<NodeStatus>& node = now.nodes.at(id).reply;
      return node && (node->settled || has_full_disk(*node)) && node->catalog.lineage.base >= base;
    });
    if (have_catalog ||
        !report.rebuilt) {  // A new look would take a rebuild that is under way for a failure.
      for (const auto& [id, node] : now.nodes) {
        if (node.reply && is_absent(id) && heard_.insert(id).second) report.appeared.push_back(id);
      }
    }
    if (!report.appeared.empty()) return true;
    if (!have_catalog) return false;
    if (may_give_up && has_missed_a_move(now)) return true;
    const std::set<StreamId> doubts = note_doubts(now, now.catalog, report);
    std::set<StreamId> waiting = doubts;
    for (const auto& [node, stream] : awaited_nodes(now)) {
      if (is_absent(node) && now.catalog.stream(stream)) waiting.insert(stream);
    }
    if (std::exchange(last_waiting, waiting) != waiting) last_change = Clock::now();
    const bool has_given_up = note_given_up(now, report);
    if (doubts.empty() && !has_given_up) {
      for (auto& [id, node] : now.nodes) {  // No waiting brings absent replicas back.
        if (node.reply) node.reply->report.streams_catching_up -= node.reply->report.streams_without_quorum;
      }
      now.unsure.clear();
      now.overlook_reserves();
      // A full disk may hold up its own node for good, but not the cluster.
      const auto is_healthy = [&](NodeId id) { return now.healthy(id); };
      if (size_t(std::ranges::count_if(now.nodes | std::views::keys, is_healthy)) >=
              majority_of(now.nodes.size()) &&
          all_present([&](NodeId id) { return is_healthy(id) || has_full_disk(*now.nodes.at(id).reply); }))
        return true;
    } else {
      on_doubts();
      cluster_.client().ask_all<bool>(now.catalog.members, order_to_accept_losses(now), kRequestTimeout);
    }
    const auto awaits_absent = [&](StreamId id) {
      return std::ranges::any_of(now.catalog.stream(id)->replicas, is_absent);
    };
    if (!waiting.empty() && std::ranges::all_of(waiting, awaits_absent) &&
        Clock::now() - last_change > std::min<Duration>(kTimeToObey, cluster_.timeout / 2)) {
      throw Error(
          "the catalog serves, but streams wait for node {}; start it, with an empty directory if its disk "
          "is gone, and run this again{}",
          fmt::join(report.absent, " or "), obstacles(now));
    }
    return false;
  });
  if (!report.appeared.empty()) return Resumption::kNodeAppeared;
  return may_give_up && has_missed_a_move(now) ? Resumption::kMissedMove : Resumption::kDone;
}

}  // namespace seamgrid
