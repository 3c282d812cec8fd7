#include <gmock/gmock.h>

#include <csignal>
#include <thread>

#include "base/error.h"
#include "client/live_cluster.testing.h"
#include "model/fixtures.testing.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::ThrowsMessage;

struct Backpressure : testing::Test {
  static void set_limits(ClusterFile& cluster, const Path&) {
    cluster.limits.stream.unread_bytes = 1 << 20;
    cluster.limits.seal_after_s = 2;
  }

  const LiveCluster cluster{set_limits};
  Client client{cluster.file(), {.saves_when_dropped = false}};
};

TEST_F(Backpressure, AStalledConsumerStopsOnlyItsOwnStreamAndLosesNothing) {
  TestStream stream = mixed_stream(1);
  stream.add({.length = 100, .count = 150, .max_batch = 2});
  const auto producer = client.open_producer({"ada", "stalled"}, stream.model(), {});
  size_t taken = 0;
  std::optional<Refusal> refusal;
  eventually([&] {
    if (producer->flush(0s) || producer->refused() != 0) {
      for (int burst = 0; burst < 10 && !(refusal = producer->offer(stream.batches().at(taken))); burst++)
        taken++;
    }
    return refusal.has_value();
  });
  EXPECT_EQ(refusal->bound, "unread_bytes of the stream (1048576)");
  EXPECT_GT(refusal->retry_after, 0s);
  EXPECT_LT(refusal->first_round, producer->next().round);
  eventually([&] { return producer->acknowledged() >= refusal->first_round; });

  const TestStream other = mixed_stream(2);
  const auto neighbour = client.open_producer({"ada", "other"}, other.model(), {});
  append(*neighbour, other);
  EXPECT_EQ(read_and_check(*client.open_consumer({"ada", "other"}), other), other.end());
  EXPECT_EQ(neighbour->refused(), 0);

  const std::jthread appender([&] { append(*producer, stream, taken); });
  const auto consumer = client.open_consumer({"ada", "stalled"});
  for (Position at; at != stream.end(); consumer->confirm({at})) {
    at = read_and_check(*consumer, stream, at, at.round + 1);
  }
}

TEST_F(Backpressure, AUserCannotFillTheClientsQueues) {
  const Model model = compile_model(surface_code_dem(), "test");
  std::vector<std::unique_ptr<Producer>> hog;
  for (const char* name : {"a", "b", "c", "d"}) hog.push_back(client.open_producer({"hog", name}, model, {}));
  const auto other = client.open_producer({"ada", "a"}, model, {});
  for (const NodeId node : {0, 1, 2}) cluster.signal(node, SIGSTOP);
  const Blob mebibyte(Bytes(1 << 20));
  const auto offer = [&](Producer& producer) {
    return producer.offer({{producer.next(), 12, 12}, mebibyte});
  };
  for (size_t batch = 0; batch < 16; batch++) ASSERT_FALSE(offer(*hog[batch % hog.size()]));
  EXPECT_EQ(offer(*hog[0]).value().bound, "unacknowledged bytes of a user (16777216)");
  EXPECT_FALSE(offer(*other));
  hog.pop_back();
  EXPECT_FALSE(offer(*hog[0]));
}

TEST_F(Backpressure, WhatAStreamHoldsBackDoesNotCountForItsUser) {
  const auto producer = client.open_producer({"ada", "a"}, compile_model(surface_code_dem(), "test"), {});
  for (const NodeId node : {0, 1, 2}) cluster.signal(node, SIGSTOP);
  const Blob mebibyte(Bytes(1 << 20));
  const auto offer = [&] { return producer->offer({{producer->next(), 12, 12}, mebibyte}); };
  for (size_t batch = 0; batch < 32; batch++) ASSERT_FALSE(offer());
  EXPECT_EQ(offer().value().bound, "unacknowledged bytes of a stream (33554432)");
}

TEST_F(Backpressure, AStreamWithoutRoomForTwoWindowsIsRefusedAtOpening) {
  const Model large = compile_model(surface_code_dem({.distance = 15, .p_bulk = 0.02}), "large")
                          .with_windowing({.core = 10000, .buffer = 10});
  EXPECT_THAT(
      [&] {
        client.open_producer({"ada", "large"}, large, {});
      },
      ThrowsMessage<Error>(HasSubstr("two windows")));
}

TEST_F(Backpressure, TheNodesSealAnAbandonedShot) {
  TestStream stream(windowed_surface_code(), kDefaultRule, 1);
  stream.add({.length = 100, .last_sealed_after = 47, .max_batch = 10});
  {
    const auto producer = client.open_producer({"ada", "abandoned"}, stream.model(), {});
    for (RoundBatch batch : stream.batches()) {
      batch.extent.sealed = false;
      if (batch.extent.rounds != 0) eventually([&] { return !producer->offer(batch); });
    }
    ASSERT_TRUE(producer->flush(kAges));
  }
  EXPECT_EQ(read_and_check(*client.open_consumer({"ada", "abandoned"}), stream), (Position{47, 1, 0}));
}

}  // namespace
}  // namespace seamgrid
