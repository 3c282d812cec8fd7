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

Route::Route(ClusterView& view, const StreamRecord& stream, const Windowing& windowing, const Position& next)
    : view_(view), background_(stream.background), windowing_(windowing), next_(next) {
  set_replicas(stream.replicas);
}

void Route::set_replicas(const std::vector<NodeId>& nodes) {
  std::vector<Replica> replicas;
  for (const NodeId node : nodes) {
    Replica* const known = find(node);
    // A newcomer must first say that it has the stream.
    replicas.push_back(known ? *known : Replica{.node = node, .behind = last_subscription_ != 0});
    if (known) known->subscription = 0;
  }
  for (Replica& dropped : replicas_) cancel(dropped);
  replicas_ = std::move(replicas);
}

std::vector<NodeId> Route::subscribed() const {
  std::vector<NodeId> nodes;
  for (const Replica& replica : replicas_) {
    if (replica.subscription != 0) nodes.push_back(replica.node);
  }
  return nodes;
}

bool Route::on_corrections(NodeId node, uint32_t subscription, const Extent& extent, Time now) {
  Replica* const replica = find(node);
  if (!replica || subscription == 0 || replica->subscription != subscription) return false;
  if (extent.first != next_) {
    cancel(*replica);
    replica->shunned_until = now + kShunAfterDecline;
    return false;
  }
  if (accused_ && *accused_ != node) {
    view_.blame(*accused_, now);
    usual_wait_ = std::min(usual_wait_, routing::kLeastTimeout / 2);  // It was the node, and not the windows.
  }
  accused_.reset();
  cancel_all_but(*replica);
  next_ = extent.end();
  if (awaited_ && segment_ready(windowing_, next_, awaited_->saved)) {
    awaited_->progressed = now;
  } else {
    const Duration wait = awaited_ ? now - std::exchange(awaited_, std::nullopt)->since : Duration();
    usual_wait_ += (std::min(wait, routing::kStuck) - usual_wait_) / 8;
  }
  const std::optional<NodeId> wanted = std::exchange(moving_to_, std::nullopt);
  Replica* const to = wanted ? find(*wanted) : background_ || view_.prompt(node) ? nullptr : spare(now);
  if (to != replica && is_fit(to) && (wanted || may_leave(*replica, now))) {
    cancel(*replica);
    subscribe(*to);
  }
  return true;
}

void Route::on_saved(NodeId node, const Position& saved, Time now) {
  if (Replica* const replica = find(node)) {
    if (replica->behind) replica->trusted_from = now + routing::kProbation.first;
    replica->behind = saved.round < asked_at_;
    replica->saved = saved;
  }
  on_acknowledged(saved, now);
}

void Route::on_acknowledged(const Position& saved, Time now) {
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

void Route::renew(NodeId node, uint32_t subscription) {
  Replica* const replica = find(node);
  if (replica && subscription != 0 && replica->subscription == subscription) subscribe(*replica);
}

bool Route::on_cannot_decode(NodeId node, Time now) {
  Replica& replica = *find(node);
  replica.undecodable = next_;
  replica.shunned_until = now + kShunAfterCrashes;
  view_.blame(node, now);
  return std::ranges::all_of(replicas_, [&](const Replica& each) { return each.undecodable == next_; });
}

void Route::cancel_all() {
  for (Replica& replica : replicas_) cancel(replica);
}

void Route::review(Time now) {
  const auto serves_promptly = [&](const Replica& each) {
    return each.subscription != 0 && view_.prompt(each.node);
  };
  Replica* const current = serving();
  if (std::ranges::none_of(replicas_, serves_promptly)) {
    Replica* const other = spare(now);
    // A link that is full falls silent now and then.
    const bool is_gone = current && view_.is_down(current->node, now) && !view_.has_long_queue(current->node);
    if (other && (!current || (is_fit(other) && (is_gone || may_leave(*current, now))))) {
      subscribe(*other);
      return awaited_.reset();
    }
  }
  if (!current) return;
  if (awaited_) {
    if (now - awaited_->since >= timeout()) act_on_overdue(*current, now);
  } else if (view_.prompt(current->node) && !accused_) {
    cancel_all_but(*current);  // It was only paused.
  }
}

void Route::act_on_overdue(Replica& current, Time now) {
  const Duration without_delivery = now - awaited_->progressed.value_or(awaited_->since);
  const bool stalled = without_delivery >= timeout();
  // A background stream is meant to have a backlog.
  Replica* const other = stalled || !background_ ? spare(now) : nullptr;
  if (!other) return;
  // However busy the other is, it does better than a node that still lacks the rounds.
  const bool must_leave = without_delivery >= std::max(routing::kStuck, timeout()) ||
                          (stalled && lacks_rounds(current) && !lacks_rounds(*other));
  const bool may_gain = !background_ && is_fit(other) && !view_.is_overloaded(other->node) &&
                        (stalled || current.behind || view_.is_less_loaded(other->node, current.node));
  const bool is_free = must_leave && !view_.has_long_queue(current.node);
  if (!is_free && !((must_leave || may_gain) && view_.take_hedge(current.node, now))) return;
  usual_wait_ = std::min(timeout(), routing::kStuck);  // The windows may just be huge.
  awaited_.reset();
  if (!stalled) moving_to_ = other->node;
  accused_ = current.node;
  subscribe(*other);
}

void Route::balance(double work_per_s, Time now) {
  const Replica* const current = serving();
  if (!current || moving_to_ || view_.has_long_queue(current->node)) return;
  // Without a load to go by, the catalog's choice spreads the streams.
  const bool goes_by_load = !background_ && view_.load(current->node);
  const Replica* const other = goes_by_load ? spare(now) : &replicas_.front();
  if (other == current || !is_fit(other) || !is_trusted(*other, now) || now < other->shunned_until) return;
  if (!goes_by_load || view_.should_move(work_per_s, current->node, other->node)) moving_to_ = other->node;
}

bool Route::may_leave(const Replica& suspect, Time now) {
  // Otherwise every round waits for that node anyway.
  const auto prompt =
      std::ranges::count_if(replicas_, [&](const Replica& each) { return view_.prompt(each.node); });
  return 2 * prompt > std::ssize(replicas_) && view_.take_hedge(suspect.node, now);
}

bool Route::lacks_rounds(const Replica& replica) const {
  return replica.behind || (replica.saved && !segment_ready(windowing_, next_, *replica.saved));
}

Route::Replica* Route::find(NodeId node) {
  const auto found = std::ranges::find(replicas_, node, &Replica::node);
  return found == replicas_.end() ? nullptr : &*found;
}

Route::Replica* Route::serving() {
  Replica* oldest = nullptr;
  for (Replica& replica : replicas_) {
    if (replica.subscription != 0 && (!oldest || replica.subscription < oldest->subscription))
      oldest = &replica;
  }
  return oldest;
}

Route::Replica* Route::spare(Time now) {
  Replica* best = nullptr;
  std::tuple<bool, bool, bool, bool, double> least;
  for (Replica& replica : replicas_) {
    if (replica.subscription != 0 || !view_.connected(replica.node) || now < replica.shunned_until) continue;
    // Streams that open together have no load yet, so the catalog's choice comes first.
    const bool is_preferred = last_subscription_ == 0 && &replica == &replicas_.front();
    const std::tuple faults(replica.undecodable == next_, !view_.prompt(replica.node), replica.behind,
                            !is_trusted(replica, now),
                            is_preferred ? view_.load(replica.node).value_or(0) - routing::kLoadNoise / 2
                                         : view_.draw_load(replica.node));
    if (!best || faults < least) std::tie(best, least) = std::pair(&replica, faults);
  }
  return best;
}

void Route::subscribe(Replica& replica) {
  replica.subscription = last_subscription_ = view_.new_subscription();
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
