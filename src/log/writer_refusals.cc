// What a writer makes of its replicas' lack of room.

#include "log/writer.h"

namespace seamgrid::roundlog {
namespace {

/// A writer that has this much more than a replica's allowance waiting is being refused.
constexpr size_t kWaitingBytes = size_t{512} << 10;

}  // namespace

bool Writer::lacks_room_for(const Follower& follower, Index index) const {
  return follower.is_full && !(follower.refusal->spares_seal && index < end_.mark.index &&
                               slots_[index - oldest()].entry.batch.extent.sealed);
}

/// A refusal lasts while the replica's allowance is far below what waits, or the producer would queue more.
bool Writer::is_refusing(const Follower& follower) const {
  if (follower.is_full) return lacks_room_for(follower, commit_);
  return follower.refusal && total_cost_ - cost_before(commit_) > follower.allowance + kWaitingBytes;
}

void Writer::check_refusals() {
  const auto may_take = [&](NodeId node) {
    return !is_refusing(follower_of(node)) && !follower_of(node).paused;
  };
  if (goal_ != Goal::kAppend || campaigning() || placement().has_quorum(may_take)) return;
  // A few replicas may go by an old limit, and one that has taken rounds since has taken its word back.
  const auto may_fit = [&](NodeId node) {
    return !lacks_room_for(follower_of(node), commit_) || !follower_of(node).refusal->is_hopeless;
  };
  const bool is_hopeless = !placement().has_quorum(may_fit);
  const Refused* latest = nullptr;
  for (const Follower& follower : followers_) {
    if (is_hopeless && may_fit(follower.node)) continue;
    if (is_refusing(follower) && (latest == nullptr || follower.refusal->first_round > latest->first_round)) {
      latest = &*follower.refusal;
    }
  }
  const Round end = end_.position().round;
  if (latest == nullptr || std::max(latest->first_round, acknowledged_.round) >= end) return;
  refusal_ = *latest;
  refusal_->is_hopeless = is_hopeless;
  refusal_->first_round = std::max(latest->first_round, acknowledged_.round);
  refused_rounds_ += end - std::max(refused_until_, refusal_->first_round);
  refused_until_ = end;
}

void Writer::forget_refusals(Time now) {
  refusal_.reset();
  for (Follower& follower : followers_) {
    follower.is_full = false;
    follower.refusal.reset();
    follower.pass++;
    expect_answer(follower, now);
  }
}

bool Writer::expects_hopeless_refusal() const {
  return std::ranges::any_of(followers_,
                             [](const Follower& each) { return each.is_full && each.refusal->is_hopeless; });
}

std::optional<Refused> Writer::lack_of_room(Time now) {
  if (state() != State::kOpen || campaigning()) return std::nullopt;
  const auto may_take = [&](NodeId node) {
    return !follower_of(node).is_full || follower_of(node).refusal->is_hopeless;
  };
  if (placement().has_quorum(
          [&](NodeId node) { return may_take(node) && follower_of(node).held >= commit_; }))
    return std::nullopt;
  std::optional<Refused> lack;
  for (Follower& follower : followers_) {
    if (may_take(follower.node)) continue;
    if (follower.due == Time::max()) expect_answer(follower, now + kResponseTimeout);
    lack = follower.refusal;
  }
  return lack;
}

}  // namespace seamgrid::roundlog
