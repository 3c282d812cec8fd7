#include <gmock/gmock.h>

#include "base/setting.testing.h"
#include "job/lead/policy.h"
#include "sim/grey.testing.h"
#include "sim/job_machine.testing.h"

namespace seamgrid::simulator {
namespace {

constexpr StopRules kNeverMet{.max_shots = uint64_t{1} << 50};

/// `Job` itself compares each result with an undisturbed run's.
struct Led {
  Led(const ClusterOptions& options, const JobOptions& wanted)
      : cluster(setting("SEAMGRID_FIRST_SEED", 0), traced(options)), job(cluster, wanted) {
    cluster.found();
  }

  static ClusterOptions traced(ClusterOptions options) {
    options.tracing = setting("SEAMGRID_TRACE", 0) != 0;
    return options;
  }
  /// Returns how long it took.
  Duration await(Duration limit, std::string_view what, const std::function<bool()>& done) {
    const Time start = cluster.world.now();
    cluster.await(limit, what, done);
    return cluster.world.now() - start;
  }
  void start() {
    job.submit();
    await(60s, "the start", [&] { return job.record().state == RunState::kRunning; });
  }
  RunState finish(Duration limit = 30s) {
    await(limit, "the job's end", [&] { return job.is_over(); });
    return job.record().state;
  }
  JobProgress progress_on(NodeId node) {
    const SurveyJobs wanted{.run = job.planned().tag, .progress = true};
    return unpack<JobSurvey>(job.seat(node)->host().answer({Caller::Role::kNode}, wanted))
        .progress[wanted.run];
  }
  Duration await_more_shots(NodeId node) {
    return await(30s, "more shots", [&, before = progress_on(node).total().shots] {
      return progress_on(node).total().shots > before;
    });
  }

  Cluster cluster;
  Job job;
};

TEST(SimulatedLead, ThatLacksAMajorityStopsNoJob) {
  Led led({.nodes = 5}, {.streams = 1});
  led.job.closed_ports = {{0, 2}, {0, 3}, {1, 3}};
  led.cluster.server(4).kill();
  led.job.submit();
  EXPECT_EQ(led.finish(90s), RunState::kDone);
  EXPECT_GT(led.cluster.world.counters["generator's link refused"], 0U);
}

TEST(SimulatedLead, ThatLacksThePlanStopsNoJob) {
  Led led({}, {});
  led.job.lacks_plan = {0};
  led.job.submit();
  EXPECT_EQ(led.finish(90s), RunState::kDone);
}

TEST(SimulatedLead, ThatKeepsDyingStopsNoJob) {
  Led led({}, {});
  led.job.submit();
  for (int turn = 0; turn < 200 && !led.job.is_over(); turn++) {
    led.cluster.world.run_for(400ms);
    led.job.crash_generator(0);
  }
  EXPECT_EQ(led.finish(0s), RunState::kDone);
}

/// Its visits may come often enough to hold the others, while it never has the time to change the catalog.
TEST(SimulatedLead, ThatIsStoppedAgainAndAgainStopsNoJob) {
  for (const Duration stopped : {900ms, 2100ms, 2900ms, 3050ms, 3500ms}) {
    for (const Duration awake : {100ms, 600ms, 1500ms}) {
      SCOPED_TRACE(fmt::format("stopped for {} ms, awake for {}", stopped / 1ms, awake / 1ms));
      Led led({}, {.streams = 1, .clocked_shots = 30});
      led.start();
      const std::shared_ptr<void> fault = stutter(led.cluster, 0, stopped, stopped + awake);
      EXPECT_NO_THROW(led.finish(60s));
    }
  }
}

TEST(SimulatedLead, StartsAndEndsStreamsOfAGeneratorThatItCannotReach) {
  Led led({}, {});
  led.job.closed_ports = {{0, 2}, {1, 2}, {2, 0}};
  led.job.submit();
  EXPECT_EQ(led.finish(90s), RunState::kDone);
}

TEST(SimulatedLead, HasItsCountsPassedOnToAGeneratorThatNoLeadReaches) {
  // Only a generator that has a `max_errors` to keep to asks for counts.
  Led led({}, {.clocked_shots = 1'000'000, .unlogged_points = 0, .clocked_errors = 1'000'000});
  led.job.closed_ports = {{0, 2}, {2, 0}};
  led.start();
  led.cluster.world.run_for(3s);
  const std::shared_ptr<void> cut = led.cluster.server(2).put_etcd_on_side(1);  // So it doesn't lead either.
  led.cluster.world.run_for(10s);
  const uint64_t told = led.job.points_told[2];
  for (int turn = 0; turn < 3; turn++) {
    const uint64_t counted = led.progress_on(0).total().shots;
    led.await(JobPolicy::kCountsAge, "the counts", [&] { return led.job.shots_heard[2] > counted; });
  }
  EXPECT_EQ(led.job.points_told[2], told);
}

TEST(SimulatedLead, FailsARunOnlyIfAMajorityCannotLoadIt) {
  for (const auto& [nodes, state] :
       {std::pair{std::set<NodeId>{0}, RunState::kDone}, {std::set<NodeId>{0, 2}, RunState::kFailed}}) {
    Led led({}, {});
    led.job.fails_to_load = nodes;
    led.job.may_fail = true;
    led.job.submit();
    EXPECT_EQ(led.finish(90s), state);
    EXPECT_EQ(led.job.record().failure, state == RunState::kFailed ? "out of memory" : "");
  }
}

TEST(SimulatedLead, HasAMachineLoadOnlyTheDevicesOfItsOwnStreams) {
  Led led({.nodes = 9, .replicas = 3},
          {.streams = 1, .clocked_shots = 300, .clocked_points = 6, .unlogged_points = 0});
  const auto needed = [&] {
    std::map<NodeId, std::set<uint32_t>> devices;
    for (const auto& [id, stream] : led.cluster.status().catalog.streams) {
      for (const NodeId node : stream.replicas) devices[node].insert(stream.job_stream);
    }
    return devices;
  };
  led.start();
  for (const NodeId node : led.cluster.nodes()) EXPECT_EQ(led.job.loaded[node], needed()[node]) << node;
  for (const auto& [node, devices] : led.job.loaded) EXPECT_LT(devices.size(), 6U) << node;

  led.cluster.change(DrainNode{8});
  led.await(60s, "the devices of the moved streams", [&] {
    return std::ranges::all_of(needed(), [&](const auto& node) {
      return node.first != 8 && std::ranges::includes(led.job.loaded.at(node.first), node.second);
    });
  });
  EXPECT_EQ(led.job.record().state, RunState::kRunning);
  EXPECT_EQ(led.finish(300s), RunState::kDone);
}

TEST(SimulatedLead, FailsARunWithADeviceThatOnlyOneCellTriesToLoad) {
  Led led({.nodes = 9, .replicas = 3}, {.streams = 1, .clocked_points = 6, .unlogged_points = 0});
  led.job.bad_device = 4;
  led.job.may_fail = true;
  led.job.submit();
  EXPECT_EQ(led.finish(90s), RunState::kFailed);
  EXPECT_THAT(led.job.record().failure, testing::EndsWith("it is malformed"));
}

/// SEAMGRID_MINUTES=720 makes it a night.
TEST(SimulatedLead, TakesAJobThroughAFaultEveryMinuteInLevelRoom) {
  const uint64_t minutes = setting("SEAMGRID_MINUTES", 3);
  JobOptions options{.streams = 2, .unlogged_points = 0};
  options.clocked_shots = options.streams * minutes * (1min / options.stream.batch_period) *
                          options.stream.batch_rounds / Shots::of_model(0).length();
  Led led({}, options);
  led.start();
  std::array<uint64_t, 2> most_bytes{};  // In each half.
  for (uint64_t minute = 0; minute < minutes; ++minute) {
    Server& server = led.cluster.server(minute / 3 % 3);
    if (minute % 3 == 0) server.lose_power();
    if (minute % 3 == 1) led.cluster.hold(5s, server.pause());
    if (minute % 3 == 2) led.job.crash_generator(server.id());
    led.cluster.world.run_for(10s);
    server.start();
    led.cluster.world.run_for(50s);
    uint64_t& most = most_bytes.at(2 * minute / minutes);
    for (const auto& [id, node] : led.cluster.status().nodes)
      most = std::max(most, node.reply.value().report.journal_bytes);
  }
  EXPECT_EQ(led.finish(), RunState::kDone);
  EXPECT_LE(most_bytes[1], 2 * most_bytes[0]);
  fmt::print("the largest journal in each half: {} and {} bytes\n", most_bytes[0], most_bytes[1]);
}

TEST(SimulatedLead, ThatCannotGatherAStreamsCountsGivesWay) {
  Led led({.nodes = 5, .replicas = 3}, {.streams = 10, .clocked_shots = 1'000'000, .unlogged = kNeverMet});
  led.start();
  led.cluster.world.run_for(5s);
  const uint64_t before = led.progress_on(0).points.at(0).shots;
  std::set<NodeId> far;
  for (const auto& [id, stream] : led.cluster.status().catalog.streams) {
    std::set<NodeId> others(stream.replicas.begin(), stream.replicas.end());
    std::erase_if(others, [](NodeId node) { return node < 2; });
    if (others.size() >= 2) far = {*others.begin(), *others.rbegin()};
  }
  ASSERT_EQ(far.size(), 2U);
  // The links that are open stay so, and only new requests fail.
  for (const NodeId node : far) led.job.closed_ports.insert({{0, node}, {1, node}});
  led.job.cancel();
  led.cluster.world.run_for(LeadPolicy::kGiveWayAfter);
  EXPECT_EQ(led.job.record().state, RunState::kRunning);
  EXPECT_EQ(led.finish(60s), RunState::kCancelled);
  EXPECT_GE(led.job.result().at(0).shots, before);
  EXPECT_GT(before, 0U);
}

TEST(SimulatedLead, IsFollowedAtOnceWhenItEndsAndAfterItsTimeoutWhenItFallsSilent) {
  Led led({.nodes = 7}, {.streams = 1, .clocked_shots = 1, .unlogged = kNeverMet});
  led.start();
  led.cluster.world.run_for(5s);
  const auto expect_counts_within = [&](const char* fault, Duration limit) {
    led.cluster.world.run_for(100ms);
    const Duration gap = 100ms + led.await_more_shots(6);
    fmt::print("{}: new counts after {} ms\n", fault, gap / 1ms);
    EXPECT_LT(gap, limit) << fault;
    led.cluster.world.run_for(10s);
  };
  // The new lead's first count is a second after its start.
  led.cluster.server(0).kill();
  expect_counts_within("a kill", LeadPolicy::kTimeout);
  led.job.crash_generator(1);
  expect_counts_within("a generator's end", LeadPolicy::kTimeout);
  led.job.seat(2)->generator()->pause();
  expect_counts_within("a pause", 2 * LeadPolicy::kTimeout);
}

TEST(SimulatedLead, ChargesATimedRunNothingForAnOutage) {
  const auto shots = [](bool has_outage) {
    Led led({}, {.streams = 1, .clocked_shots = 1, .unlogged = kNeverMet, .seconds = 10});
    led.start();
    led.cluster.world.run_for(5s);
    if (has_outage) {
      for (const NodeId node : led.cluster.nodes()) led.cluster.server(node).lose_power();
      led.cluster.world.run_for(60s);
      for (const NodeId node : led.cluster.nodes()) led.cluster.server(node).start();
    }
    EXPECT_EQ(led.finish(60s), RunState::kDone);
    return static_cast<double>(led.job.result().at(1).shots);
  };
  EXPECT_NEAR(shots(true) / shots(false), 1, 0.2);
}

TEST(SimulatedLead, TellsANodeOnlyThePointsThatHaveChangedAndAnyNodeGivesUsersAll) {
  constexpr uint32_t kNodes = 20;
  constexpr uint32_t kPoints = 60;  // Of each kind.
  Led led({.nodes = kNodes, .replicas = 3}, {.streams = 1,
                                             .clocked_shots = 1'000'000,
                                             .unlogged = {.max_shots = 10},
                                             .stream = {.batch_rounds = 20, .batch_period = 500ms},
                                             .clocked_points = kPoints,
                                             .unlogged_points = kPoints});
  led.start();
  led.cluster.world.run_for(8s);
  led.job.points_told.clear();
  led.cluster.world.run_for(5s);
  for (NodeId node = 1; node < kNodes; node++) {
    // The unlogged points are done, so only the clocked ones are told, once a second.
    EXPECT_LE(led.job.points_told[node], 5 * kPoints) << "node " << node;
    EXPECT_GE(led.job.points_told[node], kPoints) << "node " << node;
    EXPECT_EQ(std::ranges::count_if(led.progress_on(node).points, &PointProgress::is_told), 2 * kPoints);
  }
  const JobProgress all = led.progress_on(kNodes - 1);
  EXPECT_EQ(std::ranges::count_if(all.points, [](const auto& point) { return point.shots != 0; }),
            2 * kPoints);
  EXPECT_EQ(all.total().shots, led.progress_on(0).total().shots);
}

}  // namespace
}  // namespace seamgrid::simulator
