#include "catalog/recovery.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "base/error.h"
#include "base/random.h"
#include "catalog/history.h"
#include "catalog/index.h"
#include "catalog/recovered_stripes.h"

namespace seamgrid {
namespace {

/// The nodes whose copies are of the commonest identity.
std::vector<NodeId> own_clusters_nodes(const std::map<NodeId, Catalog>& copies) {
  std::map<uint64_t, std::vector<NodeId>> by_identity;
  for (const auto& [node, copy] : copies) {
    if (copy.revision != 0) by_identity[copy.identity].push_back(node);
  }
  if (by_identity.empty()) throw Error("no node that answers has a copy of the catalog");
  std::vector<std::vector<NodeId>> groups;
  std::ranges::copy(by_identity | std::views::values, std::back_inserter(groups));
  std::ranges::sort(groups, std::greater(), [](const auto& group) { return group.size(); });
  if (groups.size() > 1 && groups[0].size() == groups[1].size()) {
    throw Error(
        "nodes {} and {} hold the data of different clusters; start the one that is wrong with an empty "
        "directory",
        groups[0].front(), groups[1].front());
  }
  return groups.front();
}

/// Gives the listed stream this placement, unless it names a machine that the catalog lacks.
void take_placement(const StreamRecord& stream, IndexedCatalog& merged, RebuiltCatalog& result) {
  StreamRecord moved = *merged->stream(stream.id);
  std::tie(moved.placement, moved.replicas, moved.moving_to) =
      std::tie(stream.placement, stream.replicas, stream.moving_to);
  if (!is_on_stranger(moved, *merged))
    merged.apply({merged->revision, {moved}});
  else if (StreamRecord& latest = result.on_strangers[moved.id]; latest.placement < moved.placement)
    latest = moved;
}

void keep(StreamRecord stream, IndexedCatalog& merged, RebuiltCatalog& result) {
  const uint64_t origin = std::exchange(stream.origin, 0);
  if (const auto known = result.ids.find(stream.token); known != result.ids.end()) {
    stream.id = known->second;
    if (merged->stream(stream.id)->placement < stream.placement) take_placement(stream, merged, result);
    return;
  }
  const bool is_renumbered = merged->streams.contains(stream.id);
  if (is_renumbered) stream.id = unused_id(*merged, result.catalog.revision);
  result.ids[stream.token] = stream.id;
  if (const StreamRecord* const namesake = merged.stream(stream.user, stream.name)) {
    StreamRecord earlier = *namesake;
    // Of one history's two streams, the earlier had been deleted before the later took its name.
    StreamRecord& loser =
        !is_renumbered && earlier.id < stream.id && !merged->deleted(stream.id) ? earlier : stream;
    result.renamed[loser.id] = std::exchange(loser.name, fmt::format("recovered-{}", loser.id));
    merged.apply({merged->revision, {earlier}});
  }
  merged.apply({merged->revision, {stream}});
  if (is_renumbered || origin == merged->lineage.origin_of(stream.id)) return;
  ClusterMetadata metadata = ClusterMetadata::of(*merged);
  metadata.lineage.merged[stream.id] = origin;
  merged.apply({merged->revision, {metadata}});
}

/// Whether both remember which term gave out the copy's revision, and agree.
bool has_passed_through(const Catalog& copy, const Catalog& newest) {
  const uint64_t origin = copy.lineage.origin_of(copy.revision);
  return origin != 0 && origin == newest.lineage.origin_of(copy.revision);
}

bool is_surely_ancestor(const Catalog& copy, const Catalog& newest) {
  return ancestry(copy, newest) == Ancestry::kDescendant &&
         (newest.lineage.has_all_terms() || has_passed_through(copy, newest));
}

/// For a stream of that copy's node. An id whose term is forgotten may have been another history's.
bool has_surely_deleted(const Catalog& newest, const StreamRecord& stream, const Catalog& copy) {
  return newest.deleted(stream) && ((stream.origin != 0 && newest.lineage.origin_of(stream.id) != 0) ||
                                    has_passed_through(copy, newest) || is_surely_ancestor(copy, newest));
}

/// Takes in what a copy has seen that the newest never did.
void merge(const Catalog& copy, const Catalog& newest, IndexedCatalog& merged, RebuiltCatalog& result) {
  for (const auto& [id, stream] : copy.streams) {
    const StreamRecord known = copy.with_origin(stream);
    if (copy.lineage.base == newest.lineage.base || !has_surely_deleted(newest, known, copy))
      keep(known, merged, result);
  }
}

/// Streams resume without etcd. So most of a stream's replicas can take rounds after a restore, and leave no
/// sign in any catalog. Jobs and temporary streams can start over.
void keep_what_may_have_resumed(const std::map<NodeId, Catalog>& copies, NodeId node, IndexedCatalog& merged,
                                RebuiltCatalog& result) {
  for (const StreamRecord& stream : copies.at(node).streams | std::views::values) {
    if (result.ids.contains(stream.token) || stream.job_run != 0 || stream.temporary) continue;
    const size_t holders = std::ranges::count_if(stream.replicas, [&](NodeId replica) {
      const StreamRecord* const held =
          copies.contains(replica) ? copies.at(replica).stream(stream.id) : nullptr;
      return held != nullptr && held->token == stream.token;
    });
    if (2 * holders > stream.replicas.size()) keep(copies.at(node).with_origin(stream), merged, result);
  }
}

void note_disputed_limits(const Catalog& fork, const Catalog& newest, RebuiltCatalog& result) {
  for (const auto& [name, known] : fork.users) {
    if (newest.users.contains(name) && newest.users.at(name).limits != known.limits)
      result.disputed_limits.insert(name);
  }
}

void take_later_limits(const User& known, User& user) {
  const auto take = [&](auto& limit, const auto& other, uint64_t LimitDates::*date) {
    const uint64_t set_at = std::max(known.limit_dates.*date, known.limit_changes);
    if (set_at <= std::max(user.limit_dates.*date, user.limit_changes)) return;
    limit = other;
    user.limit_dates.*date = set_at;
  };
  UserLimits& limits = user.limits;
  take(limits.bounds.undecoded_bytes, known.limits.bounds.undecoded_bytes, &LimitDates::undecoded_bytes);
  take(limits.bounds.unread_bytes, known.limits.bounds.unread_bytes, &LimitDates::unread_bytes);
  take(limits.streams, known.limits.streams, &LimitDates::streams);
  take(limits.model_bytes, known.limits.model_bytes, &LimitDates::model_bytes);
  take(limits.weight, known.limits.weight, &LimitDates::weight);
  take(limits.cores, known.limits.cores, &LimitDates::cores);
}

/// Ends the present terms.
void leap(Lineage& lineage, uint64_t last_revision, uint64_t base) {
  std::vector<Term>& earlier = lineage.earlier_terms;
  earlier.push_back({.id = lineage.origin_of(lineage.base), .first_revision = lineage.base});
  std::ranges::copy(std::exchange(lineage.terms, {}), std::back_inserter(earlier));
  earlier.erase(earlier.begin(), earlier.end() - std::min(earlier.size(), Lineage::kMaxTerms));
  lineage.gaps.emplace_back(last_revision + 1, base);
  lineage.base = base;
}

/// Or it would never count as deleted.
void take_out_of_gaps(StreamId id, Lineage& lineage) {
  const auto gap =
      std::ranges::find_if(lineage.gaps, [&](auto each) { return each.first <= id && id <= each.second; });
  if (gap == lineage.gaps.end()) return;
  lineage.gaps.emplace(gap + 1, id + 1, std::exchange(gap->second, id - 1));
  std::erase_if(lineage.gaps, [](auto each) { return each.first > each.second; });
}

bool has_restored_key(const User& user) { return user.restored && user.restored->key_id == user.key_id; }

User restored_from(const Catalog& copy, User user) {
  if (!has_restored_key(user))
    user.restored = {user.key_id, copy.revision, copy.lineage.origin_of(copy.revision)};
  return user;
}

/// Whether the copy's own history went through the moment at which the key was current.
bool has_seen(const Catalog& copy, const RestoredKey& key) {
  const auto holds_it = [&](auto gap) { return gap.first <= key.revision && key.revision <= gap.second; };
  return key.revision < copy.revision && std::ranges::none_of(copy.lineage.gaps, holds_it) &&
         !copy.lineage.has_parted(key.revision, key.origin);
}

bool has_later_key(const Catalog& copy, const User& user) {
  const User& known = copy.users.at(user.name);
  if (known.key_id.empty() || known.key_id == user.key_id ||
      std::ranges::count(user.replaced_keys, known.key_id) != 0)
    return false;
  return user.key_id.empty() || std::ranges::count(known.replaced_keys, user.key_id) != 0 ||
         (has_restored_key(user) && has_seen(copy, *user.restored));
}

}  // namespace

StreamId unused_id(const Catalog& merged, uint64_t base) {
  StreamId id = base - 1;
  while (merged.streams.contains(id)) id--;
  return id;
}

uint64_t recovery_base(uint64_t newest, int64_t unix_seconds) {
  constexpr uint64_t kLeap = uint64_t{1} << 32;  // 33 million transactions.
  constexpr int64_t kStartOf2027 = 1'798'761'600;
  constexpr uint64_t kPerSecond = 16 * kStreamsPerTransaction;
  constexpr uint64_t kMostWithTime = uint64_t{1} << 43;  // The log shifts a revision by 20 bits.
  const uint64_t base = (newest / kLeap + 2) * kLeap;
  const uint64_t with_time = base + kPerSecond * std::max<int64_t>(unix_seconds - kStartOf2027, 0);
  return with_time < kMostWithTime ? with_time : base;
}

RebuiltCatalog rebuild_catalog(const std::map<NodeId, Catalog>& copies, uint64_t base,
                               const std::map<NodeId, std::vector<StreamRecord>>& unlisted) {
  const std::vector<NodeId> nodes = own_clusters_nodes(copies);
  RebuiltCatalog result;
  result.source = std::ranges::max(nodes, {}, [&](NodeId node) { return copies.at(node).revision; });
  const Catalog& newest = copies.at(result.source);
  if (base <= newest.revision)
    throw Error("node {} has a later catalog than any had when this recovery began; run it again",
                result.source);
  IndexedCatalog merged(newest);
  result.catalog.revision = base;
  for (const auto& [id, stream] : newest.streams) result.ids[stream.token] = id;
  for (const NodeId node : nodes) {
    if (!is_surely_ancestor(copies.at(node), newest)) merge(copies.at(node), newest, merged, result);
  }
  for (const NodeId node : nodes) keep_what_may_have_resumed(copies, node, merged, result);
  std::vector<StreamRecord> in_journals;
  std::set<StreamId> missed_moves;
  for (const auto& [node, streams] : unlisted) {
    if (std::ranges::count(nodes, node) == 0) continue;
    const Catalog& copy = copies.at(node);
    for (const StreamRecord& stream : streams) {
      if (stream.name.empty() || has_surely_deleted(newest, stream, copy)) continue;
      in_journals.push_back(stream);
      if (copy.stream(stream.id) && copy.lineage.base == newest.lineage.base) missed_moves.insert(stream.id);
    }
  }
  std::ranges::sort(in_journals, std::greater(), &StreamRecord::placement);
  for (StreamRecord& stream : in_journals) {
    // A move from replicas that the stream had left can't end, since those that it has won't follow.
    const StreamRecord* const listed = merged->stream(stream.id);
    if (missed_moves.erase(stream.id) != 0 && listed && !listed->moving_to.empty() &&
        listed->placement > stream.placement)
      stream.placement = base;
    keep(stream, merged, result);
  }

  Catalog& catalog = result.catalog = *merged;
  for (auto& [name, user] : catalog.users) user = restored_from(newest, user);
  for (const NodeId node : nodes) {
    const Catalog& copy = copies.at(node);
    keep_users_and_revocations(catalog, copy);
    if (is_surely_ancestor(copy, newest)) continue;
    if (copy.lineage.base == newest.lineage.base) note_disputed_limits(copy, newest, result);
    for (const auto& [id, job] : copy.jobs) {
      if (copy.lineage.base == newest.lineage.base || catalog.jobs.contains(id)) keep_job(result, job);
    }
  }
  for (auto& [id, member] : catalog.members) member.is_new = false;  // It may have served since this copy.
  catalog.founding = random_name();
  // It rises as usual, since a member that is away may have yet to be upgraded.
  for (const NodeId node : nodes) catalog.version = std::max(catalog.version, copies.at(node).version);
  catalog.deleted_by.clear();
  catalog.revision = base;
  mend_striped_streams(result, newest);
  leap(catalog.lineage, newest.revision, base);
  for (const auto& [id, stream] : catalog.streams) take_out_of_gaps(id, catalog.lineage);
  return result;
}

void keep_longest_streams_of_runs(RebuiltCatalog& rebuilt, const std::map<uint64_t, uint64_t>& rounds) {
  Catalog& catalog = rebuilt.catalog;
  std::map<std::pair<RunTag, uint32_t>, std::vector<StreamId>> places;
  for (const auto& [id, stream] : catalog.streams) {
    if (stream.job_run != 0) places[{stream.job_run, stream.job_stream}].push_back(id);
  }
  StreamId last_given = catalog.revision;
  for (const std::vector<StreamId>& rivals : places | std::views::values) {
    if (rivals.size() == 1) continue;
    StreamRecord longest = catalog.streams.at(std::ranges::max(rivals, {}, [&](StreamId id) {
      const auto known = rounds.find(catalog.streams.at(id).token);
      return std::pair(known != rounds.end() ? known->second : 0, !rebuilt.renamed.contains(id));
    }));
    for (const StreamId id : rivals) {
      StreamRecord& rival = catalog.streams.at(id);
      if (const auto renamed = rebuilt.renamed.extract(id)) longest.name = renamed.mapped();
      std::tie(rival.name, rival.job_run, rival.temporary) =
          std::tuple(fmt::format("recovered-{}", id), 0, true);
    }
    if (longest.id != rivals.back()) {  // The run's counts go by the highest id.
      last_given = unused_id(catalog, last_given);
      catalog.streams.erase(longest.id);
      rebuilt.ids[longest.token] = longest.id = last_given;
      take_out_of_gaps(longest.id, catalog.lineage);
    }
    catalog.streams[longest.id] = longest;
  }
}

void prefer_held_results(std::map<NodeId, Catalog>& copies,
                         const std::map<NodeId, std::vector<RunTag>>& lacked) {
  std::map<RunTag, std::vector<JobRun>> held;
  for (const auto& [node, copy] : copies) {
    for (const auto& [id, job] : copy.jobs) {
      for (const JobRun& run : job.runs) {
        if (run.result.bytes != 0 && std::ranges::count(lacked.at(node), run.tag) == 0)
          held[run.tag].push_back(run);
      }
    }
  }
  for (auto& [node, copy] : copies) {
    for (auto& [id, job] : copy.jobs) {
      for (JobRun& run : job.runs) {
        const std::vector<JobRun>& ends = held[run.tag];
        if (run.result.bytes != 0 && !ends.empty() &&
            std::ranges::count(ends, run.result, &JobRun::result) == 0)
          run = ends.front();
      }
    }
  }
}

void keep_users_and_revocations(Catalog& catalog, const Catalog& copy) {
  std::ranges::copy(later_revocations(copy, catalog), std::back_inserter(catalog.revoked_machines));
  std::ranges::copy(unknown_revocations(copy, catalog), std::back_inserter(catalog.deferred_revocations));
  for (const User& user : later_users(copy, catalog)) catalog.users[user.name] = user;
}

void keep_job(RebuiltCatalog& rebuilt, const JobRecord& job) {
  JobRecord& kept = rebuilt.catalog.jobs.try_emplace(job.id, job).first->second;
  kept = merged(kept, job).value_or(kept);
  for (auto& [id, runs] : rival_runs(rebuilt.catalog.jobs, {job})) rebuilt.runs_left_out[id].merge(runs);
}

void drop_machine(RebuiltCatalog& rebuilt, NodeId gone) {
  rebuilt.catalog.members.erase(gone);
  if (!rebuilt.catalog.has_removed(gone)) rebuilt.catalog.former_members.push_back(gone);
}

void replace_machine(RebuiltCatalog& rebuilt, NodeId gone, NodeId successor) {
  rebuilt.replaced[gone] = successor;
  drop_machine(rebuilt, gone);
  for (auto& [id, stream] : rebuilt.catalog.streams) {
    if (!stream.is_on(gone) || stream.is_on(successor)) continue;
    std::ranges::replace(stream.replicas, gone, successor);
    std::ranges::replace(stream.moving_to, gone, successor);
    stream.placement = rebuilt.catalog.revision;
  }
}

bool is_on_stranger(const StreamRecord& stream, const Catalog& catalog) {
  const auto is_stranger = [&](NodeId node) { return !catalog.members.contains(node); };
  return std::ranges::any_of(stream.replicas, is_stranger) ||
         std::ranges::any_of(stream.moving_to, is_stranger);
}

void replace_strangers(RebuiltCatalog& rebuilt, const std::set<NodeId>& expected,
                       const std::set<NodeId>& silent) {
  Catalog& catalog = rebuilt.catalog;
  std::vector<NodeId> members;
  std::ranges::copy(catalog.members | std::views::keys, std::back_inserter(members));
  std::ranges::stable_sort(members, {}, [&](NodeId node) {
    return std::pair(silent.contains(node), catalog.members.at(node).draining);
  });
  const std::map<StreamId, StreamRecord> not_taken = std::exchange(rebuilt.on_strangers, {});
  for (auto& [id, stream] : catalog.streams) {
    const auto later = not_taken.find(id);
    const StreamRecord latest =
        later != not_taken.end() && later->second.placement > stream.placement ? later->second : stream;
    if (!is_on_stranger(latest, catalog)) {  // Its machines may have become members since.
      std::tie(stream.placement, stream.replicas, stream.moving_to) =
          std::tie(latest.placement, latest.replicas, latest.moving_to);
      continue;
    }
    const auto is_awaited = [&](NodeId node) {
      return !catalog.members.contains(node) && latest.is_on(node);
    };
    if (std::ranges::any_of(expected, is_awaited)) continue;
    std::vector<NodeId> replicas;
    for (const auto& nodes : {latest.replicas, latest.moving_to, stream.replicas, members}) {
      for (const NodeId node : nodes) {
        if (replicas.size() < latest.replicas.size() && catalog.members.contains(node) &&
            std::ranges::count(replicas, node) == 0)
          replicas.push_back(node);
      }
    }
    stream.replicas = std::move(replicas);
    stream.moving_to.clear();
    stream.placement = catalog.revision;
    rebuilt.on_strangers[id] = latest;
  }
}

std::vector<RevokedMachine> later_revocations(const Catalog& copy, const Catalog& catalog,
                                              const std::map<NodeId, std::string>& certificates) {
  const auto may_be_in_use = [&](const RevokedMachine& machine) {
    if (!catalog.members.contains(machine.node)) return false;
    const auto shown = certificates.find(machine.node);
    // A copy that still has the member has seen it come back with a new certificate.
    return shown != certificates.end() ? shown->second == machine.serial
                                       : !copy.members.contains(machine.node);
  };
  std::vector<RevokedMachine> later;
  std::ranges::copy_if(copy.revoked_machines, std::back_inserter(later), [&](const RevokedMachine& machine) {
    return !catalog.revokes(machine.serial) && !may_be_in_use(machine);
  });
  return later;
}

std::vector<RevokedMachine> unknown_revocations(const Catalog& copy, const Catalog& catalog) {
  std::vector<RevokedMachine> unknown;
  for (const auto* known : {&copy.revoked_machines, &copy.deferred_revocations}) {
    for (const RevokedMachine& machine : *known) {
      if (!catalog.revokes(machine.serial) && std::ranges::count(catalog.deferred_revocations, machine) == 0)
        unknown.push_back(machine);
    }
  }
  return unknown;
}

std::vector<RevokedMachine> due_revocations(const Catalog& catalog, NodeId self,
                                            const std::string& certificate) {
  std::vector<RevokedMachine> due = catalog.deferred_revocations;
  std::erase_if(due, [&](const RevokedMachine& machine) {
    const bool is_unused = !catalog.members.contains(machine.node) ||
                           (machine.node == self && !certificate.empty() && certificate != machine.serial);
    return !is_unused || catalog.revokes(machine.serial);
  });
  return due;
}

std::vector<User> later_users(const Catalog& copy, const Catalog& catalog) {
  // An earlier release drops the dates when it changes a limit, so the catalog's own past may seem later.
  const bool is_past =
      has_seen(catalog, {.revision = copy.revision, .origin = copy.lineage.origin_of(copy.revision)});
  std::vector<User> later;
  for (const auto& [name, known] : copy.users) {
    const auto listed = catalog.users.find(name);
    if (listed == catalog.users.end()) {
      later.push_back(restored_from(copy, known));
      continue;
    }
    User user = listed->second;
    if (has_later_key(copy, user)) {
      // The catalog's revocation may be later than the copy's renewal, so it stays.
      user.replaced_keys.push_back(std::exchange(user.key_id, known.key_id));
      for (const std::string& key : known.replaced_keys) {
        if (std::ranges::count(user.replaced_keys, key) == 0) user.replaced_keys.push_back(key);
      }
      user.restored = restored_from(copy, known).restored;
    }
    user.revoked |= known.revoked && known.key_id == user.key_id;
    if (!is_past) take_later_limits(known, user);
    if (user != listed->second) later.push_back(user);
  }
  return later;
}

}  // namespace seamgrid
