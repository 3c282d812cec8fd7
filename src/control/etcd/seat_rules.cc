#include "control/etcd/seat_rules.h"

#include <algorithm>
#include <ranges>

namespace seamgrid {
namespace {

using Kind = SeatAction::Kind;

size_t wanted_voters(const Observation& seen) { return std::min(seen.members.size(), kMaxVoters); }

size_t voters(const Observation& seen) { return std::ranges::count(*seen.seats, false, &Seat::learner); }

bool answers(const Observation& seen, const Seat& seat) {
  return seat.node && seen.answers.contains(*seat.node);
}

bool serves(const Observation& seen, const Seat& seat) {
  return answers(seen, seat) && seen.answers.at(*seat.node).serving;
}

/// Whether the other voters would make a quorum among themselves.
bool can_spare(const Observation& seen, const Seat& leaving) {
  if (leaving.learner) return true;
  const size_t serving = std::ranges::count_if(*seen.seats, [&](const Seat& seat) {
    return seat.id != leaving.id && !seat.learner && serves(seen, seat);
  });
  return serving >= majority_of(voters(seen) - 1);
}

size_t joiners_ahead(const Observation& seen, NodeId self) {
  return std::ranges::count_if(seen.answers | std::views::keys, [&](NodeId other) {
    return other < self && std::ranges::count(*seen.seats, std::optional(other), &Seat::node) == 0;
  });
}

bool can_vote(const Standing& standing) {
  return standing.running || (standing.has_data && !standing.data_damaged);
}

template <class Predicate>
size_t count_answers(const Observation& seen, Predicate predicate) {
  return std::ranges::count_if(seen.answers | std::views::values, predicate);
}

/// A majority of blank disks isn't enough: one of them may have been wiped, and the absent node hold the
/// data.
bool is_new_cluster(const Observation& seen) {
  const auto used = [](const Standing& node) { return node.running || node.has_data || node.revision != 0; };
  return count_answers(seen, used) == 0 &&
         std::ranges::all_of(seen.members | std::views::take(kMaxVoters),
                             [&](NodeId founder) { return seen.answers.contains(founder); });
}

}  // namespace

SeatAction SeatRules::decide(const Observation& seen) {
  track_seats(seen);
  if (!seen.answers.at(self_).running) blocked_by_.reset();
  if (!seen.seats) return without_quorum(seen);
  all_lost_since_.reset();
  const auto own = std::ranges::find(*seen.seats, std::optional(self_), &Seat::node);
  return own != seen.seats->end() ? in_seat(seen, *own) : without_seat(seen);
}

SeatAction SeatRules::without_quorum(const Observation& seen) {
  if (is_new_cluster(seen)) return {self_ == *seen.members.begin() ? Kind::kFound : Kind::kWait};

  if (count_answers(seen, &Standing::serving) != 0 ||
      count_answers(seen, &Standing::lost_quorum) < majority_of(seen.members.size())) {
    all_lost_since_.reset();
    return {Kind::kWait};
  }
  if (!all_lost_since_) all_lost_since_ = seen.now;
  const Duration waited = seen.now - *all_lost_since_;

  const Standing& own = seen.answers.at(self_);
  if (own.running || !can_vote(own) || !own.lost_quorum) return {Kind::kWait};
  const bool gathered = seen.answers.size() >= seen.members.size() || waited >= kArrivalGrace;
  return {(gathered && among_freshest(seen)) || waited >= kResumeAllAfter ? Kind::kResume : Kind::kWait};
}

// When exactly a quorum resumes, its leader needs every vote, and so has every write that any of them has.
// With more, an old disk and a lagging member could outvote the only one that is up to date.
bool SeatRules::among_freshest(const Observation& seen) const {
  const size_t quorum = majority_of(wanted_voters(seen));
  if (count_answers(seen, can_vote) < quorum) return false;
  const uint64_t revision = seen.answers.at(self_).revision;
  const size_t ahead = std::ranges::count_if(seen.answers, [&](const auto& answer) {
    const auto& [id, other] = answer;
    return can_vote(other) &&
           (other.running || other.revision > revision || (other.revision == revision && id < self_));
  });
  return ahead < quorum;
}

SeatAction SeatRules::in_seat(const Observation& seen, const Seat& own) {
  const Standing& standing = seen.answers.at(self_);
  if (!standing.running) return {Kind::kRemove, own.id};
  if (own.learner) return as_learner(seen, own);
  if (!standing.serving) {
    return {idle_for(seen, own) >= kStuckAfter && can_spare(seen, own) ? Kind::kStop : Kind::kWait};
  }
  for (const Seat& seat : *seen.seats) {
    if (!seat.node && can_spare(seen, seat)) return {Kind::kRemove, seat.id};
  }
  return {Kind::kNone};
}

// A starting etcd asks every voter for its version, and waits for ever for one that is paused. The only way
// past is to remove that voter and start again.
SeatAction SeatRules::as_learner(const Observation& seen, const Seat& own) {
  const bool unblocked = blocked_by_ && std::ranges::count(*seen.seats, *blocked_by_, &Seat::id) == 0;
  if (unblocked || voters(seen) >= wanted_voters(seen) || idle_for(seen, own) >= kLearnerLimit)
    return {Kind::kStop};
  for (const Seat& seat : *seen.seats) {
    if (!seat.learner && std::min(idle_for(seen, own), idle_for(seen, seat)) >= kBlockedAfter &&
        can_spare(seen, seat)) {
      blocked_by_ = seat.id;
      return {Kind::kRemove, seat.id};
    }
  }
  return {Kind::kPromote, own.id};
}

SeatAction SeatRules::without_seat(const Observation& seen) const {
  const Standing& standing = seen.answers.at(self_);
  // A machine that has left the cluster may still be needed for the quorum that removes its seat.
  if (!seen.members.contains(self_)) return {Kind::kNone};
  if (standing.running) return {Kind::kStop};
  if (standing.has_data) return {Kind::kWipe};

  for (const Seat& seat : *seen.seats) {
    if (!seat.learner) continue;
    const bool stuck = idle_for(seen, seat) >= (answers(seen, seat) ? kLearnerLimit : kStuckAfter);
    return stuck ? SeatAction{Kind::kRemove, seat.id} : SeatAction{Kind::kWait};
  }
  if (vacant_since_)
    return {seen.now - *vacant_since_ >= kJoinStagger * joiners_ahead(seen, self_) ? Kind::kJoin
                                                                                   : Kind::kWait};
  for (const Seat& seat : *seen.seats) {
    if (idle_for(seen, seat) >= kAbandonedAfter && can_spare(seen, seat)) return {Kind::kRemove, seat.id};
  }
  return {Kind::kNone};
}

void SeatRules::track_seats(const Observation& seen) {
  std::map<Seat, Time> idle_since;
  for (const Seat& seat : seen.seats.value_or(std::vector<Seat>{})) {
    if (!serves(seen, seat)) idle_since[seat] = seen.now - idle_for(seen, seat);
  }
  idle_since_ = std::move(idle_since);
  const bool vacant = seen.seats && voters(seen) == seen.seats->size() && voters(seen) < wanted_voters(seen);
  vacant_since_ = vacant ? std::optional(vacant_since_.value_or(seen.now)) : std::nullopt;
}

Duration SeatRules::idle_for(const Observation& seen, const Seat& seat) const {
  const auto found = idle_since_.find(seat);
  return found == idle_since_.end() ? Duration::zero() : seen.now - found->second;
}

}  // namespace seamgrid
