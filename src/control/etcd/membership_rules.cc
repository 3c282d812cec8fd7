#include "control/etcd/membership_rules.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

namespace seamgrid {
namespace {

using Kind = MembershipAction::Kind;

constexpr uint32_t kMostDeference = 3;
constexpr uint32_t kFoundingsInATurn = 3;

size_t wanted_voters(const Observation& seen) { return std::min(seen.nodes.size(), seen.most_voters); }

/// A machine that has yet to start mustn't count as a failure. But only disks that may be old say that it
/// never did, so just one is excused: a majority of the rest is still no minority of all.
size_t counted_nodes(const Observation& seen) { return seen.nodes.size() - (seen.awaits_newcomer ? 1 : 0); }

size_t voters(const Observation& seen) {
  return std::ranges::count(*seen.membership, false, &RaftMember::learner);
}

/// A voter whose machine has left fills no place. Removing it may take its successor's vote.
bool has_free_place(const Observation& seen) {
  const size_t staying = std::ranges::count_if(
      *seen.membership, [](const RaftMember& member) { return !member.learner && member.node; });
  return staying < wanted_voters(seen) && voters(seen) < seen.most_voters;
}

bool answers(const Observation& seen, const RaftMember& member) {
  return member.node && seen.answers.contains(*member.node);
}

bool serves(const Observation& seen, const RaftMember& member) {
  return answers(seen, member) && seen.answers.at(*member.node).serving;
}

bool all_serve(const Observation& seen) {
  return std::ranges::all_of(*seen.membership,
                             [&](const RaftMember& member) { return serves(seen, member); });
}

size_t others_serving(const Observation& seen, const RaftMember& leaving) {
  return std::ranges::count_if(*seen.membership, [&](const RaftMember& member) {
    return member.id != leaving.id && !member.learner && serves(seen, member);
  });
}

/// Whether the other voters would make a quorum among themselves once it was removed.
bool can_spare(const Observation& seen, const RaftMember& leaving) {
  return leaving.learner || others_serving(seen, leaving) >= majority_of(voters(seen) - 1);
}

/// Two voters outlast no failure, so one of three isn't removed merely because a learner is slow or unlucky.
bool removal_is_last_resort(const Observation& seen) { return voters(seen) == kLeastReplicas; }

template <class Predicate>
size_t count_answers(const Observation& seen, Predicate predicate) {
  return std::ranges::count_if(seen.answers | std::views::values, predicate);
}

/// The nodes of the voters, in order of id.
std::vector<NodeId> voting_nodes(const std::vector<RaftMember>& membership) {
  std::vector<NodeId> nodes;
  for (const RaftMember& member : membership) {
    if (!member.learner && member.node) nodes.push_back(*member.node);
  }
  std::ranges::sort(nodes);
  return nodes;
}

bool could_join(const Observation& seen, NodeId node) {
  return seen.answers.contains(node) && !seen.answers.at(node).failing &&
         std::ranges::count(*seen.membership, std::optional(node), &RaftMember::node) == 0;
}

size_t spares(const Observation& seen) {
  return std::ranges::count_if(seen.nodes, [&](NodeId node) { return could_join(seen, node); });
}

/// How many spares come before this node for a free place. Those that spread the voters best are first,
/// and drained ones last.
size_t spares_before(const Observation& seen, NodeId self) {
  const std::vector<NodeId> voting = voting_nodes(*seen.membership);
  std::vector<NodeId> order = in_turn({seen.nodes.begin(), seen.nodes.end()}, seen.topology);
  std::ranges::stable_sort(order, {}, [&](NodeId node) {
    return std::pair(seen.draining.contains(node), seen.topology.added_by(node, voting));
  });
  return std::count_if(order.begin(), std::ranges::find(order, self),
                       [&](NodeId node) { return could_join(seen, node); });
}

/// Beside a dead voter, a fourth would raise the quorum until it needed the new one, and four outlast no
/// failure that three don't. So the last place stays free while either machine is on its way in or out.
/// Otherwise it is taken, since no live voter could leave without it.
bool should_leave_place_free(const Observation& seen, NodeId self) {
  const std::vector<NodeId> voting = voting_nodes(*seen.membership);
  if (voting.size() != voters(seen) || voting.size() + 1 != wanted_voters(seen)) return false;
  std::vector<NodeId> silent = voting;
  std::erase_if(silent, [&](NodeId node) { return seen.answers.contains(node); });
  const auto is_draining = [&](NodeId node) { return seen.draining.contains(node); };
  return !silent.empty() && voting.size() - silent.size() < majority_of(voting.size() + 1) &&
         (is_draining(self) || std::ranges::all_of(silent, is_draining));
}

bool can_vote(const EtcdReport& node) { return node.running || (node.has_data && !node.data_unusable); }

/// A learner helps no election, so it must take no voter's place among those that resume.
bool can_resume(const EtcdReport& node) { return can_vote(node) && !node.is_learner; }

/// Whether `node` has heard what `peer` remembers of its disk, or else never will.
bool has_compared(const Observation& seen, NodeId node, NodeId peer) {
  const auto keeps_stamps = [&](NodeId id) { return seen.answers.at(id).identity != 0; };
  return node == peer || !keeps_stamps(node) || !keeps_stamps(peer) ||
         std::ranges::count(seen.answers.at(node).compared_with, peer) != 0;
}

/// The nodes that have yet to confirm `self`'s disk. One that this disk never knew may have the newest data,
/// but its being empty shows no loss.
std::vector<NodeId> yet_to_confirm(const Observation& seen, NodeId self) {
  const ResumesWith needs = seen.answers.at(self).resumes_with;
  std::vector<NodeId> nodes;
  if (needs == ResumesWith::kMajority) return nodes;
  std::ranges::copy_if(seen.nodes, std::back_inserter(nodes), [&](NodeId id) {
    if (!seen.answers.contains(id) || !has_compared(seen, self, id)) return true;
    const EtcdReport& peer = seen.answers.at(id);
    return needs == ResumesWith::kAllIntact && !seen.strangers.contains(id) &&
           (peer.is_blank() || peer.data_unusable);
  });
  if (seen.nodes.size() - nodes.size() >= counted_nodes(seen)) nodes.clear();
  return nodes;
}

MembershipAction wait_for_confirmation(const Observation& seen, const std::vector<NodeId>& awaited) {
  std::vector<NodeId> silent = awaited;
  std::erase_if(silent, [&](NodeId id) { return seen.answers.contains(id); });
  return {.kind = Kind::kWait,
          .reason = fmt::format(
              "its disk may have gone back, and is yet to be confirmed by node {}; {} run `seamgrid recover`",
              fmt::join(awaited, " and "),
              silent.empty()
                  ? "if that lasts,"
                  : fmt::format("first start node {} if you can, or else", fmt::join(silent, " and ")))};
}

size_t usual_quorum(const Observation& seen) {
  return majority_of(std::min(counted_nodes(seen), seen.most_voters));
}

/// Under `resume = "all"`, while some disk is in doubt.
bool compares_logs(const Observation& seen) {
  const auto is_in_doubt = [](const EtcdReport& node) { return node.resumes_with != ResumesWith::kMajority; };
  const auto is_unknown = [](const EtcdReport& node) { return can_resume(node) && !node.log_end; };
  return count_answers(seen, is_in_doubt) != 0 && count_answers(seen, is_unknown) == 0;
}

/// How many of the nodes that `count` run their etcd already, or are to start it before `self` does.
template <class Predicate>
size_t resuming_before(const Observation& seen, NodeId self, Predicate count) {
  // Without the logs, a quorum of intact disks has every write, though their saved revisions may lag.
  const auto freshness = [by_log = compares_logs(seen)](const EtcdReport& node) {
    return std::tuple(by_log ? node.log_end : std::nullopt, node.resumes_with != ResumesWith::kAllIntact,
                      node.revision);
  };
  const auto own = freshness(seen.answers.at(self));
  return std::ranges::count_if(seen.answers, [&](const auto& answer) {
    const auto& [id, other] = answer;
    return count(other) &&
           (other.running || freshness(other) > own || (freshness(other) == own && id < self));
  });
}

/// The node whose log is furthest, if `self` could complete a quorum without it. While a minority of disks
/// have gone back, some log has every committed entry, and so has the furthest. Invariant: fewer than a
/// quorum of the shorter logs run. So the first leader needs the vote of one that is furthest, and lacks
/// nothing.
std::optional<NodeId> log_to_wait_for(const Observation& seen, NodeId self) {
  if (!compares_logs(seen)) return std::nullopt;
  NodeId furthest = self;
  for (const auto& [id, node] : seen.answers) {
    if (can_resume(node) && node.log_end > seen.answers.at(furthest).log_end) furthest = id;
  }
  const auto is_behind = [&](const EtcdReport& node) {
    return can_resume(node) && node.log_end < seen.answers.at(furthest).log_end;
  };
  if (furthest == self || resuming_before(seen, self, is_behind) + 1 < usual_quorum(seen))
    return std::nullopt;
  return furthest;
}

/// A majority of blank disks isn't enough: one of them may have been wiped, and the absent node hold the
/// data. The oldest etcd founds, since it couldn't join a newer one. Only a node's own failures end its turn,
/// so two never have one at once.
std::optional<NodeId> founder(const Observation& seen) {
  const auto first = seen.nodes | std::views::take(kUsualVoters);
  if (count_answers(seen, &EtcdReport::is_blank) != seen.answers.size() ||
      !std::ranges::all_of(seen.nodes, [&](NodeId id) { return seen.answers.contains(id); })) {
    return std::nullopt;
  }
  const bool knows_versions =
      std::ranges::all_of(first, [&](NodeId id) { return seen.answers.at(id).etcd_version != 0; });
  return std::ranges::min(first, {}, [&](NodeId id) {
    const EtcdReport& node = seen.answers.at(id);
    return std::pair(node.failed_starts / kFoundingsInATurn, knows_versions ? node.etcd_version : 0);
  });
}

/// A restart forgets a node's failures, and so may give it another turn while the next is founding.
bool has_founded_in_vain(const Observation& seen, NodeId self) {
  const auto has_catalog = [](const EtcdReport& node) { return node.serving && node.revision != 0; };
  return seen.membership->size() == 1 && seen.membership->front().node == self &&
         seen.answers.at(self).revision == 0 && count_answers(seen, has_catalog) != 0;
}

/// etcd's cluster takes the oldest version among its members, and admits none older.
std::optional<MembershipAction> refusal_of_version(const Observation& seen, NodeId self) {
  std::set<EtcdVersion> others;
  for (const RaftMember& member : *seen.membership) {
    if (member.node != self && answers(seen, member))
      others.insert(seen.answers.at(*member.node).etcd_version);
  }
  const EtcdVersion own = seen.answers.at(self).etcd_version;
  if (own == 0 || others.empty() || *others.begin() <= own) return std::nullopt;
  const auto text = [](EtcdVersion version) { return fmt::format("{}.{}", version / 100, version % 100); };
  return MembershipAction{
      .kind = Kind::kFail,
      .reason = fmt::format(
          "its etcd {0} can't join the others' etcd {1}; install etcd {1} here, and restart the node",
          text(own), text(*others.begin()))};
}

/// Says which nodes can't help to make a quorum, and why.
MembershipAction wait_for_quorum(const Observation& seen) {
  const bool is_new = count_answers(seen, &EtcdReport::is_blank) == seen.answers.size();
  std::vector<std::string> causes;
  size_t unusable = 0;
  for (const NodeId id : seen.nodes) {
    const auto answer = seen.answers.find(id);
    if (answer == seen.answers.end()) {
      causes.push_back(fmt::format("node {} doesn't answer", id));
    } else if (!is_new && !can_vote(answer->second)) {
      causes.push_back(
          fmt::format("node {} has {} data", id, answer->second.has_data ? "old or damaged" : "no"));
      ++unusable;
    }
  }
  if (causes.empty()) return {Kind::kWait};
  const bool hopeless = seen.nodes.size() - unusable < majority_of(wanted_voters(seen));
  return {.kind = Kind::kWait,
          .reason = fmt::format("waiting for {}: {}{}",
                                is_new ? "every node of a new cluster" : "a majority with intact disks",
                                fmt::join(causes, ", "),
                                hopeless ? "; `seamgrid recover` brings back what the disks hold" : "")};
}

}  // namespace

std::vector<NodeId> in_turn(std::vector<NodeId> nodes, const Topology& topology) {
  topology.spread(nodes, MembershipPolicy::kCandidates);
  return nodes;
}

std::optional<RaftMember> voter_displaced_by(NodeId node, const std::vector<RaftMember>& membership,
                                             const Topology& topology, const std::set<NodeId>& draining) {
  const std::vector<NodeId> voting = voting_nodes(membership);
  if (std::ranges::binary_search(voting, node)) return std::nullopt;
  const auto weakness = [&](const std::vector<NodeId>& nodes) {
    return std::pair(std::ranges::count_if(nodes, [&](NodeId id) { return draining.contains(id); }),
                     topology.is_flat() ? Crowding() : topology.of(nodes));
  };
  std::optional<NodeId> displaced;
  auto least = weakness(voting);
  for (const NodeId voter : voting | std::views::reverse) {
    if (const auto after = weakness(swapped(voting, voter, node)); after < least)
      std::tie(least, displaced) = std::pair(after, voter);
  }
  if (!displaced) return std::nullopt;
  return *std::ranges::find(membership, displaced, &RaftMember::node);
}

void MembershipRules::reset() {
  MembershipRules fresh(self_);
  fresh.spreadings_ = spreadings_;
  *this = std::move(fresh);
}

std::vector<NodeId> MembershipRules::missed_voters() const {
  const auto idle = idle_since_ | std::views::keys;
  return voting_nodes({idle.begin(), idle.end()});
}

MembershipAction MembershipRules::decide(const Observation& seen) {
  track_members(seen);
  const bool running = seen.answers.at(self_).running;
  if (!running) blocked_by_.reset();
  if (running && seen.data_is_old) return {Kind::kStop};
  if (!seen.membership) return without_quorum(seen);
  if (running && has_founded_in_vain(seen, self_)) return {Kind::kStop};
  all_lost_since_.reset();
  const auto own = std::ranges::find(*seen.membership, std::optional(self_), &RaftMember::node);
  if (own == seen.membership->end()) return as_spare(seen);
  if (!running) return as_stopped_member(seen, *own);
  return own->learner ? as_learner(seen, *own) : as_voter(seen, *own);
}

MembershipAction MembershipRules::without_quorum(const Observation& seen) {
  if (const std::optional<NodeId> first = founder(seen)) {
    if (count_answers(seen, &EtcdReport::awaits_order) == 0)
      return {self_ == *first ? Kind::kFound : Kind::kWait};
    return {
        .kind = Kind::kWait,
        .reason =
            "every node of its cluster file is empty; `seamgrid init` founds a new cluster, but one that has "
            "run needs its other machines or a backup"};
  }

  const size_t majority = majority_of(counted_nodes(seen));
  if (count_answers(seen, &EtcdReport::serving) != 0 ||
      count_answers(seen, &EtcdReport::lost_quorum) < majority) {
    all_lost_since_.reset();
    return wait_for_quorum(seen);
  }
  if (!all_lost_since_) all_lost_since_ = seen.now;
  const Duration waited = seen.now - *all_lost_since_;

  const EtcdReport& own = seen.answers.at(self_);
  // An etcd that has just been told that its data is old stops before this one may vote with it.
  const auto is_stopping = [](const EtcdReport& node) { return node.running && node.data_unusable; };
  if (own.running || !can_resume(own) || !own.lost_quorum || count_answers(seen, is_stopping) != 0) {
    return wait_for_quorum(seen);
  }
  if (const std::vector<NodeId> awaited = yet_to_confirm(seen, self_); !awaited.empty()) {
    all_lost_since_.reset();  // The node that comes last must have its turn among the freshest.
    return wait_for_confirmation(seen, awaited);
  }
  // A voter that has heard too few of its own neighbours stays stopped, and so counts as a spare would.
  const size_t compared = std::ranges::count_if(seen.answers, [&](const auto& answer) {
    const auto& [peer, report] = answer;
    return has_compared(seen, self_, peer) &&
           (has_compared(seen, peer, self_) || (seen.spoken_for.contains(peer) && !report.running));
  });
  if (compared < majority) {
    return {.kind = Kind::kWait,
            .reason = "waiting to compare disks with a majority, on the port for rounds"};
  }
  // An empty machine that the disk never knew suggests that the disk is old, so it can't speak for it.
  const size_t mute = std::ranges::count_if(
      seen.strangers, [&](NodeId id) { return seen.answers.contains(id) && seen.answers.at(id).is_blank(); });
  if (compared < majority + mute) {
    return {.kind = Kind::kWait,
            .reason =
                "waiting for a majority with intact disks: this one never knew some of the cluster file's "
                "nodes, which are empty; `seamgrid recover` brings back what the disks hold"};
  }
  const bool gathered =
      compared == seen.answers.size() && (compared >= seen.nodes.size() || waited >= kArrivalGrace);
  if (!(gathered && among_freshest(seen)) && waited < kResumeAllAfter) return wait_for_quorum(seen);
  if (const std::optional<NodeId> furthest = log_to_wait_for(seen, self_)) {
    return {.kind = Kind::kWait,
            .reason = fmt::format("waiting for a quorum with node {}, whose etcd has the latest changes; if "
                                  "that lasts, run `seamgrid recover`",
                                  *furthest)};
  }
  return {Kind::kResume};
}

// For an old disk that no peer knows of. When exactly a quorum resumes, its leader needs every vote, and so
// has every write that any of them has. With more, that disk and a lagging one could outvote the only current
// one.
bool MembershipRules::among_freshest(const Observation& seen) const {
  const size_t quorum = usual_quorum(seen);
  const bool all_answer = seen.answers.size() >= counted_nodes(seen);
  const auto may_resume = [&](const EtcdReport& node) {
    return can_resume(node) && (node.running || all_answer || node.resumes_with == ResumesWith::kMajority);
  };
  return count_answers(seen, may_resume) >= quorum && resuming_before(seen, self_, may_resume) < quorum;
}

// The write before a restart puts every earlier entry on a majority of the others, so nothing is lost even if
// this disk has forgotten some. The comparison is for old disks that remember a smaller cluster, in which
// they would be a quorum by themselves.
MembershipAction MembershipRules::as_stopped_member(const Observation& seen, const RaftMember& own) const {
  if (!own.learner && can_vote(seen.answers.at(self_)) && seen.store != StoreCheck::kDamaged) {
    const size_t compared = std::ranges::count_if(
        seen.answers | std::views::keys, [&](NodeId peer) { return has_compared(seen, self_, peer); });
    if (compared >= majority_of(counted_nodes(seen))) return {Kind::kRestart};
    if (idle_for(seen, own) < kStuckAfter) return {Kind::kWait};
  }
  if (own.learner) return {Kind::kRemove, own.id};
  return refusal_of_version(seen, self_).value_or(MembershipAction{Kind::kRemove, own.id});
}

MembershipAction MembershipRules::as_voter(const Observation& seen, const RaftMember& own) const {
  if (!seen.answers.at(self_).serving) {
    const bool unfit = seen.store == StoreCheck::kDamaged || idle_for(seen, own) >= kStuckAfter;
    return {unfit && others_serving(seen, own) >= majority_of(voters(seen)) ? Kind::kStop : Kind::kWait};
  }
  // A voter whose machine has left is about to go, and a spare is needed for its place first.
  const auto fills_a_place = [&](const RaftMember& member) {
    return member.learner ? answers(seen, member) : member.node.has_value();
  };
  const bool has_successor =
      std::ranges::count_if(*seen.membership, fills_a_place) + spares(seen) > wanted_voters(seen);
  for (const RaftMember& member : *seen.membership) {
    if ((!member.node || (has_successor && is_abandoned(seen, member))) && can_spare(seen, member))
      return {Kind::kRemove, member.id};
  }
  // All name the same one, so no more go than must.
  const RaftMember surplus = std::ranges::max(*seen.membership, {}, [&](const RaftMember& member) {
    return std::pair(member.node && seen.draining.contains(*member.node), member.id);
  });
  if (voters(seen) > seen.most_voters && !seen.needs_more_voters && all_serve(seen) && surplus != own)
    return {Kind::kRemove, surplus.id};
  return {Kind::kNone};
}

// A majority must miss it, so that neither one cut link nor this node's own stall costs a voter its place.
bool MembershipRules::is_abandoned(const Observation& seen, const RaftMember& member) const {
  if (member.learner || idle_for(seen, member) < (answers(seen, member) ? kUselessAfter : kAbandonedAfter))
    return false;
  const size_t agreeing = std::ranges::count_if(*seen.membership, [&](const RaftMember& other) {
    if (other.learner || !serves(seen, other)) return false;
    const EtcdReport& report = seen.answers.at(*other.node);
    return other.node == self_ || std::ranges::count(report.missed_voters, member.node) != 0;
  });
  return agreeing >= majority_of(voters(seen));
}

// A starting etcd asks every voter for its version, and waits for ever for one that is paused. The only way
// past is to remove that voter and start again.
MembershipAction MembershipRules::as_learner(const Observation& seen, const RaftMember& own) {
  const bool unblocked =
      blocked_by_ && std::ranges::count(*seen.membership, *blocked_by_, &RaftMember::id) == 0;
  const bool has_room = has_free_place(seen);
  const auto displaced = voters(seen) == wanted_voters(seen)
                             ? voter_displaced_by(self_, *seen.membership, seen.topology, seen.draining)
                             : std::nullopt;
  if (unblocked || seen.store == StoreCheck::kDamaged || (!has_room && !displaced) ||
      idle_for(seen, own) >= kLearnerLimit) {
    return {Kind::kStop};
  }
  if (seen.store == StoreCheck::kSound) {
    if (has_room) return {Kind::kPromote, own.id};
    // Only now, so that a spare which can't join costs no voter. One that is missing goes first.
    return others_serving(seen, *displaced) + 1 == voters(seen)
               ? MembershipAction{.kind = Kind::kPromote, .member = own.id, .displaced = displaced->id}
               : MembershipAction{Kind::kWait};
  }
  const Duration patience = removal_is_last_resort(seen) ? kUselessAfter : kBlockedAfter;
  for (const RaftMember& member : *seen.membership) {
    if (!member.learner && std::min(idle_for(seen, own), idle_for(seen, member)) >= patience &&
        can_spare(seen, member)) {
      blocked_by_ = member.id;
      return {Kind::kRemove, member.id};
    }
  }
  return {Kind::kWait};
}

MembershipAction MembershipRules::as_spare(const Observation& seen) {
  const EtcdReport& own = seen.answers.at(self_);
  // A machine that has left the cluster may still be needed for the quorum that removes its member.
  if (!seen.nodes.contains(self_)) return {Kind::kNone};
  if (own.running) return {Kind::kStop};
  if (own.has_data) return {Kind::kWipe};

  for (const RaftMember& member : *seen.membership) {
    if (!member.learner) continue;
    const bool stuck = idle_for(seen, member) >= (answers(seen, member) ? kLearnerLimit : kStuckAfter);
    return stuck ? MembershipAction{Kind::kRemove, member.id} : MembershipAction{Kind::kWait};
  }
  if (!short_since_) {
    if (!should_spread(seen)) return {Kind::kNone};
    could_spread_since_.reset();
    ++spreadings_;
    return {Kind::kJoin};
  }
  if (should_leave_place_free(seen, self_))
    return refusal_of_version(seen, self_).value_or(MembershipAction{Kind::kNone});
  // A starting etcd takes the membership from the first voter that answers, and ends if that is out of date.
  const bool has_tried =
      failing_since_ && (!removal_is_last_resort(seen) || seen.now - *failing_since_ >= kBlockedAfter);
  for (const RaftMember& member : *seen.membership) {
    // One that has yet to hear of this node refuses to report to it.
    const bool may_run = !answers(seen, member) || seen.answers.at(*member.node).running;
    if (has_tried && may_run && idle_for(seen, member) >= kBlockedAfter && can_spare(seen, member)) {
      return {Kind::kRemove, member.id};
    }
  }
  // One that can't hear etcd's leader would otherwise take the one place for learners again and again.
  const bool has_rivals = spares(seen) > (own.failing ? 0 : 1);
  const Duration deference =
      has_rivals ? kBlockedAfter * std::min(idle_memberships_, kMostDeference) : Duration();
  const bool own_turn = seen.now - *short_since_ >= deference + kJoinStagger * spares_before(seen, self_);
  return refusal_of_version(seen, self_).value_or(MembershipAction{own_turn ? Kind::kJoin : Kind::kWait});
}

bool MembershipRules::should_spread(const Observation& seen) const {
  const Duration trial = kSpreadAfter * (1 << std::min(spreadings_, kMostDoublings));
  return could_spread_since_ &&
         seen.now - *could_spread_since_ >= trial + kJoinStagger * spares_before(seen, self_) &&
         voters(seen) == wanted_voters(seen) && !refusal_of_version(seen, self_) && all_serve(seen);
}

void MembershipRules::track_members(const Observation& seen) {
  const bool running = seen.answers.at(self_).running;
  const bool started = !std::exchange(was_running_, running) && running;
  std::map<RaftMember, Time> idle_since;
  for (const RaftMember& member : seen.membership.value_or(std::vector<RaftMember>{})) {
    if (serves(seen, member)) continue;
    idle_since[member] = started && member.node == self_ ? seen.now : seen.now - idle_for(seen, member);
  }
  for (const auto& [member, since] : idle_since_) {
    if (member.node != self_ || !seen.membership || idle_for(seen, member) < kBlockedAfter) continue;
    if (std::ranges::count(*seen.membership, member.id, &RaftMember::id) == 0) ++idle_memberships_;
  }
  if (seen.answers.at(self_).serving) idle_memberships_ = 0;
  idle_since_ = std::move(idle_since);
  const bool has_failed = seen.answers.at(self_).failed_starts != 0;
  failing_since_ = has_failed ? std::optional(failing_since_.value_or(seen.now)) : std::nullopt;
  const bool is_short = seen.membership && voters(seen) == seen.membership->size() && has_free_place(seen);
  short_since_ = is_short ? std::optional(short_since_.value_or(seen.now)) : std::nullopt;

  if (seen.now - std::exchange(last_look_, seen.now) > kViewLifetime) could_spread_since_.reset();
  const bool could_spread =
      seen.membership && voter_displaced_by(self_, *seen.membership, seen.topology, seen.draining);
  could_spread_since_ = could_spread ? std::optional(could_spread_since_.value_or(seen.now)) : std::nullopt;
}

Duration MembershipRules::idle_for(const Observation& seen, const RaftMember& member) const {
  const auto found = idle_since_.find(member);
  return found == idle_since_.end() ? Duration::zero() : seen.now - found->second;
}

}  // namespace seamgrid
