#include "control/recovery/recovery.h"

#include <fmt/ranges.h>

#include "base/log.h"
#include "control/recovery/judging.h"
#include "control/recovery/last_changes.h"
#include "control/recovery/late_machines.h"
#include "control/recovery/rebuilding.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRequestTimeout = 15s;
constexpr Duration kStatusTimeout = 5s;
/// Some streams go on without an absent replica once they are told to.
constexpr Duration kTimeToObey = 15s;

/// The machines that the cluster file names, and that no copy of the catalog knows.
std::map<NodeId, Answer<NodeStatus>> newcomers(const Administration& cluster, const ClusterStatus& status) {
  std::map<NodeId, Member> unknown = cluster.cluster().members();
  std::erase_if(unknown, [&](const auto& member) { return status.nodes.contains(member.first); });
  return cluster.client().ask_all<NodeStatus>(unknown, AskStatus{}, kStatusTimeout);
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

}  // namespace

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
  for (const Time deadline = Clock::now() + kStatusTimeout;;
       std::this_thread::sleep_for(kRecoveryPollPeriod)) {
    unknown = newcomers(cluster_, now);
    if (seeks_admission(unknown)) unknown = newcomers(cluster_, now);
    report.missing.clear();
    for (const auto& [id, node] : unknown) {  // They may only be starting.
      if (!node.reply && is_expected(now, id)) report.missing.push_back(id);
    }
    if (report.missing.empty() || Clock::now() > deadline) break;
  }
  check_none_is_left_behind(now, unknown);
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
