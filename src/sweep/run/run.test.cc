#include "sweep/run/run.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/error.h"
#include "control/http.h"
#include "decode/reference.h"
#include "decode/syndrome_check.h"
#include "rounds/codec.h"
#include "sweep/run/fake_cluster.testing.h"
#include "sweep/run/stream_count.h"

namespace seamgrid {
namespace {

using Batches = std::vector<CorrectionBatch>;

StreamOutcome run_one(FakeCluster& cluster, const StreamPlan& plan, const RunOptions& options = {}) {
  return run_streams({{{"user", "s"}, plan}}, cluster.service(), options).streams.at(0);
}

StreamPlan plan_of_shots(Round length, uint64_t shots) {
  StreamPlan plan = small_plan(length, std::nullopt);
  plan.entry.stop_rules.max_shots = shots;
  return plan;
}

/// The shots with logical errors, found without a run.
std::vector<uint64_t> failed_shots(const StreamPlan& plan) {
  const Model& model = plan.device->model;
  const auto length = static_cast<uint32_t>(plan.shot_length);
  std::vector<uint64_t> failed;
  for (uint64_t shot = 0; shot < *plan.entry.stop_rules.max_shots; ++shot) {
    Sample sample;
    NoiseSampler().generate(*plan.device, plan.key, {{shot * length, shot, 0}, length, length}, sample);
    std::array<uint64_t, 1> mistake{};
    for (const uint64_t flipped : sample.observables) mistake[0] ^= flipped;
    flip_observables(model, length, 0, *reference_shot(model, kDefaultRule, length, sample.defects), mistake);
    if (mistake[0] != 0) failed.push_back(shot);
  }
  return failed;
}

/// Runs four shots of several segments, with `change` applied to the correction of the third segment.
StreamOutcome run_tampered(const std::function<Batches(CorrectionBatch)>& change) {
  FakeCluster cluster;
  cluster.tamper = [&](CorrectionBatch batch, size_t number) {
    return number == 2 ? change(std::move(batch)) : Batches{batch};
  };
  return run_one(cluster, plan_of_shots(120, 4), {.stall_timeout = std::chrono::seconds(5)});
}

Blob changed(const CorrectionBatch& batch, const std::function<void(std::vector<EdgeIndex>&)>& change_round) {
  RoundLists edges;
  decode_rounds(batch.edges.view(), 0, batch.extent.rounds, edges);
  RoundLists result;
  for (size_t round = 0; round < edges.rounds(); ++round) {
    std::vector<EdgeIndex> list(edges[round].begin(), edges[round].end());
    if (round == 3) change_round(list);
    result.add_round(list);
  }
  Bytes code;
  encode_rounds(result, code);
  return Blob(code);
}

void toggle(std::vector<EdgeIndex>& edges, EdgeIndex edge) {
  if (std::erase(edges, edge) == 0) edges.insert(std::ranges::lower_bound(edges, edge), edge);
}

TEST(Run, TalliesWhatDecodingTheSameNoiseDirectlyGives) {
  constexpr uint32_t kLength = 50;
  constexpr uint64_t kShots = 200;
  const StreamPlan plan = plan_of_shots(kLength, kShots);
  const std::vector<uint64_t> failed = failed_shots(plan);
  ASSERT_GT(failed.size(), 5);

  FakeCluster cluster;
  const StreamOutcome stream = run_one(cluster, plan, {.kept_failed_shots = 3});
  EXPECT_EQ(stream.deliveries.tally.shots, kShots);
  EXPECT_EQ(stream.deliveries.tally.errors, failed.size());
  EXPECT_EQ(stream.deliveries.wrong, 0);
  EXPECT_EQ(stream.deliveries.delivered, kShots * kLength);
  EXPECT_EQ(stream.deliveries.defects, cluster.saved_rounds("s").items.size());
  EXPECT_EQ(stream.delays.lag.count(), kShots * kLength);
  EXPECT_EQ(stream.delays.age.count(), kShots * kLength);
  EXPECT_GT(stream.deliveries.compared_with_reference, 0);
  ASSERT_EQ(stream.failed_shots.size(), 3);
  EXPECT_EQ(stream.failed_shots[2].shot, failed[2]);
  EXPECT_EQ(cluster.stream_count(), 0);
}

TEST(Run, ALateStreamOutlastsAnOutage) {
  FakeCluster cluster;
  StreamService service = cluster.service();
  std::atomic<int> attempts = 0;
  service.open_producer = [&, open = service.open_producer](const auto&... arguments) {
    if (++attempts < 3) throw Unavailable("no answer");
    return open(arguments...);
  };
  StreamPlan plan = plan_of_shots(10, 4);
  plan.entry.start_s = 5.01;  // Too late to be opened before the clock starts.
  const StreamOutcome stream = run_streams({{{"user", "s"}, plan}}, service, {}).streams.at(0);
  EXPECT_EQ(stream.failure, "");
  EXPECT_EQ(stream.deliveries.tally.shots, 4);
  EXPECT_EQ(attempts, 3);
}

TEST(Run, AnOutageFailsNoStreamThatAwaitsItsDeletion) {
  FakeCluster cluster;
  StreamService service = cluster.service();
  int attempts = 0;
  service.delete_stream = [&, remove = service.delete_stream](const StreamName& name) {
    if (++attempts < 3) throw Unavailable("no answer");
    remove(name);
  };
  const StreamOutcome stream =
      run_streams({{{"user", "s"}, plan_of_shots(10, 4)}}, service, {}).streams.at(0);
  EXPECT_EQ(stream.failure, "");
  EXPECT_EQ(cluster.stream_count(), 0);
}

TEST(Run, IrregularModelsPassEveryCheck) {
  std::vector<NamedPlan> plans;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    StreamPlan plan = plan_of_shots(0, 20);
    plan.device = std::make_shared<SimulatedDevice>(compile_noisy_model(random_graph_dem(seed), "test"));
    plan.shot_length = plan.device->model.source_length();
    plans.push_back({{"", std::to_string(seed)}, plan});
  }
  FakeCluster cluster;
  const RunOutcome outcome = run_streams(plans, cluster.service(), {});
  for (size_t i = 0; i < plans.size(); ++i) {
    EXPECT_EQ(outcome.streams[i].failure, "") << i;
    EXPECT_EQ(outcome.streams[i].deliveries.wrong, 0) << i;
    EXPECT_EQ(outcome.streams[i].deliveries.tally.errors, failed_shots(plans[i].plan).size()) << i;
  }
}

TEST(Run, SealsAnUnfinishedShotAndLeavesItOutOfTheTally) {
  FakeCluster cluster;
  const StreamOutcome stream = run_one(cluster, small_plan(1000000, 1000), {.seconds = 0.25});
  EXPECT_EQ(stream.offers.due, 250);
  EXPECT_EQ(stream.deliveries.delivered, stream.offers.acknowledged);
  EXPECT_EQ(stream.deliveries.wrong, 0);
  EXPECT_EQ(stream.deliveries.tally.shots, 0);
  EXPECT_EQ(stream.failure, "");
}

TEST(Run, ClosesAnEndlessShotWhenAskedToStop) {
  FakeCluster cluster;
  std::atomic<int> requests{0};
  cluster.tamper = [&](CorrectionBatch batch, size_t) { return requests = 1, Batches{std::move(batch)}; };
  const RunOutcome outcome = run_streams({{{"", "s"}, small_plan(kEndless, 2000)}}, cluster.service(),
                                         {.seconds = 1000, .stop_requests = [&] { return requests.load(); }});
  EXPECT_TRUE(outcome.interrupted);
  EXPECT_EQ(outcome.streams[0].deliveries.tally.shots, 1);
  EXPECT_EQ(outcome.streams[0].deliveries.wrong, 0);
  EXPECT_EQ(outcome.streams[0].missing(), 0);
}

TEST(Run, OffersRefusedRoundsAgainAndCountsThemOnce) {
  StreamPlan plan = small_plan(20, 400);
  plan.entry.stop_rules.max_shots = 40;
  plan.entry.consumer_stall = {.at_s = 0, .for_s = 2};
  FakeCluster cluster;
  cluster.unread_bound = 400;
  const StreamOutcome stream = run_one(cluster, plan);
  EXPECT_GT(stream.offers.refused, 0);
  EXPECT_LE(stream.offers.refused, 400);
  EXPECT_EQ(stream.deliveries.tally.shots, 40);
  EXPECT_EQ(stream.deliveries.wrong, 0);
  EXPECT_GE(stream.delays.lag.max(), std::chrono::milliseconds(1950));
}

TEST(Run, AStalledConsumerResumesAtTheEndAndRefusedRoundsAreAbandoned) {
  StreamPlan plan = small_plan(kEndless, 4000);
  plan.entry.consumer_stall = {.at_s = 0, .for_s = 1e6};
  FakeCluster cluster;
  cluster.unread_bound = 100;
  const StreamOutcome stream = run_one(cluster, plan, {.seconds = 1});
  EXPECT_EQ(stream.offers.due, 4000);
  EXPECT_LT(stream.offers.acknowledged, stream.offers.due);
  EXPECT_EQ(stream.deliveries.delivered, stream.offers.acknowledged);
  EXPECT_EQ(stream.deliveries.wrong, 0);
  EXPECT_EQ(cluster.stream_count(), 0);
}

TEST(Run, AStalledConsumerDoesNotDefeatMaxErrors) {
  StreamPlan plan = plan_of_shots(70, 3000);
  plan.entry.stop_rules.max_errors = 100;
  plan.entry.consumer_stall = {.at_s = 0, .for_s = 1e6};
  FakeCluster cluster;
  const Tally tally = run_one(cluster, plan).deliveries.tally;
  ASSERT_GE(tally.errors, 100);
  const uint64_t needed = failed_shots(plan).at(99) + 1;
  EXPECT_LE(tally.shots, needed + needed / 4 + 1) << "as far ahead of its corrections as without a stall";
}

TEST(Run, AConsumerStallsThoughMaxErrorsIsSet) {
  StreamPlan plan = small_plan(20, 400);
  plan.entry.stop_rules = {.max_shots = 40, .max_errors = 1'000'000};
  plan.entry.consumer_stall = {.at_s = 0, .for_s = 1e6};
  FakeCluster cluster;
  Round read = 0;
  const auto on_progress = [&](const RunProgress& progress) {
    if (!progress.draining) read = std::max(read, progress.streams.at(0).deliveries.delivered);
  };
  EXPECT_EQ(run_one(cluster, plan, {.on_progress = on_progress}).deliveries.tally.shots, 40);
  EXPECT_LE(read, 20) << "one shot shows that the limit is far";
}

TEST(Run, ASpikeThatEndsAfterTheStopIsListed) {
  StreamPlan plan = small_plan(kEndless, 1000);
  plan.entry.consumer_stall = {.at_s = 0, .for_s = 1e6};
  FakeCluster cluster;
  const RunOutcome outcome = run_streams({{{"user", "s"}, plan}}, cluster.service(), {.seconds = 0.5});
  ASSERT_GE(outcome.spikes.count(), 1);
  EXPECT_EQ(std::ranges::max(outcome.spikes.kept(), {}, &LagSpikes::Spike::longest).longest,
            outcome.streams.at(0).delays.lag.max());
}

TEST(Run, GoesOnWithANewShotAfterTheNodesSealOne) {
  for (const Round seal_at : {1, 21, 100, 139, 250}) {
    FakeCluster cluster;
    cluster.seal_at = seal_at;
    const StreamOutcome stream = run_one(cluster, plan_of_shots(100, 6));
    EXPECT_EQ(stream.failure, "") << seal_at;
    EXPECT_EQ(stream.deliveries.wrong, 0) << seal_at;
    EXPECT_EQ(stream.deliveries.tally.shots, 6) << seal_at;
    EXPECT_EQ(stream.deliveries.delivered, 600 + seal_at % 100);
  }
}

TEST(Run, SealsNoMoreShotsThanACursorCanPlaceUntilTheResultsAreStored) {
  StreamPlan plan = plan_of_shots(10, 70);
  plan.resumable = true;
  FakeCluster cluster;
  cluster.seal_at = cluster.seal_every = 15;  // Every other shot.
  std::atomic<uint64_t> shots_when_stuck = 0;
  uint64_t shots_before = 0;
  const auto store = [&](const std::vector<StreamState>& streams) {
    const uint64_t shots = streams[0].deliveries.tally.shots;
    if (shots_when_stuck != 0) return;
    if (std::exchange(shots_before, shots) != shots || shots < StreamCount::kSpansInCursor)
      throw Error("the disk is full");
    shots_when_stuck = shots;
  };
  const StreamOutcome stream = run_one(cluster, plan, {.kept_failed_shots = 100, .store = store});
  EXPECT_EQ(shots_when_stuck, StreamCount::kSpansInCursor);
  EXPECT_EQ(stream.failure, "");
  EXPECT_EQ(stream.deliveries.tally.shots, 70);
}

TEST(Run, AnEndlessStreamKeepsItsClockThroughASeal) {
  StreamPlan plan = small_plan(kEndless, 2000);
  plan.entry.stop_s = 0.5;
  FakeCluster cluster;
  cluster.seal_at = 333;
  const StreamOutcome stream = run_one(cluster, plan);
  EXPECT_EQ(stream.offers.due, 1000);
  EXPECT_EQ(stream.deliveries.delivered, 1000);
  EXPECT_EQ(stream.deliveries.wrong, 0);
  EXPECT_EQ(stream.deliveries.tally.shots, 1);
}

TEST(Run, AStreamThatCannotOpenEndsTheRunBeforeItStarts) {
  FakeCluster cluster;
  StreamService service = cluster.service();
  service.open_consumer = [](auto&&...) -> std::unique_ptr<Consumer> { throw Error("no room"); };
  EXPECT_THROW(run_streams({{{"", "s"}, plan_of_shots(20, 1)}}, service, {}), Error);
}

TEST(Run, AStreamWhoseTallyCannotBeStoredStaysOnTheClusterWithIt) {
  FakeCluster cluster;
  const StreamOutcome stream = run_one(cluster, plan_of_shots(20, 300),
                                       {.store = [](const auto&) { throw Error("the disk is full"); }});
  EXPECT_TRUE(stream.on_cluster);
  ASSERT_EQ(cluster.stream_count(), 1);
  EXPECT_EQ(StreamCount::in(cluster.service().open_consumer({"user", "s"}, {})->saved()).shots, 300);
}

TEST(Run, AStreamThatEndsEarlyIsStoredBeforeItIsDeleted) {
  FakeCluster cluster;
  StreamService service = cluster.service();
  std::atomic<uint64_t> stored = 0;
  std::atomic<int> requests = 0;
  service.delete_stream = [&](const StreamName&) {
    EXPECT_EQ(stored, 30);
    requests = 1;
  };
  run_streams({{{"", "early"}, plan_of_shots(20, 30)}, {{"", "late"}, small_plan(20, 100)}}, service,
              {.stop_requests = [&] { return requests.load(); },
               .store = [&](const auto& streams) { stored = streams[0].deliveries.tally.shots; }});
}

TEST(PlantedFault, NoneIsSeenWhereNoneIsPlanted) {
  const StreamOutcome stream = run_tampered([](CorrectionBatch batch) { return Batches{std::move(batch)}; });
  EXPECT_EQ(stream.deliveries.wrong + stream.missing() + stream.deliveries.tally.discards, 0);
}

TEST(PlantedFault, AWrongEdgeDiscardsItsShot) {
  for (const EdgeIndex edge : {0U, 7U, 1000000U}) {
    const StreamOutcome stream = run_tampered([&](CorrectionBatch batch) {
      batch.edges = changed(batch, [&](auto& edges) { toggle(edges, edge); });
      return Batches{batch};
    });
    EXPECT_GT(stream.deliveries.wrong, 0) << edge;
    EXPECT_EQ(stream.deliveries.tally.shots, 4);
    EXPECT_EQ(stream.deliveries.tally.discards, 1);
  }
}

TEST(PlantedFault, MalformedBatches) {
  const std::vector<std::function<void(CorrectionBatch&)>> faults{
      [](auto& batch) { batch.edges = batch.edges.slice(0, batch.edges.size() / 2); },
      [](auto& batch) { batch.failed = true; },
      [](auto& batch) { batch.carried_in.push_back(1000000); },
      [](auto& batch) { ++batch.extent.first.shot; },
      [](auto& batch) { ++batch.extent.shot_length; },
      [](auto& batch) { --batch.extent.rounds; },
      [](auto& batch) { batch.extent.sealed = true; },
      [](auto& batch) { --batch.depends_until; },
      [](auto& batch) { batch.extent.first.round = UINT64_MAX - 1; }};
  for (size_t i = 0; i < faults.size(); ++i) {
    EXPECT_GT(run_tampered([&](CorrectionBatch batch) {
                return faults[i](batch), Batches{batch};
              }).deliveries.wrong,
              0)
        << i;
  }
}

TEST(PlantedFault, AMissingCorrection) {
  const StreamOutcome stream = run_tampered([](const CorrectionBatch&) { return Batches{}; });
  EXPECT_GT(stream.deliveries.wrong, 0);
  EXPECT_GT(stream.missing(), 0);
}

TEST(PlantedFault, AMissingEnd) {
  FakeCluster cluster;
  cluster.tamper = [](const CorrectionBatch&, size_t) { return Batches{}; };
  const StreamOutcome stream =
      run_one(cluster, plan_of_shots(20, 2), {.stall_timeout = std::chrono::seconds(1)});
  EXPECT_EQ(stream.missing(), 40);
  EXPECT_NE(stream.failure, "");
  EXPECT_TRUE(stream.on_cluster);
}

TEST(PlantedFault, ARepeatedCorrectionIsNotCountedTwice) {
  const StreamOutcome stream = run_tampered([](const CorrectionBatch& batch) {
    return Batches{batch, batch};
  });
  EXPECT_GT(stream.deliveries.wrong, 0);
  EXPECT_EQ(stream.deliveries.delivered, 480);
  EXPECT_EQ(stream.deliveries.tally.shots, 4);
}

TEST(PlantedFault, SwappedCorrections) {
  FakeCluster cluster;
  CorrectionBatch held;
  cluster.tamper = [&](const CorrectionBatch& batch, size_t number) {
    if (number == 1) return held = batch, Batches{};
    return number == 2 ? Batches{batch, held} : Batches{batch};
  };
  EXPECT_GT(run_one(cluster, plan_of_shots(12, 5)).deliveries.wrong, 0);
}

TEST(PlantedFault, OnlyTheReferenceSeesAnExtraCycle) {
  const StreamPlan plan = plan_of_shots(12, 1);
  // A path within one round from boundary to boundary flips no detector.
  const RoundKind& kind = plan.device->model.kind(3, 12);
  const auto exit_of = [&](DetectorIndex detector) -> std::optional<EdgeIndex> {
    const VertexIndex vertex = kind.vertex_of[detector];
    const EdgeIndex first = kind.vertex_edges[vertex];
    if (first == kind.vertex_edges[vertex + 1] || kind.edges[first].far != Far::kBoundary)
      return std::nullopt;
    return first;
  };
  const auto link = std::ranges::find_if(kind.edges, [&](const Edge& edge) {
    return edge.far == Far::kSameRound && exit_of(edge.from) && exit_of(edge.to);
  });
  ASSERT_NE(link, kind.edges.end());

  FakeCluster cluster;
  cluster.tamper = [&](CorrectionBatch batch, size_t) {
    batch.edges = changed(batch, [&](auto& edges) {
      toggle(edges, link - kind.edges.begin());
      toggle(edges, *exit_of(link->from));
      toggle(edges, *exit_of(link->to));
    });
    return Batches{batch};
  };
  const StreamOutcome stream = run_one(cluster, plan);
  EXPECT_EQ(stream.deliveries.tally.discards, 0);
  EXPECT_EQ(stream.deliveries.wrong, 12);
}

}  // namespace
}  // namespace seamgrid
