#include "job/job_plan.h"

#include <gmock/gmock.h>

#include "catalog/record.h"
#include "job/run_devices.h"
#include "sweep/run/fake_cluster.testing.h"

namespace seamgrid {
namespace {

/// Reads an unlogged point's files as a generator does, after `spoil` has changed the plan.
void load(const std::function<void(JobPlan&, JobPlan::Entry&)>& spoil) {
  const std::shared_ptr<const Device> device = small_plan(10, std::nullopt).device;
  const Bytes stored = device->stored_form();
  JobPlan plan{.record = R"({"name": "test", "scale": 1})", .devices = {{stored.size()}}};
  plan.entries.push_back({{}, 0, 10, true, work_of_shot(device->model, 10), "id", R"({"rounds": 10})", "uf"});
  spoil(plan, plan.entries[0]);

  const JobRun record{.tag = 1, .streams = {{"ada", 0}}, .devices = {stored.size(), {content_id(stored)}}};
  const JobRecord job{"id", "ada", "test", {record}};
  const std::string text = write_record(plan);
  const PlannedRun run(job, job.runs[0],
                       [&](RunTag, const JobFile&) { return Blob(Bytes(text.begin(), text.end())); });
  const TemporaryDirectory directory;
  const JobFiles files(directory.path());
  files.save(record.tag, stored);
  const RunDevices devices(run.plan, record, files);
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
      [](JobPlan& plan, JobPlan::Entry&) { plan.record = "{}"; },
      [](JobPlan& plan, JobPlan::Entry&) { plan.seconds = -INFINITY; }};
  for (size_t i = 0; i < spoilers.size(); ++i) EXPECT_THROW(load(spoilers[i]), Error) << i;
}

}  // namespace
}  // namespace seamgrid
