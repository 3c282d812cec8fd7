#include <gtest/gtest.h>

#include "protocol/frames.h"
#include "sim/client.testing.h"

namespace seamgrid::simulator {
namespace {

/// A stream that is being written, and a reader at node 0 that sends only what the test tells it to.
struct SimulatedSubscription : testing::Test {
  SimulatedSubscription() {
    cluster.found();
    stream = &client.open({.batch_rounds = 100});
    stream->is_read = false;
    cluster.await(10s, "some rounds", [&] { return stream->checker.acknowledged().round > 1000; });
    id = stream->checker.record().value().id;
    token = stream->checker.record().value().token;
    connection = network->connect(Wires::address_of(0));
    connection->start(
        {.on_frame = [](ByteView) {}, .on_closed = [](const std::string& why) { FAIL() << why; }});
    send(wire::Hello{cluster.file.name, 0}.as_sent());
  }
  ~SimulatedSubscription() override { reader->end(); }

  template <class Message>
  void send(const Message& message) {
    reader->run([&] { connection->send(wire::encode<wire::ToNode>(message)); });
  }
  void subscribe() { send(wire::Subscribe{id, 1, {}, int64_t{1} << 40, {}, token}); }
  NodeReport report(NodeId node) { return cluster.server(node).status().value().report; }

  /// Has the node answer with about so many bytes.
  void draw_answers(size_t bytes) {
    const wire::Located answer{id, stream->checker.record()};
    for (size_t left = bytes / wire::encode<wire::FromNode>(answer).size(); left > 0; left--)
      send(wire::Locate{id});
    cluster.world.run_for(200ms);
  }

  Cluster cluster{1,
                  {.limits = {.stream = {.undecoded_bytes = 16 << 10, .unread_bytes = 16 << 20}},
                   .network = {.buffer_bytes = 128 << 10}}};
  Client client{cluster, kFirstClient};
  Stream* stream = nullptr;
  StreamId id = 0;
  uint64_t token = 0;
  const std::shared_ptr<Process> reader = std::make_shared<Process>(cluster.world, "reader", nullptr);
  const std::unique_ptr<Network> network = cluster.wires.attach(kFirstClient + 1, *reader);
  std::shared_ptr<Connection> connection;
};

TEST_F(SimulatedSubscription, NothingIsDecodedForAConnectionThatHasAMebibyteWaiting) {
  cluster.world.run_for(100ms);
  auto cut = cluster.wires.cut([](HostId, HostId to) { return to == kFirstClient + 1; });
  draw_answers(900 << 10);  // The network takes 128 KiB of it.
  subscribe();
  cluster.await(1s, "corrections", [&] { return report(0).rounds_decoded > 1000; });
  draw_answers(400 << 10);
  const uint64_t decoded = report(0).rounds_decoded;
  cluster.world.run_for(1s);
  EXPECT_EQ(report(0).rounds_decoded, decoded);
  cut.reset();
  cluster.await(10s, "the rest", [&] { return report(0).rounds_decoded > decoded + 10'000; });
}

struct SimulatedLiar : SimulatedSubscription {
  /// Node 0 decodes far too slowly, and the reader tells it this every 100 ms, and the other nodes nothing.
  void expect_refusal(const std::optional<wire::Reading::Stream>& word) {
    cluster.server(0).slowness = 100;
    subscribe();
    for (int turn = 0; turn < 50; turn++) {
      if (word) send(wire::Reading{{*word}});
      cluster.world.run_for(100ms);
    }
    EXPECT_GT(stream->refused_rounds, 0);
    EXPECT_LT(stream->checker.acknowledged().round, 25'000) << "of 50,000 that were due";
    send(wire::Cancel{id, 1});
    cluster.await(10s, "the refused rounds", [&] { return stream->checker.acknowledged().round > 50'000; });
  }
};

TEST_F(SimulatedLiar, AConsumerThatNeverReportsMeetsTheBound) { expect_refusal(std::nullopt); }

TEST_F(SimulatedLiar, AConsumerThatReportsToItsDecoderAloneMeetsTheBound) {
  expect_refusal({{id, {}, true, token}});
}

TEST_F(SimulatedLiar, AConsumerThatClaimsToBeAheadMeetsTheBound) {
  expect_refusal({{id, {1'000'000, 25'000, 0}, true, token}});
}

}  // namespace
}  // namespace seamgrid::simulator
