#include "catalog/job_plans.h"

#include <gmock/gmock.h>

#include "base/error.h"
#include "base/pack.h"
#include "catalog/recovery.h"

namespace seamgrid {
namespace {

using testing::ElementsAre;
using testing::Pair;

/// Applies a job's changes to a catalog in memory, as etcd and the store would.
class JobPlans : public testing::Test {
 protected:
  template <class Step>
  void change(const Step& step, int64_t time_ms = 0) {
    CatalogEdit edit(keys_, catalog_, /*term=*/1, /*writer=*/0);
    plan_job_change({"job", step, {Caller::Role::kNode, "ada"}, time_ms}, {cluster_}, edit);
    if (edit.writes_wanted() == 0) return;
    ++revision_;
    std::vector<EtcdEntry> changes;
    for (const EtcdWrite& write : edit.transaction().writes)
      changes.push_back({write.key, write.value.value_or(""), revision_, revision_, !write.value});
    catalog_.apply(keys_.update(*catalog_, changes, revision_));
  }
  void extend(RunTag tag) { change(AddRun{"night", true, {.tag = tag}}); }
  const JobRecord& job() const { return catalog_->jobs.at("job"); }

  ClusterFile cluster_;
  CatalogKeys keys_{cluster_};
  IndexedCatalog catalog_{{.revision = 127, .identity = 7, .version = ClusterVersion::k2}};
  uint64_t revision_ = 0;
  const AddRun submission_{"night", false, {.tag = 1}, catalog_->revision};
};

TEST_F(JobPlans, ALateCancelSparesTheRunsThatWereAddedSince) {
  change(submission_);
  change(CancelJob{1});
  extend(2);
  change(CancelJob{1});
  EXPECT_EQ(job().runs[0].state, RunState::kCancelled);
  EXPECT_EQ(job().runs[1].state, RunState::kQueued);
}

TEST_F(JobPlans, AClockThatIsAheadCostsNoRunItsPlaceInTheQueue) {
  change(submission_, 3'600'000);
  change(AddRun{"night", true, {.tag = 2}}, 1000);
  EXPECT_GT(job().runs[1].submitted_ms, job().runs[0].submitted_ms);
}

TEST_F(JobPlans, ResultsCountAgainstTheLimitOnModels) {
  cluster_.limits.user.model_bytes = 2500;
  change(submission_);
  change(AdvanceRun{.run = 1, .to = RunState::kDone, .result = {1000, {std::string(64, 'a')}}});
  extend(2);
  EXPECT_THROW(extend(3), Error) << "each will have all that the first has";
}

TEST_F(JobPlans, ALateSubmissionBringsNoDeletedJobBack) {
  change(submission_);
  change(CancelJob{});
  change(DeleteJob{});
  change(submission_);
  EXPECT_TRUE(catalog_->jobs.empty());
  change(AddRun{"night", false, {.tag = 2}, catalog_->revision});
  EXPECT_EQ(catalog_->jobs.size(), 1);
}

TEST_F(JobPlans, AFailureIsHiddenByNoRunThatWasQueuedBehindIt) {
  change(submission_);
  extend(2);
  change(AdvanceRun{.run = 1, .to = RunState::kFailed, .failure = "a stream was deleted"});
  EXPECT_EQ(job().current().state, RunState::kQueued);
  change(AdvanceRun{2, RunState::kDone});
  EXPECT_STREQ(job().state_name(), "failed");
  EXPECT_EQ(job().current().failure, "in run 1, a stream was deleted");
  extend(3);
  change(AdvanceRun{3, RunState::kDone});
  EXPECT_STREQ(job().state_name(), "done");
}

TEST_F(JobPlans, NoRecordOutgrowsWhatEtcdTakes) {
  JobRun run;
  for (int user = 0; user < 2000; ++user) run.streams[fmt::format("a-user-with-a-long-name-{}", user)] = 0;
  change(submission_);
  const auto extend_to_the_limit = [&] {
    for (run.tag = 2; run.tag <= 100; ++run.tag) change(AddRun{"night", true, run});
  };
  EXPECT_THAT(extend_to_the_limit, testing::ThrowsMessage<Error>(testing::HasSubstr("too many users")));
  for (RunTag tag = 1; tag < run.tag; ++tag)
    change(AdvanceRun{.run = tag, .to = RunState::kFailed, .failure = std::string(100'000, 'x')});
  EXPECT_TRUE(job().runs.back().has_ended());
  EXPECT_LT(pack(job()).size(), 1'500'000);
}

TEST_F(JobPlans, ARunGetsNoStreamsWithoutRoomWhateverItsSubmitterSaid) {
  const RunRoom too_many{{{"ada", {.in_all = cluster_.limits.user.bounds.unread_bytes + 1}}}};
  const RunRoom too_long{{{"ada", {.largest = cluster_.limits.stream.unread_bytes + 1}}}};
  for (const RunRoom& room : {too_many, too_long})
    EXPECT_THROW(change(AddRun{"night", false, {.tag = 1, .streams = {{"ada", 1}}, .room = room}}), Error);
  change(AddRun{"night", false, {.tag = 1, .streams = {{"ada", 1}}}});
  change(AdvanceRun{1, RunState::kOpening});
  EXPECT_THROW(change(CreateRunStreams{.run = 1, .room = too_many}), Error);
}

Catalog fork_with(uint64_t term_id, uint64_t revision, std::vector<JobRun> runs) {
  return {.revision = revision,
          .identity = 7,
          .lineage = {.terms = {{.number = 3, .id = term_id, .first_revision = 128}}},
          .jobs = {{"job", {"job", "ada", "night", std::move(runs)}}}};
}

TEST(JobsInARecovery, KeepEveryRunAndItsBetterEnd) {
  const JobRun done{.tag = 1, .state = RunState::kDone};
  const JobRun second{.tag = 2, .state = RunState::kDone};
  const Catalog longer = fork_with(31, 9000, {{.tag = 1, .state = RunState::kRunning}});
  const RebuiltCatalog rebuilt =
      rebuild_catalog({{0, longer}, {1, fork_with(32, 2000, {done, second})}}, recovery_base(9000));
  EXPECT_THAT(rebuilt.catalog.jobs.at("job").runs, ElementsAre(done, second));
  EXPECT_TRUE(rebuilt.runs_left_out.empty());
}

TEST(JobsInARecovery, NameTheRunsThatCanNotBeKept) {
  const RebuiltCatalog rebuilt = rebuild_catalog({{0, fork_with(31, 9000, {{.tag = 1}, {.tag = 2}})},
                                                  {1, fork_with(32, 2000, {{.tag = 1}, {.tag = 3}})}},
                                                 recovery_base(9000));
  EXPECT_THAT(rebuilt.runs_left_out, ElementsAre(Pair("job", ElementsAre(3))));
}

}  // namespace
}  // namespace seamgrid
