#include "client/client.h"

#include <gmock/gmock.h>

#include <atomic>
#include <thread>

#include "base/error.h"
#include "client/consumer.h"
#include "client/live_cluster.testing.h"
#include "model/fixtures.testing.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::ThrowsMessage;

/// The tests share one cluster, and each has a stream of its own name.
struct ClientTest : testing::Test {
  static void SetUpTestSuite() { cluster.emplace(); }
  static void TearDownTestSuite() { cluster.reset(); }

  std::unique_ptr<Producer> open_producer() { return client.open_producer(name, stream.model(), {}); }

  static inline std::optional<LiveCluster> cluster;
  Client client{cluster->file()};
  const StreamName name{"ada", testing::UnitTest::GetInstance()->current_test_info()->name()};
  TestStream stream = mixed_stream(1);
};

TEST_F(ClientTest, DeliversTheReferenceDecodersEdgesInOrder) {
  const auto producer = open_producer();
  std::atomic<int> announced = 0;
  const auto consumer = client.open_consumer(name, [&] { announced++; });
  append(*producer, stream);
  EXPECT_TRUE(producer->flush(kAges));
  EXPECT_EQ(producer->acknowledged(), stream.end().round);
  EXPECT_EQ(read_and_check(*consumer, stream), stream.end());
  EXPECT_FALSE(consumer->finished());
  EXPECT_EQ(producer->close(kAges), stream.end());
  EXPECT_FALSE(consumer->read(kAges));
  EXPECT_TRUE(consumer->finished());
  EXPECT_GT(announced, 0);
  EXPECT_GT(client.server_cpu_seconds().at(0), 0);
}

TEST_F(ClientTest, AStreamOfLowLatencyGetsTheSameEdges) {
  const auto producer = client.open_producer(name, stream.model(), {.low_latency = true});
  const auto consumer = client.open_consumer(name);
  append(*producer, stream);
  EXPECT_EQ(read_and_check(*consumer, stream), stream.end());
}

TEST_F(ClientTest, StreamsFillOneLoopBeforeTheNextStartsAndThoseOfLowLatencyHaveTheirOwn) {
  ClientState state(read_cluster_file(cluster->file()), {.most_loops = 2});
  std::vector<std::shared_ptr<ClientThread>> seats;
  for (StreamId id = 0; id < 10; id++) seats.push_back(state.thread_of({.id = id}, 0.125));
  for (StreamId id = 0; id < 8; id++) EXPECT_EQ(seats[id].get() == &state.first_thread(), id < 4);
  EXPECT_EQ(std::ranges::count(seats, seats[0]), 5);
  EXPECT_EQ(std::ranges::count(seats, seats[4]), 5);
  EXPECT_EQ(state.thread_of({.id = 5}), seats[5]);
  EXPECT_EQ(std::ranges::count(seats, state.thread_of({.id = 20, .low_latency = true})), 0);
  seats.erase(seats.begin(), seats.begin() + 2);
  EXPECT_EQ(state.thread_of({.id = 21}, 0.125).get(), &state.first_thread());
}

TEST_F(ClientTest, ANewConsumerFetchesTheModelAndResumesAtTheCursor) {
  const auto producer = open_producer();
  append(*producer, stream);
  const auto first = client.open_consumer(name);
  const Position cursor = read_and_check(*first, stream, {}, 150);
  EXPECT_THROW(first->confirm({{cursor.round + 1000, cursor.shot + 10, 0}}), Error);
  first->confirm({cursor, {1, 2, 3}});
  ASSERT_TRUE(first->flush(kAges));

  const auto second = Client(cluster->file()).open_consumer(name);
  EXPECT_EQ(second->model().bytes(), stream.model().bytes());
  EXPECT_EQ(second->saved().position, cursor);
  EXPECT_EQ(second->saved().state, (Bytes{1, 2, 3}));
  EXPECT_EQ(read_and_check(*second, stream, cursor), stream.end());
  EXPECT_THAT(eventual_error([&] { first->read(0s); }), HasSubstr("a newer consumer"));
  EXPECT_TRUE(client.open_consumer_handle(name)->saved().is_bare)
      << "or Python may take the state for its own";
}

TEST_F(ClientTest, ANewProducerFencesTheOldAndGoesOnWhereItStopped) {
  const auto first = open_producer();
  append(*first, stream, 0, 10);
  ASSERT_TRUE(first->flush(kAges));
  const auto second = open_producer();
  EXPECT_EQ(second->next(), stream.batches()[10].extent.first);
  EXPECT_THAT(eventual_error([&] { first->next(); }), HasSubstr("a newer producer"));
  EXPECT_THROW((void)second->offer(stream.batches()[11]), Error);
  append(*second, stream, 10);
  EXPECT_EQ(read_and_check(*client.open_consumer(name), stream), stream.end());
}

TEST_F(ClientTest, AMalformedRoundFailsOnlyItsOwnShot) {
  stream.add(
      {.length = 12, .count = 3, .tamper = [](RoundLists& rounds) { rounds.items.back() = 1'000'000; }});
  stream.add({.length = 12});
  const auto producer = open_producer();
  append(*producer, stream);
  EXPECT_EQ(read_and_check(*client.open_consumer(name), stream), stream.end());
}

TEST_F(ClientTest, AStreamKeepsItsModelUntilItIsDeleted) {
  const auto producer = open_producer();
  const auto consumer = client.open_consumer(name);
  const Model other = compile_model(repetition_code_dem(5, 12, 0.01), "other");
  EXPECT_THROW(client.open_producer(name, other, {}), Error);
  client.delete_stream(name);
  client.delete_stream(name);
  EXPECT_THAT(eventual_error([&] { append(*producer, stream), producer->flush(kAges); }),
              HasSubstr("deleted"));
  EXPECT_THAT(eventual_error([&] { consumer->read(0s); }), HasSubstr("deleted"));
  EXPECT_THAT([&] { client.open_consumer(name); }, ThrowsMessage<Error>(HasSubstr("no stream")));
  EXPECT_EQ(client.open_producer(name, other, {})->next(), Position{});
}

TEST_F(ClientTest, ManyStreamsOpenAtOnce) {
  const TestStream short_stream = mixed_stream(2, 1);
  std::vector<std::jthread> users;
  users.reserve(40);
  for (int user = 0; user < 40; user++) {
    users.emplace_back([&, user] {
      const StreamName own{std::to_string(user), name.name};
      const auto producer = client.open_producer(own, short_stream.model(), {});
      append(*producer, short_stream);
      EXPECT_EQ(read_and_check(*client.open_consumer(own), short_stream), short_stream.end());
    });
  }
}

}  // namespace
}  // namespace seamgrid
