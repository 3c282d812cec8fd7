#include <gtest/gtest.h>

#include "base/setting.testing.h"
#include "sim/faults.testing.h"
#include "sim/grey.testing.h"
#include "sim/job_machine.testing.h"

namespace seamgrid::simulator {
namespace {

constexpr Duration kHolds = 50ms;
constexpr const char* kShed = "job's stream ended in another cell";

/// A job on five machines that has settled. The streams' checkers judge every correction and cursor.
struct Night {
  static constexpr uint32_t kStreams = 15;

  explicit Night(MoveBug bug = MoveBug::kNone)
      : cluster(setting("SEAMGRID_FIRST_SEED", 0),
                {.nodes = 5, .log = {}, .tracing = setting("SEAMGRID_TRACE", 0) != 0}),
        job(cluster, {.streams = kStreams,
                      .clocked_shots = 1'000'000,
                      .unlogged = {.max_shots = 1},
                      .stream = {.batch_rounds = 10, .batch_period = 20ms, .bug = bug}}) {
    cluster.found();
    job.submit();
    cluster.await(10s, "the streams", [&] { return streams_on(4) != 0; });
    cluster.world.run_for(4s);
    takeovers = hand_overs = 0;
  }

  size_t streams_on(NodeId node) {
    return std::ranges::count(job.streams(), std::optional(node), &Stream::generator);
  }
  /// As `seamgrid status` says.
  std::set<NodeId> slow_nodes() {
    std::set<NodeId> slow;
    for (const NodeId node : cluster.nodes()) {
      NodeStatus status;
      job.seat(node)->host().add_to(status);
      if (status.report.is_slow) slow.insert(node);
    }
    return slow;
  }
  /// Of any correction that came in that time. A stream that got none in its second half counts it all.
  Duration worst_lag_in(Duration time) {
    for (Stream& stream : job.streams()) stream.lags.clear();
    cluster.world.run_for(time / 2);
    std::vector<size_t> halfway;
    for (const Stream& stream : job.streams()) halfway.push_back(stream.lags.size());
    cluster.world.run_for(time / 2);
    Duration worst{};
    for (auto count = halfway.begin(); const Stream& stream : job.streams())
      worst = std::max(worst, stream.lags.size() == *count++ ? time : std::ranges::max(stream.lags));
    fmt::print("{} ms at worst; {} takeovers and {} hand-overs so far\n", worst / 1ms, takeovers, hand_overs);
    return worst;
  }

  Cluster cluster;
  Job job;
  uint64_t& takeovers = cluster.world.counters["job's stream taken over"];
  uint64_t& hand_overs = cluster.world.counters["job's stream handed over"];
};

struct GreyJob : testing::Test, Night {
  /// The machine is well again. Its probation comes on top of `within`, but for
  /// tests/bugs/fixed/a_returning_machine_soon_gets_streams.py.
  void expect_a_return_that_nobody_feels(NodeId node, Duration within) {
    takeovers = 0;
    EXPECT_LE(worst_lag_in(within + 1s * setting("SEAMGRID_PROBATION_S", 8)), kHolds);
    EXPECT_GE(streams_on(node), 2);
    EXPECT_EQ(slow_nodes(), std::set<NodeId>{});
    EXPECT_EQ(takeovers, 0);
  }
};

TEST_F(GreyJob, AKillCostsLittleAndTheReturnNothing) {
  cluster.server(2).kill();
  EXPECT_LE(worst_lag_in(2s), 100ms);
  EXPECT_EQ(takeovers, kStreams / 5);
  for (const NodeId node : {0, 1, 3, 4}) EXPECT_LE(streams_on(node), 4);
  cluster.server(2).start();
  expect_a_return_that_nobody_feels(2, 6s);
}

TEST_F(GreyJob, SoDoesAGeneratorsCrash) {
  job.crash_generator(2);
  EXPECT_LE(worst_lag_in(1s), 100ms);
  expect_a_return_that_nobody_feels(2, 5s);
}

TEST_F(GreyJob, SoDoesTheLossOfTwoMachinesPower) {
  for (const NodeId node : {2, 3}) cluster.server(node).lose_power();
  EXPECT_LE(worst_lag_in(2s), 200ms);
  EXPECT_EQ(takeovers, 2 * kStreams / 5);
  for (const NodeId node : {2, 3}) cluster.server(node).start();
  expect_a_return_that_nobody_feels(2, 8s);
}

TEST_F(GreyJob, SoDoesAPause) {
  cluster.hold(2s, cluster.server(2).pause());
  EXPECT_LE(worst_lag_in(1900ms), 200ms);
  expect_a_return_that_nobody_feels(2, 12s);
}

TEST_F(GreyJob, SoDoesASilentCut) {
  cluster.hold(2s, cluster.server(2).cut_off());
  EXPECT_LE(worst_lag_in(1900ms), 200ms);
  expect_a_return_that_nobody_feels(2, 12s);
}

TEST_F(GreyJob, AMachineThatIsSlowedBy40PercentLosesItsStreamsUntilItRecovers) {
  std::shared_ptr<void> fault = stutter(cluster, 2, 40ms, 100ms);
  cluster.await(3s, "its streams to leave", [&] { return streams_on(2) == 0; });
  cluster.world.run_for(200ms);
  hand_overs = 0;
  EXPECT_LE(worst_lag_in(6s), kHolds);
  EXPECT_EQ(hand_overs, 0);
  EXPECT_EQ(slow_nodes(), std::set<NodeId>{2});
  fault.reset();
  expect_a_return_that_nobody_feels(2, 6s);
}

/// As a virtual machine does whose host is busy.
TEST_F(GreyJob, SoDoesOneThatStallsFor40MsThreeTimesASecond) {
  const auto fault = stutter(cluster, 2, 40ms, 330ms);
  cluster.await(2500ms, "its streams to leave", [&] { return streams_on(2) == 0; });
  EXPECT_EQ(takeovers, 0);
}

TEST_F(GreyJob, OneThatIsShunnedStaysSoWhileItStallsAtAll) {
  std::shared_ptr<void> fault = stutter(cluster, 2, 40ms, 100ms);
  cluster.await(3s, "its streams to leave", [&] { return streams_on(2) == 0; });
  fault = stutter(cluster, 2, 40ms, 700ms);
  cluster.world.run_for(14s);
  EXPECT_EQ(streams_on(2), 0);
}

TEST_F(GreyJob, OneThatStallsNowAndThenGetsNoneBack) {
  const auto fault = stutter(cluster, 2, 300ms, 5s);
  cluster.world.run_for(11s);
  EXPECT_LE(worst_lag_in(11s), kHolds);
}

TEST_F(GreyJob, NorDoesOneThatFlaps) {
  const auto fault = flap(cluster, 2, 1500ms, 3s);
  EXPECT_LE(worst_lag_in(1s), 600ms);
  EXPECT_LE(worst_lag_in(12s), kHolds);
}

TEST_F(GreyJob, NorOneWithASlowLink) {
  const auto fault = slow_link(cluster, 2, 30'000);
  worst_lag_in(3s);
  EXPECT_LE(worst_lag_in(10s), kHolds);
}

TEST_F(GreyJob, ASlowDiskIsNamedAndCostsNothing) {
  const auto fault = slow_disk(cluster, 2, 200ms);
  EXPECT_LE(worst_lag_in(4s), kHolds);
  EXPECT_EQ(takeovers + hand_overs, 0);
  EXPECT_EQ(slow_nodes(), std::set<NodeId>{2});
}

TEST_F(GreyJob, SoIsOneWhoseSyncsTake20Ms) {
  const auto fault = slow_disk(cluster, 2, 20ms);
  EXPECT_LE(worst_lag_in(8s), kHolds);
  EXPECT_EQ(slow_nodes(), std::set<NodeId>{2});
}

TEST_F(GreyJob, NothingMovesWhenAllAreSlow) {
  std::vector<std::shared_ptr<void>> faults;
  for (const NodeId node : cluster.nodes()) {
    faults.push_back(stutter(cluster, node, 40ms, 100ms));
    faults.push_back(slow_disk(cluster, node, 100ms));
    cluster.world.run_for(13ms);
  }
  worst_lag_in(8s);
  faults.clear();
  worst_lag_in(4s);
  EXPECT_EQ(takeovers + hand_overs, 0);
}

/// Unlike the stories, it gives machines the time to be shunned and to prove fit. `Job` checks the counts.
void run_grey_story(uint64_t seed, ClusterOptions options, uint32_t streams, Counters& moves) try {
  options.tracing = setting("SEAMGRID_TRACE", 0) != 0;
  Cluster cluster(seed, options);
  const size_t model = cluster.world.below(Shots::kModels);
  Job job(cluster, {.streams = streams,
                    .clocked_shots = streams * 3000 / Shots::of_model(model).length(),
                    .unlogged = {.max_shots = 1},
                    .stream = {.model = model, .batch_rounds = 20, .batch_period = 100ms}});
  cluster.found();
  job.submit();
  cluster.world.run_for(3s);
  std::deque<Client> no_clients;
  Faults faults(cluster, no_clients, {});
  for (int fault = 0; fault < 6; ++fault) {
    faults.strike_slowly();
    cluster.world.run_for(cluster.world.between(0s, 3s));
  }
  cluster.world.run_for(std::max(faults.calm_at() - cluster.world.now(), Duration()));
  cluster.await_health();
  faults.strike_for_good();
  cluster.await(120s, "the job's end", [&] { return job.is_over(); });
  for (const char* kind : {"job counted", "job's stream taken over", "job's stream handed over"})
    moves[kind] += cluster.world.counters[kind];
  if (!moves.contains(kShed)) return;
  for (const Stream& stream : job.streams())
    moves[kShed] += stream.generator.value() / options.replicas !=
                            stream.checker.record().value().replicas.front() / options.replicas
                        ? 1
                        : 0;
} catch (const Violation& violation) {
  ADD_FAILURE() << "seed " << seed << ", " << violation.what();
}

void expect_each_to_occur(const Counters& moves) {
  for (const auto& [kind, count] : moves) {
    fmt::print("{:>10} {}\n", count, kind);
    EXPECT_GT(count, 0) << kind;
  }
}

TEST(GreyStories, EndWithAnUndisturbedRunsCounts) {
  const uint64_t first = setting("SEAMGRID_FIRST_SEED", 0);
  Counters moves;
  for (uint64_t seed = first; seed < first + setting("SEAMGRID_SEEDS", 4); ++seed) {
    constexpr std::array<std::pair<NodeId, uint32_t>, 4> kShapes{{{5, 0}, {3, 0}, {4, 0}, {6, 3}}};
    const auto [nodes, replicas] = kShapes[seed % kShapes.size()];
    run_grey_story(seed, {.nodes = nodes, .replicas = replicas}, 2 * nodes, moves);
  }
  expect_each_to_occur(moves);
}

TEST(GreyStories, SoDoThoseOfBusyCells) {
  const uint64_t first = setting("SEAMGRID_FIRST_SEED", 0);
  Counters moves{{kShed, 0}};
  const auto lacks_a_kind = [&] {
    return std::ranges::any_of(moves, [](const auto& kind) { return kind.second == 0; });
  };
  for (uint64_t seed = first;
       seed < first + setting("SEAMGRID_SEEDS", 1) || (lacks_a_kind() && seed < first + 50); ++seed)
    run_grey_story(seed,
                   {.nodes = 6, .replicas = 3, .units = {.count = 1, .per_defect = 0us, .per_round = 500us}},
                   18, moves);
  expect_each_to_occur(moves);
}

Duration worst_lag_beside_a_half_cut_machine(MoveBug bug) {
  Night night(bug);
  night.cluster.server(4).kill();
  night.cluster.world.run_for(1s);
  const auto fault = half_cut(night.cluster, 0, {2, 3});
  return night.worst_lag_in(3s);
}

TEST(HalfCutMachine, LosesItsStreamsThoughOneOtherHearsIt) {
  EXPECT_LE(worst_lag_beside_a_half_cut_machine(MoveBug::kNone), 600ms);
}

TEST(HalfCutMachine, KeepsThemIfItHidesItsDelays) {
  EXPECT_GT(worst_lag_beside_a_half_cut_machine(MoveBug::kHidesItsDelays), 2s);
}

TEST(HandOver, ThatCountsRoundsTwiceIsFound) {
  Night night(MoveBug::kReadsAgainWhatABatonCounts);
  const auto fault = stutter(night.cluster, 2, 40ms, 100ms);
  EXPECT_THROW(night.worst_lag_in(4s), Violation);
}

}  // namespace
}  // namespace seamgrid::simulator
