#include "client/core/consumer_set.h"

#include "client/core/consumer_core.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReportEvery = 100ms;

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

void ConsumerSet::on_lost(NodeId node) {
  for (const auto& [id, consumer] : consumers_) consumer->route().on_lost(node);
}

void ConsumerSet::review(Time now) {
  for (const auto& [id, consumer] : consumers_) consumer->review(now);
}

void ConsumerSet::tick(Time now) {
  if (now < next_report_) return;
  next_report_ = now + kReportEvery;
  std::map<NodeId, size_t> late;
  for (const auto& [id, consumer] : consumers_) {
    const Route& route = consumer->route();
    if (route.late(now) && route.serving()) late[*route.serving()]++;
  }
  links_.health().set_late_streams(std::move(late), now);
  review(now);
  std::map<NodeId, wire::Reading> reports;
  for (const auto& [id, consumer] : consumers_) consumer->report(reports);
  for (const auto& [node, reading] : reports) {
    if (links_.health().usable(node)) links_.send(node, reading);
  }
  rebalance(now);
}

bool ConsumerSet::flowing(Time now) const { return !consumers_.empty() && now - last_delivery_ < 2s; }

ConsumerCore* ConsumerSet::find(StreamId stream) const {
  const auto found = consumers_.find(stream);
  return found.empty() ? nullptr : found.front().object;
}

void ConsumerSet::rebalance(Time now) {
  std::vector<StreamLoad> loads;
  for (const auto& [id, consumer] : consumers_) {
    if (auto load = consumer->measure_load(now)) loads.push_back(std::move(*load));
  }
  for (const Move& move : balance(loads)) find(move.stream)->route().move_soon(move.to);
}

}  // namespace seamgrid
