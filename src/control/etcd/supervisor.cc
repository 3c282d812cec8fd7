#include "control/etcd/supervisor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/random.h"
#include "catalog/cells.h"
#include "catalog/edit.h"
#include "catalog/history.h"
#include "catalog/record.h"
#include "catalog/recovery.h"
#include "control/etcd/upkeep.h"
#include "control/own_place.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;
using Kind = MembershipAction::Kind;
using Policy = MembershipPolicy;

constexpr std::string_view kDiverged =
    "etcd lacks changes to the catalog that this node has seen; `seamgrid recover` puts them back";

/// Such a failure says nothing against etcd's data, which may be needed for a quorum once there is room.
bool is_lack_of_room(const std::string& failure) {
  return failure.find("no space left on device") != std::string::npos ||
         failure.find("disk quota exceeded") != std::string::npos;
}

}  // namespace

EtcdSupervisor::EtcdSupervisor(ClusterFile cluster, NodeId self, std::set<NodeId> strangers, Etcd& etcd,
                               EtcdServer& server, const CatalogCopy& copy, Host host)
    : cluster_(std::move(cluster)),
      self_(cluster_.node(self)),
      keys_(cluster_),
      etcd_(etcd),
      server_(server),
      copy_(copy),
      host_(std::move(host)),
      instance_(random_id()),
      rules_(self),
      nodes_(copy.head().members),
      nodes_revision_(copy.revision()),
      strangers_(std::move(strangers)),
      newest_base_(copy.head().lineage.base),
      endpoint_turn_(self),
      data_base_(newest_base_) {
  server_.check_mark(copy.revision());
  view_.set({.report = own_report()});
}

EtcdSupervisor::View EtcdSupervisor::view() const {
  View view = view_.get();
  view.report.revision = copy_.revision();
  if (host_.now() - view.seen_at > Policy::kViewLifetime) {
    view.report.lost_quorum = view.report.serving = view.settled = false;
  }
  return view;
}

Duration EtcdSupervisor::step() {
  if (halted_) return Policy::kSpareRest;
  newest_base_ = std::max(newest_base_, ordered_base_.load());
  MembershipAction action{Kind::kWait};
  try {
    if (const std::shared_ptr<const Catalog> catalog = to_restore_.get()) continue_restoring(*catalog);
    look();
    if (halted_) return Policy::kSpareRest;
    if (quorum_) endpoint_.set(quorum_->endpoint);  // Deciding may wait for a node that is away.
    keep_etcd_up();
    action = decide();
    publish(action);
    const auto is_a_nodes = [](const RaftMember& member) { return member.node.has_value(); };
    if (quorum_ && !halted_ && std::ranges::all_of(quorum_->membership, is_a_nodes))
      host_.on_only_members(quorum_->head);
    act(action);
  } catch (const Unavailable& error) {
    spdlog::debug("{}", error.what());  // Such as a learner that hasn't caught up. The next step looks again.
  } catch (const std::exception& error) {
    publish({.kind = Kind::kFail, .reason = error.what()});
    return Policy::kVoterRest;
  }
  if (!unsettled_since_)
    return server_.running() || rank() < Policy::kCandidates ? Policy::kVoterRest : Policy::kSpareRest;
  // Each of these steps may ask every node.
  const bool drags_on = host_.now() - *unsettled_since_ > 2 * Policy::kResumeAllAfter;
  return std::max<Duration>(drags_on ? 300ms : 50ms,
                            (drags_on || rank() >= Policy::kCandidates ? 10ms : 2ms) * nodes_.size());
}

std::vector<NodeId> EtcdSupervisor::turns() const {
  const auto ids = nodes_ | std::views::keys;
  return in_turn({ids.begin(), ids.end()}, Topology(nodes_));
}

size_t EtcdSupervisor::rank() const {
  const std::vector<NodeId> order = turns();
  return std::ranges::find(order, self_.id) - order.begin();
}

// Earlier programs would take a sixth member for one that is left over.
Topology EtcdSupervisor::topology() const {
  return quorum_ && (quorum_->head.revision == 0 || quorum_->head.version >= ClusterVersion::k3)
             ? Topology(nodes_)
             : Topology();
}

// An alarm for damage stops reads too, so it shows as a lost quorum.
void EtcdSupervisor::keep_etcd_up() {
  if (!server_.running() || learning_) is_full_ = false;
  if (!server_.running() || learning_ || data_is_old() || host_.now() < next_upkeep_ ||
      (quorum_ ? quorum_->endpoint.id != self_.id : !has_lost_quorum_)) {
    return;
  }
  try {
    const Upkeep done = keep_up(etcd_, self_);
    is_full_ = done == Upkeep::kFull;
    if (done == Upkeep::kDisarmed) next_store_check_ = {};
  } catch (const Unavailable& error) {
    spdlog::debug("{}", error.what());
  }
  next_upkeep_ = host_.now() + Policy::kUpkeepPeriod;
}

bool EtcdSupervisor::may_stand_by() const {
  if (rank() < Policy::kCandidates || server_.running() || server_.has_data()) return false;
  return host_.now() - restless_since_.value_or(host_.now()) <
         Policy::kStandByFor + Policy::kJoinStagger * rank();
}

void EtcdSupervisor::look() {
  disk_ = host_.disk_age();
  standing_by_ = may_stand_by();
  answers_.reset();
  fault_.clear();
  std::optional<Quorum> previous = std::exchange(quorum_, std::nullopt);
  if (previous) last_quorum_ = host_.now();  // A loss counts from when it is noticed.
  if (const std::optional<NodeId> suspect = suspect_.exchange(std::nullopt)) {
    if (suspect == self_.id) next_store_check_ = {};
    previous.reset();
    ++endpoint_turn_;
  }

  if (server_.running() && !learning_ && !data_is_old() && read_quorum(self_)) {
    check_store();
    if (store_ != StoreCheck::kSound) quorum_.reset();
  }
  if (!quorum_ && previous && previous->endpoint.id != self_.id)
    read_quorum(previous->endpoint, &previous->head);
  if (!quorum_) {
    survey();
    std::vector<Member> serving;
    for (const auto& [id, report] : *answers_) {
      if (report.serving) serving.push_back(nodes_.contains(id) ? nodes_.at(id) : cluster_.node(id));
    }
    for (size_t tried = 0; tried < serving.size() && !quorum_ && !halted_; ++tried) {
      read_quorum(serving[(endpoint_turn_ + tried) % serving.size()]);
    }
  }
  if (quorum_ && learning_ && server_.running()) check_store();
}

void EtcdSupervisor::survey() {
  // An old disk may know no node that is still there, and an old cluster file likewise.
  std::map<NodeId, Member> asked = nodes_;
  if (!quorum_) asked.merge(cluster_.members());
  asked.erase(self_.id);
  if (standing_by_) {
    for (const NodeId id : turns() | std::views::drop(Policy::kCandidates)) {
      if (!voters_.contains(id)) asked.erase(id);
    }
  }
  answers_ = host_.survey(asked);
  // Another cluster's disk has other addresses for the file's ids, and so may an old one. Those machines
  // count only for telling which it is.
  std::map<NodeId, Member> elsewhere = quorum_ ? std::map<NodeId, Member>() : cluster_.members();
  std::erase_if(elsewhere, [&](const auto& node) {
    return !asked.contains(node.first) || asked.at(node.first).address() == node.second.address();
  });
  std::map<NodeId, EtcdReport> of_the_file;
  if (!elsewhere.empty()) of_the_file = host_.survey(elsewhere);
  std::vector<EtcdReport> heard;
  if (!quorum_) {
    std::ranges::copy(*answers_ | std::views::values, std::back_inserter(heard));
    std::ranges::copy(of_the_file | std::views::values, std::back_inserter(heard));
    of_the_file.insert(answers_->begin(), answers_->end());
  }
  if (is_outnumbered(copy_.head().identity, cluster_, of_the_file)) {
    server_.stop();
    host_.on_foreign();  // On a full disk it throws, and the next step tries again.
    halted_ = true;
  }

  const uint64_t identity = copy_.head().identity;
  std::erase_if(*answers_, [&](const auto& answer) {
    return identity != 0 && answer.second.identity != 0 && answer.second.identity != identity;
  });
  for (const auto& [id, report] : *answers_) {
    if (identity != 0 && report.identity != 0) newest_base_ = std::max(newest_base_, report.newest_base);
  }
  for (const EtcdReport& report : heard) {
    if (identity == 0 || report.identity != identity || report.revision <= nodes_revision_) continue;
    nodes_ = report.members;
    nodes_revision_ = report.revision;
  }
  std::erase_if(*answers_, [&](const auto& answer) {
    return !nodes_.contains(answer.first) && !cluster_.members().contains(answer.first);
  });
}

bool EtcdSupervisor::read_quorum(const Member& node, const Catalog* last_head) {
  const Catalog own = copy_.head();  // Before the read, so that the follower can't have passed it.
  Quorum quorum{node};
  std::vector<EtcdMember> members;
  try {
    // In this order: the first read brings the membership up to date, and every member is younger than its
    // node.
    quorum.head = keys_.read(etcd_.list(node, {keys_.metadata()}));
    members = etcd_.members(node);
    const bool is_unchanged = last_head != nullptr && !server_.running() && last_head->revision != 0 &&
                              last_head->revision == quorum.head.revision;
    quorum.head.members =
        is_unchanged ? last_head->members : keys_.read(etcd_.list(node, {keys_.members()})).members;
    if (!accept(node, own, quorum.head)) return false;
  } catch (const Unavailable&) {
    return false;
  } catch (const UnreadableFormat& error) {
    fault_ = error.what();
    return false;
  } catch (const Error& error) {
    if (node.id == self_.id) std::tie(store_, damage_) = std::pair(StoreCheck::kDamaged, error.what());
    return false;
  }
  if (quorum.head.revision != 0) {
    nodes_ = quorum.head.members;
    nodes_revision_ = quorum.head.revision;
    strangers_.clear();
  }
  voters_.clear();
  for (const EtcdMember& listed : members) {
    RaftMember& member =
        quorum.membership.emplace_back(RaftMember{.id = listed.id, .learner = listed.learner});
    for (const auto& [id, known] : nodes_) {
      if (etcd_peer_address(known) == listed.peer_address) member.node = id;
    }
    if (member.node) voters_.insert(*member.node);
    if (member.node == self_.id) learning_ = member.learner;
    // A learner may be sent this member's store.
    if (member.learner && std::exchange(last_learner_, member.id) != member.id) next_store_check_ = {};
  }
  std::ranges::sort(quorum.membership);
  quorum_ = std::move(quorum);
  fault_.clear();
  return true;
}

bool EtcdSupervisor::accept(const Member& node, const Catalog& own, const Catalog& head) {
  if (head.revision == 0)
    return nodes_revision_ == 0 && own.revision == 0;  // Else another's etcd has the port.
  if (head.lineage.base < newest_base_) return false;
  const Ancestry found = ancestry(own, head);
  if (found == Ancestry::kForeign) return false;
  if (found == Ancestry::kDiverged && (!disk_.known_old || node.id == self_.id)) {
    fault_ = kDiverged;
    return false;
  }
  newest_base_ = head.lineage.base;
  return found == Ancestry::kDescendant || adopt_catalog_of(node, head.founding);
}

bool EtcdSupervisor::adopt_catalog_of(const Member& node, const std::string& founding) {
  const EtcdListing listing = etcd_.list(node, {.prefix = keys_.all(), .timeout = kWholeCatalogTimeout});
  const IndexedCatalog whole(keys_.read(listing));
  if (whole->founding != founding) return false;
  // This node may have been away during the recovery, and be the only one that knows of a revocation.
  CatalogEdit revocations(keys_, whole, listing.term, self_.id);
  for (const User& user : copy_.read([&](const IndexedCatalog& copy) { return later_users(*copy, *whole); }))
    revocations.put(user);
  const Catalog own = copy_.head();
  std::map<NodeId, std::string> certificates;
  if (!own.revoked_machines.empty()) {
    for (const auto& [id, report] : host_.survey(whole->members)) {
      if (!report.certificate.empty()) certificates[id] = report.certificate;
    }
  }
  for (const RevokedMachine& machine : later_revocations(own, *whole, certificates))
    revocations.revoke_machine(machine);
  for (const RevokedMachine& machine : unknown_revocations(own, *whole))
    revocations.defer_revocation(machine);
  if (revocations.writes_wanted() != 0) {
    etcd_.commit(node, revocations.transaction());
    return false;
  }
  if (node.id != self_.id) {  // First, or after a crash the old data would pass for the new catalog's.
    starting_ = false;
    server_.set_aside();
  }
  halted_ = !host_.adopt(*whole);
  return !halted_;
}

// Each record has a checksum, and the node's copy shows what is missing.
void EtcdSupervisor::check_store() {
  if (store_ != StoreCheck::kPending && host_.now() < next_store_check_) return;
  try {
    const Catalog whole = keys_.read(
        etcd_.list(self_, {.prefix = keys_.all(), .local = true, .timeout = kWholeCatalogTimeout}));
    if (learning_ && whole.revision < joined_at_revision_) return;
    const uint64_t copys_revision = copy_.read([&](const IndexedCatalog& copy) {
      check_records_agree(*copy, whole);
      return copy->revision;
    });
    if (store_ == StoreCheck::kPending && !is_vouched_for(whole, copys_revision)) return;
    store_ = StoreCheck::kSound;
  } catch (const Unavailable&) {
    return;
  } catch (const Error& error) {
    store_ = StoreCheck::kDamaged;
    damage_ = error.what();
  }
  next_store_check_ = host_.now() + Policy::kStoreCheckPeriod;
}

// Damage can make a record vanish, and a copy can't miss what it never had. So a store that is ahead of the
// copy waits for the follower to catch up through another node, or for another voter's store to agree. A
// learner's may have come from that very store.
bool EtcdSupervisor::is_vouched_for(const Catalog& store, uint64_t copys_revision) {
  if (found_revision_ == 0) found_revision_ = store.revision;
  if (copys_revision >= found_revision_) return true;
  if (learning_) return false;
  bool is_alone = true;
  std::string doubt;
  for (const RaftMember& member : quorum_->membership) {
    if (member.learner || !member.node || member.node == self_.id) continue;
    is_alone = false;
    try {
      const Member& voter = nodes_.at(*member.node);
      if (!etcd_.has_leader(voter)) continue;
      const Catalog other = keys_.read(
          etcd_.list(voter, {.prefix = keys_.all(), .local = true, .timeout = kWholeCatalogTimeout}));
      if (other.revision < found_revision_) continue;
      check_records_agree(other, store);
      return true;
    } catch (const Unavailable&) {
      continue;
    } catch (const Error&) {
      doubt = fmt::format(
          "its etcd's store differs from node {}'s; start the other nodes, or run `seamgrid recover`",
          *member.node);
    }
  }
  fault_ = doubt;
  return is_alone;
}

// A machine that hung may wake after its name has gone to another. It may still find itself under that name,
// so another node must look. False if that one didn't answer, or found the other machine.
bool EtcdSupervisor::rule_out_twin() {
  if (host_.now() < next_twin_check_) return true;
  std::vector<Member> witnesses;
  if (answers_) {
    for (const NodeId id : *answers_ | std::views::keys) {
      if (nodes_.contains(id)) witnesses.push_back(nodes_.at(id));
    }
  } else if (quorum_ && quorum_->endpoint.id != self_.id) {
    witnesses.push_back(quorum_->endpoint);
  }
  if (witnesses.empty()) return true;
  const Member& witness = witnesses[(self_.id + witness_turn_++) % witnesses.size()];
  const std::optional<EtcdReport> report = host_.look_for_self(witness);
  if (!report) return false;
  next_twin_check_ = host_.now() + Policy::kTwinCheckPeriod;
  const auto listed = report->members.find(self_.id);
  if (report->found_instance == 0 || report->found_instance == instance_ || listed == report->members.end() ||
      listed->second.address() != self_.address()) {
    return true;
  }
  server_.stop();
  halted_ = true;
  host_.on_twin(fmt::format("node {} reaches another machine at {}, so this one has been replaced as node {}",
                            witness.id, to_string(self_.address()), self_.id));
  return false;
}

bool EtcdSupervisor::data_is_old() const {
  return server_.has_data() &&
         (((disk_.known_old || server_.data_is_behind()) && !data_is_new_) || data_base_ < newest_base_);
}

bool EtcdSupervisor::is_at_rest() {
  if (!quorum_ || quorum_->head.revision == 0 || answers_) return false;
  const std::vector<RaftMember>& membership = quorum_->membership;
  const auto is_unusual = [](const RaftMember& member) { return member.learner || !member.node; };
  if (membership.size() != std::min(nodes_.size(), kMaxVoters) ||
      std::ranges::any_of(membership, is_unusual)) {
    return false;
  }
  if (std::ranges::count(membership, std::optional(self_.id), &RaftMember::node) == 0) {
    return !server_.has_data() && !server_.running() && !voter_displaced_by(self_.id, membership, topology());
  }
  if (quorum_->endpoint.id != self_.id) return false;
  try {
    const auto follows = [&](const RaftMember& member) { return etcd_.has_leader(nodes_.at(*member.node)); };
    return std::ranges::all_of(membership, follows);
  } catch (const Unavailable&) {
    return false;
  }
}

// Only a node's neighbours remember its disk. They speak for the other members, once it has heard enough of
// them to meet every majority.
std::vector<NodeId> EtcdSupervisor::nodes_compared_with(const Catalog& own) const {
  std::vector<NodeId> compared = disk_.compared_with;
  if (own.revision == 0) return compared;
  const std::vector<NodeId> neighbours = Cells(own, cluster_.replicas).neighbours_of(self_.id);
  const auto is_compared = [&](NodeId id) { return id == self_.id || std::ranges::count(compared, id) != 0; };
  if (server_.has_data() && 2 * size_t(std::ranges::count_if(neighbours, is_compared)) < neighbours.size())
    return compared;
  for (const NodeId id : own.members | std::views::keys) {
    if (!std::ranges::binary_search(neighbours, id) && !is_compared(id)) compared.push_back(id);
  }
  return compared;
}

EtcdReport EtcdSupervisor::own_report() {
  const Time now = host_.now();
  const bool running = server_.running();
  const bool serving = running && quorum_ && quorum_->endpoint.id == self_.id;
  if (serving) {
    starting_ = founding_ = false;
    failed_starts_ = 0;
  } else if (starting_ && !running) {
    starting_ = false;
    ++failed_starts_;
    if (is_lack_of_room(server_.failure())) {
      next_restart_ = now + Policy::kStartSpacing;
    } else {
      unusable_until_ = now + Policy::kRetryDataAfter;
    }
    if (std::exchange(founding_, false)) server_.wipe();
  }
  Catalog own = copy_.head();
  std::vector<NodeId> compared_with = nodes_compared_with(own);
  return {.running = running,
          .serving = serving,
          .lost_quorum = !quorum_ && (!last_quorum_ || now - *last_quorum_ >= Policy::kQuorumLostAfter),
          .has_data = server_.has_data(),
          .data_unusable = data_is_old() || (!running && now < unusable_until_),
          .revision = own.revision,
          .program = kProgramVersion,
          .identity = own.identity,
          .members = std::move(own.members),
          .newest_base = newest_base_,
          .compared_with = std::move(compared_with),
          .etcd_version = server_.version(),
          .failed_starts = failed_starts_,
          .voters = {voters_.begin(), voters_.end()},
          .instance = instance_,
          .missed_voters = rules_.missed_voters()};
}

MembershipAction EtcdSupervisor::decide() {
  if (is_listed_elsewhere(self_, nodes_)) {
    throw Error("the cluster knows node {} at {}; to move it, use `seamgrid machine replace`", self_.id,
                to_string(nodes_.at(self_.id).address()));
  }
  if (is_at_rest()) {
    rules_.reset();
    restless_since_.reset();
    if (host_.misses_a_peer()) rule_out_twin();  // Heartbeats for this one would go to the other.
    return {Kind::kNone};
  }
  if (!restless_since_) restless_since_ = host_.now();
  if (standing_by_) {
    if (quorum_ && quorum_->head.revision != 0) return {Kind::kNone};
    return {.kind = Kind::kWait, .reason = "waiting for the catalog's voters"};
  }
  if (!answers_) survey();
  if (!rule_out_twin()) throw Unavailable("it isn't sure that this machine is node {}", self_.id);
  Observation seen{.nodes = strangers_,
                   .data_is_old = data_is_old(),
                   .store = store_,
                   .strangers = strangers_,
                   .topology = topology()};
  for (const auto& [id, node] : nodes_) seen.nodes.insert(id);
  for (const auto& [id, report] : *answers_) {
    if (seen.nodes.contains(id)) seen.answers[id] = report;
  }
  seen.answers[self_.id] = own_report();
  if (quorum_ && quorum_->head.lineage.base >= newest_base_) seen.membership = quorum_->membership;
  seen.now = host_.now();
  return rules_.decide(seen);
}

void EtcdSupervisor::publish(const MembershipAction& action) {
  View view{.report = own_report()};
  EtcdReport& report = view.report;
  // Through an election the follower keeps trying this node's own etcd, and so is the first to see its end.
  const std::optional<Member> last = endpoint_.get();
  const bool awaits_election = last && last->id == self_.id && report.running &&
                               store_ == StoreCheck::kSound && !report.data_unusable && !report.lost_quorum &&
                               fault_.empty();
  if (quorum_ || !awaits_election) endpoint_.set(quorum_ ? std::optional(quorum_->endpoint) : std::nullopt);
  if (quorum_) {
    view.etcd_members = quorum_->membership.size();
    view.members_as_of = quorum_->head.revision;
    view.settled =
        action.kind == Kind::kNone && quorum_->head.revision != 0 && (!report.serving || save_membership());
  }
  if (view.settled && disk_.known_old && !data_is_old()) host_.on_disk_current();
  view.settled &= !disk_.known_old;
  if (view.settled) failed_starts_ = 0;

  report.diverged = fault_ == kDiverged;
  report.failing = true;
  if (action.kind == Kind::kFail) {
    report.problem = action.reason;
  } else if (!fault_.empty()) {
    report.problem = fault_;
  } else if (store_ == StoreCheck::kDamaged && report.running) {
    report.problem = fmt::format(
        "etcd's store is damaged ({}); if no other node has a sound one, run `seamgrid recover`", damage_);
  } else if (is_full_) {
    report.problem = "the catalog has filled etcd's 2 GiB, and takes no more changes";
  } else if (failed_starts_ > 1) {
    report.problem = "etcd can't start: " + server_.failure();
  } else {
    report.problem = action.reason;
    report.failing = false;
  }
  if (std::exchange(last_problem_, report.problem) != report.problem && !report.problem.empty()) {
    spdlog::log(report.failing ? spdlog::level::err : spdlog::level::info, "catalog: {}", report.problem);
  }
  if (answers_) {
    const std::vector<NodeId> neighbours = neighbours_of(self_.id, nodes_, cluster_.replicas);
    std::ranges::copy_if(voters_, std::back_inserter(view.unreached_voters), [&](NodeId id) {
      return !answers_->contains(id) && !std::ranges::binary_search(neighbours, id);
    });
  }
  has_lost_quorum_ = report.lost_quorum;
  view.seen_at = host_.now();
  unsettled_since_ = view.settled ? std::nullopt : std::optional(unsettled_since_.value_or(view.seen_at));
  view_.set(std::move(view));
}

// A member saves how much of its log is committed only with its next write, so without one it would restart
// with the membership before the last change.
bool EtcdSupervisor::save_membership() {
  try {
    if (saved_membership_ != quorum_->membership) etcd_.barrier(self_);
  } catch (const Unavailable&) {
    return false;
  }
  saved_membership_ = quorum_->membership;
  return true;
}

// Once every member runs this program, so do the voters. So only they ask, and the others stay at rest.
void EtcdSupervisor::raise_version() {
  if (quorum_->head.version >= kProgramVersion || !server_.running()) return;
  if (!answers_) survey();
  std::set<NodeId> upgraded{self_.id};
  for (const auto& [id, report] : *answers_) {
    if (report.program >= kProgramVersion) upgraded.insert(id);
  }
  if (upgraded.size() >= nodes_.size()) host_.on_upgraded(upgraded);
}

void EtcdSupervisor::begin_start(bool from_data) {
  starting_ = true;
  learning_ = founding_ = false;
  store_ = StoreCheck::kPending;
  found_revision_ = 0;
  unusable_until_ = {};
  if (from_data) return;
  data_is_new_ = true;
  data_base_ = newest_base_;
  next_start_ = host_.now() + Policy::kStartSpacing;
}

void EtcdSupervisor::act(const MembershipAction& action) {
  if ((action.kind == Kind::kRestart || action.kind == Kind::kResume) && host_.now() < next_restart_) return;
  switch (action.kind) {
    case Kind::kNone:
      if (quorum_->head.revision != 0) {
        raise_version();
      } else if (size_t(std::ranges::count(quorum_->membership, false, &RaftMember::learner)) >=
                 majority_of(std::min(nodes_.size(), kMaxVoters))) {
        ClusterVersion version = kProgramVersion;
        for (const auto& [id, report] : *answers_) version = std::min(version, report.program);
        etcd_.commit(quorum_->endpoint, keys_.founding(nodes_, version));
      }
      break;
    case Kind::kWait:
    case Kind::kFail:
      break;
    case Kind::kFound:
      if (host_.now() < next_start_) break;
      spdlog::info("etcd: founding a new cluster");
      begin_start(/*from_data=*/false);
      founding_ = true;
      server_.found();
      break;
    case Kind::kRestart:
      etcd_.barrier(quorum_->endpoint);
      [[fallthrough]];
    case Kind::kResume:
      spdlog::info("etcd: starting from this disk{}", quorum_ ? "" : ", since a majority have no quorum");
      begin_start(/*from_data=*/true);
      server_.restart();
      break;
    case Kind::kStop:
      spdlog::info("etcd: stopping, since {}", data_is_old() ? "its data is old"
                                               : store_ == StoreCheck::kDamaged
                                                   ? "its store is damaged: " + damage_
                                                   : "it isn't doing its part");
      if (std::exchange(starting_, false)) unusable_until_ = host_.now() + Policy::kRetryDataAfter;
      server_.stop();
      break;
    case Kind::kRemove:
      etcd_.remove(quorum_->endpoint, action.member);
      spdlog::info("etcd: removed member {:x}", action.member);
      break;
    case Kind::kWipe:
      server_.wipe();
      break;
    case Kind::kJoin: {
      if (host_.now() < next_start_) break;
      next_start_ = host_.now() + Policy::kStartSpacing;
      const std::vector<EtcdMember> members = etcd_.add_learner(quorum_->endpoint, self_);
      begin_start(/*from_data=*/false);
      learning_ = true;
      joined_at_revision_ = quorum_->head.revision;
      server_.join(members);
      spdlog::info("etcd: joined as a learner");
      break;
    }
    case Kind::kPromote:
      etcd_.has_leader(self_);  // etcd itself only checks that the log has arrived, not that it has started.
      if (action.displaced != 0) displace(action.displaced);
      etcd_.promote(quorum_->endpoint, action.member);
      spdlog::info("etcd: caught up, and now a voter");
      break;
  }
}

// Through another voter, so that the promotion can follow at once.
void EtcdSupervisor::displace(uint64_t voter) {
  const auto stays = [&](const RaftMember& member) {
    return member.id != voter && !member.learner && member.node;
  };
  const auto other = std::ranges::find_if(quorum_->membership, stays);
  SG_CHECK(other != quorum_->membership.end());
  quorum_->endpoint = nodes_.at(*other->node);
  etcd_.remove(quorum_->endpoint, voter);
  spdlog::info("etcd: removed member {:x}, which shares a rack or a machine with another", voter);
}

void EtcdSupervisor::continue_restoring(const Catalog& catalog) {
  if (!founding_ || data_base_ != catalog.lineage.base) {
    spdlog::warn("etcd: founding a new cluster with the recovered catalog");
    newest_base_ = catalog.lineage.base;
    quorum_.reset();
    server_.set_aside();
    begin_start(/*from_data=*/false);
    founding_ = true;
    server_.found();
  }
  publish({.kind = Kind::kWait, .reason = "writing the recovered catalog"});
  // One that fails its conditions was committed by an earlier attempt.
  if (founding_) {
    for (const EtcdTransaction& transaction : keys_.restoring(catalog)) etcd_.commit(self_, transaction);
  }
  to_restore_.set(nullptr);
}

}  // namespace seamgrid
