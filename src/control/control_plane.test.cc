#include "control/control_plane.h"

#include <gmock/gmock.h>

#include "catalog/edit.h"
#include "control/etcd/gateway.h"
#include "control/test_cluster.testing.h"

namespace seamgrid {
namespace {

using Outcome = CatalogResult::Outcome;
using testing::HasSubstr;
using testing::ThrowsMessage;
using testing::UnorderedElementsAre;

CatalogResult erase(ControlTestCluster& cluster, NodeId node, StreamId id, uint64_t acknowledged) {
  return cluster.call(node, [&](ControlPlane& plane, ControlPlane::Done done) {
    plane.delete_stream(id, std::move(done), acknowledged);
  });
}

TEST(ControlPlane, CreatesFindsAndDeletesOnce) {
  ControlTestCluster cluster(3);
  cluster.start_all();
  ASSERT_TRUE(cluster.wait_until_running_nodes_are_healthy());
  const StreamRecord first = cluster.create(0, "night").stream.value();
  EXPECT_THAT(first.replicas, UnorderedElementsAre(0, 1, 2));
  EXPECT_EQ(cluster.create(1, "night").stream, first);
  EXPECT_NE(cluster.create(1, "night", "grace").stream->id, first.id);

  const CatalogResult clash = cluster.call(2, [](ControlPlane& plane, ControlPlane::Done done) {
    plane.create_stream({.user = "ada", .name = "night", .model_id = "other"}, std::move(done));
  });
  EXPECT_EQ(clash.outcome, Outcome::kRefused);
  EXPECT_THAT(clash.reason, HasSubstr("another model"));
  const auto find = [](ControlPlane& plane, ControlPlane::Done done) {
    plane.find_stream("ada", "night", std::move(done));
  };
  EXPECT_EQ(cluster.call(2, find).stream, first);

  EXPECT_EQ(erase(cluster, 1, first.id, 70).outcome, Outcome::kDone);
  EXPECT_EQ(cluster.call(1, find).stream, std::nullopt);
  const StreamRecord second = cluster.create(1, "night").stream.value();
  EXPECT_GT(second.id, first.id);
  EXPECT_EQ(erase(cluster, 2, first.id, 70).outcome, Outcome::kDone);  // A late retry.

  const Catalog catalog = cluster.catalog(0);
  EXPECT_TRUE(catalog.deleted(first.id));
  EXPECT_EQ(*catalog.stream(second.id), second);
  EXPECT_FALSE(catalog.deleted(second.id + 1000 * kStreamsPerTransaction));
  EXPECT_EQ(cluster.status().acknowledged(), 70);
}

TEST(ControlPlane, ALateCreationDoesNotUndoADeletion) {
  ControlTestCluster cluster(3);
  cluster.start_all();
  ASSERT_TRUE(cluster.wait_until_running_nodes_are_healthy());
  const StreamRecord wanted{.user = "ada", .name = "night", .model_id = "model", .replicas = {0, 1, 2}};
  const auto create = [&](uint64_t as_of) {
    return cluster.call(0, [&](ControlPlane& plane, ControlPlane::Done done) {
      plane.create_stream(wanted, std::move(done), as_of);
    });
  };
  for (const char* group : {"that has had no deletion", "that has had one"}) {
    SCOPED_TRACE(group);
    const Catalog before = cluster.catalog(0);
    // What a node holds if it is paused between its plan and its commit.
    const CatalogKeys keys(cluster.file);
    const IndexedCatalog indexed(before);
    EtcdGateway etcd({});
    const Member& first = cluster.file.nodes.front();
    CatalogEdit planned(keys, indexed,
                        etcd.list(first, {.prefix = keys.all(), .timeout = std::chrono::seconds(60)}).term,
                        first.id);
    planned.create(wanted);

    const StreamRecord stream = create(before.revision).stream.value();
    EXPECT_EQ(create(0).stream, stream);
    ASSERT_EQ(erase(cluster, 1, stream.id, 0).outcome, Outcome::kDone);

    const CatalogResult late = create(before.revision);
    EXPECT_EQ(late.outcome, Outcome::kDone);
    EXPECT_EQ(late.stream, std::nullopt);
    EXPECT_FALSE(etcd.commit(first, planned.transaction()));
    EXPECT_TRUE(cluster.catalog(2).streams.empty());
  }
}

TEST(ControlPlane, ARestartedNodeKnowsOfDeletionsFromBeforeItsSavedCopy) {
  ControlTestCluster cluster(3);
  cluster.start_all();
  ASSERT_TRUE(cluster.wait_until_running_nodes_are_healthy());
  const StreamRecord stream = cluster.create(0, "night").stream.value();
  ASSERT_EQ(erase(cluster, 0, stream.id, 0).outcome, Outcome::kDone);
  std::this_thread::sleep_for(std::chrono::seconds(1));  // For it to save its copy.
  cluster.stop(0);
  cluster.start(0);
  ASSERT_TRUE(cluster.wait_until_running_nodes_are_healthy());
  EXPECT_TRUE(cluster.catalog(0).may_have_deleted(stream, stream.id));
  EXPECT_EQ(erase(cluster, 0, cluster.create(0, "night").stream.value().id, 0).outcome, Outcome::kDone);
}

TEST(ControlPlane, OpensAndDeletesAThousandStreamsAtOnce) {
  static constexpr size_t kStreams = 1000;
  ControlTestCluster cluster(3);
  cluster.start_all();
  ASSERT_TRUE(cluster.wait_until_running_nodes_are_healthy());
  std::array<std::future<CatalogResult>, 3> nodes;
  for (NodeId id = 0; id < nodes.size(); ++id) {
    // Every node is asked for every stream, so they race for the same names.
    nodes[id] = std::async(std::launch::async, [&cluster, id] {
      return cluster.call(id, [](ControlPlane& plane, const ControlPlane::Done& done) {
        const auto left = std::make_shared<size_t>(kStreams);
        for (size_t index = 0; index < kStreams; ++index) {
          plane.create_stream({.user = "ada", .name = std::to_string(index), .model_id = "model"},
                              [left, done, &plane](const CatalogResult& result) {
                                EXPECT_TRUE(result.stream && plane.catalog().stream(result.stream->id));
                                if (--*left == 0) done(result);
                              });
        }
      });
    });
  }
  for (auto& node : nodes) node.get();
  const Catalog catalog = cluster.catalog(0);
  EXPECT_EQ(catalog.streams.size(), kStreams);
  EXPECT_EQ(cluster.catalog(2), catalog);
  std::map<NodeId, size_t> decoded;
  for (const auto& [id, stream] : catalog.streams) ++decoded[stream.replicas.front()];
  for (NodeId id = 0; id < nodes.size(); ++id) EXPECT_NEAR(decoded[id], kStreams / 3.0, 10);

  cluster.stop(2);  // It will miss all these deletions.
  DeleteStreams all_but_one;
  for (const auto& [id, stream] : catalog.streams) all_but_one.acknowledged[id] = 1;
  all_but_one.acknowledged.erase(all_but_one.acknowledged.begin());
  EXPECT_EQ(cluster.change(all_but_one).deleted_rounds, kStreams - 1);
  cluster.start(2);
  EXPECT_THAT(cluster.catalog(2).streams, testing::ElementsAre(*catalog.streams.begin()));
}

TEST(ControlPlane, RefusesAnotherNodesDirectory) {
  ControlTestCluster cluster(1);
  cluster.start_all();
  ASSERT_TRUE(cluster.create(0, "night").stream);
  EXPECT_THAT([&] { cluster.start(0); }, ThrowsMessage<Error>(HasSubstr("another node is using")));
  cluster.stop(0);
  cluster.file.name = "another";
  EXPECT_THAT([&] { cluster.start(0); }, ThrowsMessage<Error>(HasSubstr("belongs to node 0 of cluster")));
}

}  // namespace
}  // namespace seamgrid
