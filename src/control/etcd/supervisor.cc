#include "control/etcd/supervisor.h"

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "base/log.h"
#include "base/random.h"
#include "catalog/cells.h"
#include "control/etcd/upkeep.h"
#include "control/own_place.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;
using Kind = MembershipAction::Kind;
using Policy = MembershipPolicy;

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
      awaits_order_(cluster_.id.has_value()),
      rules_(self),
      nodes_(copy.head().members),
      nodes_revision_(copy.revision()),
      most_voters_(copy.head().most_voters),
      strangers_(std::move(strangers)),
      newest_base_(copy.head().lineage.base),
      endpoint_turn_(self),
      data_base_(newest_base_) {
  if (!cluster_.credentials.empty()) next_founding_ = host_.now() + Policy::kQuietBeforeFounding;
  server_.check_mark(copy.revision());
  view_.set({.report = own_report()});
}

EtcdSupervisor::View EtcdSupervisor::view() const {
  View view = view_.get();
  view.report.revision = copy_.revision();
  view.report.awaits_restart = server_.may_have_refused_callers() || is_restarting_;
  if (host_.now() - view.seen_at > Policy::kViewLifetime) {
    view.report.lost_quorum = view.report.serving = view.settled = false;
  }
  return view;
}

void EtcdSupervisor::allow_founding(uint64_t instance) {
  if (cluster_.id.value_or(0) != 0) {
    throw Error(
        "node {}'s cluster file has the `id` of a cluster that has been founded; to start afresh, delete "
        "that "
        "line and restart the node",
        self_.id);
  }
  if (instance == instance_) awaits_order_ = false;
}

Duration EtcdSupervisor::step() {
  if (halted_) return Policy::kSpareRest;
  newest_base_ = std::max(newest_base_, ordered_base_.load());
  MembershipAction action{Kind::kWait};
  try {
    if (const std::shared_ptr<const Catalog> catalog = to_restore_.get()) continue_restoring(*catalog);
    look();
    if (halted_) return Policy::kSpareRest;
    tell_later_members();
    if (quorum_) endpoint_.set(quorum_->endpoint);  // Deciding may wait for a node that is away.
    keep_etcd_up();
    action = decide();
    publish(action);
    const auto is_a_nodes = [](const RaftMember& member) { return member.node.has_value(); };
    if (quorum_ && !halted_ && std::ranges::all_of(quorum_->membership, is_a_nodes))
      host_.on_only_members(quorum_->head);
    act(action);
  } catch (const Unavailable& error) {
    log_debug("{}", error.what());  // Such as a learner that hasn't caught up. The next step looks again.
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

std::set<NodeId> EtcdSupervisor::draining_nodes() const {
  std::set<NodeId> draining;
  if (!quorum_ || quorum_->head.revision == 0) return draining;
  for (const auto& [id, node] : nodes_) {
    if (node.draining) draining.insert(id);
  }
  return draining;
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
    log_debug("{}", error.what());
  }
  next_upkeep_ = host_.now() + Policy::kUpkeepPeriod;
}

bool EtcdSupervisor::data_is_old() const {
  return server_.has_data() &&
         (((disk_.known_old || server_.data_is_behind()) && !data_is_new_) || data_base_ < newest_base_);
}

ResumesWith EtcdSupervisor::resumes_with() const {
  if (data_is_new_) return ResumesWith::kMajority;
  if (disk_.is_suspect) return ResumesWith::kAllIntact;
  return awaits_all_ ? ResumesWith::kAll : ResumesWith::kMajority;
}

bool EtcdSupervisor::is_at_rest() {
  if (!quorum_ || quorum_->head.revision == 0 || answers_) return false;
  const std::vector<RaftMember>& membership = quorum_->membership;
  const auto is_unusual = [](const RaftMember& member) { return member.learner || !member.node; };
  if (membership.size() != wanted_voters() || std::ranges::any_of(membership, is_unusual)) {
    return false;
  }
  if (std::ranges::count(membership, std::optional(self_.id), &RaftMember::node) == 0) {
    return !server_.has_data() && !server_.running() &&
           !voter_displaced_by(self_.id, membership, Topology(nodes_), draining_nodes());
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
// them to meet every majority. Drained ones hold no streams, and may be off. One that this disk takes for new
// may have served since, so it counts.
std::vector<NodeId> EtcdSupervisor::nodes_compared_with(const Catalog& own) const {
  std::vector<NodeId> compared = disk_.compared_with;
  if (own.revision == 0) return compared;
  const std::vector<NodeId> neighbours = Cells(own, cluster_.replicas).neighbours_of(self_.id);
  const auto is_compared = [&](NodeId id) { return id == self_.id || std::ranges::count(compared, id) != 0; };
  std::vector<NodeId> at_work = neighbours;
  std::erase_if(at_work, [&](NodeId id) {
    return id != self_.id && own.members.at(id).draining && !own.members.at(id).is_new;
  });
  if (server_.has_data() && 2 * size_t(std::ranges::count_if(at_work, is_compared)) < at_work.size())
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
  std::optional<RaftPosition> log_end;
  if (cluster_.resumes_with_all) log_end = quorum_ ? RaftPosition{.term = UINT64_MAX} : server_.log_end();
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
          .missed_voters = rules_.missed_voters(),
          .most_voters = own.most_voters,
          .copies_to_all = cluster_.replicas == 0,
          .awaits_order = awaits_order_,
          .resumes_with = resumes_with(),
          .log_end = log_end,
          .is_learner = server_.is_surely_learner()};
}

MembershipAction EtcdSupervisor::decide() {
  if (is_listed_elsewhere(self_, nodes_)) {
    throw Error("the cluster knows node {} at {}; to move it, use `seamgrid machine replace`", self_.id,
                to_string(nodes_.at(self_.id).address()));
  }
  if (leads_in_vain()) return {Kind::kStop};
  if (is_at_rest()) {
    rules_.reset();
    restless_since_.reset();
    if (host_.misses_a_peer()) rule_out_twin();  // Heartbeats for this one would go to the other.
    return {Kind::kNone};
  }
  if (!restless_since_) restless_since_ = host_.now();
  if (standing_by_) {
    // It may just have learnt that it is to vote.
    if (quorum_ && quorum_->head.revision != 0 && rank() >= most_voters_) return {Kind::kNone};
    return {.kind = Kind::kWait, .reason = "waiting for the catalog's voters"};
  }
  if (!answers_) survey();
  if (!rule_out_twin()) throw Unavailable("it isn't sure that this machine is node {}", self_.id);
  Observation seen{.nodes = strangers_,
                   .data_is_old = data_is_old(),
                   .store = store_,
                   .strangers = strangers_,
                   .topology = quorum_ ? Topology(nodes_) : Topology(),
                   .most_voters = most_voters_,
                   .draining = draining_nodes()};
  for (const auto& [id, node] : nodes_) seen.nodes.insert(id);
  for (const auto& [id, report] : *answers_) {
    if (seen.nodes.contains(id)) seen.answers[id] = report;
  }
  seen.answers[self_.id] = own_report();
  for (const NodeId id : seen.answers.at(self_.id).compared_with) {
    if (std::ranges::count(disk_.compared_with, id) == 0) seen.spoken_for.insert(id);
  }
  seen.needs_more_voters = quorum_ && quorum_->head.revision != 0 && agreed_most_voters() > most_voters_;
  seen.awaits_newcomer = std::ranges::any_of(nodes_ | std::views::values, [&](const Member& node) {
    return node.is_new && node.draining && !seen.answers.contains(node.id);
  });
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
  if (view.settled && disk_.is_suspect) host_.on_disk_confirmed();
  view.settled &= !disk_.known_old && !disk_.is_suspect;
  if (view.settled) awaits_all_ = false;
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
    log_at(report.failing ? LogLevel::kError : LogLevel::kInfo, "catalog: {}", report.problem);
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
  const bool has_restarted = view.settled || (!report.running && !starting_);
  view_.set(std::move(view));
  if (has_restarted) is_restarting_ = false;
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

}  // namespace seamgrid
