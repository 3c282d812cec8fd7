#include "sim/share.testing.h"

#include <ranges>

#include "job/placement/takeover_policy.h"
#include "protocol/readiness.h"

namespace seamgrid::simulator {
namespace {

constexpr Duration kHurriedTick = 1ms;

}  // namespace

void SimulatedShare::serve(NodeId generator, std::function<void()> on_news) {
  generator_ = generator;
  core_.links().view().set_own(generator);
  on_news_ = std::move(on_news);
}

void SimulatedShare::prepare(const StreamRecord& stream) {
  for (const NodeId node : stream.replicas) core_.links().keep(node);
  untold_.prepared.insert(stream.job_stream);
  on_news_();
}

void SimulatedShare::bid(const StreamRecord& record, std::optional<Time> last_progress) {
  const uint32_t index = record.job_stream;
  Stream& stream = job_.streams()[index];
  if (stream.producers != 0)
    world_.count(last_progress ? "job's stream taken over" : "job's stream handed over");
  const auto [held, is_new] = held_.try_emplace(index, cluster_, core_, stream, record, !last_progress);
  require(is_new, "a generator bids for {}, which it has", record.name);
  bid_timeouts_[index] = TakeoverPolicy::kBidTimeout.after(bid_timeouts_[index]);
  held->second.timer = core_.loop().make_timer([this, index] { tend(index); });
  held->second.timer->set(world_.now());
}

void SimulatedShare::pass(uint32_t stream, Blob baton) {
  if (held_.contains(stream)) held_.at(stream).consumer.pass(std::move(baton));
}

void SimulatedShare::release(uint32_t stream) {
  if (!held_.contains(stream)) return;
  Held& held = held_.at(stream);
  held.is_released = true;
  if (job_.streams()[stream].next_batch_after(world_.now()) > world_.now() + TakeoverPolicy::kHandOver)
    held.timer->set(world_.now());
}

Share::Look SimulatedShare::look() {
  Look look = std::exchange(untold_, {});
  for (const uint32_t index : held_ | std::views::keys) look.spells[index] = spell_of(index);
  return look;
}

Spell SimulatedShare::spell_of(uint32_t index) const {
  const Held& held = held_.at(index);
  const Stream& stream = job_.streams()[index];
  const Time now = world_.now();
  if (held.stopped_at) return {Spell::Stage::kStopped};
  if (!held.opened_at) return {.waited = now - held.bid_at};
  if (stream.options.bug == MoveBug::kHidesItsDelays) return {Spell::Stage::kFeeding};
  const Duration unsaved = held.consumer.all_saved() ? Duration() : now - held.all_saved_at;
  const Round acknowledged = held.producer.acknowledged().round;
  if (acknowledged == stream.options.job_rounds) return {.stage = Spell::Stage::kHolding, .waited = unsaved};
  const Duration behind =
      now - std::clamp(stream.due(acknowledged + stream.options.batch_rounds), *held.opened_at, now);
  return {Spell::Stage::kFeeding, behind, std::max(behind, unsaved)};
}

void SimulatedShare::on_progress(const JobProgress& progress) {
  if (!on_news_) return;  // It doesn't know its generator yet.
  const uint64_t shots = progress.total().shots;
  if (std::exchange(job_.shots_heard[generator_], shots) != shots) heard_at_ = world_.now();
}

uint32_t SimulatedShare::open_streams() const {
  return std::ranges::count_if(held_ | std::views::values, &Held::is_open);
}

void SimulatedShare::tend(uint32_t index) {
  Held& held = held_.at(index);
  Stream& stream = job_.streams()[index];
  const Time now = world_.now();
  const bool is_fenced = held.producer.is_fenced() || held.consumer.is_fenced();
  if (held.stopped_at) {
    if (!is_fenced && now < *held.stopped_at + TakeoverPolicy::kLongestDrain &&
        segment_ready(stream.checker.shots().model().windowing(), held.consumer.next(), held.producer.end()))
      return held.timer->set(now + kHurriedTick);
    untold_.batons[index] = held.consumer.baton();
    on_news_();
  }
  if (held.stopped_at || is_fenced || held.consumer.is_done() ||
      (!held.is_open() && now > held.bid_at + bid_timeouts_[index])) {
    held_.erase(index);
    return;
  }
  if (!held.is_open()) return held.timer->set(now + std::max(kHurriedTick, (now - held.bid_at) / 16));
  if (!held.opened_at) {
    held.opened_at = now;
    bid_timeouts_.erase(index);
    stream.generator = generator_;
  }
  held.producer.feed(/*may_close=*/false);
  if (held.is_released) {
    held.stopped_at = now;
    on_news_();
    return held.timer->set(now + kHurriedTick);
  }
  if (held.consumer.all_saved()) held.all_saved_at = now;
  held.consumer.confirm();
  held.timer->set(stream.next_batch_after(now));
}

}  // namespace seamgrid::simulator
