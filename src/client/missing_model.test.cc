#include <gtest/gtest.h>

#include <asio/io_context.hpp>

#include "client/live_cluster.testing.h"
#include "control/administration.h"
#include "control/free_ports.h"
#include "protocol/frames.h"

namespace seamgrid {
namespace {

/// Four nodes, of which one can't save models.
struct MissingModel : testing::Test {
  static constexpr NodeId kLacking = 3;

  MissingModel() { std::filesystem::rename(models, hidden); }

  StreamRecord record() const { return admin.change(NoChange{}).streams.begin()->second; }

  const LiveCluster cluster{[](ClusterFile& file, const Path&) { file.nodes = free_local_members(4); }};
  const Path models = cluster.data_dir(kLacking) / "models";
  const Path hidden = cluster.data_dir(kLacking) / "hidden";
  const Administration admin{cluster.file()};
  Client client{cluster.file()};
  const TestStream stream = mixed_stream(1);
  const StreamName name{"ada", "a"};
};

TEST_F(MissingModel, AStreamSurvivesAFailureWhileItsNewcomerLacksTheModel) {
  admin.change(DrainNode{kLacking});
  const auto producer = client.open_producer(name, stream.model(), {});
  const auto consumer = client.open_consumer(name);
  append(*producer, stream, 0, 1);
  ASSERT_TRUE(producer->flush(kAges));

  admin.change(AdmitNode{kLacking, 1});
  cluster.kill(2);
  append(*producer, stream, 1, 2);
  ASSERT_TRUE(producer->flush(kAges));
  EXPECT_FALSE(record().moving_to.empty());

  std::filesystem::rename(hidden, models);
  eventually([&] { return record().moving_to.empty(); });
  append(*producer, stream, 2);
  EXPECT_EQ(read_and_check(*consumer, stream), stream.end());
}

TEST_F(MissingModel, ANodeWithRoundsButNotTheirModelIsCatchingUp) {
  const auto producer = client.open_producer(name, stream.model(), {});
  append(*producer, stream);
  ASSERT_TRUE(producer->flush(kAges));
  eventually([&] {
    return admin.status().nodes.at(kLacking).reply.value().report.rounds_saved == stream.end().round;
  });
  // A stream that has just opened gets a few seconds for its model.
  eventually([&] { return admin.status().state(kLacking) == NodeState::kCatchingUp; });
  std::filesystem::rename(hidden, models);
  eventually([&] { return admin.status().healthy(kLacking); });
}

TEST_F(MissingModel, ASubscriptionWaitsLongerForAModelThanForTheCatalog) {
  constexpr StreamId kUnknown = UINT32_MAX;
  client.open_producer(name, stream.model(), {});
  const StreamId known = record().id;

  asio::io_context io;
  std::optional<StreamId> first_declined;
  const auto on_frame = [&](ByteView frame) {
    const auto message = wire::decode<wire::FromNode>(frame);
    const auto* const declined = std::get_if<wire::Declined>(&message);
    if (declined && !first_declined) first_declined = declined->stream;
  };
  const auto connection = connect_to(io, admin.cluster().node(kLacking).address(), nullptr);
  connection->start({.on_frame = on_frame, .on_closed = [](const std::string&) {}});
  connection->send(wire::encode<wire::ToNode>(wire::Hello{admin.cluster().name, kLacking}.as_sent()));
  for (const StreamId id : {known, kUnknown})
    connection->send(wire::encode<wire::ToNode>(
        wire::Subscribe{.stream = id, .subscription = 1, .token = record().token}));
  eventually([&] {
    io.poll();
    return first_declined.has_value();
  });
  EXPECT_EQ(first_declined, kUnknown);
}

}  // namespace
}  // namespace seamgrid
