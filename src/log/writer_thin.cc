// Which replicas a writer sends each batch's bytes to, and when the others get their thin entries.

#include "log/writer.h"

namespace seamgrid::roundlog {
namespace {

/// Thin entries wait so long, to travel together.
constexpr Duration kMarksWait = std::chrono::milliseconds(50);

}  // namespace

void Writer::send_thin_entries(Punctuality& punctuality, size_t least_replicas) {
  punctuality_ = &punctuality;
  least_thin_replicas_ = least_replicas;
}

Index Writer::share_of(const Follower& follower) const {
  return holders_.has(follower.node) || contains(readers_, follower.node) ? end_.mark.index : marks_until_;
}

void Writer::release_marks(Time now) {
  marks_until_ = commit_;
  marks_released_at_ = now;
  if (!is_thin()) return;
  for (Follower& follower : followers_) {
    if (follower.sent < share_of(follower)) feed(follower, now);
  }
}

void Writer::follow_commit_with_marks(bool may_wait, Time now) {
  choose_holders(now);
  // They go before the writer might forget them.
  if (!may_wait || now - marks_released_at_ >= kMarksWait ||
      cost_before(commit_) - cost_before(marks_until_) > kRetainBytes / 4)
    release_marks(now);
  cover_late_holders(now);
}

void Writer::choose_holders(Time now) {
  const auto is_steady = [&](const Follower& each) { return !punctuality_->is_unsteady(each.node); };
  const auto was_quickest = [&](const Follower& each) { return each.held >= commit_ && is_steady(each); };
  const auto is_prompt = [&](const Follower& each) {
    return each.held && !each.paused && !each.is_full && is_steady(each);
  };
  const auto choose_among = [&](const auto& is_candidate) {
    std::vector<NodeId> candidates;
    for (const Follower& follower : followers_) {
      if (is_candidate(follower)) candidates.push_back(follower.node);
    }
    return holders_.choose(std::move(candidates), followers_.size(), readers_, now);
  };
  // A reader gets the bytes anyway, so once it is quick again, one other replica can do without.
  const auto is_returning_reader = [&](const Follower& each) {
    return !holders_.has(each.node) && contains(readers_, each.node) && was_quickest(each);
  };
  if (std::exchange(punctuality_changes_, punctuality_->changes()) != punctuality_->changes())
    holders_.choose_again_soon();
  if (!holders_.is_choice_due(commit_, now)) {
    if (std::ranges::any_of(followers_, is_returning_reader) && choose_among(was_quickest))
      release_marks(now);
  } else if (holders_.is_everyone()) {
    choose_among(was_quickest);
  } else {
    if (!choose_among(is_prompt)) holders_.widen(commit_);
    release_marks(now);
  }
}

void Writer::cover_late_holders(Time now) {
  if (holders_.is_everyone() || commit_ == end_.mark.index) return;
  const Time due = slots_[commit_ - oldest()].offered_at + holders_.patience();
  if (now < due) return wake_at(due);
  holders_.widen(end_.mark.index);
  release_marks(now);
}

}  // namespace seamgrid::roundlog
