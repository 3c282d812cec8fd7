#include <gmock/gmock.h>

#include <algorithm>
#include <fstream>

#include "control/etcd/gateway.h"
#include "control/test_cluster.testing.h"

namespace seamgrid {
namespace {

namespace fs = std::filesystem;
using Outcome = CatalogResult::Outcome;

/// Faults on real etcd members. After each, every stream that was ever created must be there.
class EtcdFaults : public testing::Test {
 protected:
  void found(size_t nodes, uint32_t replicas = 0) {
    cluster_.emplace(nodes);
    cluster_->file.replicas = replicas;
    cluster_->start_all();
    ASSERT_TRUE(cluster_->wait_until_running_nodes_are_healthy());
    create_streams(0);
  }

  void create_streams(NodeId via) {
    for (int count = 0; count < 10; ++count) {
      const StreamRecord stream = cluster_->create(via, std::to_string(created_.size())).stream.value();
      ASSERT_TRUE(created_.emplace(stream.id, stream).second);
    }
  }

  void expect_recovery_of(NodeId node) {
    ASSERT_TRUE(cluster_->wait_until_running_nodes_are_healthy());
    create_streams(node);
    EXPECT_EQ(cluster_->catalog(node).streams, created_);
  }

  Path old_copy() const { return cluster_->directory.path() / "old"; }

  /// Takes a copy of the node's disk, which then falls ten streams behind.
  void keep_old_copy(NodeId node) {
    cluster_->stop(node);
    fs::rename(cluster_->data_dir(node), old_copy());
    cluster_->start(node);
    expect_recovery_of(node);
  }

  void restore_old_copy(NodeId node) {
    fs::remove_all(cluster_->data_dir(node));
    fs::rename(old_copy(), cluster_->data_dir(node));
  }

  void damage(NodeId node) {
    for (const auto& entry : fs::recursive_directory_iterator(cluster_->data_dir(node))) {
      if (!entry.is_regular_file()) continue;
      std::fstream file(entry.path(), std::ios::in | std::ios::out | std::ios::binary);
      file.seekp(40) << std::string(200, 'x');
    }
  }

  size_t voters() const {
    return std::ranges::count_if(cluster_->status().nodes, [](const auto& node) {
      return node.second.reply && node.second.reply->etcd.serving;
    });
  }

  std::optional<ControlTestCluster> cluster_;
  std::map<StreamId, StreamRecord> created_;
};

TEST_F(EtcdFaults, ANodeRejoinsAfterAKillAndWithAnEmptyOldOrDamagedDisk) {
  found(3);
  keep_old_copy(0);
  const std::array<std::function<void()>, 3> faults{[] {}, [&] { restore_old_copy(0); }, [&] { damage(0); }};
  for (const auto& fault : faults) {
    cluster_->stop(0);
    fault();
    create_streams(1);
    cluster_->start(0);
    expect_recovery_of(0);
    EXPECT_EQ(voters(), 3);
  }
}

TEST_F(EtcdFaults, TwoRejoinAtOnceAndOneWhileAnotherIsGone) {
  found(5);
  cluster_->stop(0);
  cluster_->stop(1);
  fs::remove_all(cluster_->data_dir(1));
  create_streams(2);
  cluster_->start(0);
  cluster_->start(1);
  expect_recovery_of(1);
  EXPECT_EQ(voters(), 5);

  cluster_->stop(3);
  cluster_->stop(4);
  cluster_->start(4);
  expect_recovery_of(4);
  const ClusterStatus status = cluster_->status();
  EXPECT_EQ(status.why_needed(0), "");
  cluster_->stop(2);
  create_streams(4);
  EXPECT_NE(cluster_->status().why_needed(0), "");
}

TEST_F(EtcdFaults, ResumesOnceAMajorityIsBackAndNotBefore) {
  found(3);
  cluster_->stop_all();
  cluster_->start(2);
  const auto refresh = [](ControlPlane& plane, ControlPlane::Done done) { plane.refresh(std::move(done)); };
  EXPECT_EQ(cluster_->call(2, refresh).outcome, Outcome::kUnavailable);
  EXPECT_FALSE(cluster_->status().nodes.at(2).reply.value().etcd.running);
  cluster_->start(1);
  expect_recovery_of(2);

  cluster_->stop(1);  // The majority is gone again, this time with one member still running.
  cluster_->start(1);
  expect_recovery_of(1);
  cluster_->start(0);
  expect_recovery_of(0);
}

TEST_F(EtcdFaults, AnOldDiskAndALaggingMemberDoNotOutvoteTheCurrentOne) {
  found(3);
  keep_old_copy(0);
  cluster_->stop(1);
  create_streams(2);  // Only nodes 0 and 2 have these, and node 0 is about to forget them.
  cluster_->stop_all();
  restore_old_copy(0);
  cluster_->start_all();
  expect_recovery_of(0);
}

TEST_F(EtcdFaults, ResumesAroundADamagedDisk) {
  found(3);
  cluster_->stop_all();
  fs::copy_file(cluster_->data_dir(0) / "control" / "catalog", old_copy());
  damage(0);  // Its copy of the catalog stays whole, so that it is chosen to resume.
  fs::rename(old_copy(), cluster_->data_dir(0) / "control" / "catalog");
  cluster_->start_all();
  expect_recovery_of(0);
}

TEST_F(EtcdFaults, AStreamThatEtcdLosesDoesNotCountAsDeleted) {
  found(1);
  const StreamRecord lost = created_.begin()->second;
  EtcdGateway etcd({});
  const Member& at = cluster_->file.node(0);
  ASSERT_TRUE(etcd.commit(at, {.revision = cluster_->catalog(0).etcd_revision(),
                               .writes = {{.key = CatalogKeys(cluster_->file).of(lost), .existed = true}}}));
  ASSERT_TRUE(cluster_->wait_until([](const ClusterStatus& status) { return !status.healthy(0); }));
  EXPECT_EQ(cluster_->status().catalog.streams, created_);
}

TEST_F(EtcdFaults, ATransactionFailsIfWhatItRestsOnHasChanged) {
  found(1);
  EtcdGateway etcd({});
  const Member& at = cluster_->file.node(0);
  const auto revision = [&] {
    return etcd.list(at, {.prefix = "test/", .timeout = std::chrono::seconds(60)}).revision;
  };
  const uint64_t before = revision();
  ASSERT_TRUE(etcd.commit(at, {before, {{"test/a", "1"}}}));
  EXPECT_FALSE(etcd.commit(at, {revision(), {{"test/a", "2"}}}));
  EXPECT_FALSE(etcd.commit(at, {before, {{.key = "test/a", .value = "2", .existed = true}}}));
  EXPECT_FALSE(
      etcd.commit(at, {.revision = before, .writes = {{"other", "1"}}, .unchanged_prefixes = {"test/"}}));
  EXPECT_FALSE(
      etcd.commit(at, {.revision = revision(), .writes = {{"other", "1"}}, .required_key = "test/b"}));
  ASSERT_TRUE(etcd.commit(at, {revision(), {{"test/b", "1"}}, "test/a", {"test/"}}));

  ASSERT_TRUE(etcd.commit(at, {revision(), {{.key = "test/a", .existed = true}}}));

  const auto changes = [&](uint64_t after, uint64_t through) {
    std::optional<std::vector<EtcdEntry>> entries;
    for (int attempt = 0; !entries && attempt < 30; ++attempt)
      entries = etcd.changes(at, "test/", after, through);
    std::string found;
    for (const EtcdEntry& entry : entries.value())
      found += entry.key + (entry.deleted ? " gone " : "=" + entry.value + " ");
    return found;
  };
  EXPECT_EQ(changes(before, before + 2), "test/a=1 test/b=1 ");
  EXPECT_EQ(changes(before + 2, before + 3), "test/a gone ");
  EXPECT_FALSE(etcd.may_have_changes());
}

TEST_F(EtcdFaults, FiveOfSevenNodesVoteAndASpareReplacesOne) {
  found(7, /*replicas=*/5);
  EXPECT_EQ(voters(), kUsualVoters);
  const ClusterStatus status = cluster_->status();
  const auto voter =
      std::ranges::find_if(status.nodes, [](const auto& node) { return node.second.reply->etcd.serving; });
  cluster_->stop(voter->first);
  EXPECT_TRUE(cluster_->wait_until([&](const ClusterStatus&) { return voters() == kUsualVoters; }));
  cluster_->start(voter->first);
  expect_recovery_of(voter->first);
  EXPECT_EQ(voters(), kUsualVoters);
}

TEST_F(EtcdFaults, AllOfSevenNodesVoteWithoutReplicasAndOutlastThree) {
  found(7);
  ASSERT_TRUE(cluster_->wait_until([&](const ClusterStatus&) { return voters() == 7; }));
  for (const NodeId node : {0, 1, 2}) cluster_->stop(node);
  expect_recovery_of(3);
  for (const NodeId node : {0, 1, 2}) cluster_->start(node);
  expect_recovery_of(0);
  EXPECT_EQ(voters(), 7);
}

}  // namespace
}  // namespace seamgrid
