#include <gtest/gtest.h>

#include "sim/client.testing.h"

namespace seamgrid::simulator {
namespace {

constexpr uint64_t kUnreadBytes = 16 << 10;

struct SimulatedBacklog : testing::Test {
  SimulatedBacklog() { cluster.found(); }

  void close_and_read_to_the_end(Stream& stream) {
    stream.is_read = stream.closing = true;
    cluster.await(60s, "the stream's end", [&] { return stream.stage == Stream::Stage::kDeleted; });
  }

  Cluster cluster{1, {.limits = {.stream = {.undecoded_bytes = kUnreadBytes, .unread_bytes = kUnreadBytes}}}};
  Client client{cluster, kFirstClient};
};

TEST_F(SimulatedBacklog, ADeadConsumersStreamAloneIsRefusedAndLosesNothing) {
  Stream& unread = client.open();
  Stream& neighbour = client.open({.confirm_period = 100ms});
  unread.is_read = false;
  cluster.world.run_for(5s);
  EXPECT_GT(unread.refused_rounds, 0);
  EXPECT_EQ(neighbour.refused_rounds, 0);
  EXPECT_GT(neighbour.checker.delivered().round, 4000);
  for (const NodeId node : cluster.nodes()) {
    const NodeStatus status = cluster.server(node).status().value();
    for (const StreamReport& stream : status.report.streams)
      EXPECT_LT(stream.unread_bytes, kUnreadBytes + 1024);
  }
  const Round accepted = unread.checker.acknowledged().round;
  EXPECT_LT(accepted, 2000);
  close_and_read_to_the_end(unread);
  EXPECT_GT(unread.checker.delivered().round, accepted) << "what was refused is offered again";
}

TEST_F(SimulatedBacklog, BatchesThatEachFillTheBoundStillPass) {
  const Stream& stream = client.open({.batch_rounds = 30'001, .batch_period = 500ms, .confirm_period = 0s});
  ASSERT_GT(stream.checker.batch({}, stream.options.batch_rounds).defects.size(), kUnreadBytes);
  cluster.await(60s, "a third batch", [&] { return stream.checker.acknowledged().round > 90'000; });
}

}  // namespace
}  // namespace seamgrid::simulator
