#include "control/recovery.h"

#include <gmock/gmock.h>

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

TEST(Recovery, WaitsForNoNodeThatWasSilentAllAlong) {
  size_t asked = 0;
  status_to_judge([&] {
    ++asked;
    return with_third_node(std::nullopt);
  });
  EXPECT_EQ(asked, 1U);
}

}  // namespace
}  // namespace seamgrid
