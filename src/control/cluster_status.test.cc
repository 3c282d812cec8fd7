#include "control/cluster_status.h"

#include <gmock/gmock.h>

#include "control/promise.h"

namespace seamgrid {
namespace {

TEST(ClusterStatus, ShowsANodeWhoseCatalogForkedWithinOneTerm) {
  const Catalog catalog{.revision = 2000,
                        .members = {{0, {0}}, {1, {1}}},
                        .identity = 7,
                        .lineage = {.terms = {{.number = 3, .id = 31, .first_revision = 1024}}}};
  ClusterStatus status{.catalog = catalog};
  for (const NodeId id : {0, 1}) status.nodes[id].reply = NodeStatus{.settled = true, .catalog = catalog};
  Catalog& other = status.nodes[1].reply->catalog;
  other.revision = 1500;
  EXPECT_EQ(status.state(1), NodeState::kServing);
  other.lineage.terms.back().id = 32;
  EXPECT_EQ(status.state(0), NodeState::kServing);
  EXPECT_EQ(status.state(1), NodeState::kFailing);
  EXPECT_THAT(status.problem(1), testing::HasSubstr("seamgrid recover"));
}

TEST(ClusterStatus, SaysThatStreamsWaitForRecover) {
  const Catalog catalog{.revision = 2000, .members = {{0, {0}}}, .identity = 7};
  ClusterStatus status{.catalog = catalog};
  status.nodes[0].reply = NodeStatus{.settled = true, .catalog = catalog};
  EXPECT_EQ(status.problem(0), "");
  status.nodes[0].reply->report.streams_in_doubt = {512};
  EXPECT_THAT(status.problem(0), testing::HasSubstr("seamgrid recover"));
}

TEST(ClusterStatus, SaysThatANodeHasAStreamThatTheCatalogLacks) {
  const Catalog catalog{.revision = 9000,
                        .members = {{0, {0}}},
                        .identity = 7,
                        .lineage = {.base = 8000, .gaps = {{2001, 8000}}}};
  ClusterStatus status{.catalog = catalog};
  status.nodes[0].reply = NodeStatus{.settled = true, .catalog = catalog};
  status.nodes[0].reply->report.unlisted_streams = {{.id = 512, .name = "deleted"}};
  EXPECT_EQ(status.problem(0), "");
  status.nodes[0].reply->report.unlisted_streams = {{.id = 2048, .name = "opened after the backup"}};
  EXPECT_THAT(status.problem(0), testing::HasSubstr("`seamgrid recover` brings them back"));
}

TEST(ClusterStatus, NeedsAReturningNodeForRecoveryBeforeItHasSettled) {
  const Catalog catalog{.revision = 9000,
                        .members = {{0, {0}}},
                        .identity = 7,
                        .lineage = {.base = 8000, .gaps = {{2001, 8000}}}};
  ClusterStatus status{.catalog = catalog};
  status.nodes[0].reply = NodeStatus{.catalog = {.revision = 3000, .identity = 7}};
  NodeStatus& node = *status.nodes[0].reply;
  node.catalog.streams[512] = {.id = 512, .name = "deleted", .replicas = {0}};
  EXPECT_FALSE(status.is_needed_for_recovery(0));
  const StreamRecord lacked{.id = 2048, .name = "opened after the backup", .replicas = {0}};
  node.catalog.streams[lacked.id] = lacked;
  EXPECT_TRUE(status.is_needed_for_recovery(0));
  node.catalog.identity = 8;
  EXPECT_FALSE(status.is_needed_for_recovery(0)) << "another cluster's";

  node.catalog = catalog;
  node.catalog.revision = 9500;
  node.catalog.streams[9216] = {.id = 9216, .name = "opened just now", .replicas = {0}};
  EXPECT_FALSE(status.is_needed_for_recovery(0));
  node.etcd.diverged = true;
  EXPECT_TRUE(status.is_needed_for_recovery(0));

  node = {.report = {.unlisted_streams = {lacked}}, .catalog = catalog};
  EXPECT_TRUE(status.is_needed_for_recovery(0));
}

TEST(ClusterStatus, SaysWhatToCheckIfEtcdAloneFindsNoQuorum) {
  const Catalog catalog{.revision = 2000, .members = {{0, {0}}}, .identity = 7};
  ClusterStatus status{.catalog = catalog};
  status.nodes[0].reply = NodeStatus{.etcd = {.lost_quorum = true}, .catalog = catalog};
  EXPECT_EQ(status.state(0), NodeState::kNoQuorum);
  EXPECT_THAT(status.problem(0), testing::HasSubstr("`credentials`"));
  status.nodes[0].reply->etcd.problem = "node 1 doesn't answer";
  EXPECT_EQ(status.problem(0), "node 1 doesn't answer");
}

TEST(ClusterStatus, NeedsTheNodeThatBridgesACutLink) {
  ClusterStatus status{.catalog = {.revision = 2000, .identity = 7}};
  const auto add = [&](NodeId id, bool votes) {
    status.catalog.members[id] = {id};
    status.nodes[id].reply = NodeStatus{.etcd = {.serving = votes}, .settled = true};
  };
  for (NodeId id = 0; id < 3; ++id) add(id, true);
  status.nodes[1].reply->unreached = {2};
  EXPECT_THAT(status.why_needed(0), testing::HasSubstr("voters, nodes 1, 2, can't reach each other"));
  EXPECT_EQ(status.why_needed(1), "");

  for (NodeId id = 3; id < 8; ++id) add(id, id < 5);
  status.catalog.streams[512] = {.id = 512, .replicas = {5, 6, 7}};
  status.nodes[7].reply->unreached = {6};
  for (NodeId id = 0; id < 8; ++id) EXPECT_EQ(status.why_needed(id).empty(), id != 5) << id;
}

TEST(ClusterStatus, TakesOnlyAVotersWordThatAMachineHasLeftEtcd) {
  ClusterStatus status{.catalog = {.revision = 2000, .identity = 7}};
  for (NodeId id = 1; id <= 5; ++id) {
    status.catalog.members[id] = {id};
    status.nodes[id] = {};
    if (id != 5) status.nodes[id].reply = NodeStatus{.etcd = {.voters = {1, 2, 3, 4}}, .settled = true};
  }
  EXPECT_FALSE(status.has_left_etcd(0, 2000)) << "in an election";
  const auto set_members = [&](uint32_t count) {
    for (NodeId id = 1; id <= 4; ++id) {
      status.nodes[id].reply->etcd.serving = true;
      status.nodes[id].reply->etcd_members = count;
    }
  };
  set_members(5);
  EXPECT_FALSE(status.has_left_etcd(0, 2000)) << "while the spare is down";
  set_members(4);
  EXPECT_TRUE(status.has_left_etcd(0, 2000)) << "by the word of an earlier release";
  for (NodeId id = 1; id <= 4; ++id) status.nodes[id].reply->etcd_members_as_of = 1000;
  EXPECT_FALSE(status.has_left_etcd(0, 2000)) << "by what they saw before it joined";
  status.nodes[3].reply->etcd_members_as_of = 2000;
  EXPECT_TRUE(status.has_left_etcd(0, 2000));
}

TEST(ClusterStatus, PromisesOnlyTheCopiesThatEveryStreamHas) {
  Catalog catalog;
  for (NodeId id = 0; id < 5; ++id) catalog.members[id] = {id};
  ClusterFile cluster;
  cluster.replicas = 5;
  EXPECT_THAT(describe_promise(cluster, {catalog}), testing::HasSubstr("any 2"));
  catalog.streams[512] = {.id = 512, .replicas = {0, 1, 2}};
  EXPECT_THAT(describe_promise(cluster, {catalog}), testing::HasSubstr("any 1"));
}

/// Each letter is a machine's rack.
ClusterStatus in_racks(std::string_view racks, const std::vector<NodeId>& voters) {
  ClusterStatus status{.catalog = {.revision = 2000, .identity = 7, .version = kProgramVersion}};
  for (NodeId id = 0; id < racks.size(); ++id) {
    status.catalog.members[id] = {.id = id, .host = fmt::format("host{}", id), .rack = {racks[id]}};
    status.nodes[id].reply = NodeStatus{
        .etcd = {.serving = std::ranges::count(voters, id) != 0, .voters = voters}, .settled = true};
  }
  return status;
}

TEST(ClusterStatus, SaysIfARackHoldsMostVotersOrHalfOfTheNodes) {
  const auto promise = [](std::string_view racks, const std::vector<NodeId>& voters) {
    return describe_promise({.replicas = 3}, in_racks(racks, voters));
  };
  using testing::HasSubstr;
  EXPECT_THAT(promise("aabbc", {0, 1, 2, 3, 4}), AllOf(HasSubstr("any 1 rack."), Not(HasSubstr("stop"))));
  EXPECT_THAT(promise("aaabc", {0, 1, 2, 3, 4}), HasSubstr("one rack can stop the catalog"));
  EXPECT_THAT(promise("aaabbc", {0, 1, 3, 4, 5}),
              AllOf(HasSubstr("one rack can stop jobs"), Not(HasSubstr("stop the catalog"))));
}

TEST(ClusterStatus, NeedsTheLastNodeOfAMajorityThoughItHoldsNothing) {
  ClusterStatus status = in_racks("abcdefg", {0, 1, 2, 3, 4});
  for (const NodeId id : {3, 4}) status.nodes[id].reply.reset();
  EXPECT_EQ(status.why_needed(6), "");
  status.nodes[5].reply.reset();
  EXPECT_THAT(status.why_needed(6), testing::HasSubstr("3 of the cluster's 7 nodes"));
}

TEST(ClusterStatus, CountsTheVotersThatEtcdHasYetToShed) {
  ClusterStatus status = in_racks("abcdefg", {0, 1, 2, 3, 4, 5});
  for (auto& [id, node] : status.nodes) node.reply->etcd_members = 6;
  status.nodes[5].reply.reset();
  EXPECT_EQ(status.why_needed(3), "");
  status.nodes[4].reply.reset();
  EXPECT_THAT(status.why_needed(3), testing::HasSubstr("only 3 of the catalog's 6 voters"));
  EXPECT_EQ(status.why_needed(6), "");
}

}  // namespace
}  // namespace seamgrid
