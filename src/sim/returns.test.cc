#include <gtest/gtest.h>

#include "base/setting.testing.h"
#include "sim/client.testing.h"
#include "sim/grey.testing.h"
#include "sim/job.testing.h"

namespace seamgrid::simulator {
namespace {

/// A thirtieth of the night's bytes, on machines that are 3 ms apart.
class Return : public testing::Test {
 protected:
  /// The survivors' links are 80% full once they feed five replicas again.
  static constexpr uint64_t kLinkBytesPerS = 6'600'000;

  void SetUp() override {
    cluster_.found();
    job_.submit();
    cluster_.await(10s, "the streams", [&] { return !job_.streams().back().lags.empty(); });
    cluster_.world.run_for(1s);
  }

  Cluster cluster_{setting("SEAMGRID_FIRST_SEED", 0),
                   {.nodes = 5,
                    .network = {.least_delay = 1500us, .most_delay = 2ms},
                    .units = {.count = 4, .per_defect = 1us, .per_round = 1us},
                    .log = {.copy_bytes = size_t{32} << 10},
                    .tracing = setting("SEAMGRID_TRACE", 0) != 0}};
  Job job_{cluster_,
           {.streams = 30,
            .clocked_shots = 100'000'000,
            .unlogged = {.max_shots = 1},
            .stream = {.batch_rounds = 300, .batch_period = 20ms, .confirm_period = 1s}}};
};

// With three machines left, each round waits for the slowest of their disks, which alone may take 30 ms here.
// So the test is of what the return adds: the queue on their links.
TEST_F(Return, OfTwoMachinesFillsNoSurvivorsLink) {
  for (const NodeId node : {1, 2}) cluster_.server(node).lose_power();
  cluster_.world.run_for(3s);
  std::vector<std::shared_ptr<void>> links;
  for (const NodeId node : cluster_.nodes()) links.push_back(slow_link(cluster_, node, kLinkBytesPerS));
  for (const NodeId node : {1, 2}) cluster_.server(node).start();
  Duration queue{};
  for (int ms = 0; ms < 2000; ms++) {
    cluster_.world.run_for(1ms);
    for (const NodeId node : {0, 3, 4})
      queue = std::max(queue, cluster_.wires.host(node).sent_until - cluster_.world.now());
  }
  fmt::print("the longest queue is {} ms\n", queue / 1ms);
  EXPECT_LE(queue, 25ms);
  for (const NodeId node : {1, 2}) EXPECT_EQ(cluster_.server(node).status()->report.streams_catching_up, 0);
}

// As after a generator's death, when its streams go back to their cursors, and have missed some rounds too.
TEST(ResumedStreams, CatchUpWithoutDelayingTheOthers) {
  Cluster cluster{setting("SEAMGRID_FIRST_SEED", 0),
                  {.nodes = 3, .units = {.count = 7, .per_defect = 0us, .per_round = 20us}, .log = {}}};
  cluster.found();
  Client steady{cluster, kFirstClient};
  Client resuming{cluster, kFirstClient + 1};
  // Together they keep half of the units busy.
  for (int i = 0; i < 140; i++) {
    (i % 4 == 0 ? resuming : steady)
        .open({.batch_rounds = 75,
               .batch_period = 20ms,
               .confirm_period = 1s,
               .user = fmt::format("u{}", i % 37)});
  }
  cluster.world.run_for(1900ms);
  resuming.lose_power();
  cluster.world.run_for(300ms);
  resuming.start();
  for (Stream& stream : steady.streams()) stream.lags.clear();
  const auto worst_of = [](Client& client) {
    Duration worst{};
    for (Stream& stream : client.streams()) {
      for (const Duration lag : std::exchange(stream.lags, {})) worst = std::max(worst, lag);
    }
    return worst;
  };
  Duration worst{};
  Duration catching_up{};
  for (Duration time = 100ms; time <= 1200ms; time += 100ms) {
    cluster.world.run_for(100ms);
    worst = std::max(worst, worst_of(steady));
    if (const Duration lag = worst_of(resuming); lag == 0ms || lag > 60ms) catching_up = time;
  }
  fmt::print("the others' lag is {} ms, and they catch up in {} ms\n", worst / 1ms, catching_up / 1ms);
  EXPECT_LE(worst, 120ms) << "it is 30 ms when all is calm";
  EXPECT_LE(catching_up, 900ms);
}

}  // namespace
}  // namespace seamgrid::simulator
