#include "control/cluster_status.h"

#include <gmock/gmock.h>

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

TEST(ClusterStatus, PromisesOnlyTheCopiesThatEveryStreamHas) {
  Catalog catalog;
  for (NodeId id = 0; id < 5; ++id) catalog.members[id] = {id};
  ClusterFile cluster;
  cluster.replicas = 5;
  EXPECT_THAT(describe_promise(cluster, catalog), testing::HasSubstr("any 2"));
  catalog.streams[512] = {.id = 512, .replicas = {0, 1, 2}};
  EXPECT_THAT(describe_promise(cluster, catalog), testing::HasSubstr("any 1"));
}

}  // namespace
}  // namespace seamgrid
