#include "sweep/plan.h"

#include <gmock/gmock.h>

#include "sweep/results/progress_text.h"
#include "sweep/run/fake_cluster.testing.h"

namespace seamgrid {
namespace {

using testing::ElementsAre;

/// Of shots of ten rounds. Each point has `earlier` shots already.
std::vector<NamedPlan> plan(const std::vector<StreamEntry>& wanted, const RunIdentity& run = {},
                            uint64_t earlier = 0, std::optional<double> seconds = {}) {
  static const auto device = small_plan(10, std::nullopt).device;
  std::vector<PreparedEntry> entries;
  Tallies tallies;
  for (const StreamEntry& entry : wanted) {
    const SweepPoint& point =
        entries.emplace_back(PreparedEntry{entry, device, 10, point_of(entry, *device, "m")}).point;
    (tallies.points[point.strong_id] = point).tally.shots = earlier;
  }
  return plan_streams(entries, {run}, seconds, tallies);
}

std::vector<uint64_t> shares(const std::vector<NamedPlan>& plans) {
  std::vector<uint64_t> shots(plans.size());
  std::ranges::transform(plans, shots.begin(),
                         [](const auto& named) { return named.plan.entry.stop_rules.max_shots.value(); });
  return shots;
}

TEST(Plan, NoTwoStreamsOrRunsShareNoise) {
  std::set<std::array<uint64_t, 4>> keys;
  for (const RunIdentity& run :
       {RunIdentity{1, 1, "a"}, {1, 2, "b"}, {2, 1, "c"}, {1, 1, "the first again"}}) {
    for (const NamedPlan& named : plan({{.count = 2}, {.rate = 5}, {.user = "b"}}, run))
      keys.insert(named.plan.key.words());
  }
  EXPECT_EQ(keys.size(), 12);
}

TEST(Plan, DividesWhatMaxShotsHasLeft) {
  const StopRules rules{.max_shots = 1000};
  EXPECT_THAT(shares(plan({{.count = 3, .stop_rules = rules}})), ElementsAre(334, 333, 333));
  EXPECT_THAT(shares(plan({{.count = 3, .stop_rules = rules}}, {}, 998)), ElementsAre(1, 1, 0));
  EXPECT_THAT(shares(plan({{.count = 2, .stop_rules = rules}}, {}, 2000)), ElementsAre(0, 0));
  EXPECT_THAT(shares(plan({{.rate = 100, .stop_rules = rules}, {.rate = 300, .stop_rules = rules}})),
              ElementsAre(250, 750));
  EXPECT_THAT(
      shares(plan({{.rate = 100, .stop_s = 2, .stop_rules = rules}, {.rate = 100, .stop_rules = rules}})),
      ElementsAre(20, 980));
  EXPECT_THAT(shares(plan({{.start_s = 9, .stop_rules = rules}, {.stop_rules = rules}}, {}, 0, 5)),
              ElementsAre(0, 1000));
}

TEST(Plan, APointGoesOnWhileAnyOfItsEntriesWantsMore) {
  const auto most_shots = [](const StopRules& a, const StopRules& b, uint64_t errors) {
    const auto plans = plan({{.stop_rules = a}, {.stop_rules = b}});
    plans[0].plan.point->errors = errors;
    return plans[0].plan.most_shots() + plans[1].plan.most_shots();
  };
  const StopRules grid{.max_shots = 2'000'000, .max_errors = 100};
  EXPECT_EQ(most_shots(grid, {.max_shots = 5000}, 99), 2'000'000);
  EXPECT_EQ(most_shots(grid, {.max_shots = 5000}, 100), 5000);
  EXPECT_EQ(most_shots(grid, {.max_shots = 2'000'000}, 100), 2'000'000);
  EXPECT_EQ(most_shots({.max_errors = 100}, {.max_shots = 5000}, 100), 5000);
  EXPECT_EQ(most_shots(grid, {.max_shots = 7, .max_errors = 200}, 200), 0);
}

TEST(Plan, TheStrongIdCoversTheNoiseTheRuleTheWindowAndTheMetadata) {
  const SimulatedDevice device = *small_plan(10, 1).device;
  SimulatedDevice noisier = device;
  noisier.noise_id += "0";
  SimulatedDevice windowed = device;
  windowed.model = device.model.with_windowing({70, 30});
  const std::set<std::string> ids{
      point_of({}, device, "a").strong_id,
      point_of({}, device, "b").strong_id,
      point_of({}, noisier, "a").strong_id,
      point_of({}, windowed, "a").strong_id,
      point_of({.source = ModularCircuit{.shot_length = 11}}, device, "a").strong_id,
      point_of({.user = "u"}, device, "a").strong_id,
      point_of({.metadata = R"({"k": 1})"}, device, "a").strong_id,
      point_of({.count = 3, .rate = 5}, device, "a").strong_id};
  EXPECT_EQ(ids.size(), 7);
  EXPECT_NE(point_of({.rule = Rule::kPlain}, device, "a").strong_id,
            point_of({.rule = Rule::kCorrelated}, device, "a").strong_id);
}

TEST(TimeLeft, StreamsWithoutAClockTakeOverWhatOthersLeave) {
  // After 10 s, eight have done the same work. Seven are half done, and one needs 20 times as much again.
  const auto plans = plan(
      {{.count = 7, .stop_rules = {.max_shots = 1400}}, {.user = "b", .stop_rules = {.max_shots = 2100}}});
  const StreamState state{.deliveries = {.tally = {.shots = 100}, .delivered = 1000, .defects = 9000}};
  EXPECT_NEAR(ProgressText(plans, {}).seconds_left({10, false, std::vector(8, state)}), 10 * (7 + 20) / 8.0,
              1e-6);
  const auto clocked = plan({{.rate = 100, .stop_rules = {.max_shots = 2100}}});
  EXPECT_NEAR(ProgressText(clocked, {}).seconds_left({10, false, {state}}), 200, 1e-6);
  EXPECT_NEAR(ProgressText(clocked, 60).seconds_left({10, false, {state}}), 50, 1e-6);
}

}  // namespace
}  // namespace seamgrid
