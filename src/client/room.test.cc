#include <gmock/gmock.h>

#include "client/live_cluster.testing.h"
#include "model/compile.h"
#include "model/fixtures.testing.h"
#include "rounds/codec.h"

namespace seamgrid {
namespace {

Blob quiet_round() {
  RoundLists defects;
  defects.end_round();
  Bytes code;
  encode_rounds(defects, code);
  return Blob(std::move(code));
}

/// A stream may hold 1 MiB.
struct Room : testing::Test {
  static void configure(ClusterFile& file, const Path&) { file.limits.stream.unread_bytes = 1 << 20; }

  const LiveCluster cluster{configure};
};

TEST_F(Room, AWindowOfSingleRoundsMayPassItsStreamsBound) {
  constexpr uint32_t kRounds = 8000;  // What each batch counts for makes them 1.2 MiB.
  const Model model = compile_model(repetition_code_dem(3, kRounds, 0.001), "test").with_windowing({});
  Client client(cluster.file(), {.saves_when_dropped = false});
  const auto producer = client.open_producer({"ada", "a"}, model, {});
  for (uint32_t round = 0; round < kRounds; round++) {
    ASSERT_FALSE(producer->offer({{producer->next(), 1, kRounds}, quiet_round()})) << round;
  }
  eventually([&] { return producer->flush(Duration()) || producer->refused() != 0; });
  ASSERT_EQ(producer->acknowledged(), kRounds);
  EXPECT_EQ(client.open_consumer({"ada", "a"})->read(kAges).value().extent.rounds, kRounds);
}

}  // namespace
}  // namespace seamgrid
