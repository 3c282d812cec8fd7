#include <gtest/gtest.h>

#include "base/setting.testing.h"
#include "sim/audit.testing.h"
#include "sim/grey.testing.h"
#include "sim/job.testing.h"

namespace seamgrid::simulator {
namespace {

/// A job on five virtual machines that are 3 ms apart. Their units are a fifth busy.
struct VirtualMachines : testing::Test {
  static constexpr uint32_t kStreams = 30;

  /// Of the streams' corrections, those that came over 50 ms late.
  struct Late {
    double mean_share = 0;
    double worst_share = 0;
    size_t streams = 0;
    Duration worst_lag{};
  };

  explicit VirtualMachines(NodeId nodes = 5, uint32_t units = 4, uint32_t racks = 0,
                           uint32_t streams = kStreams, uint64_t first_seed = 0, Duration per_round = 260us)
      : nodes(nodes),
        units(units),
        racks(racks),
        streams(streams),
        per_round(per_round),
        seed(setting("SEAMGRID_FIRST_SEED", first_seed)) {
    cluster.found();
    job.submit();
    cluster.await(10s, "the streams", [&] { return !job.streams().back().lags.empty(); });
    cluster.world.run_for(4s);
    takeovers = hand_overs = 0;
  }

  Late late_in(Duration time, Duration limit = 50ms) {
    for (Stream& stream : job.streams()) stream.lags.clear();
    cluster.world.run_for(time);
    Late late;
    for (const Stream& stream : job.streams()) {
      const auto count = std::ranges::count_if(stream.lags, [&](Duration lag) { return lag > limit; });
      const double share = stream.lags.empty() ? 1 : double(count) / double(stream.lags.size());
      late.mean_share += share / streams;
      late.worst_share = std::max(late.worst_share, share);
      late.streams += share > 0 ? 1 : 0;
      late.worst_lag = std::max(late.worst_lag, stream.lags.empty() ? time : std::ranges::max(stream.lags));
    }
    fmt::print(
        "{:.2f}% late, and {:.2f}% of the worst of {} streams; {} ms; {} takeovers and {} hand-overs\n",
        100 * late.mean_share, 100 * late.worst_share, late.streams, late.worst_lag / 1ms, takeovers,
        hand_overs);
    return late;
  }
  size_t streams_on(NodeId node) {
    return std::ranges::count(job.streams(), std::optional(node), &Stream::generator);
  }

  const NodeId nodes;
  const uint32_t units;
  const uint32_t racks;
  const uint32_t streams;  ///< More have the same work between them.
  const Duration per_round;
  const uint64_t seed;
  Cluster cluster{seed,
                  {.nodes = nodes,
                   .replicas = nodes > 5 ? 5U : 0U,
                   .racks = racks,
                   .network = {.least_delay = 1500us, .most_delay = 2ms},
                   .units = {.count = units, .per_defect = 0us, .per_round = per_round},
                   .log = {},
                   .tracing = setting("SEAMGRID_TRACE", 0) != 0}};
  Job job{
      cluster,
      {.streams = streams,
       .clocked_shots = 100'000'000,
       .unlogged = {.max_shots = 1},
       .stream = {.batch_rounds = 10, .batch_period = 20ms * streams / kStreams, .confirm_period = 200ms}}};
  uint64_t& takeovers = cluster.world.counters["job's stream taken over"];
  uint64_t& hand_overs = cluster.world.counters["job's stream handed over"];
};

TEST_F(VirtualMachines, TwoThatStallAtOnceBothLoseTheirStreams) {
  const auto first = stutter(cluster, 1, 40ms, 100ms);
  const auto second = stutter(cluster, 3, 70ms, 450ms);
  cluster.world.run_for(3s);
  EXPECT_EQ(streams_on(1) + streams_on(3), 0);
  EXPECT_LE(late_in(4s).mean_share, 0.01);
  EXPECT_EQ(takeovers, 0);
}

/// With all streams, two of them are a few percent short of `TakeoverPolicy::kFull`.
struct NearlyFullMachines : VirtualMachines, testing::WithParamInterface<uint64_t> {
  NearlyFullMachines() : VirtualMachines(5, 4, 0, kStreams, GetParam(), 250us) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, NearlyFullMachines, testing::Range<uint64_t>(0, 3));

TEST_P(NearlyFullMachines, ThreeThatStallAtOnceAllLoseTheirStreams) {
  std::vector<std::shared_ptr<void>> faults;
  for (const NodeId node : {0, 1, 2}) faults.push_back(stutter(cluster, node, 60ms, 170ms + 23ms * node));
  cluster.world.run_for(3s);
  EXPECT_EQ(streams_on(3) + streams_on(4), kStreams);
  hand_overs = 0;
  EXPECT_LE(late_in(5s).mean_share, 0.02);
  EXPECT_EQ(takeovers + hand_overs, 0);
}

TEST_F(VirtualMachines, OneThatStallsDecodesNothingEither) {
  const auto fault = stutter(cluster, 1, 90ms, 1300ms);
  cluster.world.run_for(3s);
  EXPECT_EQ(late_in(6s).streams, 0);
}

TEST_F(VirtualMachines, APowerLossDelaysOnlyTheStreamsThatItGenerated) {
  const size_t own = streams_on(2);
  cluster.server(2).lose_power();
  const Late late = late_in(2s, 100ms);
  EXPECT_EQ(late.streams, own);
  EXPECT_LE(late.worst_lag, 600ms);
}

TEST_F(VirtualMachines, TwoOfThreeSurvivorsGoRoundTheirSilentLink) {
  for (const NodeId node : {1, 4}) cluster.server(node).lose_power();
  cluster.world.run_for(5s);
  cluster.hold(250ms, half_cut(cluster, 2, {3}));
  EXPECT_LE(late_in(1s).worst_lag, 150ms);
}

TEST_F(VirtualMachines, ThatAreHalfAsFastGetFewerStreams) {
  for (const NodeId node : {0, 1}) cluster.server(node).slowness = 2;
  EXPECT_LE(late_in(20s).mean_share, 0.01);
  EXPECT_LE(streams_on(0) + streams_on(1), kStreams / 3) << "their part of the speed is a quarter";
  EXPECT_LE(hand_overs, 6);
}

struct TwoCells : VirtualMachines, testing::WithParamInterface<uint64_t> {
  TwoCells() : VirtualMachines(10, 1, 0, kStreams, GetParam()) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, TwoCells, testing::Values(0, 501, 502));

TEST_P(TwoCells, OneThatHasLostTwoMachinesShedsStreams) {
  for (const NodeId node : cluster.nodes()) ASSERT_EQ(streams_on(node), 3) << node;
  for (const NodeId node : {3, 4}) cluster.server(node).lose_power();
  late_in(8s);
  for (const NodeId node : cluster.nodes()) EXPECT_LE(streams_on(node), 4) << node;
  EXPECT_EQ(hand_overs, 3);
}

struct FiveRacks : VirtualMachines, testing::WithParamInterface<uint64_t> {
  FiveRacks() : VirtualMachines(10, 1, 5, 2 * kStreams, GetParam()) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, FiveRacks, testing::Values(0, 5, 502));

TEST_P(FiveRacks, ACellThatHasLostOneMachineAndShunsAnotherShedsStreams) {
  const auto fault = stutter(cluster, 4, 40ms, 100ms);
  for (const NodeId node : {0, 1}) cluster.server(node).lose_power();
  late_in(6s);
  EXPECT_EQ(streams_on(4), 0);
  for (const NodeId node : cluster.nodes()) EXPECT_LE(streams_on(node), 9) << "each of three would have ten";
  EXPECT_TRUE(streams_are_spread(cluster));
}

TEST_F(VirtualMachines, TwoOnCrowdedHostsAreTriedOnceMoreAtMost) {
  std::vector<std::shared_ptr<void>> faults;
  for (const NodeId node : {1, 3})
    faults.push_back(
        crowded_host(cluster, node, node == 1 ? 0.3 : 0.45, [this, node] { return streams_on(node) != 0; }));
  cluster.world.run_for(3s);
  late_in(15s);
  takeovers = hand_overs = 0;
  EXPECT_EQ(late_in(1s * setting("SEAMGRID_SECONDS", 20)).streams, 0);
  EXPECT_EQ(takeovers + hand_overs, 0);
}

TEST_F(VirtualMachines, OnBusyHostsHaveFewRoundsLate) {
  std::vector<std::shared_ptr<void>> faults;
  for (const NodeId node : cluster.nodes()) faults.push_back(busy_host(cluster, node, 5 * seed + node));
  EXPECT_LE(late_in(1s * setting("SEAMGRID_SECONDS", 30)).mean_share, 0.01);
}

}  // namespace
}  // namespace seamgrid::simulator
