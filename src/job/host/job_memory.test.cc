#include "job/host/job_memory.h"

#include <gmock/gmock.h>

#include "catalog/recovery.h"

namespace seamgrid {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

Catalog at(uint64_t revision, bool has_job) {
  Catalog catalog{.revision = revision, .identity = 7};
  if (has_job) catalog.jobs["job"] = {"job", "ada", "night", {{.tag = 5, .state = RunState::kDone}}};
  return catalog;
}

Catalog recovered_from(const Catalog& copy) {
  return rebuild_catalog({{0, copy}}, recovery_base(copy.revision)).catalog;
}

TEST(JobMemory, AJobThatItsOwnHistoryLacksIsDeleted) {
  for (const Catalog& later : {at(3000, false), recovered_from(at(3000, false))}) {
    JobMemory memory;
    memory.follow(at(2000, true));
    EXPECT_THAT(memory.follow(later), ElementsAre(5));
    EXPECT_THAT(memory.unlisted, IsEmpty());
  }
}

TEST(JobMemory, ACopyThatIsBehindDeletesNothing) {
  JobMemory memory;
  memory.follow(at(2000, true));
  EXPECT_THAT(memory.follow(at(1000, false)), IsEmpty());
  EXPECT_THAT(memory.unlisted, IsEmpty());
  EXPECT_EQ(memory.seen.jobs.size(), 1);
}

TEST(JobMemory, ARecoveryFromAForkDeletesNothing) {
  Catalog own = at(2000, true);
  own.lineage.terms = {{.number = 3, .id = 31, .first_revision = 1024}};
  Catalog fork = at(9000, false);
  fork.lineage.terms = {{.number = 3, .id = 32, .first_revision = 1024}};
  JobMemory memory;
  memory.follow(own);
  EXPECT_THAT(memory.follow(recovered_from(fork)), IsEmpty());
  EXPECT_TRUE(memory.is_unlisted(5));
}

TEST(JobMemory, KeepsTheFullerOfTwoEndsOfARun) {
  const auto ended_with = [](Catalog catalog, uint64_t shots) {
    JobRun& run = catalog.jobs.at("job").runs[0];
    run.result = {100, {std::to_string(shots)}};
    run.shots = shots;
    return catalog;
  };
  for (const uint64_t fewer : {7, 0}) {
    JobMemory memory;
    memory.follow(ended_with(at(2000, true), 900));
    RebuiltCatalog rebuilt{ended_with(recovered_from(at(1000, true)), fewer)};
    memory.follow(rebuilt.catalog);
    ASSERT_TRUE(would_add_to(rebuilt.catalog.jobs, memory.unlisted));
    keep_job(rebuilt, memory.unlisted[0]);
    EXPECT_EQ(rebuilt.catalog.jobs.at("job").runs[0].shots, 900);
  }
}

/// Its first run has ended so, and a second was cancelled before it began.
Catalog extended(Catalog catalog, RunState state, uint64_t shots) {
  std::vector<JobRun>& runs = catalog.jobs.at("job").runs;
  runs[0].state = state;
  runs[0].result = {100, {std::to_string(shots)}};
  runs[0].shots = shots;
  runs.push_back({.tag = 6, .state = RunState::kCancelled});
  return catalog;
}

TEST(JobMemory, OffersTheFullerEndOfAnyRunHoweverItEndedIfItHoldsItsResult) {
  for (const RunState state : {RunState::kCancelled, RunState::kDone}) {
    JobMemory memory;
    memory.follow(extended(at(2000, true), RunState::kCancelled, 900));
    const Catalog rebuilt = extended(recovered_from(at(1000, true)), state, 7);
    memory.follow(rebuilt);
    for (const bool holds : {false, true}) {
      const auto offered = memory.offer(rebuilt.jobs, [&](RunTag, const std::string&) { return holds; });
      EXPECT_EQ(would_add_to(rebuilt.jobs, offered), holds);
    }
  }
}

/// One of two histories that parted at revision 2048.
Catalog forked(uint64_t term, Catalog catalog) {
  catalog.lineage.terms = {{.number = 2, .id = 20, .first_revision = 1},
                           {.number = 3, .id = term, .first_revision = 2048}};
  return catalog;
}

Catalog with_run(Catalog catalog, RunState state, std::optional<uint64_t> shots = {}) {
  JobRun& run = catalog.jobs.at("job").runs[0] = {.tag = 5, .state = state, .shots = shots};
  if (shots) run.result = {100, {std::to_string(*shots)}};
  return catalog;
}

TEST(JobMemory, AnotherHistorysDeletionTakesOnlyWhatThatHistoryHad) {
  const Catalog deleting = recovered_from(forked(32, at(9000, false)));
  const auto is_deleted = [&](RunState before, RunState after) {
    JobMemory memory;
    memory.follow(with_run(forked(31, at(2000, true)), before));
    memory.follow(with_run(forked(31, at(3000, true)), after));
    const bool deletes = !memory.follow(deleting).empty();
    EXPECT_NE(deletes, memory.is_unlisted(5));
    return deletes;
  };
  EXPECT_TRUE(is_deleted(RunState::kDone, RunState::kDone));
  EXPECT_FALSE(is_deleted(RunState::kRunning, RunState::kDone));
  EXPECT_FALSE(is_deleted(RunState::kRunning, RunState::kRunning));
}

TEST(JobMemory, OffersARunThatHasCountedMoreThanAnotherHistorysEnd) {
  for (const auto& [term, counted, is_offered] :
       {std::tuple(32, 8000, true), {32, 600, false}, {31, 8000, false}}) {
    JobMemory memory;
    memory.follow(with_run(forked(31, at(3000, true)), RunState::kRunning));
    const Catalog ended = recovered_from(with_run(forked(term, at(9000, true)), RunState::kCancelled, 600));
    memory.follow(ended, {{5, counted}});
    EXPECT_EQ(would_add_to(ended.jobs, memory.unlisted), is_offered) << term << ", " << counted;
  }
}

TEST(JobMemory, ARunThatHasCountedMoreThanItsEndGoesOnAndTheNextWaitsAgain) {
  Catalog ended = with_run(forked(32, at(4000, true)), RunState::kCancelled, 600);
  ended.jobs.at("job").runs.push_back({.tag = 6, .state = RunState::kRunning});
  for (const uint64_t revision : {3000, 5000}) {
    for (const uint64_t counted : {500, 8000}) {
      Catalog running = with_run(forked(31, at(revision, true)), RunState::kRunning);
      note_counts(running.jobs, {{5, counted}});
      const Catalog rebuilt = rebuild_catalog({{0, running}, {1, ended}}, recovery_base(5000)).catalog;
      const JobRecord& job = rebuilt.jobs.at("job");
      EXPECT_EQ(job.current().tag, counted > 600 ? 5 : 6);
      EXPECT_EQ(std::ranges::count_if(job.runs, &JobRun::is_active), 1);
      for (const Catalog& own : {running, ended}) {
        JobMemory memory;
        memory.follow(own);
        memory.follow(rebuilt, {{5, counted}});
        EXPECT_THAT(memory.unlisted, IsEmpty());
      }
    }
  }
}

TEST(JobMemory, CountsAnEarlierRunsSplittingOnce) {
  Catalog catalog = with_run(at(2000, true), RunState::kDone, 7000);
  catalog.jobs.at("job").runs.push_back({.tag = 6, .state = RunState::kRunning});
  JobMemory memory;
  memory.follow(catalog);
  note_counts(catalog.jobs,
              memory.counted({{6, JobProgress{.points = {{.split_runs = 7500}, {.shots = 20}}}}}));
  EXPECT_EQ(catalog.jobs.at("job").runs[1].shots, 7520);
}

TEST(JobMemory, AnEarlierRunsShotsHideNoRunsOfSplitting) {
  Catalog running = with_run(at(2000, true), RunState::kDone, 1'000'000 + 7000);
  running.jobs.at("job").runs.push_back({.tag = 6, .state = RunState::kRunning});
  JobRecord cancelled = running.jobs.at("job");
  cancelled.runs[1].state = RunState::kCancelled;
  cancelled.runs[1].result = {.bytes = 1, .pieces = {"result"}};
  cancelled.runs[1].shots = 1'000'000 + 7010;
  JobMemory memory;
  memory.follow(running);
  // The node has yet to be told of the second point.
  const JobsProgress progress{{6, JobProgress{.points = {{.split_runs = 5500}, {}}}}};
  note_counts(running.jobs, memory.counted(progress, {}, {{6, {5000, 2000}}}));
  const JobRun kept = merged(cancelled, running.jobs.at("job")).value().runs[1];
  EXPECT_EQ(kept.state, RunState::kRunning);
  EXPECT_EQ(kept.shots, 1'000'000 + 7500);
}

TEST(JobMemory, ARunThatWentOnFromResultsBeatsAnEndWithFewerShots) {
  Catalog running = with_run(at(2000, true), RunState::kRunning, 0);
  running.jobs.at("job").runs[0].prior_shots = 1000;
  JobRecord cancelled = running.jobs.at("job");
  cancelled.runs[0].state = RunState::kCancelled;
  cancelled.runs[0].result = {.bytes = 1, .pieces = {"result"}};
  cancelled.runs[0].shots = 1000 + 10;
  JobMemory memory;
  memory.follow(running);
  const RunTag tag = cancelled.runs[0].tag;
  note_counts(running.jobs, memory.counted({{tag, JobProgress{.points = {{.shots = 20}}}}}));
  EXPECT_EQ(merged(cancelled, running.jobs.at("job")).value().runs[0].shots, 1020);

  // The counts of splitting include the earlier runs'.
  note_counts(running.jobs, memory.counted({{tag, JobProgress{.points = {{.split_runs = 1030}}}}}));
  EXPECT_EQ(running.jobs.at("job").runs[0].shots, 1030);
}

TEST(JobMemory, GoesByAResultThatHasMoreThanItsRecordSays) {
  Catalog catalog = with_run(at(2000, true), RunState::kDone, 0);
  catalog.jobs.at("job").runs.push_back({.tag = 6, .state = RunState::kRunning});
  catalog.jobs.at("job").runs[0].shots = 0;
  JobMemory memory;
  memory.follow(catalog);
  note_counts(catalog.jobs, memory.counted({{6, JobProgress{.points = {{.split_runs = 7500}}}}},
                                           {{key_of_result(catalog.jobs.at("job").runs[0]), 7000}}));
  EXPECT_EQ(catalog.jobs.at("job").runs[0].shots, 7000);
  EXPECT_EQ(catalog.jobs.at("job").runs[1].shots, 7500);
}

TEST(JobMemory, NamesARunWhosePlaceAnotherHasTaken) {
  Catalog own = at(2000, true);
  own.jobs.at("job").runs.push_back({.tag = 6, .state = RunState::kDone});
  Catalog restored = recovered_from(at(1000, true));
  restored.jobs.at("job").runs.push_back({.tag = 7});
  JobMemory memory;
  memory.follow(own);
  memory.follow(restored);
  EXPECT_EQ(rival_runs(restored.jobs, memory.unlisted), (RunsByJob{{"job", {6}}}));
}

TEST(JobMemory, AJobThatARecoveryMissedIsKeptUntilTheNextHasIt) {
  JobMemory memory;
  memory.follow(at(2000, true));
  Catalog first = recovered_from(at(1000, false));
  EXPECT_THAT(memory.follow(first), IsEmpty());
  first.revision += 128;
  EXPECT_THAT(memory.follow(first), IsEmpty());
  ASSERT_TRUE(memory.is_unlisted(5));
  RebuiltCatalog second{recovered_from(first)};
  keep_job(second, memory.unlisted[0]);
  EXPECT_THAT(memory.follow(second.catalog), IsEmpty());
  EXPECT_THAT(memory.unlisted, IsEmpty());
}

}  // namespace
}  // namespace seamgrid
