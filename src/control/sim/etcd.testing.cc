#include "control/sim/etcd.testing.h"

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "control/etcd/upkeep.h"

namespace seamgrid::sim {
namespace {

constexpr uint64_t kRevisionsKept = 12;

void fail(EtcdHost& host, const char* reason) {
  host.stop();
  host.failure = reason;
}

size_t quorum_of(const EtcdHost& host) {
  return majority_of(
      std::ranges::count(host.data->store.members | std::views::values, false, &EtcdMember::learner));
}

RaftPosition end_of_log(const EtcdHost& host) {
  const auto& log = host.data->log;
  return {log.empty() ? 0 : log.back()->term, log.size()};
}

void apply_up_to(EtcdHost& host, size_t index) {
  EtcdData& data = *host.data;
  for (; data.applied < index; ++data.applied) {
    if (const auto& apply = data.log[data.applied]->apply) apply(data.store);
  }
  if (data.store.removed.contains(data.id)) fail(host, "the member was removed");
}

bool holds(const Store& store, const EtcdTransaction& transaction) {
  const auto is_stale = [&](const auto& pair) {
    const auto covers = [&](const std::string& prefix) { return pair.first.starts_with(prefix); };
    const auto is_past = [&](const auto& lenient) {
      return covers(lenient.first) && pair.second.written > transaction.revision + lenient.second;
    };
    return pair.second.written > transaction.revision &&
           (std::ranges::any_of(transaction.unchanged_prefixes, covers) ||
            std::ranges::any_of(transaction.lenient_prefixes, is_past));
  };
  const auto is_as_expected = [&](const EtcdWrite& write) {
    if (write.blind) return true;
    const auto found = store.keys.find(write.key);
    return found == store.keys.end() ? !write.existed
                                     : write.existed && found->second.written <= transaction.revision;
  };
  return (transaction.required_key.empty() || store.keys.contains(transaction.required_key)) &&
         std::ranges::none_of(store.keys, is_stale) &&
         std::ranges::all_of(transaction.writes, is_as_expected);
}

void apply_transaction(const EtcdTransaction& transaction, Store& store) {
  store.last_succeeded = holds(store, transaction);
  if (!store.last_succeeded || transaction.writes.empty()) return;
  const uint64_t revision = ++store.revision;
  for (const EtcdWrite& write : transaction.writes) {
    const uint64_t created = store.keys.contains(write.key) ? store.keys.at(write.key).created : revision;
    store.keys[write.key] = {write.key, write.value.value_or(""), created, revision, !write.value};
    store.history.push_back(store.keys[write.key]);
    if (!write.value) store.keys.erase(write.key);
    if (write.key == store.damaged_key) store.damaged_key.clear();
  }
  store.compacted = std::max(revision, kRevisionsKept + 1) - kRevisionsKept;
  std::erase_if(store.history, [&](const EtcdEntry& entry) { return entry.written <= store.compacted; });
}

}  // namespace

void EtcdHost::stop() {
  running = false;
  matched.reset();
}

bool EtcdHost::is_voter() const {
  return data && data->store.members.contains(data->id) && !data->store.members.at(data->id).learner;
}

EtcdHost* EtcdNetwork::reach(EtcdHost& from, uint64_t member) {
  for (auto& [node, host] : hosts) {
    if (!from.running || !host.running || host.side != from.side || host.data->id != member ||
        host.data->cluster != from.data->cluster) {
      continue;
    }
    if (!host.data->store.removed.contains(from.data->id)) return &host;
    fail(from, "the member was removed");
  }
  return nullptr;
}

std::vector<EtcdHost*> EtcdNetwork::reachable_voters(EtcdHost& from) {
  std::vector<EtcdHost*> voters;
  for (const auto& [id, member] : from.data->store.members) {
    if (EtcdHost* const host = member.learner ? nullptr : reach(from, id)) voters.push_back(host);
  }
  return voters;
}

EtcdHost* EtcdNetwork::leader_of(EtcdHost& follower) {
  for (auto& [node, host] : hosts) {
    if (follower.running && host.matched && host.data->term >= follower.data->term &&
        host.data->store.members.contains(follower.data->id) && reach(host, follower.data->id) == &follower) {
      return &host;
    }
  }
  return nullptr;
}

void EtcdNetwork::campaign(EtcdHost& candidate) {
  std::vector<EtcdHost*> votes = reachable_voters(candidate);
  std::erase_if(votes, [&](EtcdHost* voter) {
    return end_of_log(*voter) > end_of_log(candidate) || leader_of(*voter);
  });
  if (!candidate.running || votes.size() < quorum_of(candidate)) return;
  uint64_t term = 0;
  for (const EtcdHost* voter : votes) term = std::max(term, voter->data->term + 1);
  for (EtcdHost* voter : votes) voter->data->term = term;
  candidate.matched.emplace();
  candidate.data->log.push_back(std::make_shared<LogEntry>(LogEntry{term}));
}

void EtcdNetwork::replicate(EtcdHost& leader, EtcdHost& follower) {
  const EtcdData& from = *leader.data;
  EtcdData& to = *follower.data;
  if (to.term > from.term) return leader.matched.reset();
  to.term = from.term;
  follower.matched.reset();
  if (to.log.empty()) {  // A snapshot, damage and all.
    if (follower.version < from.store.cluster_version)
      return fail(follower, "the cluster's version is too high");
    if (!from.store.damaged_key.empty()) count("damaged snapshot");
    to.store = from.store;
    to.applied = from.applied;
  } else {
    const auto same = [](const auto& one, const auto& other) { return one->term == other->term; };
    const size_t common = std::ranges::mismatch(to.log, from.log, same).in1 - to.log.begin();
    if (common < to.applied || common < (*leader.matched)[to.id])
      return fail(follower, "the log has gone back");
  }
  to.log = from.log;
  (*leader.matched)[to.id] = from.log.size();
  apply_up_to(follower, from.applied);
}

void EtcdNetwork::lead(EtcdHost& leader, size_t percent_replicated) {
  EtcdData& data = *leader.data;
  if (reachable_voters(leader).size() < quorum_of(leader) || !leader.running) return leader.matched.reset();
  (*leader.matched)[data.id] = data.log.size();
  EtcdVersion oldest = leader.version;
  for (const auto& [id, member] : data.store.members) {
    EtcdHost* const follower = reach(leader, id);
    oldest = follower != nullptr ? std::min(oldest, follower->version) : 0;
    if (follower != nullptr && follower != &leader && dice_.percent(percent_replicated))
      replicate(leader, *follower);
    if (!leader.matched) return;
  }
  data.store.cluster_version = std::max(data.store.cluster_version, oldest);
  const auto has_all = [&](const EtcdMember& member) {
    return !member.learner && (*leader.matched)[member.id] == data.log.size();
  };
  if (size_t(std::ranges::count_if(data.store.members | std::views::values, has_all)) >= quorum_of(leader)) {
    std::vector<EtcdHost*> followers = reachable_voters(leader);
    std::erase_if(followers, [&](EtcdHost* host) { return host == &leader || !has_all({host->data->id}); });
    apply_up_to(leader, data.log.size());
    if (leader.running) return;
    // A leader that has removed itself runs for a second more, in which the others hear of that.
    for (EtcdHost* const follower : followers) apply_up_to(*follower, data.applied);
  }
}

void EtcdNetwork::tick() {
  for (auto& [node, host] : hosts) {
    if (host.matched) {
      lead(host, 30);
    } else if (host.running && host.is_voter() && dice_.percent(10) && !leader_of(host)) {
      campaign(host);
    }
  }
}

EtcdHost& EtcdNetwork::confirm(EtcdHost& at) {
  EtcdHost* const leader = leader_of(at);
  if (leader == nullptr) throw Unavailable("no leader");
  const std::vector<EtcdHost*> voters = reachable_voters(*leader);
  const auto follows = [&](const EtcdHost* voter) { return voter->data->term <= leader->data->term; };
  if (!leader->matched || size_t(std::ranges::count_if(voters, follows)) < quorum_of(*leader) ||
      leader->data->applied == 0 ||
      leader->data->log[leader->data->applied - 1]->term != leader->data->term) {
    throw Unavailable("no quorum");
  }
  if (leader != &at) replicate(*leader, at);
  if (!at.running || !at.is_voter() || !leader->matched) throw Unavailable("not a voter");
  return *leader;
}

void EtcdNetwork::propose(EtcdHost& at, LogEntry entry) {
  EtcdHost& leader = confirm(at);
  EtcdData& data = *leader.data;
  const auto changes_members = [](const auto& pending) { return pending->changes_members; };
  if (entry.changes_members &&
      std::ranges::any_of(data.log | std::views::drop(data.applied), changes_members)) {
    throw Unavailable("another change is under way");
  }
  entry.term = data.term;
  data.log.push_back(std::make_shared<LogEntry>(std::move(entry)));
  for (int turn = 0; turn < 8 && leader.matched && data.applied < data.log.size(); ++turn) lead(leader, 40);
  if (data.applied < data.log.size() || dice_.percent(2)) throw Unavailable("timed out");
  confirm(at);
}

EtcdHost& SimulatedEtcd::call(const Member& at) {
  pause_(at.id);
  EtcdHost& host = network_.hosts.at(at.id);
  if (!host.running || host.side != self_.side || host.data->log.empty()) throw Unavailable("no answer");
  return host;
}

EtcdListing SimulatedEtcd::list(const Member& at, const EtcdQuery& query) {
  EtcdHost& host = call(at);
  if (!query.local) network_.confirm(host);
  const Store& store = host.data->store;
  EtcdListing listing{store.revision, blind_.terms ? 1 : host.data->term, {}};
  for (auto pair = store.keys.lower_bound(query.prefix);
       pair != store.keys.end() && pair->first.starts_with(query.prefix); ++pair) {
    listing.entries.push_back(pair->second);
    if (pair->first == store.damaged_key && !(query.local && blind_.local_damage))
      listing.entries.back().value.back() ^= 1;
  }
  return listing;
}

bool SimulatedEtcd::commit(const Member& at, const EtcdTransaction& transaction) {
  EtcdHost& host = call(at);
  if (host.data->wasted_bytes > UpkeepPolicy::kQuotaBytes && !host.data->store.has_alarm)
    network_.propose(host, {.apply = [](Store& store) { store.has_alarm = true; }});
  if (host.data->store.has_alarm) throw Unavailable("database space exceeded");
  network_.propose(host, {.apply = std::bind_front(apply_transaction, transaction)});
  return host.data->store.last_succeeded;
}

void SimulatedEtcd::barrier(const Member& at) { network_.propose(call(at), {}); }

std::optional<std::vector<EtcdEntry>> SimulatedEtcd::changes(const Member& at, const std::string& /*prefix*/,
                                                             uint64_t after, uint64_t through) {
  watched_ = &call(at);
  watched_through_ = through;
  const Store& store = watched_->data->store;
  if (after < store.compacted || through > store.revision) return std::nullopt;
  std::vector<EtcdEntry> found = store.history;
  std::erase_if(found,
                [&](const EtcdEntry& entry) { return entry.written <= after || entry.written > through; });
  return found;
}

bool SimulatedEtcd::may_have_changes() {
  return watched_ == nullptr || !watched_->running || watched_->data->store.revision != watched_through_;
}

bool SimulatedEtcd::has_leader(const Member& at) {
  EtcdHost& host = call(at);
  if (host.is_voter()) network_.confirm(host);
  return true;
}

std::vector<EtcdMember> SimulatedEtcd::members(const Member& at) {
  const auto listed = call(at).data->store.members | std::views::values;
  return {listed.begin(), listed.end()};
}

std::vector<EtcdMember> SimulatedEtcd::add_learner(const Member& at, const Member& node) {
  EtcdHost& host = call(at);
  const EtcdMember learner{network_.fresh_id(), etcd_peer_address(node), true};
  const auto add = [learner](Store& store) {
    const auto is_in_the_way = [&](const EtcdMember& other) {
      return other.learner || other.peer_address == learner.peer_address;
    };
    if (std::ranges::none_of(store.members | std::views::values, is_in_the_way))
      store.members[learner.id] = learner;
  };
  network_.propose(host, {.apply = add, .changes_members = true});
  if (!host.data->store.members.contains(learner.id)) throw Unavailable("the learner was refused");
  return members(at);
}

void SimulatedEtcd::promote(const Member& at, uint64_t id) {
  EtcdHost& host = call(at);
  if ((*network_.confirm(host).matched)[id] == 0) throw Unavailable("the learner is behind");
  const auto promote = [id](Store& store) {
    if (store.members.contains(id)) store.members[id].learner = false;
  };
  network_.propose(host, {.apply = promote, .changes_members = true});
}

void SimulatedEtcd::remove(const Member& at, uint64_t id) {
  const auto remove = [id](Store& store) {
    if (store.members.erase(id) != 0) store.removed.insert(id);
  };
  network_.count("member removed");
  network_.propose(call(at), {.apply = remove, .changes_members = true});
}

EtcdCondition SimulatedEtcd::condition(const Member& at) {
  const EtcdHost& host =
      network_.hosts.at(at.id);  // Its own, which answers at once, with or without a leader.
  if (!host.running) throw Unavailable("no answer");
  return {host.data->store.has_alarm, host.data->wasted_bytes};
}

void SimulatedEtcd::defragment(const Member& at) { call(at).data->wasted_bytes = 0; }

std::vector<std::string> SimulatedEtcd::disarm(const Member& at) {
  network_.propose(call(at), {.apply = [](Store& store) { store.has_alarm = false; }});
  network_.count("alarm ended");
  return {"NOSPACE"};
}

void SimulatedEtcd::found() {
  const uint64_t id = network_.fresh_id();
  self_.data = {
      .cluster = network_.fresh_id(), .id = id, .store = {.members = {{id, {id, self_.peer_address}}}}};
  self_.running = true;
}

void SimulatedEtcd::join(const std::vector<EtcdMember>& members) {
  const auto own = std::ranges::find(members, self_.peer_address, &EtcdMember::peer_address);
  for (const auto& [node, host] : network_.hosts) {
    if (own == members.end() || !host.running || !host.data->store.members.contains(own->id)) continue;
    self_.data = {.cluster = host.data->cluster, .id = own->id, .is_surely_learner = true};
    self_.running = true;
    return;
  }
  self_.failure = "no member answers";
}

void SimulatedEtcd::restart() {
  network_.count("start from data");
  self_.running = true;
  apply_up_to(self_, 0);
}

RaftPosition SimulatedEtcd::log_end() { return self_.data ? end_of_log(self_) : RaftPosition(); }

void SimulatedEtcd::wipe() {
  self_.stop();
  self_.data.reset();
}

}  // namespace seamgrid::sim
