#include "control/cluster_status.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <thread>

#include "base/printable.h"
#include "catalog/cells.h"
#include "catalog/history.h"
#include "control/disk_room.h"
#include "control/owed_entries.h"
#include "control/striped_status.h"

namespace seamgrid {
namespace {

void merge(const StreamReport& replica, StreamReport& total) {
  total.acknowledged = std::max(total.acknowledged, replica.acknowledged);
  total.delivered = std::max(total.delivered, replica.delivered);
  total.confirmed = std::max(total.confirmed, replica.confirmed);
  total.unread_bytes = std::max(total.unread_bytes, replica.unread_bytes);
  total.refusals = std::max(total.refusals, replica.refusals);
  total.lag_ms = std::max(total.lag_ms, replica.lag_ms);
  total.cores += replica.cores;
  total.closed = total.closed || replica.closed;
}

std::set<NodeId> nodes_behind_on_moves(const ClusterStatus& status) {
  std::set<NodeId> behind;
  for (const auto& [id, stream] : status.catalog.streams) {
    if (stream.placement == id) continue;
    for (const auto& [node, answer] : status.nodes) {
      if (!answer.reply || !stream.is_on(node)) continue;
      const StreamRecord* const known = answer.reply->catalog.stream(id);
      if (known == nullptr || known->placement != stream.placement) behind.insert(node);
    }
  }
  return behind;
}

/// While streams are written, each node lacks something that another has just shown. So those are asked
/// again, against the same goal.
std::set<NodeId> nodes_lacking_entries(const ClusterStatus& status, const OwedEntries& owed,
                                       const ControlClient& client, std::map<NodeId, Member> nodes,
                                       Duration timeout) {
  using namespace std::chrono_literals;
  std::erase_if(nodes, [&](const auto& node) {
    const NodeId id = node.first;
    return !status.nodes.contains(id) || !status.healthy(id) ||
           owed.are_saved_by(id, *status.nodes.at(id).reply);
  });
  const Time deadline = Clock::now() + std::min<Duration>(timeout, 5s);
  for (Duration pause = 100ms; !nodes.empty() && Clock::now() < deadline; pause *= 2) {
    std::this_thread::sleep_until(std::min(Clock::now() + pause, deadline));
    for (const auto& [id, node] :
         client.ask_all<NodeStatus>(nodes, AskStatus{.only_own_streams = true}, timeout)) {
      if (node.reply && node.reply->node.value_or(id) == id && owed.are_saved_by(id, *node.reply))
        nodes.erase(id);
    }
  }
  const auto ids = nodes | std::views::keys;
  return {ids.begin(), ids.end()};
}

/// The most of these answering nodes that are in touch with any one of them, itself included. That one can
/// lead etcd, or pass the log's messages on.
size_t most_in_touch(const ClusterStatus& status, const std::vector<NodeId>& nodes) {
  const auto misses = [&](NodeId node, NodeId other) {
    return std::ranges::count(status.nodes.at(node).reply->unreached, other) != 0;
  };
  size_t most = 0;
  for (const NodeId centre : nodes) {
    const auto is_linked = [&](NodeId node) { return !misses(centre, node) && !misses(node, centre); };
    most = std::max<size_t>(most, std::ranges::count_if(nodes, is_linked));
    if (most == nodes.size()) break;
  }
  return most;
}

bool has_never_listed(const Catalog& catalog, const StreamRecord& stream) {
  const StreamRecord* const same_id = catalog.stream(stream.id);
  if (stream.name.empty() || (same_id && same_id->token == stream.token) || catalog.deleted(stream))
    return false;
  return std::ranges::count(catalog.streams | std::views::values, stream.token, &StreamRecord::token) == 0;
}

/// A node that hasn't settled may have another cluster's directory.
std::pair<bool, uint64_t> freshness(const Answer<NodeStatus>& node) {
  return node.reply ? std::pair(node.reply->settled, node.reply->catalog.revision)
                    : std::pair(false, uint64_t{0});
}

/// An id may have been used again since the cluster file was written, or since the catalog's disks were
/// copied. So the file's machine stands if it answers, unless it is from the catalog's past.
void ask_at_present_addresses(ClusterStatus& status, std::map<NodeId, Member>& asked,
                              const ControlClient& client, const AskStatus& request, Duration timeout) {
  std::map<NodeId, Member> moved = status.catalog.members;
  std::erase_if(moved, [&](const auto& member) {
    const std::optional<NodeStatus>& node = status.nodes.at(member.first).reply;
    return asked.at(member.first).address() == member.second.address() ||
           (node && (node->catalog.revision == 0 ||
                     ancestry(node->catalog, status.catalog) != Ancestry::kDescendant));
  });
  for (auto& [id, answer] : client.ask_all<NodeStatus>(moved, request, timeout)) {
    status.nodes[id] = std::move(answer);
    asked[id] = moved.at(id);
  }
  refuse_other_nodes_answers(status.nodes);
}

}  // namespace

std::string_view state_name(NodeState state) {
  constexpr std::array kNames{"serving", "catching_up", "no_quorum", "failing", "draining", "unreachable"};
  return kNames.at(static_cast<size_t>(state));
}

std::string describe_stream(const StreamRecord& stream) {
  if (stream.name.empty()) return fmt::format("stream {}", stream.id);
  return fmt::format("{} of {}", printable(stream.place ? stream.place->head_name : stream.name),
                     printable(stream.user));
}

void ClusterStatus::check_any_answers() const {
  if (std::ranges::any_of(nodes, [](const auto& node) { return node.second.reply.has_value(); })) return;
  const auto telling =
      std::ranges::max_element(nodes, {}, [](const auto& node) { return node.second.refused; });
  throw Error("no node gave its status; the first failure was: {}", telling->second.failure);
}

void ClusterStatus::overlook_reserves() {
  for (auto& [id, node] : nodes) {
    if (node.reply && node.reply->report.trouble == kTroubleOfReserve) node.reply->report.trouble.clear();
  }
}

NodeState ClusterStatus::state(NodeId id) const {
  const std::optional<NodeStatus>& node = nodes.at(id).reply;
  if (!node) return NodeState::kUnreachable;
  const NodeReport& report = node->report;
  const bool fails = report.trouble == kTroubleOfReserve ? !report.streams.empty() : !report.trouble.empty();
  if (fails || node->etcd.failing || follows_a_fork(id)) return NodeState::kFailing;
  if (node->etcd.lost_quorum) return NodeState::kNoQuorum;
  if (!node->settled || node->report.streams_catching_up != 0 || node->report.job_pieces_awaited != 0 ||
      behind.contains(id) || unsure.contains(id)) {
    return NodeState::kCatchingUp;
  }
  return catalog.members.at(id).draining ? NodeState::kDraining : NodeState::kServing;
}

bool ClusterStatus::follows_a_fork(NodeId id) const {
  const std::optional<NodeStatus>& node = nodes.at(id).reply;
  return node && node->settled && node->catalog.revision <= catalog.revision &&
         ancestry(node->catalog, catalog) == Ancestry::kDiverged;
}

bool ClusterStatus::has_forgotten_stream_of(NodeId id) const {
  const std::optional<NodeStatus>& node = nodes.at(id).reply;
  return node && node->settled &&
         std::ranges::any_of(node->report.unlisted_streams, [&](const StreamRecord& stream) {
           const StreamRecord* const listed = catalog.stream(stream.id);
           if (listed != nullptr && listed->token == stream.token)
             return listed->placement != stream.placement;
           return has_never_listed(catalog, stream);
         });
}

bool ClusterStatus::has_forgotten_job_of(NodeId id) const {
  const std::optional<NodeStatus>& node = nodes.at(id).reply;
  return node && node->settled && would_add_to(catalog.jobs, node->report.unlisted_jobs);
}

bool ClusterStatus::is_needed_for_recovery(NodeId id) const {
  if (has_forgotten_stream_of(id) || has_forgotten_job_of(id)) return true;
  const std::optional<NodeStatus>& node = nodes.at(id).reply;
  if (!node || node->catalog.identity != catalog.identity) return false;
  if (node->catalog.revision > catalog.revision && !node->etcd.diverged) return false;  // It answered later.
  const auto is_lacked = [&](const StreamRecord& stream) { return has_never_listed(catalog, stream); };
  return std::ranges::any_of(node->report.unlisted_streams, is_lacked) ||
         std::ranges::any_of(node->catalog.streams | std::views::values, [&](const StreamRecord& stream) {
           return stream.is_on(id) && is_lacked(node->catalog.with_origin(stream));
         });
}

std::string ClusterStatus::problem(NodeId id) const {
  const std::optional<NodeStatus>& node = nodes.at(id).reply;
  if (!node) return nodes.at(id).failure;
  if (follows_a_fork(id))
    return "its catalog has another history than other nodes'; `seamgrid recover` merges them";
  const NodeReport& report = node->report;
  std::vector<std::string> parts{node->etcd.problem, report.trouble};
  std::erase(parts, "");
  if (parts.empty() && !report.streams_in_doubt.empty()) {
    parts.push_back(
        fmt::format("{} of its streams have too few whole copies, and wait for `seamgrid recover`",
                    report.streams_in_doubt.size()));
    if (!report.awaited_nodes.empty())
      parts.push_back(fmt::format("first start node {} if you can",
                                  fmt::join(report.awaited_nodes | std::views::keys, " and ")));
  }
  if (parts.empty() && !report.jobs_problem.empty()) parts.push_back(report.jobs_problem);
  if (has_forgotten_stream_of(id))
    parts.emplace_back("it has streams or moves that the catalog lacks; `seamgrid recover` brings them back");
  if (const auto& given_up = report.given_up_streams; !given_up.empty()) {
    parts.push_back(fmt::format("it has set aside rounds of {}{}, which may be lost; run `seamgrid recover`",
                                describe_stream(given_up.front()),
                                given_up.size() > 1 ? " and of other streams" : ""));
  }
  if (parts.empty() && node->etcd.lost_quorum) {
    return "its etcd finds no quorum; if that lasts, check that the voters reach each other's etcd ports, "
           "and that `credentials` wasn't added to the cluster file";
  }
  return fmt::format("{}", fmt::join(parts, "; "));
}

bool ClusterStatus::healthy(NodeId id) const {
  const NodeState found = state(id);
  return (found == NodeState::kServing || found == NodeState::kDraining) &&
         nodes.at(id).reply->report.trouble.empty();
}

std::string ClusterStatus::why_needed(NodeId id, bool is_leaving) const {
  std::set<NodeId> left;
  std::vector<NodeId> voters_left;
  for (const auto& [other, answer] : nodes) {
    if (other == id || !healthy(other)) continue;
    left.insert(other);
    if (answer.reply->etcd.serving) voters_left.push_back(other);
  }
  const auto shortfall = [&](const std::vector<NodeId>& healthy, size_t all, const char* whose,
                             const char* what) {
    if (healthy.size() < majority_of(all))
      return fmt::format("only {} of {} {} {} would be left healthy", healthy.size(), whose, all, what);
    if (most_in_touch(*this, healthy) >= majority_of(all)) return std::string();
    return fmt::format("{} other {}, nodes {}, can't reach each other", whose, what,
                       fmt::join(healthy, ", "));
  };
  size_t voters = catalog.voters_among(nodes.size() - (is_leaving ? 1 : 0));
  // After a drain etcd sheds its members one by one, and until then its majority is the larger.
  for (const auto& [other, answer] : nodes) {
    if (!is_leaving && answer.reply && answer.reply->etcd.serving)
      voters = std::max<size_t>(voters, answer.reply->etcd_members);
  }
  if (std::string why = shortfall(voters_left, voters, "the catalog's", "voters"); !why.empty()) return why;
  std::set<std::vector<NodeId>> groups;
  for (const auto& [stream_id, stream] : catalog.streams) {
    if (!stream.is_on(id)) continue;
    groups.insert(stream.replicas);
    if (!stream.moving_to.empty()) groups.insert(stream.moving_to);
  }
  for (const std::vector<NodeId>& group : groups) {
    std::vector<NodeId> copies = group;
    std::erase_if(copies, [&](NodeId node) { return !left.contains(node); });
    if (std::string why = shortfall(copies, group.size(), "a stream's", "replicas"); !why.empty()) return why;
  }
  // Jobs need most nodes, and so does resuming. Dead machines must be removable without that.
  if (is_leaving || left.size() >= majority_of(nodes.size())) return {};
  return fmt::format("only {} of the cluster's {} nodes would be left healthy", left.size(), nodes.size());
}

bool ClusterStatus::voters_are_restarting() const {
  size_t voters = 0;
  size_t up = 0;
  bool any_awaits = false;
  for (const auto& [id, node] : nodes) {
    if (!node.reply) continue;
    voters = std::max(voters, node.reply->etcd.voters.size());
    up += node.reply->etcd.serving || node.reply->etcd.awaits_restart ? 1 : 0;
    any_awaits |= node.reply->etcd.awaits_restart;
  }
  return any_awaits && can_restart_a_voter(up, catalog.voters_among(std::min(voters, nodes.size())));
}

bool ClusterStatus::has_left_etcd(NodeId id, uint64_t removed_by) const {
  const auto could_vote = [&](NodeId node) {
    return nodes.contains(node) && (healthy(node) || state(node) == NodeState::kCatchingUp);
  };
  const auto is_learning = [&](NodeId node) {
    return could_vote(node) && !nodes.at(node).reply->etcd.serving;
  };
  const size_t able = std::ranges::count_if(nodes | std::views::keys, could_vote);
  const auto sees_it_unfinished = [&](const Answer<NodeStatus>& node) {
    if (!node.reply) return false;
    if (node.reply->etcd_members > catalog.voters_among(nodes.size())) return true;
    const std::vector<NodeId>& voters = node.reply->etcd.voters;
    return node.reply->etcd.serving && !voters.empty() &&
           (std::ranges::count(voters, id) != 0 || voters.size() != node.reply->etcd_members ||
            voters.size() < catalog.voters_among(able) || std::ranges::any_of(voters, is_learning));
  };
  const auto sees_etcd = [&](const Answer<NodeStatus>& node) {
    return node.reply && node.reply->etcd.serving &&
           node.reply->etcd_members_as_of.value_or(removed_by) >= removed_by;
  };
  return !nodes.contains(id) && std::ranges::any_of(nodes | std::views::values, sees_etcd) &&
         std::ranges::none_of(nodes | std::views::values, sees_it_unfinished);
}

std::vector<StreamStatus> ClusterStatus::streams() const {
  std::map<StreamId, StreamReport> totals;
  for (const auto& [id, answer] : nodes) {
    if (!answer.reply) continue;
    for (const StreamReport& report : answer.reply->report.streams) merge(report, totals[report.id]);
  }
  std::vector<StreamStatus> result;
  result.reserve(catalog.streams.size());
  for (const auto& [id, record] : catalog.streams) result.push_back({record, totals[id]});
  gather_substreams(result);
  std::ranges::sort(result, {}, [](const StreamStatus& stream) {
    return std::tie(stream.record.user, stream.record.name);
  });
  return result;
}

uint64_t ClusterStatus::acknowledged() const {
  uint64_t total = catalog.deleted_rounds;
  for (const StreamStatus& stream : streams()) {
    if (stream.substreams.empty()) total += stream.report.acknowledged;
    // Its earlier sets are among the deleted.
    for (const auto& [record, report, none] : stream.substreams)
      total += record.place->striping.own_rounds(record.place->index, report.acknowledged);
  }
  return total;
}

bool has_heard(const ClusterFile& cluster, NodeId id, const NodeStatus& node, NodeId other) {
  // The list also has the nodes for which its neighbours speak.
  return std::ranges::count(node.etcd.compared_with, other) != 0 && node.catalog.members.contains(id) &&
         std::ranges::binary_search(Cells(node.catalog, cluster.replicas).neighbours_of(id), other);
}

void refuse_other_nodes_answers(std::map<NodeId, Answer<NodeStatus>>& answers) {
  for (auto& [id, answer] : answers) {
    if (const NodeId found = answer.reply ? answer.reply->node.value_or(id) : id; found != id)
      answer = {.failure = fmt::format("node {} answers at the address of node {}", found, id),
                .refused = true};
  }
}

ClusterStatus gather_status(const ClusterFile& cluster, const ControlClient& client, Duration timeout,
                            CatalogCopies copies) {
  const AskStatus request{copies == CatalogCopies::kNewest && cluster.replicas != 0};
  ClusterStatus status{.catalog = {.members = cluster.members()}};
  std::map<NodeId, Member> asked;
  std::pair<bool, uint64_t> best;
  while (true) {
    std::map<NodeId, Member> unasked = status.catalog.members;
    std::erase_if(unasked, [&](const auto& member) { return asked.contains(member.first); });
    if (unasked.empty()) break;
    status.nodes.merge(client.ask_all<NodeStatus>(unasked, request, timeout));
    asked.merge(unasked);
    while (true) {
      auto& [id, newest] = *std::ranges::max_element(status.nodes, {},
                                                     [](const auto& node) { return freshness(node.second); });
      if (freshness(newest) <= best) break;
      if (request.only_own_streams)
        newest = client.ask_all<NodeStatus>({*asked.find(id)}, AskStatus{}, timeout)[id];
      if (freshness(newest) <= best) continue;
      best = freshness(newest);
      status.catalog = newest.reply->catalog;
    }
  }
  std::erase_if(status.nodes, [&](const auto& node) { return !status.catalog.members.contains(node.first); });
  refuse_other_nodes_answers(status.nodes);
  if (const bool is_settled = best.first; is_settled)
    ask_at_present_addresses(status, asked, client, request, timeout);
  status.behind = nodes_behind_on_moves(status);
  const OwedEntries owed(status);
  status.behind.merge(nodes_lacking_entries(status, owed, client, std::move(asked), timeout));
  status.unsure = owed.unsure();
  return status;
}

bool lacks_entries(const ClusterFile& cluster, NodeId id, const NodeStatus& node, const ControlClient& client,
                   Duration timeout) {
  ClusterStatus status{.catalog = node.catalog};
  const std::vector<NodeId> neighbours = Cells(node.catalog, cluster.replicas).neighbours_of(id);
  std::set<NodeId> replicas(neighbours.begin(), neighbours.end());
  for (const auto& [stream_id, stream] : node.catalog.streams) {
    if (stream.is_on(id)) replicas.insert(stream.replicas.begin(), stream.replicas.end());
  }
  std::map<NodeId, Member> others = node.catalog.members;
  const auto own = others.extract(id);
  if (!own) return false;
  std::erase_if(others, [&](const auto& other) {
    return !replicas.contains(other.first) || std::ranges::count(node.unreached, other.first) != 0;
  });
  status.nodes = client.ask_all<NodeStatus>(others, AskStatus{.only_own_streams = true}, timeout);
  refuse_other_nodes_answers(status.nodes);
  for (const auto& [other, answer] : status.nodes) {  // It may have missed an opening or a move too.
    if (!answer.reply || !answer.reply->settled) continue;
    for (const auto& [stream_id, stream] : answer.reply->catalog.streams) {
      if (stream.placement > node.catalog.revision) status.catalog.streams[stream_id] = stream;
    }
  }
  status.nodes[id].reply = node;
  const OwedEntries owed(status);
  return owed.unsure().contains(id) ||
         !nodes_lacking_entries(status, owed, client, {{id, own.mapped()}}, timeout).empty();
}

}  // namespace seamgrid
