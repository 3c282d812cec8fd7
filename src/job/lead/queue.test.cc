#include "job/lead/queue.h"

#include <gtest/gtest.h>

namespace seamgrid {
namespace {

class Queue : public testing::Test {
 protected:
  void add(const std::string& id, const std::string& owner, double cores,
           RunState state = RunState::kQueued) {
    const JobRun run{
        .state = state, .streams = {{owner, cores == 0 ? 0 : 10}}, .cores = cores, .submitted_ms = ++now_};
    catalog_.jobs[id] = {id, owner, "", {run}};
    catalog_.users.try_emplace(owner, JobCatalog::Share{1, 100});
  }
  std::string next() const {
    const JobRecord* const job = next_to_start(catalog_, 100);
    return job != nullptr ? job->id : "none";
  }

  JobCatalog catalog_;
  int64_t now_ = 0;
};

TEST_F(Queue, ClocksThatDoNotFitWaitAndAreNotPassedByLaterOnes) {
  add("running", "ada", 50, RunState::kRunning);
  add("large", "grace", 500);
  add("small", "grace", 1);
  EXPECT_EQ(next(), "none");
  add("unclocked", "ada", 0);
  EXPECT_EQ(next(), "unclocked");
  catalog_.jobs.erase("unclocked");
  catalog_.jobs.erase("running");
  EXPECT_EQ(next(), "large");
}

TEST_F(Queue, SaysWhatEachRunWaitsFor) {
  add("running", "ada", 50, RunState::kRunning);
  add("large", "grace", 500);
  add("too many", "emmy", 1);
  add("behind it", "emmy", 1);
  catalog_.jobs["too many"].runs[0].streams["emmy"] = 101;
  Waits waits;
  EXPECT_EQ(next_to_start(catalog_, 100, UINT64_MAX, {}, &waits), nullptr);
  EXPECT_EQ(waits, (Waits{{"large", "cores, which other jobs' clocks need"},
                          {"too many", "room within user emmy's limit on streams"},
                          {"behind it", "an earlier job of user emmy"}}));
}

TEST_F(Queue, TheOwnerWithLeastRunningForTheirWeightGoesFirst) {
  add("running", "ada", 20, RunState::kRunning);
  add("also running", "grace", 10, RunState::kRunning);
  add("older", "ada", 10);
  add("younger", "grace", 10);
  EXPECT_EQ(next(), "younger");
  catalog_.users["ada"].weight = 3;
  EXPECT_EQ(next(), "older");
}

TEST_F(Queue, ARunOverItsUsersStreamsWaitsAndHoldsUpNoOther) {
  add("opening", "ada", 1, RunState::kOpening);
  add("too many", "ada", 1);
  catalog_.users["ada"].free_streams = 19;
  EXPECT_EQ(next(), "none");
  add("running", "grace", 30, RunState::kRunning);
  add("other", "grace", 1);
  EXPECT_EQ(next(), "other");
}

TEST_F(Queue, ARunThatWaitsForItsUsersStreamsIsNotPassedByThatUsersLaterOnes) {
  add("large", "ada", 1);
  add("small", "ada", 1);
  catalog_.jobs["small"].runs[0].streams["ada"] = 2;
  catalog_.users["ada"].free_streams = 5;
  EXPECT_EQ(next(), "none");
  catalog_.users["ada"].streams = 5;
  EXPECT_EQ(next(), "small") << "the large one can never start";
}

TEST_F(Queue, ARunWithoutClocksThatWaitsForRoomIsPassedOnlyByThoseThatNeedNone) {
  const auto add_with_room = [&](const std::string& id, double cores, uint64_t bytes, RunState state) {
    add(id, "ada", cores, state);
    catalog_.jobs[id].runs[0].room.users["ada"] = {.in_all = bytes};
  };
  add_with_room("running", 0, 500, RunState::kRunning);
  add_with_room("large", 0, 800, RunState::kQueued);
  add_with_room("small", 0, 100, RunState::kQueued);
  add_with_room("small with a clock", 1, 100, RunState::kQueued);
  EXPECT_EQ(next_to_start(catalog_, 100, /*unread_room=*/1000), nullptr);
  add("unlogged", "ada", 0);
  EXPECT_EQ(next_to_start(catalog_, 100, /*unread_room=*/1000), &catalog_.jobs.at("unlogged"));
}

TEST_F(Queue, ARunWaitsForTheRoomThatOthersHold) {
  add("running", "ada", 1, RunState::kRunning);
  add("waiting", "ada", 1);
  add("other", "grace", 1);
  for (auto& [id, job] : catalog_.jobs) job.runs[0].room.users[job.owner] = {.in_all = 600};
  catalog_.users["ada"].unread_bytes = 1000;
  EXPECT_EQ(next(), "other");
  EXPECT_EQ(next_to_start(catalog_, 100, /*unread_room=*/1000), nullptr);
  catalog_.jobs.erase("other");
  EXPECT_EQ(next(), "none");
}

TEST_F(Queue, ARunWaitsForTheRoomThatOtherStreamsHold) {
  add("job", "ada", 1);
  JobRun& run = catalog_.jobs["job"].runs[0];
  run.room.users["ada"] = {.in_all = 600};
  catalog_.users["ada"].unread_bytes = 1000;
  EXPECT_NE(next_to_start(catalog_, 100, 2000, {{"ada", 400}, {"grace", 1000}}), nullptr);
  EXPECT_EQ(next_to_start(catalog_, 100, 2000, {{"ada", 401}}), nullptr);
  EXPECT_EQ(next_to_start(catalog_, 100, 2000, {{"grace", 1401}}), nullptr);
  run.state = RunState::kOpening;
  EXPECT_FALSE(has_lost_its_room(catalog_, run, {{"ada", 400}, {"grace", 1000}}));
  EXPECT_TRUE(has_lost_its_room(catalog_, run, {{"ada", 401}}));
}

TEST_F(Queue, AnOpeningRunWaitsForStreamsThatWereTakenJustBeforeIt) {
  add("first", "ada", 1, RunState::kOpening);
  add("second", "ada", 1, RunState::kOpening);
  catalog_.jobs["first"].runs[0].tag = 1;
  catalog_.stream_counts = {{0, 0}, {1, 4}};
  const JobRun& second = catalog_.jobs["second"].current();
  JobCatalog::Share& ada = catalog_.users["ada"];
  ada.free_streams = 16;
  EXPECT_FALSE(has_lost_its_streams(catalog_, second));
  ada.free_streams = 15;
  EXPECT_TRUE(has_lost_its_streams(catalog_, second));
}

TEST_F(Queue, ARevokedUsersRunNeitherStartsNorHoldsUpAnother) {
  add("revoked", "ada", 1);
  add("other", "grace", 1);
  catalog_.users["ada"].revoked = true;
  EXPECT_EQ(next(), "other");
}

TEST_F(Queue, ARunThatWaitsForIdleStreamsHoldsUpNoOther) {
  add("large", "ada", 1);
  add("small", "grace", 1);
  catalog_.jobs["large"].runs[0].room.users["ada"] = {.in_all = 600};
  catalog_.jobs["small"].runs[0].room.users["grace"] = {.in_all = 100};
  EXPECT_EQ(next_to_start(catalog_, 100, 1000, {{"bob", 500}}), &catalog_.jobs.at("small"));
  EXPECT_EQ(next_to_start(catalog_, 100, 1000, {{"bob", 400}}), &catalog_.jobs.at("large"));
}

TEST_F(Queue, ARunThatFitsOnceAMachineIsPutBackDoesNotFail) {
  add("job", "ada", 1);
  JobRun& run = catalog_.jobs["job"].runs[0];
  run.room.users["ada"] = {.in_all = 1000};
  for (NodeId id = 0; id < 5; ++id) catalog_.members[id].draining = id == 4;
  catalog_.share_of_streams = 3.0 / 4;
  catalog_.users["ada"].unread_bytes = 650;
  EXPECT_FALSE(why_it_never_fits(catalog_, run));
  catalog_.users["ada"].unread_bytes = 550;
  EXPECT_TRUE(why_it_never_fits(catalog_, run));
}

}  // namespace
}  // namespace seamgrid
