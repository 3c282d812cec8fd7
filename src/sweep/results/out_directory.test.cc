#include "sweep/results/out_directory.h"

#include <gmock/gmock.h>

#include "base/pack.h"
#include "sweep/plan.h"
#include "sweep/results/leftovers.h"
#include "sweep/run/fake_cluster.testing.h"

namespace seamgrid {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

PreparedEntry prepared(const StreamEntry& entry) {
  const auto device = small_plan(10, std::nullopt).device;
  return {entry, device, point_of(entry, device->model, device->model.id(), 10)};
}

TEST(OutDirectory, ARunAfterAKillCountsEachShotOnceAndLeavesNoStream) {
  const TemporaryDirectory directory;
  const std::vector entries{prepared({.count = 4})};
  const std::string& id = entries[0].point.strong_id;
  FakeCluster cluster;
  {
    const OutDirectory out(directory.path());
    Tallies tallies;
    const auto plans = plan_streams(entries, {.number = out.add_run({}, ""), .cluster = "c"}, tallies);
    for (OpenStream& stream : tallies.open_streams) tallies.count(stream, {.shots = 100, .errors = 10});
    out.write_tallies(tallies);
    // One cursor is ahead of the file, one behind, one was never saved, and one stream is gone.
    const Model& model = entries[0].device->model;
    cluster.plant(plans[0].name.name, model, {.state = pack(Tally{.shots = 150, .errors = 13})});
    cluster.plant(plans[1].name.name, model, {.state = pack(Tally{.shots = 60, .errors = 5})});
    cluster.plant(plans[2].name.name, model, {});
  }
  const OutDirectory out(directory.path());
  Tallies elsewhere = out.read_tallies();
  collect_leftovers(cluster.service(), "another", elsewhere);
  EXPECT_EQ(elsewhere.open_streams.size(), 4);

  Tallies tallies = out.read_tallies();
  collect_leftovers(cluster.service(), "c", tallies);
  EXPECT_EQ(tallies.points.at(id).tally, (Tally{.shots = 450, .errors = 43}));
  EXPECT_EQ(cluster.stream_count(), 0);
  EXPECT_TRUE(tallies.open_streams.empty());
  EXPECT_EQ(out.add_run({}, ""), 2);
  EXPECT_EQ(plan_streams(entries, {.number = 2}, tallies)[0].plan.point->shots_started, 450);
}

TEST(OutDirectory, NoTwoStreamsOrRunsShareNoise) {
  const std::vector entries{prepared({.count = 2}), prepared({.rate = 5}), prepared({.user = "b"})};
  std::set<std::array<uint64_t, 4>> keys;
  Tallies tallies;
  for (const RunIdentity& run :
       {RunIdentity{1, 1, "a"}, {1, 2, "b"}, {2, 1, "c"}, {1, 1, "the first again"}}) {
    for (const NamedPlan& named : plan_streams(entries, run, tallies)) keys.insert(named.plan.key.words());
  }
  EXPECT_EQ(keys.size(), 12);
  EXPECT_EQ(tallies.points.size(), 2);
}

TEST(OutDirectory, RefusesWhatItCannotExtend) {
  const TemporaryDirectory directory;
  const auto open = [&] { OutDirectory(directory.path()).read_tallies(); };
  const auto write = [&](const char* name, const char* text) {
    replace_file(directory.path() / name, bytes_of(text));
  };
  {
    const OutDirectory held(directory.path());
    EXPECT_THAT(open, ThrowsMessage<Error>(HasSubstr("another sweep")));
  }
  write("report.json", "someone else's");
  EXPECT_THAT(open, ThrowsMessage<Error>(HasSubstr("has a report.json")));
  write("stats.csv", "someone else's");
  EXPECT_THAT(open, ThrowsMessage<Error>(HasSubstr("can't be extended")));
  write("tallies.json", R"({"version": 2})");
  EXPECT_THAT(open, ThrowsMessage<Error>(HasSubstr("repeat the noise")));
  write("run.json", "");
  EXPECT_THAT(open, ThrowsMessage<Error>(HasSubstr("version 2, and this program reads version 1")));
  write("tallies.json", R"({"version": 1)");
  EXPECT_THAT(open, ThrowsMessage<Error>(HasSubstr("damaged")));
}

TEST(OutDirectory, LeavesTheUsersOwnWorkloadAlone) {
  const TemporaryDirectory directory;
  replace_file(directory.path() / "workload.toml", bytes_of("mine"));
  OutDirectory(directory.path()).add_run({}, "this run's");
  EXPECT_EQ(text_of(read_file(directory.path() / "workload.toml")), "mine");
  EXPECT_EQ(text_of(read_file(directory.path() / "copy-of-workload.toml")), "this run's");
}

TEST(SweepPoint, TheStrongIdCoversTheRuleTheWindowAndTheMetadata) {
  const Model model = small_plan(10, 1).device->model;
  const std::set<std::string> ids{point_of({}, model, "a", 10).strong_id,
                                  point_of({}, model, "b", 10).strong_id,
                                  point_of({}, model, "a", 11).strong_id,
                                  point_of({.user = "u"}, model, "a", 10).strong_id,
                                  point_of({.rule = Rule::kCorrelated}, model, "a", 10).strong_id,
                                  point_of({}, model.with_windowing({7, 3}), "a", 10).strong_id,
                                  point_of({.count = 3, .rate = 5}, model, "a", 10).strong_id};
  EXPECT_EQ(ids.size(), 6);
}

TEST(SweepPoint, ErrorRatesHaveIntervalsAndFlags) {
  const auto rate_of = [](uint64_t shots, uint64_t errors, Round rounds) {
    return error_rate({.metadata = {{"rounds", rounds}}, .tally = {shots, errors}});
  };
  // The Wilson interval of 10 in 100 is 5.52% to 17.44%.
  EXPECT_NEAR(rate_of(100, 10, 1).low, 0.0552, 1e-4);
  EXPECT_NEAR(rate_of(100, 10, 1).high, 0.1744, 1e-4);
  EXPECT_NEAR(rate_of(1000, 180, 2).per_round, 0.1, 1e-12);
  EXPECT_EQ(rate_of(1000, 0, 10).flag, ErrorRate::Flag::kNoErrors);
  EXPECT_NEAR(rate_of(1000, 0, 10).high, 3.84e-4, 1e-6);
  EXPECT_EQ(rate_of(1000, 490, 10).flag, ErrorRate::Flag::kSaturated);
  EXPECT_EQ(rate_of(3, 1, kEndless).flag, ErrorRate::Flag::kEndless);
  EXPECT_EQ(rate_of(0, 0, 10).flag, ErrorRate::Flag::kTooFewShots);
  EXPECT_EQ(rate_of(3, 0, 10).flag, ErrorRate::Flag::kTooFewShots);
  EXPECT_EQ(rate_of(4, 1, 10).flag, ErrorRate::Flag::kTooFewShots);
}

}  // namespace
}  // namespace seamgrid
