#include <gmock/gmock.h>

#include <thread>

#include "base/error.h"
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

/// A user may hold 4 MiB.
struct UsersRoom : testing::Test {
  static void configure(ClusterFile& file, const Path&) { file.limits.user.bounds.unread_bytes = 4 << 20; }

  /// Models that differ in their `variant` alone need the same room, and are opened through any node.
  static Model model(int variant) {
    return compile_model(repetition_code_dem(25, 100'000, 0.02 + 1e-9 * variant), "test")
        .with_windowing({.core = 20'000, .buffer = 10});
  }

  /// False if it is refused for lack of room.
  bool opens(const std::string& user, int number, int variant) try {
    client.open_producer({user, std::to_string(number)}, model(variant), {});
    return true;
  } catch (const Error& error) {
    EXPECT_THAT(error.what(), testing::HasSubstr("no room for the stream's two windows"));
    return false;
  }

  const LiveCluster cluster{configure};
  Client client{cluster.file(), {.saves_when_dropped = false}};
};

TEST_F(UsersRoom, StreamsOpenedAtOnceGetNoMoreThanOneAfterAnother) {
  constexpr int kAtOnce = 40;
  int fitting = 0;
  while (fitting < kAtOnce && opens("patient", fitting, 0)) fitting++;
  ASSERT_THAT(fitting, testing::AllOf(testing::Gt(1), testing::Lt(kAtOnce / 2)));
  for (const int variants : {1, kAtOnce}) {
    std::atomic<int> opened = 0;
    std::vector<std::jthread> threads;
    threads.reserve(kAtOnce);
    for (int number = 0; number < kAtOnce; number++)
      threads.emplace_back([&, number] {
        opened += opens(fmt::format("hasty{}", variants), number, number % variants) ? 1 : 0;
      });
    threads.clear();
    EXPECT_EQ(opened, fitting) << variants;
  }
}

}  // namespace
}  // namespace seamgrid
