#include "client/core/consumer_set.h"

#include "client/core/consumer_core.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReportEvery = 100ms;
/// Of more consumers than this, the quiet ones take turns to report.
constexpr size_t kQuietPerReport = 100;
/// A generator of release 0.2.0 takes a stream that no client has spoken of for 800 ms.
constexpr size_t kMostTurns = 5;
/// Deadlines are checked this often, unless there are so many streams that it would cost much.
constexpr Duration kReviewEvery = 20ms;
constexpr Duration kRestPerStream = 20us;

}  // namespace

void ConsumerSet::add(ConsumerCore& consumer, Time now) {
  if (ConsumerCore* const earlier = find(consumer.id())) {
    remove(*earlier);
    earlier->fail("a newer consumer has opened it");
    earlier->review(now);
  }
  consumers_.add(consumer.id(), consumer);
  consumer.review(now);
}

void ConsumerSet::remove(ConsumerCore& consumer) { consumers_.remove(consumer.id(), consumer); }

void ConsumerSet::receive(NodeId from, wire::Corrections& corrections, Time now) {
  last_delivery_ = now;
  if (auto* const consumer = find(corrections.stream)) consumer->on_corrections(from, corrections, now);
}

void ConsumerSet::receive(NodeId from, const wire::Declined& declined, Time now) {
  if (auto* const consumer = find(declined.stream)) consumer->on_declined(from, declined, now);
}

void ConsumerSet::receive(NodeId from, const wire::Saved& saved, Time now) {
  for (const wire::Saved::Stream& stream : saved.streams) {
    if (auto* const consumer = find(stream.id)) consumer->on_saved(from, stream, now);
  }
}

void ConsumerSet::on_written(StreamId stream, std::span<const roundlog::Writer::Committed> entries,
                             Time now) {
  if (auto* const consumer = find(stream)) consumer->on_written(entries, now);
}

bool ConsumerSet::may_commit(StreamId stream, const roundlog::Mark& mark) const {
  return std::ranges::any_of(producers_.find(stream),
                             [&](const auto& producer) { return producer.object->may_commit(mark); });
}

void ConsumerSet::share_commits(StreamId stream, const std::vector<NodeId>& readers) {
  for (const auto& producer : producers_.find(stream)) producer.object->share_commits(readers);
}

void ConsumerSet::on_lost(NodeId node) {
  for (const auto& [id, consumer] : consumers_) consumer->route().on_lost(node);
}

void ConsumerSet::review(Time now) {
  for (const auto& [id, consumer] : consumers_) consumer->review(now);
}

void ConsumerSet::watch(ConsumerCore& consumer) {
  if (!std::exchange(consumer.is_watched, true)) watched_.push_back(consumer.id());
}

void ConsumerSet::tick(Time now) {
  if (now >= next_review_) review_watched(now);
  if (now >= next_report_ && !next_reporter_) {
    next_report_ = now + kReportEvery;
    next_reporter_ = 0;
    reports_++;
  }
  if (next_reporter_) report(now);
}

void ConsumerSet::review_watched(Time now) {
  next_review_ = now + std::clamp(kRestPerStream * int64_t(watched_.size()), kReviewEvery, kReportEvery);
  links_.view().set_streams(consumers_.size());
  for (const StreamId id : std::exchange(watched_, {})) {
    ConsumerCore* const consumer = find(id);
    if (consumer == nullptr) continue;
    for (const auto& producer : producers_.find(id))
      consumer->on_acknowledged(producer.object->acknowledged(), now);
    consumer->review(now);
    consumer->is_watched = false;
    if (!consumer->is_calm()) watch(*consumer);
  }
}

void ConsumerSet::report(Time now) {
  std::map<NodeId, wire::Reading> reports;
  const size_t turns = std::clamp<size_t>(consumers_.size() / kQuietPerReport, 1, kMostTurns);
  // It leaves only what the time that is left is for, so late ticks make no report rarer.
  const auto may_wait = std::ssize(consumers_) * (next_report_ - kReviewEvery - now) / kReportEvery;
  auto rest = consumers_.from(*next_reporter_);
  for (size_t seen = 0; !rest.empty() && (seen < kQuietPerReport || std::ssize(rest) > may_wait); ++seen) {
    ConsumerCore& consumer = *rest.front().object;
    if ((reports_ + rest.size()) % turns == 0 || !consumer.is_quiet()) consumer.report(reports, now);
    rest.advance(1);
  }
  next_reporter_ = rest.empty() ? std::nullopt : std::optional(rest.front().id);
  for (const auto& [node, reading] : reports) {
    // Reports must not pile up for a node that has stopped.
    links_.view().is_down(node, now) ? links_.keep(node) : links_.send(node, reading);
  }
}

bool ConsumerSet::flowing(Time now) const { return !consumers_.empty() && now - last_delivery_ < 2s; }

ConsumerCore* ConsumerSet::find(StreamId stream) const {
  const auto found = consumers_.find(stream);
  return found.empty() ? nullptr : found.front().object;
}

}  // namespace seamgrid
