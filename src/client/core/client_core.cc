#include "client/core/client_core.h"

#include "base/overloaded.h"
#include "client/core/stream_end.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFastTick = 2ms;   // While corrections flow, so that a node's pause is noticed at once.
constexpr Duration kSlowTick = 10ms;  // For the streams' timeouts.
constexpr Duration kIdleTick = 1s;    // With no stream or request, only to follow the cluster's members.
static_assert(kIdleTick < kHangUpAfter);

}  // namespace

ClientCore::ClientCore(Loop& loop, Network& network, const std::vector<Member>& members, wire::Hello hello)
    : loop_(loop),
      links_(loop, network, members, std::move(hello),
             {.on_message = std::bind_front(&ClientCore::receive, this),
              .on_lost = [this](NodeId node) { consumers_.on_lost(node); },
              .on_health_changed =
                  [this](Time now) {
                    consumers_.review(now);
                    requests_.review();
                  },
              .on_queued = [this] { defer_end_of_turn(); }}),
      requests_(loop, links_, [this] { stop_idling(); }),
      timer_(loop.make_timer([this] { tick(); })) {
  timer_->set(loop.now());
}

void ClientCore::add(StreamEnd& stream) {
  streams_.emplace(stream.id(), &stream);
  stop_idling();
}

void ClientCore::remove(StreamEnd& stream) {
  const auto [first, last] = streams_.equal_range(stream.id());
  streams_.erase(std::find_if(first, last, [&](const auto& entry) { return entry.second == &stream; }));
  std::ranges::replace(touched_, &stream, nullptr);
}

void ClientCore::touch(StreamEnd& stream) {
  touched_.push_back(&stream);
  defer_end_of_turn();
}

template <class Use>
void ClientCore::for_stream(StreamId id, const Use& use) {
  for (auto [at, last] = streams_.equal_range(id); at != last; ++at) use(*at->second);
}

void ClientCore::receive(NodeId from, wire::FromNode& message, Time now) {
  const auto on_reply = [&](NodeId replica, const roundlog::Reply& reply) {
    for_stream(reply.stream, [&](StreamEnd& end) { end.on_reply(replica, reply, now); });
  };
  std::visit(Overloaded{
                 [&](wire::Answer& answer) { requests_.on_answer(from, std::move(answer)); },
                 [&](wire::Located& located) {
                   for_stream(located.stream, [&](StreamEnd& end) { end.on_located(located.record, now); });
                 },
                 [&](roundlog::Reply& reply) { on_reply(from, reply); },
                 [&](wire::Relayed& relayed) { on_reply(relayed.from, relayed.reply); },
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
  // NOLINTNEXTLINE(modernize-loop-convert): the list may grow meanwhile.
  for (size_t at = 0; at < touched_.size(); at++) {
    if (touched_[at] != nullptr) touched_[at]->end_turn();
  }
  touched_.clear();
  ending_turn_.reset();
  links_.flush();
}

void ClientCore::stop_idling() {
  if (std::exchange(idle_, false)) timer_->set(loop_.now());
}

void ClientCore::tick() {
  const Time now = loop_.now();
  links_.tick(now);
  if (now >= next_slow_tick_) {
    next_slow_tick_ = now + kSlowTick;
    const std::optional<Links::Rejection> rejection = links_.rejection(now);
    for (const auto& [id, stream] : streams_) {
      rejection && rejection->by_majority ? stream->fail(rejection->reason) : stream->tick(now);
    }
    consumers_.tick(now);
  }
  idle_ = streams_.empty() && requests_.empty();
  timer_->set(now + (idle_ ? kIdleTick : consumers_.flowing(now) ? kFastTick : kSlowTick));
}

}  // namespace seamgrid
