#include "client/core/producer_core.h"

#include <gtest/gtest.h>

#include "client/core/simulated_cluster.testing.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

/// Three replicas have said that a shot can't fit. A node learns of a raised limit only when it reads the
/// catalog.
struct HopelessShot : testing::Test {
  HopelessShot() {
    cluster.loop.run_for(1s);
    cluster.hears = std::bind_front(&HopelessShot::hears, this);
    producer.append({{{}, 1, 2}, Blob(Bytes(10))}, ProducerCore::Code::kExact);
    cluster.loop.run_for(1s);
  }

  bool hears(NodeId node, const wire::ToNode& message) {
    if (silent.contains(node)) return false;
    if (const auto* find = std::get_if<wire::Request>(&message); find && !cut_off.contains(node)) {
      if (is_raised) refusing.erase(node);
      cluster.send(node, wire::Response{.number = find->number});
    }
    const auto* request = std::get_if<roundlog::Request>(&message);
    const auto* append = request ? std::get_if<roundlog::Append>(&request->body) : nullptr;
    if (!append || append->commit != 0 || !refusing.contains(node)) return true;
    const roundlog::Appended refused{.epoch = append->epoch,
                                     .pass = append->pass,
                                     .counts = true,
                                     .refused = roundlog::Refused{.is_hopeless = true}};
    if (is_slow) {
      under_way.emplace(node, refused);
    } else {
      cluster.send(node, roundlog::Reply{.stream = 7, .body = refused});
    }
    return false;
  }
  bool is_hopeless() const { return producer.status().refusal && producer.status().refusal->is_hopeless; }
  /// Stops as soon as there is an answer.
  bool recheck() {
    producer.recheck();
    for (int step = 0; step < 20'000 && producer.status().rechecks == 0; step++) cluster.loop.run_for(1ms);
    return producer.status().rechecks != 0;
  }

  SimulatedCluster cluster{3};
  ProducerCore producer{cluster.core, {.id = 7, .replicas = {0, 1, 2}, .placement = 7}, [] {}};
  std::set<NodeId> refusing{0, 1, 2};
  std::set<NodeId> cut_off;  ///< From the catalog.
  std::set<NodeId> silent;
  bool is_raised = false;
  bool is_slow = false;                            ///< To refuse.
  std::map<NodeId, roundlog::Appended> under_way;  ///< Each node's first refusal since.
};

TEST_F(HopelessShot, StaysSoWhileTheLimitDoesThoughANodeIsDown) {
  silent = {0};
  ASSERT_TRUE(recheck());
  EXPECT_TRUE(is_hopeless());
}

TEST_F(HopelessShot, StaysSoWhileTheCatalogIsDown) {
  cut_off = {0, 1, 2};
  ASSERT_TRUE(recheck());
  EXPECT_TRUE(is_hopeless());
}

TEST_F(HopelessShot, IsSavedThoughNoNodeHadHeardOfTheRaisedLimit) {
  ASSERT_TRUE(is_hopeless());
  is_raised = true;
  ASSERT_TRUE(recheck());
  EXPECT_FALSE(is_hopeless());
  EXPECT_EQ(producer.status().acknowledged, 1);
}

TEST_F(HopelessShot, IsNotSoOnTheWordOfOneNodeWithAnOldLimit) {
  is_raised = true;
  cut_off = {0};
  silent = {1};
  EXPECT_FALSE(recheck());
  EXPECT_FALSE(is_hopeless());
  refusing.erase(1);
  silent.clear();
  cluster.loop.run_for(5s);
  EXPECT_EQ(producer.status().rechecks, 1);
  EXPECT_EQ(producer.status().acknowledged, 1);
}

TEST_F(HopelessShot, IsNotSoByRefusalsThatWereUnderWay) {
  is_slow = true;
  cluster.loop.run_for(5s);
  ASSERT_EQ(under_way.size(), 3);
  producer.recheck();
  cluster.loop.run_for(10ms);
  for (const auto& [node, refused] : under_way)
    cluster.send(node, roundlog::Reply{.stream = 7, .body = refused});
  cluster.loop.run_for(10ms);
  EXPECT_EQ(producer.status().rechecks, 0);
  EXPECT_FALSE(is_hopeless());
}

}  // namespace
}  // namespace seamgrid
