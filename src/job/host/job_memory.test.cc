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
