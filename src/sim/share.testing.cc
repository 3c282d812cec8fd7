#include "sim/share.testing.h"

#include <ranges>

#include "job/policy.h"

namespace seamgrid::simulator {

void SimulatedShare::bid(const StreamRecord& record, Time /*last_heard*/) {
  const uint32_t index = record.job_stream;
  Stream& stream = job_.streams()[index];
  if (stream.producers != 0) world_.count("job's stream taken over");
  const bool counts_twice = cluster_.options.bug == Bug::kSavesACountAheadOfItsCursor;
  Held& held = held_.try_emplace(index, world_, core_, stream, record, counts_twice).first->second;
  held.timer = core_.loop().make_timer([this, index] { tend(index); });
  held.timer->set(world_.now());
}

std::set<uint32_t> SimulatedShare::not_wanted(Time /*now*/) const {
  const auto indices = held_ | std::views::keys;
  return {indices.begin(), indices.end()};
}

uint32_t SimulatedShare::open_streams() const {
  return std::ranges::count_if(held_ | std::views::values, &Held::is_open);
}

void SimulatedShare::tend(uint32_t index) {
  Held& held = held_.at(index);
  if (held.producer.is_fenced() || held.consumer.is_fenced() || held.consumer.is_done() ||
      (!held.is_open() && world_.now() > held.bid_at + JobPolicy::kBidTimeout.first)) {
    held_.erase(index);
    return;
  }
  if (held.is_open()) held.producer.feed(/*may_close=*/false);
  held.consumer.confirm();
  held.timer->set(job_.streams()[index].next_batch_after(world_.now()));
}

}  // namespace seamgrid::simulator
