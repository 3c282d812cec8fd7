#include "log/replication/left_out.h"

#include <ranges>

#include "base/backoff.h"

namespace seamgrid::roundlog {
namespace {

using namespace std::chrono_literals;

constexpr Backoff kAskAgain{50ms, 1s};
/// A node that is heard may never get this one's heartbeats.
constexpr Duration kLongestInquiry = 3s;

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
    const Replica& copy = *store_.find(stream);
    const Placement& placement = copy.votes.placement;
    for (const NodeId node : placement.members()) {
      if (!peers_.is_absent(node))
        peers_.send(node,
                    RecoveryRequest{.stream = stream,
                                    .token = placement.token,
                                    .yours = peers_.witnessed(node),
                                    .mark_wanted = question.inquiry ? copy.end() : question.mark.index});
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

bool LeftOut::on_response(NodeId from, Replica& replica, const RecoveryResponse& response) {
  const auto found = copies_.find(replica.id);
  if (found == copies_.end() || response.nonce != 0) return false;
  Question& question = found->second;
  question.voters.erase(from);
  if (response.summary.standing == Standing::kVoter)
    question.voters[from] = {response.summary, response.mark, response.known_old};
  if (!quorum_says(replica, [](const Summary& voter, Index commit) { return voter.commit.index >= commit; }))
    return false;
  if (!question.inquiry && !was_taken_over(replica)) return give_up(replica);
  const auto answers = question.voters | std::views::values;
  const auto has_resumed = [&](const Answer& answer) {
    return replica.has_missed_resumption(answer.summary);
  };
  if (replica.end() == 0 || replica.standing == Standing::kLost ||
      std::ranges::none_of(answers, has_resumed) ||
      std::ranges::any_of(answers, [&](const Answer& answer) { return has_all(replica, answer); })) {
    return true;
  }
  if (!question.inquiry) {
    question.inquiry = {store_.node().stamp, host_.now() + kLongestInquiry};
    question.interval = {};
    question.due = host_.now();
    return false;
  }
  if (!is_over(replica, *question.inquiry)) return false;
  if (doubts_.seems_lost(replica)) return give_up(replica);
  doubts_.weigh(replica, [&](NodeId node) { return peers_.has_compared(node, question.inquiry->since); });
  return true;
}

bool LeftOut::give_up(Replica& replica) {
  Question& question = copies_.at(replica.id);
  const auto lacks_only_tail = [&](const Answer& answer) {
    return answer.summary.end.index < replica.end() && replica.holds(answer.summary.end);
  };
  // If their disks are whole, a writer may have abandoned that tail for good.
  if (!doubts_.seems_lost(replica) ||
      !std::ranges::all_of(question.voters | std::views::values, lacks_only_tail)) {
    store_.give_up(replica);
    return true;
  }
  store_.commit(replica, replica.end());
  store_.save_state(replica);
  question = {replica.end(), replica.mark_at(replica.end()), question.recovered_until, host_.now()};
  return false;
}

bool LeftOut::has_all(const Replica& replica, const Answer& answer) {
  return replica.is_continued_by(answer.summary) ||
         (answer.mark == replica.mark_at(replica.end()) && answer.summary.commit.index >= replica.end());
}

bool LeftOut::is_over(const Replica& replica, const Inquiry& inquiry) const {
  return host_.now() >= inquiry.until || std::ranges::all_of(replica.holders(), [&](NodeId node) {
           return node == peers_.self() || peers_.has_compared(node, inquiry.since);
         });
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
  const auto continues = [&](const auto& voter) { return replica.is_continued_by(voter.second.summary); };
  const bool went_back =
      std::ranges::none_of(question.voters, continues) &&
      (replica.votes.placement.has_quorum(is_old) || std::ranges::any_of(question.voters, may_have_forsaken));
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
