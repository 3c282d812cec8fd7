#include "client/core/client_core.h"

#include "base/overloaded.h"
#include "client/core/stream_end.h"
#include "protocol/placement.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFastTick = 2ms;   // While corrections flow, so that a node's pause is noticed at once.
constexpr Duration kSlowTick = 10ms;  // For the streams' timeouts.
constexpr Duration kIdleTick = 1s;    // With no stream or request, only to follow the cluster's members.
static_assert(kIdleTick < kHangUpAfter);

}  // namespace

ClientCore::ClientCore(Loop& loop, Network& network, const std::vector<Member>& members, wire::Hello hello,
                       HomeCells home)
    : loop_(loop),
      links_(loop, network, members, std::move(hello), home,
             {.on_message = std::bind_front(&ClientCore::receive, this),
              .on_lost = [this](NodeId node) { consumers_.on_lost(node); },
              .on_view_changed =
                  [this](Time now) {
                    consumers_.review(now);
                    requests_.review();
                  },
              .on_queued = [this] { defer_end_of_turn(); }}),
      requests_(loop, links_, [this] { stop_idling(); }),
      timer_(loop.make_timer([this] { tick(); })),
      flush_timer_(loop.make_timer([this] { defer_end_of_turn(); })) {
  timer_->set(loop.now());
}

StreamTable<StreamEnd>& ClientCore::table_of(const StreamEnd& stream) {
  return stream.role() == StreamEnd::Role::kProducer ? producer_ends_ : consumer_ends_;
}

void ClientCore::add(StreamEnd& stream) {
  table_of(stream).add(stream.id(), stream);
  if (!may_wait_long(stream.record())) impatient_ends_++;
  if (has_thin_entries(stream.record())) thin_ends_++;
  if (free_alarms_.empty()) {
    free_alarms_.push_back(ends_.size());
    ends_.emplace_back();
  }
  ends_[stream.alarm = free_alarms_.back()] = &stream;
  free_alarms_.pop_back();
  alarms_.set(stream.alarm, loop_.now());
  stop_idling();
}

void ClientCore::remove(StreamEnd& stream) {
  table_of(stream).remove(stream.id(), stream);
  if (!may_wait_long(stream.record())) impatient_ends_--;
  if (has_thin_entries(stream.record())) thin_ends_--;
  alarms_.set(stream.alarm, Time::max());
  ends_[free_alarms_.emplace_back(stream.alarm)] = nullptr;
  std::ranges::replace(touched_, &stream, nullptr);
}

void ClientCore::touch(StreamEnd& stream) {
  touched_.push_back(&stream);
  defer_end_of_turn();
}

void ClientCore::on_reply(NodeId replica, const roundlog::Reply& reply, Time now) {
  for (const auto& [id, end] : producer_ends_.find(reply.stream)) end->on_reply(replica, reply, now);
  if (std::holds_alternative<roundlog::Appended>(reply.body)) return;  // Nearly all are.
  for (const auto& [id, end] : consumer_ends_.find(reply.stream)) end->on_reply(replica, reply, now);
}

void ClientCore::receive(NodeId from, wire::FromNode& message, Time now) {
  std::visit(Overloaded{
                 [&](wire::Response& answer) { requests_.on_answer(from, std::move(answer)); },
                 [&](wire::Located& located) {
                   for (const auto* table : {&producer_ends_, &consumer_ends_}) {
                     for (const auto& [id, end] : table->find(located.stream))
                       end->on_located(located.record, now);
                   }
                 },
                 [&](roundlog::Reply& reply) { on_reply(from, reply, now); },
                 [&](wire::Relayed& relayed) { on_reply(relayed.from, relayed.reply, now); },
                 [&](wire::Corrections& corrections) { consumers_.receive(from, corrections, now); },
                 [&](wire::Declined& declined) { consumers_.receive(from, declined, now); },
                 [&](wire::Saved& saved) { consumers_.receive(from, saved, now); },
                 [](auto& /*about_the_link*/) {},
             },
             message);
}

void ClientCore::defer_end_of_turn() {
  if (ending_turn_) return;
  ending_turn_ = std::make_shared<ClientCore*>(this);
  loop_.defer([weak = std::weak_ptr(ending_turn_)] {
    if (const auto self = weak.lock()) (*self)->end_turn();
  });
}

void ClientCore::end_turn() {
  const Time now = loop_.now();
  // NOLINTNEXTLINE(modernize-loop-convert): the list may grow meanwhile.
  for (size_t at = 0; at < touched_.size(); at++) {
    if (StreamEnd* const stream = touched_[at]) alarms_.set(stream->alarm, stream->end_turn(now));
  }
  touched_.clear();
  ending_turn_.reset();
  if (const std::optional<Time> next = links_.flush(now, longest_rest())) flush_timer_->set(*next);
}

Duration ClientCore::longest_rest() const {
  if (!may_rest_) return {};
  return std::clamp((static_cast<int64_t>(streams()) - 1) * kRestPerOtherStream, Duration(),
                    may_turn_slowly() ? kLongestRestForJobs : kLongestRest);
}

void ClientCore::stop_idling() {
  if (std::exchange(idle_, false)) timer_->set(loop_.now());
}

void ClientCore::ring_alarms(Time now) {
  while (const std::optional<size_t> alarm = alarms_.pop(now)) ends_[*alarm]->tick(now);
}

void ClientCore::tick() {
  const Time now = loop_.now();
  links_.tick(now);
  if (now >= next_slow_tick_) {
    next_slow_tick_ = now + kSlowTick;
    if (const std::optional<std::string> rejection = links_.rejection()) {
      for (StreamEnd* const stream : ends_) {
        if (stream != nullptr) stream->fail(*rejection);
      }
    }
    ring_alarms(now);
    consumers_.tick(now);
  } else if (thin_ends_ != 0) {
    ring_alarms(now);  // A late holder must be covered at once.
  }
  idle_ = streams() == 0 && requests_.empty();
  timer_->set(now + (idle_ ? kIdleTick : consumers_.flowing(now) ? kFastTick : kSlowTick));
}

}  // namespace seamgrid
