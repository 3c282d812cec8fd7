#pragma once

#include <functional>
#include <map>
#include <random>
#include <set>
#include <string>

#include "base/clock.h"
#include "base/error.h"

namespace seamgrid::roundlog::sim {

using namespace std::chrono_literals;

/// A node's id, or a client's from kFirstClient on.
using Endpoint = uint64_t;
constexpr Endpoint kFirstClient = 1000;

/// How often each thing happened, to show that rare branches ran.
using Counters = std::map<std::string, uint64_t, std::less<>>;

/// A broken promise. It isn't an `Error`, so that the code under test can't catch it.
struct Violation : std::logic_error {
  using std::logic_error::logic_error;
};

template <class... Args>
void require(bool holds, fmt::format_string<Args...> format, Args&&... args) {
  if (!holds) throw Violation(fmt::format(format, std::forward<Args>(args)...));
}

/// The clock, the dice and the network. All that happens follows from the seed.
class World {
 public:
  explicit World(uint64_t seed) : random_(seed) {}

  Time now() const { return now_; }
  void after(Duration delay, std::function<void()> event) { events_.emplace(now_ + delay, std::move(event)); }
  void run_for(Duration span);
  /// False if `done` is still false after `limit`.
  bool run_until(Duration limit, const std::function<bool()>& done);

  uint64_t below(uint64_t bound) { return random_() % bound; }
  bool chance(double probability) { return below(1'000'000) < static_cast<uint64_t>(probability * 1e6); }
  Duration between(Duration least, Duration most) {
    return least + Duration(below((most - least).count() + 1));
  }
  void count(std::string_view what);

  /// Runs `arrive` later: once, twice or never.
  void transmit(Endpoint from, Endpoint to, const std::function<void()>& arrive);

  /// The chance that a message is lost, and again that it is repeated, and again that it is late.
  double mishap = 0;
  std::multiset<std::pair<Endpoint, Endpoint>> cuts;  ///< From, to. All clients count as kFirstClient.
  Counters counters;
  bool tracing = false;  ///< Prints all that is counted.

 private:
  std::mt19937_64 random_;
  Time now_ = Time{} + 1h;
  std::multimap<Time, std::function<void()>> events_;
  std::map<std::pair<Endpoint, Endpoint>, Time> last_arrival_;
};

}  // namespace seamgrid::roundlog::sim
