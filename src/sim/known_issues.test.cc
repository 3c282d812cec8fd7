// Each test fails, and shows a line of docs/known-issues.md. Scripts in tests/bugs/open run them. With
// CONTROL=1 they leave out what causes that, and pass.

#include <gtest/gtest.h>

#include "base/setting.testing.h"
#include "sim/audit.testing.h"
#include "sim/grey.testing.h"
#include "sim/job.testing.h"

namespace seamgrid::simulator {
namespace {

constexpr Duration kOnTime = 50ms;

bool is_control() { return setting("CONTROL", 0) != 0; }

/// A job on five machines that are 3 ms apart. By default their units are a fifth busy.
struct SettledJob {
  explicit SettledJob(const JobOptions& options = many_streams(), Duration per_round = 260us)
      : cluster(setting("SEAMGRID_FIRST_SEED", 0),
                {.nodes = 5,
                 .network = {.least_delay = 1500us, .most_delay = 2ms},
                 .units = {.count = 4, .per_defect = 0us, .per_round = per_round},
                 .log = {}}),
        job(cluster, options) {
    cluster.found();
    job.submit();
    cluster.await(10s, "the clocks", [&] { return job.has_started; });
    cluster.world.run_for(4s);
  }

  static JobOptions many_streams() {
    return {.streams = 30,
            .clocked_shots = 100'000'000,
            .unlogged = {.max_shots = 1},
            .stream = {.batch_rounds = 10, .batch_period = 20ms, .confirm_period = 200ms}};
  }

  void expect_all_on_time_for(Duration span) {
    for (Stream& stream : job.streams()) stream.lags.clear();
    cluster.world.run_for(span);
    Duration worst{};
    for (const Stream& stream : job.streams())
      worst = std::max(worst, stream.lags.empty() ? span : std::ranges::max(stream.lags));
    EXPECT_LE(worst / 1ms, kOnTime / 1ms);
  }

  Cluster cluster;
  Job job;
};

TEST(KnownIssue, DISABLED_TheCatalogOutlastsThreeOfSevenMachinesWithReplicas) {
  Cluster cluster(setting("SEAMGRID_FIRST_SEED", 0), {.nodes = 7, .replicas = 3});
  cluster.found();
  cluster.await(60s, "five voters", [&] { return voters_of(cluster).size() == 5; });
  const std::vector<NodeId> voters = voters_of(cluster);
  for (size_t i = 0; i < (is_control() ? 2 : 3); i++) cluster.server(voters[i]).lose_power();
  EXPECT_NO_THROW(cluster.change(LimitUser{.name = "ada", .streams = 1}));
}

TEST(KnownIssue, DISABLED_APowerLossMakesNoStreamLate) {
  SettledJob settled;
  if (!is_control()) settled.cluster.server(2).lose_power();
  settled.expect_all_on_time_for(2s);
}

TEST(KnownIssue, DISABLED_ABusyHostMakesNoStreamLate) {
  SettledJob settled;
  const auto fault = is_control() ? nullptr : stutter(settled.cluster, 2, 70ms, 450ms);
  settled.expect_all_on_time_for(2s);
}

TEST(KnownIssue, DISABLED_MostlyBusyHostsMakeNoStreamLateForLong) {
  SettledJob settled(SettledJob::many_streams(), 520us);
  std::vector<std::shared_ptr<void>> faults;
  for (const NodeId node : {0, 1, 2})
    faults.push_back(stutter(settled.cluster, node, 60ms, 170ms + 23ms * node));
  if (is_control()) faults.clear();
  settled.cluster.world.run_for(5s);
  settled.expect_all_on_time_for(3s);
}

TEST(KnownIssue, DISABLED_AStallOf30MsMakesNoStreamLate) {
  SettledJob settled(SettledJob::many_streams(), 800us);
  const auto fault = is_control() ? nullptr : stutter(settled.cluster, 2, 30ms, 703ms);
  settled.expect_all_on_time_for(4s);
}

TEST(KnownIssue, DISABLED_ALinkThatFlapsMakesNoStreamLate) {
  SettledJob settled;
  const auto fault = is_control() ? nullptr : flap(settled.cluster, 2, 300ms, 1s);
  settled.expect_all_on_time_for(3s);
}

TEST(KnownIssue, DISABLED_ASlowMachineThatEveryMajorityNeedsMakesNoStreamLate) {
  SettledJob settled;
  const auto fault = stutter(settled.cluster, 2, 70ms, 200ms);
  for (NodeId node = 0; node < (is_control() ? 1 : 2); node++) settled.cluster.server(node).lose_power();
  settled.cluster.world.run_for(5s);
  settled.expect_all_on_time_for(3s);
}

TEST(KnownIssue, DISABLED_AStallOfItsJoinersMachineMakesNoStripedStreamLate) {
  SettledJob settled({.streams = 1,
                      .clocked_shots = 1,
                      .stream = {.batch_rounds = 100, .batch_period = 100ms},
                      .unlogged_points = 0,
                      .seconds = 6,
                      .is_endless = true,
                      .substreams = 5});
  const NodeId joiner = settled.job.streams()[0].generator.value();
  if (!is_control()) settled.cluster.hold(150ms, settled.cluster.server(joiner).pause());
  settled.cluster.await(60s, "the job's end", [&] { return settled.job.is_over(); });
  EXPECT_LE(settled.job.report().at("by_stream").at(0).at("lag_ms").at("max"), kOnTime / 1ms);
}

}  // namespace
}  // namespace seamgrid::simulator
