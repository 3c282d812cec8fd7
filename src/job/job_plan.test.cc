#include "job/job_plan.h"

#include <gmock/gmock.h>

#include "catalog/record.h"
#include "job/files/run_devices.h"
#include "sweep/run/fake_cluster.testing.h"

namespace seamgrid {
namespace {

/// Reads an unlogged point's files as a generator does, after `spoil` has changed the plan.
void load(const std::function<void(JobPlan&, JobPlan::Entry&)>& spoil) {
  const std::shared_ptr<const SimulatedDevice> device = small_plan(10, std::nullopt).device;
  const Bytes stored = device->stored_form();
  JobPlan plan{.record = R"({"name": "test", "scale": 1})", .devices = {{stored.size()}}};
  plan.entries.push_back({{}, 0, 10, true, work_of_shot(device->model, 10), "id", R"({"rounds": 10})", "uf"});
  spoil(plan, plan.entries[0]);

  const JobRun record{.tag = 1,
                      .streams = {{"ada", plan.entries[0].unlogged ? 0 : 1}},
                      .devices = {stored.size(), {content_id(stored)}}};
  const JobRecord job{"id", "ada", "test", {record}};
  const std::string text = write_record(plan);
  const PlannedRun run(job, job.runs[0],
                       [&](RunTag, const JobFile&) { return Blob(Bytes(text.begin(), text.end())); });
  const TemporaryDirectory directory;
  const JobFiles files(directory.path());
  files.save(record.tag, stored);
  RunDevices(run.plan).load({0}, run.plan, record, files);
}

TEST(JobPlan, IsRefusedIfItWouldCrashAGeneratorOrNeverEnd) {
  EXPECT_NO_THROW(load([](JobPlan&, JobPlan::Entry&) {}));
  const std::string deep =
      R"({"rounds": 1, "a": )" + std::string(1'000'000, '[') + std::string(1'000'000, ']') + "}";
  const std::vector<std::function<void(JobPlan&, JobPlan::Entry&)>> spoilers{
      [&](JobPlan&, JobPlan::Entry& entry) { entry.metadata = deep; },
      [](JobPlan&, JobPlan::Entry& entry) { entry.metadata = "{}"; },
      [](JobPlan&, JobPlan::Entry& entry) { entry.metadata = R"({"rounds": 1, "observables": 4000000000})"; },
      [](JobPlan&, JobPlan::Entry& entry) { entry.strong_id = "\xff"; },
      [](JobPlan&, JobPlan::Entry& entry) { entry.shot_work = INFINITY; },
      [](JobPlan&, JobPlan::Entry& entry) { entry.shot_work = 1; },
      [](JobPlan& plan, JobPlan::Entry&) { plan.devices[0].bytes = UINT64_MAX; },
      [](JobPlan& plan, JobPlan::Entry&) { plan.sizes.resize(2); },
      [](JobPlan& plan, JobPlan::Entry&) { plan.record = "{}"; },
      [](JobPlan& plan, JobPlan::Entry&) { plan.seconds = -INFINITY; }};
  for (size_t i = 0; i < spoilers.size(); ++i) EXPECT_THROW(load(spoilers[i]), Error) << i;
}

TEST(JobPlan, IsRefusedIfItUnderstatesAStreamsRoom) {
  const auto stating = [](StreamSizes sizes) {
    return [sizes](JobPlan& plan, JobPlan::Entry& entry) {
      entry.unlogged = false;
      plan.sizes = {sizes};
    };
  };
  constexpr uint64_t kPlenty = 1 << 30;
  EXPECT_NO_THROW(load(stating({kPlenty, kPlenty, kPlenty})));
  EXPECT_THROW(load(stating({1, kPlenty, kPlenty})), Error);
  EXPECT_THROW(load(stating({kPlenty, 1, kPlenty})), Error);
  EXPECT_THROW(load(stating({kPlenty, kPlenty, 1})), Error);
}

TEST(JobPlan, OfTheSecondReleaseRunsWhateverThisProgramsVersion) {
  EXPECT_NO_THROW(load([](JobPlan& plan, JobPlan::Entry&) { plan.program = "0.2.0"; }));
  EXPECT_THROW(load([](JobPlan& plan, JobPlan::Entry&) { plan.program = "9.0.0"; }), Error);
}

TEST(JobPlan, ThatSplitsIsKeptFromGeneratorsOfTheEarlierMethod) {
  JobPlan plan{.entries = {{}}};
  EXPECT_EQ(plan.needs(), ClusterVersion::k2);
  plan.entries.push_back({{.estimator = Estimator::kSplitting}});
  plan.failures.per_point = 1;
  EXPECT_EQ(plan.needs(), ClusterVersion::k5);
}

/// Of one logged point, with a stream for each rule.
JobPlan overlapping(const std::vector<StopRules>& rules) {
  JobPlan plan{.record = R"({"name": "test", "scale": 1})", .devices = {{}}};
  for (const StopRules& each : rules)
    plan.entries.push_back({{.stop_rules = each}, 0, 10, false, 0, "id", R"({"rounds": 10})", "uf"});
  return plan;
}

/// How many shots a generator would let each stream start, once the point has so many errors.
std::vector<uint64_t> most_shots(const JobPlan& plan, uint64_t errors) {
  const JobRecord job{"id", "ada", "test", {{.tag = 1, .streams = {{"ada", plan.entries.size()}}}}};
  const std::string text = write_record(plan);
  const PlannedRun run(job, job.runs[0],
                       [&](RunTag, const JobFile&) { return Blob(Bytes(text.begin(), text.end())); });
  std::vector<uint64_t> shots;
  for (const NamedPlan& stream : run.streams) {
    stream.plan.point->errors = errors;
    shots.push_back(stream.plan.most_shots());
  }
  return shots;
}

TEST(JobPlan, GeneratorsOfBothReleasesDivideAPointsShotsAlike) {
  using testing::ElementsAre;
  JobPlan plan = overlapping({{.max_errors = 100}, {.max_shots = 5000}});
  EXPECT_THAT(most_shots(plan, 99), ElementsAre(UINT64_MAX, 5000));
  EXPECT_THAT(most_shots(plan, 100), ElementsAre(0, 5000));
  plan.mark_joint_rules();
  EXPECT_NE(plan.program, "0.2.0") << "0.2.0 would run it";
  EXPECT_THAT(most_shots(plan, 100), ElementsAre(2500, 2500));
  EXPECT_NO_THROW(load([&](JobPlan& other, JobPlan::Entry&) { other.program = plan.program; }));

  JobPlan alike = overlapping({{5000, 100}, {5000, 100}, {}});
  alike.mark_joint_rules();
  EXPECT_EQ(alike.program, "0.2.0");
  EXPECT_THAT(most_shots(alike, 99), ElementsAre(2500, 2500, UINT64_MAX));
  EXPECT_THAT(most_shots(alike, 100), ElementsAre(0, 0, UINT64_MAX));
}

}  // namespace
}  // namespace seamgrid
