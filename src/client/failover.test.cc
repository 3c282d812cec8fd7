#include <gtest/gtest.h>

#include <csignal>
#include <thread>

#include "client/cuttable_wire.testing.h"
#include "client/live_cluster.testing.h"
#include "control/administration.h"
#include "model/compile.h"
#include "rounds/codec.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

/// Enough streams that every node decodes some, moved along a part at a time.
struct Failover : testing::Test {
  static constexpr size_t kParts = 6;
  struct Ends {
    std::unique_ptr<Producer> producer;
    std::unique_ptr<Consumer> consumer;
    Position read;
  };

  Failover() {
    for (const char* name : {"a", "b", "c", "d", "e", "f"}) {
      auto producer = client.open_producer({"ada", name}, stream.model(), {});
      ends.push_back({std::move(producer), client.open_consumer({"ada", name})});
    }
    append_part();
    read_part();
  }

  size_t batches(size_t parts) const { return stream.batches().size() * parts / kParts; }

  void append_part() {
    for (const Ends& end : ends) append(*end.producer, stream, batches(parts), batches(parts + 1));
    parts++;
  }

  /// Reads all but the last window of what was appended.
  void read_part() {
    const Round until =
        parts == kParts ? UINT64_MAX : stream.batches()[batches(parts)].extent.first.round - 60;
    for (Ends& end : ends) end.read = read_and_check(*end.consumer, stream, end.read, until);
  }

  void finish() {
    while (parts < kParts) append_part();
    read_part();
    for (const Ends& end : ends) EXPECT_EQ(end.read, stream.end());
  }

  const LiveCluster cluster;
  CuttableWire wire{cluster.file(), 0};
  Client client{wire.cluster_file()};
  const TestStream stream = mixed_stream(1, 20);
  std::vector<Ends> ends;
  size_t parts = 0;
};

TEST_F(Failover, StreamsCarryOnThroughEachNodesPauseAndDeath) {
  for (const NodeId node : {0, 1}) {
    cluster.signal(node, SIGSTOP);
    append_part();
    read_part();
    cluster.signal(node, SIGCONT);
    append_part();
    cluster.kill(node);
    read_part();
    cluster.up();
  }
  finish();
}

TEST_F(Failover, StreamsCarryOnWhenANodeCannotHearTheClient) {
  wire.cut(CuttableWire::Way::kToNode);
  finish();
  EXPECT_GT(wire.frames_lost(), 0);
}

TEST_F(Failover, StreamsCarryOnWhenTheClientCannotHearANode) {
  wire.cut(CuttableWire::Way::kToClient);
  finish();
  EXPECT_GT(wire.frames_lost(), 0);
}

TEST_F(Failover, RoundsTakeADetourToASlowNodeThatTheMajorityNeeds) {
  cluster.kill(2);
  wire.throttle();
  finish();
}

TEST_F(Failover, StreamsLeaveANodeWhoseUnitsAreAllStopped) {
  const std::vector<int> units = Administration(cluster.file()).status().nodes.at(0).reply->report.unit_pids;
  for (const pid_t unit : units) kill(unit, SIGSTOP);
  finish();
  for (const pid_t unit : units) kill(unit, SIGCONT);
}

TEST_F(Failover, AWipedNodeGetsTheModelFromItsPeers) {
  cluster.kill(0);
  std::filesystem::remove_all(cluster.data_dir(0));
  append_part();
  cluster.up();
  cluster.kill(1);
  finish();
  EXPECT_TRUE(std::filesystem::exists(cluster.data_dir(0) / "models" / stream.model().id()));
}

TEST_F(Failover, NothingIsAcknowledgedWithoutAMajority) {
  for (const Ends& end : ends) ASSERT_TRUE(end.producer->flush(kAges));
  const Round before = ends[0].producer->acknowledged();
  cluster.kill(0);
  cluster.kill(1);
  append_part();
  EXPECT_FALSE(ends[0].producer->flush(1s));
  EXPECT_EQ(ends[0].producer->acknowledged(), before);
  cluster.kill(2);
  cluster.up();
  finish();
}

TEST(Closing, WaitsForNothingThatAnotherThreadOffersLater) {
  const LiveCluster cluster;
  Client client(cluster.file());
  const auto producer = client.open_producer({"ada", "s"}, compile_model("error(0.1) D0 L0", "bit"), {});
  const auto offer_shot = [&] {
    RoundLists quiet;
    quiet.end_round();
    Bytes code;
    encode_rounds(quiet, code);
    return producer->offer({{producer->next(), 1, 1}, Blob(std::move(code))});
  };
  for (const NodeId node : {0, 1}) cluster.kill(node);
  ASSERT_FALSE(offer_shot());
  const std::jthread closer([&] { EXPECT_TRUE(producer->close(3 * kAges)); });
  EXPECT_NO_THROW(eventually([&] { return offer_shot().has_value(); }));
  cluster.up();
}

TEST(Deleting, OutlastsAnOpeningThatAPausedNodeCarriesOutLate) {
  const LiveCluster cluster;
  Client client{cluster.file()};
  Client other{cluster.file()};
  const TestStream stream = mixed_stream(1);
  client.open_producer({"ada", "kept"}, stream.model(), {});
  for (const NodeId node : {0, 1, 2}) {  // The model decides which is asked first.
    const StreamName own{"ada", fmt::format("own{}", node)};
    const StreamName shared{"ada", fmt::format("shared{}", node)};
    std::this_thread::sleep_for(1s);  // The client must trust all three.
    cluster.signal(node, SIGSTOP);
    {
      const std::jthread beside([&] { client.open_producer(shared, stream.model(), {}); });
      client.open_producer(own, stream.model(), {});
    }
    client.delete_stream(own);
    other.delete_stream(shared);
    cluster.signal(node, SIGCONT);
  }
  std::this_thread::sleep_for(1s);
  EXPECT_EQ(Administration(cluster.file()).change(NoChange{}).streams.size(), 1);
}

TEST(Deleting, LeavesTheNameFreeForAClientThatHasNotHeardOfIt) {
  const LiveCluster cluster;
  Client client{cluster.file()};
  const TestStream stream = mixed_stream(1);
  const StreamName name{"ada", "again"};
  {
    const auto producer = client.open_producer(name, stream.model(), {});
    append(*producer, stream, 0, 1);
    ASSERT_TRUE(producer->flush(kAges));
  }
  Client(cluster.file()).delete_stream(name);
  EXPECT_EQ(client.open_producer(name, stream.model(), {})->next(), Position{});
}

}  // namespace
}  // namespace seamgrid
