#include <gmock/gmock.h>

#include "base/setting.testing.h"
#include "sim/faults.testing.h"
#include "sim/grey.testing.h"
#include "sim/job.testing.h"

namespace seamgrid::simulator {
namespace {

using testing::HasSubstr;

/// One striped stream of 1,000 rounds a second on five machines. `Job` compares its edges, each of its
/// cursors and its result with those of the same stream unstriped.
struct Striped {
  explicit Striped(const JobOptions& options, const Limits& limits = {})
      : cluster(setting("SEAMGRID_FIRST_SEED", 0),
                {.nodes = 5, .limits = limits, .log = {}, .tracing = setting("SEAMGRID_TRACE", 0) != 0}),
        job(cluster, options) {
    cluster.found();
    job.submit();
  }

  static JobOptions endless(double seconds, uint32_t substreams = 5) {
    return {.streams = 1,
            .clocked_shots = 1,
            .stream = {.batch_rounds = 100, .batch_period = 100ms},
            .unlogged_points = 0,
            .seconds = seconds,
            .is_endless = true,
            .substreams = substreams};
  }
  static JobOptions in_shots(uint64_t shots, uint32_t substreams = 5) {
    JobOptions options = endless(1, substreams);
    options.seconds.reset();
    options.is_endless = false;
    options.clocked_shots = shots;
    options.stripe_rounds = 80;
    return options;
  }

  void await_rounds(Round rounds) {
    cluster.await(30s, "the joiner's cursor", [&] { return job.streams()[0].striped->joined() >= rounds; });
  }
  Time await_start() {
    cluster.await(30s, "the clock", [&] { return job.has_started; });
    return job.streams()[0].opened_at;
  }
  NodeId joiner() { return job.streams()[0].generator.value(); }
  /// Returns the stream's row in the report.
  nlohmann::ordered_json finish() {
    cluster.await(60s, "the job's end", [&] { return job.is_over(); });
    return job.report().at("by_stream").at(0);
  }

  Cluster cluster;
  Job job;
};

TEST(StripedJob, IsOneStreamInItsReportThoughNoMachineHadAllOfIt) {
  Striped striped(Striped::endless(3));
  const auto row = striped.finish();
  const auto& report = striped.job.report();
  EXPECT_EQ(report.at("by_stream").size(), 1);
  EXPECT_EQ(row.at("substreams"), 5);
  EXPECT_EQ(std::set(row.at("substream_generators").begin(), row.at("substream_generators").end()).size(), 5);
  for (const char* key : {"due", "acknowledged", "delivered"}) EXPECT_EQ(report.at(key), 3000) << key;
  EXPECT_EQ(report.at("refused"), 0);
  EXPECT_EQ(report.at("points").at(0).at("shots"), 1);
  EXPECT_LE(row.at("lag_ms").at("max"), 50);
  for (size_t i = 1; i <= 5; ++i) EXPECT_LT(striped.job.streams()[i].checker.acknowledged().round, 2000);
}

/// Stripes have 96 rounds, and the fourth's lead-in starts at round 275 and its own rounds at 290.
TEST(StripedJob, EndsAnywhereInAStripe) {
  for (const Round end : {5, 97, 274, 276, 288, 289, 290, 291, 292, 302, 303, 340}) {
    Striped striped(Striped::endless(1e-3 * double(end), 2));
    EXPECT_EQ(striped.finish().at("delivered"), end);
  }
}

TEST(StripedJob, SealsALastShotThatItsTimeCutsShort) {
  JobOptions options = Striped::in_shots(1000, 3);
  options.seconds = 1.0135;
  Striped striped(options);
  EXPECT_EQ(striped.finish().at("delivered"), 1013);
}

TEST(StripedJob, DelaysEveryLaterRoundWhileOneSegmentIsMissing) {
  Striped striped(Striped::endless(4));
  const Time until = striped.await_start() + 2500ms;
  striped.job.loses_mail = [&](const StripeMail& mail) {
    const auto* const news = std::get_if<SubstreamNews>(&mail.message);
    const auto is_unlucky = [](const SegmentFindings& each) { return each.extent.first.round == 960; };
    return news != nullptr && std::ranges::any_of(news->segments, is_unlucky) &&
           striped.cluster.world.now() < until;
  };
  const auto row = striped.finish();
  uint64_t late = 0;
  for (const auto& spell : row.at("late")) late += spell.at(2).get<uint64_t>();
  EXPECT_GE(late, 1000);
  EXPECT_GE(row.at("lag_ms").at("max"), 1000);
}

TEST(StripedJob, SendsTheStripesOfASilentSubstreamAgain) {
  Striped striped(Striped::endless(6));
  const Time start = striped.await_start();
  striped.job.loses_mail = [&](const StripeMail& mail) {
    const auto* const news = std::get_if<SubstreamNews>(&mail.message);
    return news != nullptr && news->substream == (striped.cluster.world.now() - start) / 1s;
  };
  const auto row = striped.finish();
  EXPECT_LE(row.at("lag_ms").at("max"), 150);
  EXPECT_GT(row.at("stripes_sent_again"), 0);
}

TEST(StripedJob, GoesOnWithinASecondOfTheLossOfItsJoinersMachine) {
  for (const bool loses_power : {false, true}) {
    Striped striped(Striped::endless(8));
    striped.await_rounds(2500);
    Server& server = striped.cluster.server(striped.joiner());
    loses_power ? server.lose_power() : server.kill();
    const auto row = striped.finish();
    fmt::print("{} ms at worst\n", row.at("lag_ms").at("max").get<double>());
    EXPECT_LE(row.at("lag_ms").at("max"), 1000);
    EXPECT_EQ(row.at("generators").size(), 2);
  }
}

TEST(StripedJob, IsHandedOverFromASlowMachineAndBackUnfelt) {
  Striped striped(Striped::endless(24));
  striped.await_rounds(3500);
  const NodeId slow = striped.joiner();
  std::shared_ptr<void> fault = stutter(striped.cluster, slow, 40ms, 100ms);
  striped.cluster.await(3s, "its streams to leave", [&] {
    return std::ranges::count(striped.job.streams(), std::optional(slow), &Stream::generator) == 0;
  });
  const double left_s = to_seconds(striped.cluster.world.now() - striped.job.streams()[0].opened_at);
  fault.reset();
  const auto row = striped.finish();
  for (const auto& spell : row.at("late")) EXPECT_LE(spell.at(1), left_s + 0.3);
  EXPECT_GE(striped.cluster.world.counters["job's stream handed over"], 3);
}

TEST(StripedJob, KeepsUpThoughItsJoinerAndAGeneratorNeverReachEachOther) {
  Striped striped(Striped::endless(16));
  striped.await_rounds(1500);
  const NodeId joiner = striped.joiner();
  const auto fault = half_cut(striped.cluster, joiner, {(joiner + 1) % 5});
  const double cut_s = to_seconds(striped.cluster.world.now() - striped.job.streams()[0].opened_at);
  const auto row = striped.finish();
  for (const auto& spell : row.at("late")) EXPECT_LE(spell.at(1), cut_s + 0.5);
}

TEST(StripedJob, KeepsOneClockThoughItsMachinesDisagree) {
  Striped striped(Striped::endless(4));
  for (const NodeId node : striped.cluster.nodes()) striped.job.late_clocks[node] = 300ms * node;
  const auto lag = striped.finish().at("lag_ms");
  EXPECT_GT(lag.at("p50"), 0.1);
  EXPECT_LE(lag.at("max"), 50);
}

TEST(StripedJob, HidesNoLagBehindAJoinerWhoseClockIsLate) {
  Striped striped(Striped::endless(4));
  // So no generator learns the joiner's clock before it starts.
  striped.job.loses_mail = [&](const StripeMail&) {
    return !striped.job.has_started || striped.cluster.world.now() < striped.job.streams()[0].opened_at;
  };
  striped.cluster.await(10s, "a joiner", [&] { return striped.job.streams()[0].generator.has_value(); });
  striped.job.late_clocks[striped.joiner()] = 2s;
  EXPECT_GE(striped.finish().at("lag_ms").at("p50"), 1000);
}

TEST(StripedJob, OrdersAgainWhatANewJoinerLacks) {
  Striped striped(Striped::in_shots(200));
  striped.await_rounds(1500);
  for (int turn = 0; turn < 5; turn++) {
    const NodeId joiner = striped.joiner();
    striped.cluster.world.run_for(330ms);
    striped.job.crash_generator(joiner);
  }
  EXPECT_GT(striped.finish().at("generators").size(), 1);
}

TEST(StripedJob, GetsThroughAFullQuotaWhileOneSubstreamIsLate) {
  Limits limits;
  limits.stream = {.undecoded_bytes = 2 << 10, .unread_bytes = 4 << 10};
  Striped striped(Striped::endless(6, 3), limits);
  const Time until = striped.cluster.world.now() + 8s;
  striped.job.loses_mail = [&](const StripeMail& mail) {
    const auto* const news = std::get_if<SubstreamNews>(&mail.message);
    return news != nullptr && news->substream == 0 && striped.cluster.world.now() < until;
  };
  const auto row = striped.finish();
  EXPECT_EQ(row.at("delivered"), 6000);
  EXPECT_GT(row.at("refused"), 0);
}

TEST(StripedJob, CountsRoundsThatWaitedPastTheBoundAsRefused) {
  JobOptions options = Striped::endless(6, 2);
  options.joiners_bounds = {.undecoded_bytes = 2 << 10};  // Two of those are about 2,000 rounds.
  Striped striped(options);
  const Time until = striped.await_start() + 5s;
  striped.job.loses_mail = [&](const StripeMail&) { return striped.cluster.world.now() < until; };
  const auto row = striped.finish();
  EXPECT_EQ(row.at("delivered"), 6000);
  EXPECT_NEAR(row.at("refused").get<double>(), 3000, 500);
}

TEST(StripedJob, FindsEachPlantedBug) {
  for (const auto& [bug, symptom] : {std::pair{StripeBug::kLosesACorrection, "was next"},
                                     {StripeBug::kRepeatsACorrection, "was next"},
                                     {StripeBug::kFalseObservable, "a tally that isn't"},
                                     {StripeBug::kFalseJunction, "12 wrong rounds"},
                                     {StripeBug::kFalseEdges, "isn't the unstriped"}}) {
    JobOptions options = Striped::in_shots(100);
    options.stripe_bug = bug;
    Striped striped(options);
    EXPECT_THAT([&] { striped.finish(); }, testing::ThrowsMessage<Violation>(HasSubstr(symptom))) << int(bug);
  }
}

ClusterOptions draw_cluster(uint64_t seed, World& dice) {
  constexpr std::array<std::pair<NodeId, uint32_t>, 5> kShapes{{{5, 0}, {3, 0}, {4, 0}, {6, 3}, {10, 5}}};
  ClusterOptions options;
  std::tie(options.nodes, options.replicas) = kShapes[seed % kShapes.size()];
  if (dice.chance(0.3)) options.network.most_delay = 5ms;
  if (dice.chance(0.3)) options.limits.stream = {.undecoded_bytes = 2 << 10, .unread_bytes = 8 << 10};
  if (dice.chance(0.3)) options.limits.seal_after_s = 2;
  if (dice.chance(0.5)) options.limits.replace_after_s = 2;
  return options;
}

JobOptions draw_job(World& dice) {
  JobOptions job{.streams = uint32_t(1 + dice.below(2)),
                 .stream = {.model = dice.below(Shots::kModels), .batch_rounds = 20, .batch_period = 100ms},
                 .unlogged_points = 0,
                 .is_endless = dice.chance(0.6),
                 .substreams = uint32_t(2 + dice.below(4)),
                 .stripe_rounds = 1 + dice.below(100),
                 .mail_mishaps = dice.chance(0.5) ? 0.1 : 0};
  job.clocked_shots = job.streams * (600 + dice.below(1800)) / Shots::of_model(job.stream.model).length();
  if (job.is_endless || dice.chance(0.3)) job.seconds = 1e-3 * double(3000 + dice.below(9000));
  return job;
}

/// Passing faults strike any machines, and crash joiners and other generators. Then a minority is lost for
/// good.
void run_story(uint64_t seed, bool tracing, Counters& counters) try {
  World dice(~seed);
  ClusterOptions options = draw_cluster(seed, dice);
  options.tracing = tracing;
  Cluster cluster(seed, options);
  World& world = cluster.world;
  Job job(cluster, draw_job(world));
  std::deque<Client> clients;
  Faults faults(cluster, clients, {});
  cluster.found();
  job.submit();
  clients.emplace_back(cluster, kFirstClient);  // Some faults strike one.
  faults.allow_data_loss();
  world.run_for(world.between(0s, 2s));
  for (uint64_t left = 2 + world.below(12); left != 0; left--) {
    const uint64_t kind = world.below(10);
    const Stream& stream = job.streams()[kind == 0 ? 0 : world.below(job.streams().size())];
    if (kind <= 2 && stream.generator) job.crash_generator(*stream.generator);
    if (kind > 2) kind == 3 ? faults.strike_slowly() : faults.strike();
    world.run_for(world.between(0s, 1s));
  }
  world.run_for(std::max(faults.calm_at() - world.now(), Duration()));
  faults.forbid_data_loss();
  cluster.await_health();
  faults.strike_for_good();
  cluster.await(120s, "the job's end", [&] { return job.is_over(); });
  for (const auto& [what, count] : world.counters) counters[what] += count;
} catch (const Violation& violation) {
  ADD_FAILURE() << "seed " << seed << ", " << violation.what();
}

TEST(StripedJobStories, KeepEveryPromise) {
  const uint64_t first = setting("SEAMGRID_FIRST_SEED", 0);
  const uint64_t seeds = setting("SEAMGRID_SEEDS", 24);
  Counters counters;
  for (uint64_t seed = first; seed < first + seeds; seed++) run_story(seed, seeds == 1, counters);
  for (const char* usual : {"job counted", "job's stream taken over", "job's stream handed over",
                            "joiner resumed from its cursor", "stripe mail lost", "stripe mail repeated"}) {
    fmt::print("{:>10} {}\n", counters[usual], usual);
    EXPECT_TRUE(seeds == 1 || counters[usual] > 0) << usual;
  }
}

}  // namespace
}  // namespace seamgrid::simulator
