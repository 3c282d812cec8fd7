#include "control/recovery/last_changes.h"

#include <gtest/gtest.h>

namespace seamgrid {
namespace {

constexpr StreamId kStream = 128;

/// Three nodes, of which the first two answer. Node 0's log ends in an entry that it doesn't know to be
/// committed, which deletes the stream and a job, revokes a user and submits another job.
class LastChangesTest : public testing::Test {
 protected:
  LastChangesTest() {
    saved.streams[kStream] = {.id = kStream, .user = "ada", .name = "s", .replicas = {0, 1, 2}, .token = 9};
    saved.users["ada"] = {.name = "ada", .key_id = "key"};
    saved.jobs["old"] = {.id = "old", .runs = {{.tag = 1}}};
    status.catalog = saved;
    for (const NodeId id : {0, 1}) status.nodes[id].reply = NodeStatus{.catalog = saved};
    Catalog committed = saved;
    committed.revision += kStreamsPerTransaction;
    committed.users["bob"] = {.name = "bob"};
    Catalog whole = committed;
    whole.revision += kStreamsPerTransaction;
    whole.streams.clear();
    whole.users["ada"].revoked = true;
    whole.jobs = {{"new", {.id = "new", .runs = {{.tag = 2}}}}};
    read[0] = {.committed = committed, .with_tail = whole, .log_end = {2, 20}, .is_intact = true};
    read[1] = {.log_end = {2, 10}, .is_intact = true};
  }

  Catalog recovered() {
    const std::vector<UnsureTail> tails = take_last_changes(status, read);
    RebuiltCatalog rebuilt = rebuild_catalog(
        {{0, status.nodes[0].reply->catalog}, {1, status.nodes[1].reply->catalog}}, recovery_base(1000));
    for (const UnsureTail& tail : tails) keep_unsure_changes(rebuilt, tail);
    return rebuilt.catalog;
  }

  Catalog saved{
      .revision = 255, .members = {{0, {0}}, {1, {1}}, {2, {2}}}, .founding = "first", .identity = 7};
  ClusterStatus status;
  std::map<NodeId, LastChanges> read;
};

TEST_F(LastChangesTest, AnIntactQuorumCommitsTheFurthestLog) {
  const Catalog catalog = recovered();
  EXPECT_TRUE(catalog.deleted(kStream));
  EXPECT_TRUE(catalog.is_revoked("ada") && catalog.users.contains("bob"));
  EXPECT_TRUE(catalog.jobs.contains("new") && !catalog.jobs.contains("old"));
}

TEST_F(LastChangesTest, WithoutOneATailDestroysNothing) {
  read[1].is_intact = false;
  const Catalog catalog = recovered();
  EXPECT_NE(catalog.stream(kStream), nullptr);
  EXPECT_TRUE(catalog.is_revoked("ada") && catalog.users.contains("bob"));
  EXPECT_TRUE(catalog.jobs.contains("new") && catalog.jobs.contains("old"));
  EXPECT_FALSE(catalog.deleted(read[0].with_tail->revision))
      << "the absent may have given that id to a stream";
}

TEST_F(LastChangesTest, ATailThatALaterLeaderHasOverwrittenDoesNothing) {
  read[1].committed = read[0].committed;
  read[1].log_end = {3, 19};
  const Catalog catalog = recovered();
  EXPECT_NE(catalog.stream(kStream), nullptr);
  EXPECT_TRUE(!catalog.is_revoked("ada") && catalog.users.contains("bob"));
  EXPECT_TRUE(!catalog.jobs.contains("new") && catalog.jobs.contains("old"));
}

TEST_F(LastChangesTest, AnOldDiskGivesWhatOnlyItHas) {
  read[0].is_intact = false;
  read[0].is_old = true;
  EXPECT_TRUE(recovered().users.contains("bob"));
}

}  // namespace
}  // namespace seamgrid
