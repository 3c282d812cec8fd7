// What the answers of a rejoining replica's peers amount to.

#include "log/replication/rejoin.h"

namespace seamgrid::roundlog {
namespace {

bool is_blank(const Summary& summary) {
  return summary.accepted == Epoch{} && summary.end.index == 0 &&
         summary.cursor.value_or(CursorCopy{}).version == CursorVersion{};
}

}  // namespace

Rejoin::Tally Rejoin::tally(const Replica& replica, const Attempt& attempt) const {
  const auto is_absent = [&](NodeId node) {
    const auto misses = [&](const auto& given) { return contains(given.second.unheard, node); };
    const auto unanswered = attempt.unanswered.find(node);
    return (peers_.is_absent(node) && std::ranges::all_of(attempt.responses, misses)) ||
           (unanswered != attempt.unanswered.end() && unanswered->second >= kMostUnanswered);
  };
  Tally tally;
  const auto count = [&](const Summary& summary) {
    tally.answered++;
    tally.voters += summary.standing == Standing::kVoter ? 1 : 0;
    tally.whole += summary.standing != Standing::kLost ? 1 : 0;
    tally.all_blank &= is_blank(summary);
  };
  for (const NodeId node : replica.votes.placement.replicas) {
    if (node == options_.self) {
      count(replica.full_summary());
    } else if (const auto given = attempt.responses.find(node); given != attempt.responses.end()) {
      count(given->second.summary);
    } else {
      tally.rest_are_absent &= is_absent(node);
    }
  }
  return tally;
}

/// Whether the responses cover every quorum that this replica may have been part of.
bool Rejoin::suffices(const Replica& replica, const Attempt& attempt) const {
  // During a move each quorum has a majority of the old replicas, so they are enough, even for a newcomer.
  // But only the catalog can say that the move hadn't ended when this node last voted.
  if (!replica.votes.placement.moving_to.empty() && !catalog_is_current_) return false;
  const auto is_awaited = [&](NodeId node) {
    const auto unanswered = attempt.unanswered.find(node);
    return !attempt.responses.contains(node) &&
           (unanswered == attempt.unanswered.end() || unanswered->second < kMostUnanswered);
  };
  if (std::ranges::any_of(attempt.former_holders, is_awaited)) return false;
  const size_t replicas = replica.votes.placement.replicas.size();
  const Tally found = tally(replica, attempt);
  if (attempt.forked) return found.answered == replicas && attempt.accepts_losses;
  if (found.voters >= meeting_every_majority(replicas)) return true;
  if (has_heard_all_it_can(replica, found) && (attempt.accepts_losses || !needs_the_rest(replica, found)))
    return true;
  // A stream that was opened before its replicas had ever read the catalog is empty on all of them.
  const bool is_new = found.all_blank && !store_.node().has_lost_data;
  return found.answered == replicas && (is_new || attempt.accepts_losses);
}

bool Rejoin::has_heard_all_it_can(const Replica& replica, const Tally& found) {
  const size_t replicas = replica.votes.placement.replicas.size();
  return replica.standing == Standing::kRestarted && found.whole >= meeting_every_majority(replicas) &&
         2 * found.answered > replicas && found.rest_are_absent;
}

bool Rejoin::needs_the_rest(const Replica& replica, const Tally& found) {
  const size_t replicas = replica.votes.placement.replicas.size();
  return (replica.votes.copied && found.whole < replicas) ||
         (replica.awaits_all && found.answered < replicas);
}

bool Rejoin::has_enough_voters(const Replica& replica, const Attempt& attempt) const {
  return tally(replica, attempt).voters >= meeting_every_majority(replica.votes.placement.replicas.size());
}

bool Rejoin::defers_to_voters(const Replica& replica, const Attempt& attempt) const {
  return replica.standing == Standing::kLost && !attempt.accepts_losses &&
         has_enough_voters(replica, attempt);
}

bool Rejoin::accepts_losses(StreamId stream) const {
  const auto attempt = attempts_.find(stream);
  return attempt != attempts_.end() && attempt->second.accepts_losses;
}

bool Rejoin::heeds(const Replica& replica, const Summary& other) const {
  // Copying it would drop a voter's whole log unseen, so it must first show that its history is the voters'.
  if (replica.standing == Standing::kVoter && other.standing != Standing::kVoter) {
    const Position end = replica.checkpoint_at(replica.end()).position();
    if (other.released.position > end || other.first_round > end.round) return false;
  }
  return other.standing != Standing::kLost || accepts_losses(replica.id);
}

bool Rejoin::is_undecided(const Replica& replica) const {
  if (replica.standing != Standing::kLost) return false;
  const auto attempt = attempts_.find(replica.id);
  return attempt != attempts_.end() && attempt->second.incarnation == 0;
}

bool Rejoin::awaits_first_answers(const Replica& replica) const {
  if (replica.standing != Standing::kRestarted) return false;
  const auto attempt = attempts_.find(replica.id);
  return attempt != attempts_.end() && attempt->second.incarnation == 0;
}

bool Rejoin::has_answered(const Replica& replica, NodeId node) const {
  const auto attempt = attempts_.find(replica.id);
  return attempt != attempts_.end() && attempt->second.answered.contains(node);
}

std::vector<Summary> Rejoin::answers(const Replica& replica) const {
  std::vector<Summary> summaries;
  if (const auto attempt = attempts_.find(replica.id); attempt != attempts_.end()) {
    for (const auto& [node, response] : attempt->second.responses) summaries.push_back(response.summary);
  }
  return summaries;
}

std::vector<StreamId> Rejoin::streams_in_doubt() const {
  std::vector<StreamId> streams;
  for (const auto& [stream, attempt] : attempts_) {
    const Replica& replica = *store_.find(stream);
    const size_t replicas = replica.votes.placement.replicas.size();
    const Tally found = tally(replica, attempt);
    const size_t lost = found.answered - found.whole;
    const bool is_spoilt = attempt.forked || replicas - lost < meeting_every_majority(replicas) ||
                           (has_heard_all_it_can(replica, found) && needs_the_rest(replica, found));
    if (attempt.is_at_odds || (is_spoilt && !suffices(replica, attempt))) streams.push_back(stream);
  }
  return streams;
}

std::map<NodeId, StreamId> Rejoin::awaited() const {
  std::map<NodeId, StreamId> nodes;
  for (const auto& [stream, attempt] : attempts_) {
    const Replica& replica = *store_.find(stream);
    if (suffices(replica, attempt)) continue;
    for (const NodeId node : witnesses(replica, attempt)) {
      if (node != options_.self && !attempt.responses.contains(node)) nodes.try_emplace(node, stream);
    }
  }
  return nodes;
}

}  // namespace seamgrid::roundlog
