#include "client/core/route.h"

#include <algorithm>

#include "protocol/readiness.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

constexpr Duration kShunAfterDecline = 200ms;
/// Each try costs the node some units.
constexpr Duration kShunAfterCrashes = 2s;

}  // namespace

Route::Route(const StreamRecord& stream, const Windowing& windowing, const Position& next)
    : id_(stream.id), background_(stream.background), windowing_(windowing), next_(next) {
  set_replicas(stream.replicas);
}

void Route::set_replicas(const std::vector<NodeId>& nodes) {
  std::vector<Replica> replicas;
  for (const NodeId node : nodes) {
    Replica* const known = find(node);
    replicas.push_back(known ? *known : Replica{.node = node});
    if (known) known->subscription = 0;
  }
  for (Replica& dropped : replicas_) cancel(dropped);
  // The second choice varies with the stream, so that a failed node's work spreads over all the others.
  if (const size_t count = replicas.size(); count > 2) {
    constexpr uint64_t kScramble = 0x9E3779B97F4A7C15;
    std::rotate(replicas.begin() + 1, replicas.begin() + 1 + (id_ * kScramble >> 32) % (count - 1),
                replicas.end());
  }
  replicas_ = std::move(replicas);
}

std::optional<NodeId> Route::serving() const {
  const Replica* oldest = nullptr;
  for (const Replica& replica : replicas_) {
    if (replica.subscription != 0 && (!oldest || replica.subscription < oldest->subscription)) {
      oldest = &replica;
    }
  }
  return oldest ? std::optional(oldest->node) : std::nullopt;
}

std::optional<NodeId> Route::destination() const { return moving_to_ ? moving_to_ : serving(); }

std::vector<NodeId> Route::subscribed() const {
  std::vector<NodeId> nodes;
  for (const Replica& replica : replicas_) {
    if (replica.subscription != 0) nodes.push_back(replica.node);
  }
  return nodes;
}

std::vector<NodeId> Route::alternatives(const Health& health, Time now) const {
  std::vector<NodeId> nodes;
  for (const Replica& replica : replicas_) {
    const bool fit = !replica.behind && now >= replica.shunned_until && health.trusted(replica.node, now);
    if (fit && replica.subscription == 0) nodes.push_back(replica.node);
  }
  return nodes;
}

bool Route::on_corrections(NodeId node, uint32_t subscription, const Extent& extent, Health& health,
                           Time now) {
  Replica* const replica = find(node);
  if (!replica || subscription == 0 || replica->subscription != subscription) return false;
  if (extent.first != next_) {
    cancel(*replica);
    replica->shunned_until = now + kShunAfterDecline;
    return false;
  }
  if (accused_ && *accused_ != node) health.blame(*accused_, now);
  accused_.reset();
  cancel_all_but(*replica);
  next_ = extent.end();
  if (awaited_) awaited_->progressed = now;
  if (awaited_ && !segment_ready(windowing_, next_, awaited_->saved)) awaited_.reset();
  if (const auto to = std::exchange(moving_to_, std::nullopt); to && health.trusted(*to, now)) {
    move_to(*to);
  } else if (const Replica* const other = health.prompt(node) ? nullptr : relief(health, now)) {
    move_to(other->node);  // With corrections queued on their way, it would win every race.
  }
  return true;
}

void Route::on_saved(NodeId node, const Position& saved, Time now) {
  if (Replica* const replica = find(node)) {
    replica->behind = saved.round < asked_at_;
    replica->saved = saved;
  }
  if (!awaited_ && segment_ready(windowing_, next_, saved)) awaited_ = Awaited{saved, now};
}

void Route::on_lost(NodeId node) {
  if (Replica* const replica = find(node)) *replica = {.node = node, .behind = true};
}

bool Route::on_declined(NodeId node, uint32_t subscription, Time now) {
  Replica* const replica = find(node);
  if (!replica || replica->subscription != subscription) return false;
  replica->subscription = 0;
  replica->shunned_until = now + kShunAfterDecline;
  return true;
}

bool Route::on_cannot_decode(NodeId node, Health& health, Time now) {
  Replica& replica = *find(node);
  replica.undecodable = next_;
  replica.shunned_until = now + kShunAfterCrashes;
  health.blame(node, now);
  return std::ranges::all_of(replicas_, [&](const Replica& each) { return each.undecodable == next_; });
}

void Route::move_to(NodeId node) {
  Replica* const replica = find(node);
  if (!replica) return;
  cancel_all_but(*replica);
  if (replica->subscription == 0) subscribe(*replica);
}

void Route::cancel_all() {
  for (Replica& replica : replicas_) cancel(replica);
}

void Route::review(Health& health, Time now) {
  const auto served_by_one = [&](bool (Health::*fit)(NodeId) const) {
    return std::ranges::any_of(replicas_, [&](const Replica& replica) {
      return replica.subscription != 0 && (health.*fit)(replica.node);
    });
  };
  if (!served_by_one(&Health::usable)) {
    if (Replica* const replica = spare(health, now)) subscribe(*replica);
    awaited_.reset();
  } else if (Replica* const other = served_by_one(&Health::prompt) ? nullptr : relief(health, now)) {
    subscribe(*other);
  } else if (awaited_) {
    if (now - awaited_->since >= timeout_) act_on_overdue(health, now);
  } else if (const auto node = serving(); node && health.prompt(*node) && !accused_) {
    cancel_all_but(*find(*node));  // It was only paused.
  }
  if (now - last_overdue_ > 2 * kMostTimeout) timeout_ = kLeastTimeout;
}

void Route::act_on_overdue(Health& health, Time now) {
  const Duration without_delivery = now - awaited_->progressed.value_or(awaited_->since);
  const bool stalled = without_delivery >= timeout_;
  Replica* const other = spare(health, now);
  // A background stream is meant to have a backlog.
  if (!other || (!stalled && (background_ || other->behind))) return;
  const NodeId node = *serving();
  // However busy the other is, it does better than a node that still lacks the rounds.
  const bool must_leave =
      without_delivery >= kStuck || (stalled && lacks_rounds(*find(node)) && !lacks_rounds(*other));
  if (!must_leave && (background_ || !health.take_late_stream(node, other->node))) return;
  timeout_ = std::min(2 * timeout_, kMostTimeout);  // The windows may just be huge.
  last_overdue_ = now;
  awaited_.reset();
  if (stalled) {
    accused_ = node;
    subscribe(*other);
  } else {
    move_to(other->node);  // A node that is slow but steady would win every race.
  }
}

bool Route::lacks_rounds(const Replica& replica) const {
  return replica.behind || (replica.saved && !segment_ready(windowing_, next_, *replica.saved));
}

Route::Replica* Route::find(NodeId node) {
  const auto found = std::ranges::find(replicas_, node, &Replica::node);
  return found == replicas_.end() ? nullptr : &*found;
}

Route::Replica* Route::spare(const Health& health, Time now) {
  const auto faults = [&](const Replica& replica) {
    return std::tuple(replica.undecodable == next_, replica.behind, !health.prompt(replica.node),
                      !health.trusted(replica.node, now));
  };
  Replica* best = nullptr;
  for (Replica& replica : replicas_) {
    if (replica.subscription != 0 || !health.usable(replica.node) || now < replica.shunned_until) continue;
    if (!best || faults(replica) < faults(*best)) best = &replica;
  }
  return best;
}

Route::Replica* Route::relief(const Health& health, Time now) {
  Replica* const best = background_ ? nullptr : spare(health, now);
  return best && !best->behind && health.prompt(best->node) ? best : nullptr;
}

void Route::subscribe(Replica& replica) {
  replica.subscription = ++last_subscription_;
  steps_.push_back({Step::Kind::kSubscribe, replica.node, replica.subscription});
}

void Route::cancel(Replica& replica) {
  if (replica.subscription == 0) return;
  steps_.push_back({Step::Kind::kCancel, replica.node, std::exchange(replica.subscription, 0)});
}

void Route::cancel_all_but(const Replica& kept) {
  for (Replica& replica : replicas_) {
    if (&replica != &kept) cancel(replica);
  }
}

}  // namespace seamgrid
