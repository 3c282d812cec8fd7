#include "log/sim/world.testing.h"

namespace seamgrid::roundlog::sim {

void World::run_for(Duration span) {
  const Time end = now_ + span;
  while (!events_.empty() && events_.begin()->first <= end) {
    auto event = events_.extract(events_.begin());
    now_ = event.key();
    event.mapped()();
  }
  now_ = end;
}

bool World::run_until(Duration limit, const std::function<bool()>& done) {
  for (const Time end = now_ + limit; !done(); run_for(10ms)) {
    if (now_ >= end) return false;
  }
  return true;
}

void World::count(std::string_view what) {
  if (tracing) fmt::print("{:.4f} {}\n", to_seconds(now_.time_since_epoch() - 1h), what);
  const auto found = counters.find(what);
  (found != counters.end() ? found->second : counters[std::string(what)])++;
}

void World::transmit(Endpoint from, Endpoint to, const std::function<void()>& arrive) {
  if (cuts.contains({std::min(from, kFirstClient), std::min(to, kFirstClient)}) || chance(mishap)) return;
  if (chance(mishap)) after(between(0s, 2s), arrive);
  if (chance(mishap)) return after(between(0s, chance(0.5) ? 20ms : 2s), arrive);
  Time& last = last_arrival_[{from, to}];
  last = std::max(last, now_ + between(50us, 2ms));
  after(last - now_, arrive);
}

}  // namespace seamgrid::roundlog::sim
