#include "client/core/consumer_core.h"

#include "base/error.h"
#include "base/prefetch.h"
#include "protocol/readiness.h"

namespace seamgrid {
namespace {

/// A fast stream reports by bytes as well as by time, so that its backlog is never much overestimated.
constexpr int64_t kReportEveryBytes = int64_t{256} << 10;
constexpr int64_t kQuietBytes = int64_t{16} << 10;

}  // namespace

ConsumerCore::ConsumerCore(ClientCore& core, StreamRecord record, Options options)
    : StreamEnd(core, Role::kConsumer, std::move(record), options.on_change),
      options_(std::move(options)),
      cursor_writer_(proposer_options(options_.needs_leave), core.loop().now()) {}

// NOLINTNEXTLINE(bugprone-exception-escape): packing throws only for sizes that these messages can't have.
ConsumerCore::~ConsumerCore() {
  if (!route_) return;
  core_.consumers().remove(*this);
  route_->cancel_all();
  follow_route();
}

void ConsumerCore::give_leave(uint32_t generation) {
  cursor_writer_.give_leave(generation, core_.loop().now());
  touch();
}

void ConsumerCore::read_from(const Position& position) {
  SG_CHECK(status_.start && *status_.start <= position && !route_);
  if (position != *status_.start) cursor_writer_.skip_ahead();
  route_.emplace(core_.links().view(), record_, options_.windowing, position);
  core_.consumers().add(*this, core_.loop().now());
}

void ConsumerCore::make_room(int64_t cost) {
  credit_ += cost;
  for (const NodeId node : route_->subscribed()) core_.links().send(node, wire::Credit{id(), uint32_t(cost)});
}

void ConsumerCore::confirm(roundlog::SavedCursor cursor) {
  confirms_++;
  next_cursor_ = std::move(cursor);
  touch();
}

bool ConsumerCore::advance(Time now) {
  if (route_ && cursor_writer_.placement().version != placement_) core_.consumers().watch(*this);
  if (!cursor_writer_.open()) {
    const uint32_t wanted = cursor_writer_.wanted_leave();
    return std::exchange(status_.wanted_leave, wanted) != wanted;
  }
  if (!status_.start) {
    status_.start = cursor_writer_.saved().progress.position;
    if (!options_.waits) read_from(*status_.start);
  }
  status_.ended = all_received();
  status_.saved = cursor_writer_.saved();
  if (!cursor_writer_.all_saved()) return true;
  status_.confirmed = std::exchange(saving_, confirms_);
  // A replica takes no cursor that is past its commit point.
  if (next_cursor_ && route_) core_.consumers().share_commits(id(), route_->subscribed());
  try {
    if (next_cursor_) cursor_writer_.save(*std::exchange(next_cursor_, std::nullopt), now);
  } catch (const Error& error) {
    fail(error.what());
  }
  return true;
}

bool ConsumerCore::join(NodeId from, wire::Corrections& corrections) {
  if (corrections.to_come == 0 && pieces_.empty()) return true;
  Blob& edges = corrections.batch.edges;
  auto& [subscription, joined] = pieces_[from];
  if (std::exchange(subscription, corrections.subscription) != corrections.subscription) joined.clear();
  joined.reserve(joined.size() + edges.size() + corrections.to_come);
  joined.insert(joined.end(), edges.view().begin(), edges.view().end());
  if (corrections.to_come != 0) return false;
  edges = Blob(std::move(pieces_.extract(from).mapped().second));
  return true;
}

void ConsumerCore::on_corrections(NodeId from, wire::Corrections& corrections, Time now) {
  prefetch_with_parts(this);
  if (!join(from, corrections)) return;
  held_.push(from, std::move(corrections));
  release(now);
}

void ConsumerCore::on_written(std::span<const roundlog::Writer::Committed> entries, Time now) {
  prefetch_with_parts(this);
  for (const auto& entry : entries) held_.on_committed(entry);
  release(now);
}

void ConsumerCore::release(Time now) {
  core_.consumers().watch(*this);
  while (auto arrival = held_.pop()) deliver(arrival->from, arrival->corrections, now);
  const auto may_commit = [this](const auto& mark) { return core_.consumers().may_commit(id(), mark); };
  while (const auto source = held_.drop_hopeless(may_commit)) {
    route_->renew(source->node, source->subscription);
    follow_route();
  }
}

void ConsumerCore::deliver(NodeId from, wire::Corrections& corrections, Time now) {
  SG_CHECK(!corrections.is_early || held_.is_committed(corrections.read));
  CorrectionBatch& batch = corrections.batch;
  const bool wanted = route_->on_corrections(from, corrections.subscription, batch.extent, now);
  if (wanted) {
    credit_ -= wire::cost_of(batch);
    cursor_writer_.note_read(corrections.read);
    if (!status_.obstacle.empty()) set_obstacle("");
    held_.on_delivered(from, batch.extent.end().round);
    // The other subscriptions are cancelled.
    std::erase_if(pieces_, [&](const auto& each) { return each.first != from; });
  }
  follow_route();
  if (!wanted) return;
  unreported_ += wire::cost_of(batch);
  fresh_work_ += wire::work_of(batch);
  if (credit_ <= 0) route_->on_full();
  if (unreported_ >= kReportEveryBytes) {
    const wire::Reading reading{{progress()}};
    for (const NodeId node : cursor_writer_.placement().members()) core_.links().send(node, reading);
  }
  options_.on_corrections(std::move(batch));
  if (all_received()) touch();
}

void ConsumerCore::on_declined(NodeId from, const wire::Declined& declined, Time now) {
  if (declined.ask_again) {
    route_->renew(from, declined.subscription);
    return follow_route();
  }
  if (!route_->on_declined(from, declined.subscription, now)) return;
  if (declined.everywhere) fail(declined.reason);
  if (declined.cannot_decode && route_->on_cannot_decode(from, now)) {
    status_.undecodable =
        fmt::format("no replica can decode round {}: {}", route_->next().round, declined.reason);
    touch();
  }
  review(now);
}

void ConsumerCore::on_saved(NodeId from, const wire::Saved::Stream& saved, Time now) {
  if (saved_until_ < saved.until || saved.closed) core_.consumers().watch(*this);
  saved_until_ = std::max(saved_until_, saved.until);
  route_->on_saved(from, saved.until, now);
  if (credit_ <= 0) route_->on_full();
  if (!status_.served && roundlog::contains(route_->subscribed(), from)) {
    status_.served = true;
    touch();
  }
  if (!saved.trouble.empty() && status_.obstacle.empty() &&
      segment_ready(options_.windowing, route_->next(), saved.until))
    set_obstacle(fmt::format("node {} says that {}", from, saved.trouble));
  if (saved.closed && !end_) {
    end_ = saved.until;
    touch();
  }
}

void ConsumerCore::set_obstacle(std::string obstacle) {
  status_.obstacle = std::move(obstacle);
  touch();
}

void ConsumerCore::on_acknowledged(const Position& saved, Time now) {
  saved_until_ = std::max(saved_until_, saved);
  if (credit_ > 0) route_->on_acknowledged(saved, now);
}

bool ConsumerCore::is_calm() const {
  if (!wants_more()) return true;
  const std::vector<NodeId> nodes = route_->subscribed();
  return nodes.size() == 1 && core_.links().view().prompt(nodes.front()) && held_.empty() &&
         !segment_ready(options_.windowing, route_->next(), saved_until_);
}

void ConsumerCore::review(Time now) {
  release(now);  // The producer may be gone.
  if (const roundlog::Placement& placement = cursor_writer_.placement(); placement.version != placement_) {
    placement_ = placement.version;
    route_->set_replicas(placement.members());
  }
  wants_more() ? route_->review(now) : route_->cancel_all();
  follow_route();
}

bool ConsumerCore::is_quiet() const { return unreported_ < kQuietBytes && credit_ > 0 && status_.served; }

void ConsumerCore::report(std::map<NodeId, wire::Reading>& reports, Time now) {
  if (!wants_more()) return route_->subscribed().empty() ? void() : review(now);
  const Duration interval = std::min<Duration>(now - std::exchange(reported_at_, now), wire::kLoadMemory);
  work_per_s_ +=
      (std::exchange(fresh_work_, 0) - work_per_s_ * to_seconds(interval)) / to_seconds(wire::kLoadMemory);
  route_->balance(work_per_s_, now);
  route_->on_asked();
  const wire::Reading::Stream stream = progress();
  for (const NodeId node : cursor_writer_.placement().members()) reports[node].streams.push_back(stream);
}

wire::Reading::Stream ConsumerCore::progress() {
  unreported_ = 0;
  return {id(), route_->next(), credit_ > 0, record_.token};
}

void ConsumerCore::follow_route() {
  for (const Route::Step& step : route_->take_steps()) {
    core_.consumers().share_commits(id(), route_->subscribed());
    if (step.kind == Route::Step::Kind::kSubscribe) {
      core_.links().send(step.node, wire::Subscribe{id(), step.subscription, route_->next(), credit_,
                                                    options_.grid, record_.token, cursor_writer_.read(),
                                                    /*takes_pieces=*/true, /*takes_early=*/true});
    } else {
      core_.links().send(step.node, wire::Cancel{id(), step.subscription});
    }
  }
}

}  // namespace seamgrid
