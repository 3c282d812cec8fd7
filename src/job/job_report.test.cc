#include "job/job_report.h"

#include <gmock/gmock.h>

#include "catalog/record.h"
#include "job/job_client.h"
#include "sweep/leases/range_lease.h"

namespace seamgrid {
namespace {

/// A job of three runs of one unlogged point.
struct ExtendedJob : testing::Test {
  ExtendedJob() {
    JobPlan plan{.record = R"({"name": "test", "scale": 1})", .devices = {{}}};
    plan.entries.push_back({{}, 0, 10, true, 100, "id", R"({"rounds": 10})", "uf"});
    for (const RunTag tag : {1, 2, 3})
      job.runs.push_back({.tag = tag, .streams = {{"ada", 0}}, .plan = save(write_record(plan))});
  }

  JobFile save(const std::string& text) {
    const std::string id = content_id(bytes_of(text));
    files[id] = text;
    return {text.size(), {id}};
  }
  PlannedRun plan(uint32_t number) const { return {job, job.runs[number - 1], read}; }
  void end(const PlannedRun& run, uint64_t shots) {
    RunCounts counts;
    counts.progress.points.push_back({.unlogged = Blob(pack(RangeCount{{shots, shots / 10}}))});
    JobRun& record = job.runs[run.number - 1];
    record.state = RunState::kDone;
    record.result = save(write_record(results_of(run, counts, 1, false).stored()));
  }
  uint64_t shots_after(uint32_t number) const {
    const RunResults results = RunResults::from(read_result(job, job.runs[number - 1], read));
    const Tally& tally = results.tallies.points.at("id").tally;
    EXPECT_EQ(tally.errors, tally.shots / 10);
    EXPECT_EQ(results.report.at("points").at(0).at("shots"), tally.shots);
    return tally.shots;
  }

  JobRecord job{"job", "ada", "test"};
  std::map<std::string, std::string> files;
  const ReadJobFile read = [this](RunTag, const JobFile& file) {
    const std::string& text = files.at(file.pieces.at(0));
    return Blob(Bytes(text.begin(), text.end()));
  };
};

TEST_F(ExtendedJob, NeedsOnlyItsLastResult) {
  end(plan(1), 100);
  end(plan(2), 20);
  files.erase(job.runs[0].result.pieces[0]);
  EXPECT_EQ(shots_after(2), 120U);
}

TEST_F(ExtendedJob, CountsAFullerResultThatCameBackAfterItsLaterRuns) {
  for (const uint32_t number : {1, 2, 3}) end(plan(number), 100);
  end(plan(1), 9000);
  EXPECT_EQ(shots_after(2), 9100U);
  EXPECT_EQ(shots_after(3), 9200U);
}

TEST_F(ExtendedJob, CountsOneThatCameBackWhileALaterRunWentOn) {
  end(plan(1), 100);
  const PlannedRun second = plan(2);
  end(plan(1), 9000);
  end(second, 20);
  EXPECT_EQ(plan(3).points.at(0).earlier.shots, 9020U);
  end(plan(3), 30);
  EXPECT_EQ(shots_after(3), 9050U);
}

TEST_F(ExtendedJob, KeepsWhatALaterResultHasOfAFullerOneThatIsLost) {
  end(plan(1), 9000);
  end(plan(2), 20);
  end(plan(1), 100);
  EXPECT_EQ(shots_after(2), 9020U);
}

TEST_F(ExtendedJob, CursorsThatVanishAreNoFailureOnceTheRunHasEnded) {
  const auto vanish = [] { throw Unavailable("node 0 no longer has a cursor that it had"); };
  const auto find_job = [&] { return job; };
  job.runs[0].state = RunState::kRunning;
  EXPECT_FALSE(ended_during([] {}, 1, find_job));
  EXPECT_THROW(ended_during(vanish, 1, find_job), Unavailable);
  const auto end_and_vanish = [&] {
    job.runs[0].state = RunState::kCancelled;
    vanish();
  };
  EXPECT_TRUE(ended_during(end_and_vanish, 1, find_job));
}

TEST(EnoughSightings, NeedAMajorityOfTheReplicasOfEveryStream) {
  const StreamSighting first{.index = 0};
  const StreamSighting second{.index = 1};
  const auto enough = EnoughSightings::quorums(2, 3, 9);
  Sightings told{{0, {first}}, {1, {first}}, {6, {}}, {7, {}}, {8, {}}};
  EXPECT_FALSE(enough.are(told));
  told[3] = {second};
  EXPECT_FALSE(enough.are(told));
  EXPECT_TRUE(EnoughSightings{}.are(told));
  told[4] = {second};
  EXPECT_TRUE(enough.are(told));
  EXPECT_FALSE(EnoughSightings::quorums(2, 0, 9).are(told));
}

}  // namespace
}  // namespace seamgrid
