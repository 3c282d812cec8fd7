// Lag in simulated time, where code takes none. So it shows what timeouts and routing cost, and no more.

#include <gtest/gtest.h>

#include <algorithm>

#include "base/setting.testing.h"
#include "sim/client.testing.h"

namespace seamgrid::simulator {
namespace {

struct Fault {
  const char* name;
  /// It lasts until the result is dropped.
  std::function<std::shared_ptr<void>(Server&)> strike;
  Duration most_lag = 150ms;
};

std::shared_ptr<void> restart_on_drop(Server& server) {
  return {nullptr, [&server](void*) { server.start(); }};
}

std::vector<Fault> faults() {
  return {{"none", [](Server&) { return nullptr; }},
          {"kill", [](Server& server) { return server.kill(), restart_on_drop(server); }},
          {"power_off", [](Server& server) { return server.lose_power(), restart_on_drop(server); }},
          {"pause", [](Server& server) { return server.pause(); }},
          {"cut_off", [](Server& server) { return server.cut_off(); }},
          {"deaf", [](Server& server) { return server.cut_off(/*outgoing=*/false, /*incoming=*/true); }},
          {"mute", [](Server& server) { return server.cut_off(/*outgoing=*/true, /*incoming=*/false); }},
          {"half_speed", [](Server& server) { return server.slow_down(2); }},
          {"slow", [](Server& server) { return server.slow_down(10); }, 1s},
          {"full_disk", [](Server& server) { return server.stall_disk_for(4s, /*full=*/true), nullptr; }}};
}

/// Five machines, about a third busy, with 30 streams on a clock and 5 more opened and deleted each second.
class Lag : public testing::TestWithParam<Fault> {
 protected:
  struct Worst {
    Duration lag{};
    Duration opening{};
  };

  void SetUp() override {
    cluster_.found();
    for (size_t i = 0; i < setting("SEAMGRID_STREAMS", 30); i++)
      steady_.open({.model = i % Shots::kModels, .batch_rounds = 20, .batch_period = 20ms});
    watch(2s);
  }

  /// Lag is of the steady streams.
  Worst watch(Duration span) {
    const Time start = cluster_.world.now();
    while (cluster_.world.now() < start + span) {
      for (Stream& stream : passing_.streams()) stream.closing = stream.stage != Stream::Stage::kOpening;
      passing_.open();
      cluster_.world.run_for(200ms);
    }
    Worst worst;
    for (Stream& stream : steady_.streams()) {
      worst.lag =
          std::max(worst.lag, stream.lags.empty() ? span : std::ranges::max(std::exchange(stream.lags, {})));
      EXPECT_EQ(stream.refused_rounds, 0);
    }
    for (const Stream& stream : passing_.streams()) {
      const Time opened = stream.stage == Stream::Stage::kOpening ? cluster_.world.now() : stream.opened_at;
      if (opened >= start) worst.opening = std::max(worst.opening, opened - stream.asked_at);
    }
    return worst;
  }

  Cluster cluster_{setting("SEAMGRID_FIRST_SEED", 0),
                   {.nodes = 5,
                    .units = {.count = 2, .per_defect = 30us, .per_round = 50us},
                    .log = {},
                    .tracing = setting("SEAMGRID_TRACE", 0) != 0}};
  Client steady_{cluster_, kFirstClient};
  Client passing_{cluster_, kFirstClient + 1};
};

TEST_P(Lag, StaysBoundedWhileTwoMachinesFailAndReturn) {
  std::vector<Worst> stages;
  std::vector<std::shared_ptr<void>> lasting;
  for (const NodeId node : {0, 1}) {
    lasting.push_back(GetParam().strike(cluster_.server(node)));
    stages.push_back(watch(2s));
  }
  lasting.clear();
  stages.push_back(watch(3s));
  std::string line = fmt::format("{:>10}: worst lag, and opening, in ms:", GetParam().name);
  for (size_t stage = 0; const char* name : {"one down", "two down", "both back"}) {
    const Worst& worst = stages[stage++];
    line += fmt::format("  {} {:4}, {:4}", name, worst.lag / 1ms, worst.opening / 1ms);
    EXPECT_LT(worst.lag, GetParam().most_lag) << name;
    EXPECT_LT(worst.opening, 1500ms) << name;
  }
  fmt::print("{}\n", line);
}

INSTANTIATE_TEST_SUITE_P(Simulated, Lag, testing::ValuesIn(faults()),
                         [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace seamgrid::simulator
