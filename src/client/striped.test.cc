#include <gmock/gmock.h>

#include "base/error.h"
#include "client/live_cluster.testing.h"
#include "control/administration.h"

namespace seamgrid {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

/// The tests share one cluster, and each has a stream of its own name.
struct StripedClient : testing::Test {
  static void SetUpTestSuite() { cluster.emplace(); }
  static void TearDownTestSuite() { cluster.reset(); }

  StripedClient() {
    stream.add({.length = 1000, .starts_endless = true});
    stream.add({.length = 12, .count = 600});
    stream.add({.length = 100, .count = 30, .last_sealed_after = 47});
    // It ends with a stub.
    stream.add({.length = 1000, .last_sealed_after = 4 * 160 + 3, .starts_endless = true});
  }
  ~StripedClient() override { client.delete_stream(name); }

  std::unique_ptr<Producer> open_producer(const StreamOptions& options = {.substreams = 3}) {
    return client.open_producer(name, stream.model(), options);
  }
  static ClusterStatus status() { return Administration(cluster->file()).current_status(); }

  static inline std::optional<LiveCluster> cluster;
  Client client{cluster->file()};
  const StreamName name{"ada", testing::UnitTest::GetInstance()->current_test_info()->name()};
  TestStream stream{windowed_surface_code(), kDefaultRule, 1};
};

TEST_F(StripedClient, DeliversTheEdgesOfOneStreamAndDeletesWhatWasRead) {
  const auto producer = open_producer();
  auto consumer = client.open_consumer(name);
  append(*producer, stream);
  EXPECT_TRUE(producer->flush(kAges));
  EXPECT_EQ(producer->acknowledged(), stream.end().round);
  const Position middle = read_and_check(*consumer, stream, {}, 400);
  consumer->confirm({middle, {7}});
  ASSERT_TRUE(consumer->flush(kAges));

  const auto successor = client.open_consumer(name);
  EXPECT_THAT(eventual_error([&] { consumer->read({}); }), HasSubstr("a newer consumer"));
  EXPECT_EQ(successor->saved().state, Bytes{7});
  EXPECT_EQ(read_and_check(*successor, stream, middle), stream.end());
  EXPECT_FALSE(successor->finished());
  EXPECT_EQ(producer->close(kAges), stream.end());
  EXPECT_FALSE(successor->read(kAges));
  EXPECT_TRUE(successor->finished());

  const std::vector<StreamStatus> rows = status().streams();
  ASSERT_THAT(rows, testing::SizeIs(1));
  EXPECT_EQ(rows[0].report.acknowledged, stream.end().round);
  EXPECT_TRUE(rows[0].report.closed);
  EXPECT_THAT(
      [&] {
        client.open_consumer({"ada", rows[0].substreams[0].record.name});
      },
      ThrowsMessage<Error>(HasSubstr("is part of the striped stream")));
  EXPECT_THROW(successor->confirm({stream.end(), Bytes(4001)}), Error);
  successor->confirm({stream.end(), Bytes(4000)});
  eventually([] { return status().catalog.streams.size() == 2; });
}

TEST_F(StripedClient, ASuccessorSealsTheShotAndFencesTheProducerBefore) {
  const auto first = open_producer();
  append(*first, stream, 0, 15);
  ASSERT_TRUE(first->flush(kAges));
  const Round end = first->acknowledged();
  const auto second = open_producer({});
  EXPECT_EQ(second->next(), (Position{end, 1, 0}));
  EXPECT_THAT(eventual_error([&] {
                if (first->next().round == end) append(*first, stream, 15, 16);
              }),
              HasSubstr("a newer producer"));
  EXPECT_EQ(first->acknowledged(), end);
}

TEST_F(StripedClient, RefusesWhatItCannotDoWithTheCause) {
  const auto refuses = [&](const StreamOptions& options, const char* cause) {
    EXPECT_THAT([&] { open_producer(options); }, ThrowsMessage<Error>(HasSubstr(cause)));
  };
  refuses({.temporary = true, .substreams = 2}, "a temporary stream can't be striped");
  refuses({.substreams = 0}, "1 to 64 substreams");
  refuses({.substreams = 65}, "2 to 64 substreams");
  EXPECT_THAT(
      [&] { client.open_producer(name, stream.model().steered(Steering::kWeights), {.substreams = 2}); },
      ThrowsMessage<Error>(HasSubstr("soft input")));
  EXPECT_FALSE(client.has_stream(name));
  open_producer();
  refuses({.substreams = 1}, "another number of substreams (3, not 1)");
}

}  // namespace
}  // namespace seamgrid
