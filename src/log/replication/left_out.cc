#include "log/replication/left_out.h"

#include "base/backoff.h"

namespace seamgrid::roundlog {
namespace {

using namespace std::chrono_literals;

constexpr Backoff kAskAgain{50ms, 1s};

}  // namespace

void LeftOut::begin(Replica& replica, uint64_t recovered_until) {
  const Mark mark = replica.mark_at(replica.is_unchecked(recovered_until) ? replica.end() : replica.commit());
  const auto question =
      copies_.try_emplace(replica.id, Question{replica.commit(), mark, 0, host_.now()}).first;
  question->second.recovered_until = recovered_until;
  replica.is_left_out = true;
}

void LeftOut::forget(StreamId stream) {
  if (copies_.erase(stream) != 0) store_.find(stream)->is_left_out = false;
}

void LeftOut::tick() {
  const Time now = host_.now();
  for (auto& [stream, question] : copies_) {
    if (now < question.due) continue;
    question.interval = kAskAgain.after(question.interval);
    question.due = now + question.interval;
    const Placement& placement = store_.find(stream)->votes.placement;
    for (const NodeId node : placement.members()) {
      if (!peers_.is_absent(node))
        peers_.send(node, RecoveryRequest{.stream = stream,
                                          .token = placement.token,
                                          .yours = peers_.witnessed(node),
                                          .mark_wanted = question.mark.index});
    }
  }
}

template <class Predicate>
bool LeftOut::quorum_says(const Replica& replica, Predicate agrees) const {
  const Question& question = copies_.at(replica.id);
  const Placement& placement = replica.votes.placement;
  return placement.has_quorum([&](NodeId node) {
    const auto found = question.voters.find(node);
    return found != question.voters.end() && found->second.summary.placement.version == placement.version &&
           agrees(found->second.summary, question.commit);
  });
}

bool LeftOut::on_response(NodeId from, const Replica& replica, const RecoveryResponse& response) {
  const auto found = copies_.find(replica.id);
  if (found == copies_.end() || response.nonce != 0) return false;
  found->second.voters.erase(from);
  if (response.summary.standing == Standing::kVoter)
    found->second.voters[from] = {response.summary, response.mark, response.known_old};
  return quorum_says(replica,
                     [](const Summary& voter, Index commit) { return voter.commit.index >= commit; });
}

bool LeftOut::was_taken_over(const Replica& replica) const {
  const Question& question = copies_.at(replica.id);
  // Voters that have discarded those rounds can't be compared. They are doubted after a recovery, or if
  // their disks have gone back.
  const auto is_old = [&](NodeId node) {
    return question.voters.contains(node) && question.voters.at(node).known_old;
  };
  const auto may_have_forsaken = [&](const auto& voter) {
    return replica.may_be_forsaken_by(voter.second.summary);
  };
  const bool went_back =
      replica.votes.placement.has_quorum(is_old) || std::ranges::any_of(question.voters, may_have_forsaken);
  bool is_held = replica.end() == 0 || (!went_back && !replica.is_unchecked(question.recovered_until));
  for (const auto& [node, answer] : question.voters) {
    if (answer.mark == question.mark) is_held = true;
    const bool is_same_place = answer.mark && answer.mark->index == question.mark.index;
    if (is_same_place && answer.mark != question.mark && answer.summary.commit.index >= question.mark.index)
      return false;
  }
  return is_held;
}

std::vector<StreamId> LeftOut::streams() const {
  std::vector<StreamId> streams;
  streams.reserve(copies_.size());
  for (const auto& [stream, question] : copies_) streams.push_back(stream);
  return streams;
}

std::vector<StreamId> LeftOut::streams_in_doubt() const {
  std::vector<StreamId> found = streams();
  std::erase_if(found, [&](StreamId stream) {
    return !quorum_says(*store_.find(stream),
                        [](const Summary& voter, Index commit) { return voter.end.index < commit; });
  });
  return found;
}

bool LeftOut::is_given_up(StreamId stream) const {
  const Replica& copy = *store_.find(stream);
  return quorum_says(copy, [&](const Summary& voter, Index commit) {
    return voter.end.index != 0 && voter.end.index < commit && !copy.holds(voter.end);
  });
}

}  // namespace seamgrid::roundlog
