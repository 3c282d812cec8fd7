#include <gmock/gmock.h>

#include "control/recovery/judging.h"
#include "control/recovery/rebuilding.h"

namespace seamgrid {
namespace {

ClusterStatus with_third_node(std::optional<NodeStatus> third) {
  ClusterStatus status{.catalog = {.revision = 2000, .members = {{0, {0}}, {1, {1}}, {2, {2}}}}};
  for (const NodeId id : {0, 1}) {
    status.nodes[id].reply =
        NodeStatus{.etcd = {.serving = true, .has_data = true}, .settled = true, .catalog = status.catalog};
  }
  status.nodes[2].reply = std::move(third);
  return status;
}

TEST(Recovery, WaitsForANodeThatRestartsWhileItLooks) {
  const std::vector<std::optional<NodeStatus>> answers{NodeStatus{}, std::nullopt, std::nullopt,
                                                       NodeStatus{.settled = true}};
  size_t asked = 0;
  const ClusterStatus judged = status_to_judge([&] { return with_third_node(answers.at(asked++)); });
  ASSERT_TRUE(judged.nodes.at(2).reply);
  EXPECT_TRUE(judged.nodes.at(2).reply->settled);
}

TEST(Recovery, WaitsForStartingNodesBeforeItRebuildsWithoutThem) {
  NodeId asked = 0;
  const ClusterStatus judged = status_to_judge([&] {
    ClusterStatus status;
    for (const NodeId id : {0, 1, 2}) status.nodes[id].reply = std::nullopt;
    for (NodeId id = 0; id <= asked; ++id) status.nodes.at(id).reply = NodeStatus{};
    ++asked;
    return status;
  });
  for (const auto& [id, node] : judged.nodes) EXPECT_TRUE(node.reply) << id;
  EXPECT_EQ(asked, 3U);
}

/// Node 0 is wiped, and nodes 1 and 2 seem intact. Neither has a vote.
ClusterStatus just_started() {
  ClusterStatus status = with_third_node(std::nullopt);
  status.nodes[0].reply = NodeStatus{};
  status.nodes[1].reply = NodeStatus{.catalog = status.catalog};
  status.nodes[2].reply = NodeStatus{.etcd = {.compared_with = {1}}, .catalog = status.catalog};
  return status;
}

TEST(Recovery, WaitsForANodeToHearThatItsDiskIsOld) {
  size_t asked = 0;
  const ClusterStatus judged = status_to_judge([&] {
    ClusterStatus status = just_started();
    status.nodes[1].reply->etcd.data_unusable = asked++ != 0;
    return status;
  });
  EXPECT_TRUE(judged.nodes.at(1).reply->etcd.data_unusable);
  EXPECT_EQ(asked, 2U);
}

TEST(Recovery, WaitsOnlyBrieflyForNodesThatNeverCompareTheirDisks) {
  size_t asked = 0;
  status_to_judge([&] {
    ++asked;
    return just_started();
  });
  EXPECT_LE(asked, 13U);
}

TEST(Recovery, WaitsForNoNodeThatWasSilentAllAlong) {
  size_t asked = 0;
  status_to_judge([&] {
    ++asked;
    return with_third_node(std::nullopt);
  });
  EXPECT_EQ(asked, 1U);
}

TEST(Recovery, RebuildsOnlyOnceEveryNodeThatItCountedOnHasStopped) {
  ClusterStatus status;
  for (const NodeId id : {0, 1}) status.nodes[id].reply = NodeStatus{.etcd = {.newest_base = 5000}};
  status.nodes[2].reply = std::nullopt;
  EXPECT_TRUE(has_stopped_for(status, {0, 1}, 5000));
  EXPECT_FALSE(has_stopped_for(status, {0, 1, 2}, 5000));
  status.nodes[2].reply = NodeStatus{};
  EXPECT_FALSE(has_stopped_for(status, {0, 1, 2}, 5000));
  status.nodes[2] = status.nodes[0];
  EXPECT_TRUE(has_stopped_for(status, {0, 1, 2}, 5000));
}

/// Node 0 has the longer of two histories, and nodes 1 and 2 have the other.
ClusterStatus forked() {
  ClusterStatus status;
  for (const NodeId id : {2, 1, 0}) {
    status.catalog = {
        .revision = id == 0 ? 9000U : 2000U,
        .members = {{0, {0}}, {1, {1}}, {2, {2}}},
        .identity = 7,
        .lineage = {.terms = {{.number = 3, .id = id == 0 ? 31U : 32U, .first_revision = 1024}}}};
    status.nodes[id].reply = NodeStatus{.etcd = {.program = kProgramVersion}, .catalog = status.catalog};
  }
  return status;
}

TEST(Recovery, NamesAStreamFromBeforeAForkThoughItsDisksSeemIntact) {
  ClusterStatus status = forked();
  for (auto& [id, node] : status.nodes)
    node.reply->catalog.streams[512] = {.id = 512, .name = "before", .replicas = {0, 1, 2}, .token = 1};
  status.nodes[0].reply->catalog.streams[2048] = {
      .id = 2048, .name = "after", .replicas = {0, 1, 2}, .token = 2};
  const RebuiltCatalog rebuilt = rebuild_from({}, status, {}, 10'000);
  EXPECT_THAT(streams_at_risk(status, rebuilt), testing::ElementsAre(testing::Key(512)));
}

TEST(Recovery, PassesOverAResultThatTheNodesSayTheyLack) {
  ClusterStatus status = forked();
  for (auto& [id, node] : status.nodes) {
    JobRun run{.tag = 5, .state = RunState::kCancelled, .shots = id == 0 ? 10U : 90U};
    run.result.bytes = *run.shots;
    node.reply->catalog.jobs["job"] = {.id = "job", .owner = "ada", .runs = {run}};
  }
  const auto shots_kept = [&] {
    return rebuild_from({}, status, {}, 10'000).catalog.jobs.at("job").runs.back().shots;
  };
  status.nodes[1].reply->report.lacked_results = {5};
  EXPECT_EQ(shots_kept(), 90U);
  status.nodes[2].reply->report.lacked_results = {5};
  EXPECT_EQ(shots_kept(), 10U);
}

TEST(Recovery, PassesOverAnEarlierRunsResultThatTheNodesSayTheyLack) {
  ClusterStatus status = forked();
  for (auto& [id, node] : status.nodes) {
    JobRun run{.tag = 5, .state = RunState::kCancelled, .shots = id == 0 ? 10U : 90U};
    run.result.bytes = *run.shots;
    node.reply->catalog.jobs["job"] = {.id = "job", .owner = "ada", .runs = {run, {.tag = 6}}};
    if (id != 0) node.reply->report.lacked_results = {5};
  }
  EXPECT_EQ(rebuild_from({}, status, {}, 10'000).catalog.jobs.at("job").runs.front().shots, 10U);
}

TEST(Recovery, OutdatesAMoveToAMachineThatNeitherTheCatalogNorTheFileHas) {
  ClusterStatus status = forked();
  for (auto& [id, node] : status.nodes) {
    StreamRecord& stream = node.reply->catalog.streams[512];
    stream = {.id = 512, .user = "ada", .name = "first", .replicas = {0, 1, 2}, .placement = 512};
    if (id != 0) std::tie(stream.replicas.front(), stream.placement) = std::pair(3, 1500);
  }
  const StreamRecord stream = rebuild_from({}, status, {}, 10'000).catalog.streams.at(512);
  EXPECT_THAT(stream.replicas, testing::ElementsAre(1, 2, 0));
  EXPECT_EQ(stream.placement, 10'000U);
}

TEST(Recovery, TakesNoMemberForTheNewcomerAtItsAddress) {
  ClusterStatus status = forked();
  std::map<NodeId, Answer<NodeStatus>> unknown;
  unknown[3].reply = status.nodes[2].reply;
  unknown[3].reply->node = 2;
  EXPECT_FALSE(rebuild_from({.nodes = {{0}, {1}, {3}}}, status, unknown, 10'000).catalog.members.contains(3));
}

TEST(Recovery, TakesTheFilesAddressOnlyForAnEmptyMachineThatAnswersThere) {
  const auto host_of_third = [](std::optional<NodeStatus> answer) {
    ClusterStatus status = forked();
    status.nodes[2].reply = std::move(answer);
    return rebuild_from({.nodes = {{0}, {1}, {2, "new"}}}, status, {}, 10'000).catalog.members.at(2).host;
  };
  EXPECT_EQ(host_of_third(NodeStatus{.etcd = {.program = kProgramVersion}}), "new");
  EXPECT_EQ(host_of_third(forked().nodes[2].reply), "");
  EXPECT_EQ(host_of_third(std::nullopt), "");
}

TEST(Recovery, RebuildsASoundCatalogOnlyIfAStreamWaitsForAMachineThatWasReplaced) {
  ClusterStatus status = with_third_node(std::nullopt);
  status.catalog.streams[512] = {.id = 512, .replicas = {0, 1, 2}};
  const ClusterFile file{.nodes = {{0}, {1}, {3}}};
  std::map<NodeId, Answer<NodeStatus>> unknown;
  unknown[3].reply = NodeStatus{.node = 3};
  EXPECT_FALSE(awaits_replaced_machine(file, status, unknown));
  status.nodes[1].reply->report.streams_catching_up = 1;
  EXPECT_TRUE(awaits_replaced_machine(file, status, unknown));
  EXPECT_FALSE(awaits_replaced_machine({.nodes = {{0}, {1}, {2}, {3}}}, status, unknown));
  unknown[3].reply.reset();
  EXPECT_FALSE(awaits_replaced_machine(file, status, unknown));
}

TEST(Recovery, PutsNoRemovedMachineInAMembersPlace) {
  ClusterStatus status = forked();
  status.nodes[2].reply.reset();
  status.catalog.streams[512] = {.id = 512, .replicas = {0, 1, 2}};
  const ClusterFile file{.nodes = {{0}, {1}, {3}}};
  std::map<NodeId, Answer<NodeStatus>> unknown;
  unknown[3].reply = NodeStatus{.etcd = {.program = kProgramVersion}};
  unknown[3].reply->node = 3;
  const auto keeps_the_member = [&](ClusterStatus copy) {
    return rebuild_from(file, copy, unknown, 10'000).catalog.members.contains(2);
  };
  EXPECT_TRUE(awaits_replaced_machine(file, status, unknown));
  EXPECT_FALSE(keeps_the_member(status));
  status.catalog.former_members = {3};
  EXPECT_FALSE(keeps_the_member(status)) << "with an empty disk it may be a later machine with that id";
  unknown[3].reply->catalog = status.nodes[0].reply->catalog;
  EXPECT_FALSE(awaits_replaced_machine(file, status, unknown));
  EXPECT_TRUE(keeps_the_member(status));

  status.catalog.former_members.clear();  // As if release 0.2.0 had removed it.
  EXPECT_TRUE(awaits_replaced_machine(file, status, unknown));
  unknown[3].reply->etcd.has_data = true;
  EXPECT_FALSE(awaits_replaced_machine(file, status, unknown));
  EXPECT_TRUE(keeps_the_member(status));
}

TEST(Recovery, PutsNoWipedMachineInThePlaceOfAMemberThatARunningNodeKnows) {
  const auto swaps = [](const std::function<void(NodeStatus&)>& change_node_1) {
    ClusterStatus status = forked();
    status.nodes[2].reply.reset();
    change_node_1(*status.nodes[1].reply);
    std::map<NodeId, Answer<NodeStatus>> unknown;
    unknown[3].reply = NodeStatus{.etcd = {.program = kProgramVersion}, .node = 3, .listed = {0, 1, 3}};
    return rebuild_from({.nodes = {{0}, {1}, {3}}}, status, unknown, 10'000).replaced.contains(2);
  };
  const auto is_refused = testing::ThrowsMessage<Error>(testing::HasSubstr("lacks node 2"));
  EXPECT_THAT([&] { swaps([](NodeStatus& node) { node.listed = {0, 1, 2}; }); }, is_refused);
  EXPECT_THAT([&] { swaps([](NodeStatus& node) { node.etcd.compared_with = {0, 2}; }); }, is_refused);
  EXPECT_TRUE(swaps([](NodeStatus& node) { node.listed = {0, 1, 3}; }));
  EXPECT_TRUE(swaps([](NodeStatus& node) {
    node.listed = {0, 1, 2};
    node.catalog.members.erase(2);
  })) << "it has seen node 2 leave since it started";
}

TEST(Recovery, SwapsOnlyTheMembersThatTheOperatorNames) {
  RebuiltCatalog rebuilt;
  EXPECT_NO_THROW(check_swaps(rebuilt, {}));
  rebuilt.replaced = {{1, 5}, {2, 6}};
  EXPECT_THAT(
      [&] {
        check_swaps(rebuilt, {1, 6});
      },
      testing::ThrowsMessage<Error>(testing::HasSubstr("add --gone 2")));
  EXPECT_NO_THROW(check_swaps(rebuilt, {1, 2}));
}

TEST(Recovery, AdmitsNoMachineWhoseCertificateIsRevoked) {
  const auto members_with = [](const std::string& serial) {
    ClusterStatus status = forked();
    status.nodes[1].reply->catalog.revoked_machines = {{3, "A1"}};
    std::map<NodeId, Answer<NodeStatus>> unknown;
    unknown[3].reply = NodeStatus{.etcd = {.program = kProgramVersion, .certificate = serial}};
    return rebuild_from({.nodes = {{0}, {1}, {2}, {3}}}, status, unknown, 10'000).catalog.members.size();
  };
  EXPECT_EQ(members_with("B2"), 4U);
  EXPECT_THAT([&] { members_with("A1"); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("node 3 was removed")));
}

}  // namespace
}  // namespace seamgrid
