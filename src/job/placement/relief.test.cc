#include <fmt/format.h>

#include "base/setting.testing.h"
#include "job/placement/crews.testing.h"

namespace seamgrid::toy {
namespace {

/// Five machines of eight cores with 400 streams, whose hosts stop them now and then. Waits grow with a
/// machine's load as on the virtual ones of journal/decisions/relief.md, and a commit waits for a majority.
struct NoisyHosts : Crews {
  struct Host {
    double stolen = 0;  ///< Of its time.
    bool is_slowed = false;
    double stop_left_s = 0;
    double backlog_s = 0;
    double work = 1;
    double luck = 1;
    std::deque<double> commits_s = std::deque<double>(5);
  };
  struct Outcome {
    double late = 0;  ///< The share of the work that was over 50 ms late.
    double worst_s = 0;
  };

  /// With an even share, a machine's units are that `busy`.
  NoisyHosts(uint64_t seed, double busy) : Crews(5, 400, seed), busy(busy) { outcome_of(10s); }

  Outcome outcome_of(Duration time) {
    Outcome outcome;
    for (int tick = 0; tick < time / Policy::kTick; ++tick) {
      std::array<double, 5> own_s{};
      std::array<double, 5> node_s{};
      for (NodeId id = 0; id < 5; ++id) {
        const double queue_s = step(id, tick % 5 == 0);
        own_s[id] = hosts[id].stop_left_s + queue_s + hosts[id].backlog_s;
        node_s[id] = machines[id].takeover ? hosts[id].stop_left_s + queue_s / 2 : HUGE_VAL;
      }
      std::ranges::sort(node_s);
      for (NodeId id = 0; id < 5; ++id) {
        Host& host = hosts[id];
        const double commit_s = 0.006 + std::max(own_s[id], node_s[2]) + std::min(own_s[id], node_s[2]) / 2;
        host.commits_s.push_back(commit_s);
        host.commits_s.pop_front();
        machines[id].delay = from_seconds(host.commits_s.front());
        const double lag_s = commit_s + 0.008 + 0.04 * host.stolen + (own_s[id] - host.backlog_s) / 3;
        if (lag_s > 0.05) outcome.late += host.work / 5 * kTickS / to_seconds(time);
        if (host.work > 0) outcome.worst_s = std::max(outcome.worst_s, lag_s);
      }
      run_for(Policy::kTick);
    }
    fmt::print("{:.1f}% late; {:.2f} s at worst\n", 100 * outcome.late, outcome.worst_s);
    return outcome;
  }

  /// Returns the wait for a core.
  double step(NodeId id, bool is_beat) {
    Host& host = hosts[id];
    Machine& machine = machines[id];
    host.stop_left_s = std::max(0.0, host.stop_left_s - kTickS);
    if (host.is_slowed && loop.now().time_since_epoch() % 100ms < Policy::kTick) {
      host.stop_left_s = 0.04;
    } else if (host.stop_left_s == 0 &&
               std::bernoulli_distribution(host.stolen * kTickS / kStopS / (1 - host.stolen))(noise)) {
      host.stop_left_s = std::min(0.08, std::exponential_distribution(1 / kStopS)(noise));
    }
    machine.stopped_in_100_ms = host.stop_left_s > kTickS / 2 ? 100ms : 0ms;
    if (is_beat) {
      host.work = machine.takeover ? work_on(id) : 0;
      host.luck = std::gamma_distribution(2.0, 0.5)(noise);
    }
    const double cores = 8 * (1 - host.stolen / 2) * (host.is_slowed ? 0.6 : 1);
    const double used = (2.1 + 10.5 * busy * host.work) / cores;
    host.backlog_s = host.work == 0 ? 0 : std::clamp(host.backlog_s + kTickS * (used - 1), 0.0, 10.0);
    if (machine.takeover)
      machine.takeover->on_node({.busy = busy * host.work * 8 / cores / std::max(1.0, used),
                                 .speed = busy * host.work >= 0.1 ? cores : 0});
    return host.luck * 0.0015 / std::max(1 - used, 0.04);
  }

  static constexpr double kTickS = 0.01;
  static constexpr double kStopS = 0.02;
  double busy;
  std::array<Host, 5> hosts;
  std::mt19937_64 noise{dice()};
};

/// Three hosts take over a third of their machines' time, so the other two machines get most streams.
struct ThreeNoisyHosts : testing::TestWithParam<uint64_t>, NoisyHosts {
  ThreeNoisyHosts() : NoisyHosts(setting("SEAMGRID_FIRST_SEED", 0) + GetParam(), 0.15) {
    for (const NodeId id : {0, 1, 2}) hosts[id].stolen = 0.4;
    outcome_of(20s);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, ThreeNoisyHosts, testing::Range<uint64_t>(0, 3));

TEST_P(ThreeNoisyHosts, TakeWorkBackFromOneThatIsSlowed) {
  hosts[3].is_slowed = true;
  EXPECT_LT(outcome_of(30s).worst_s, 1.5);
}

TEST_P(ThreeNoisyHosts, TakeWorkBackFromTwoThatItMakesLater) {
  busy = 0.21;
  outcome_of(15s);
  EXPECT_LT(outcome_of(60s).late, 0.2);
}

TEST_P(ThreeNoisyHosts, SoonTakeItFromOneThatInheritsAll) {
  kill(4, /*closes_links=*/false);
  EXPECT_LT(outcome_of(20s).worst_s, 0.7);
}

TEST(SlowedMachine, StaysEmptyThroughABusyMatesHiccups) {
  NoisyHosts cell(setting("SEAMGRID_FIRST_SEED", 0), 0.2);
  cell.kill(4);
  cell.hosts[0].is_slowed = true;
  cell.outcome_of(10s);
  for (int hiccup = 0; hiccup < 6; ++hiccup) {
    EXPECT_EQ(cell.streams_on(0), 0);
    cell.hosts[1].backlog_s = 0.1;
    cell.outcome_of(10s);
  }
}

}  // namespace
}  // namespace seamgrid::toy
