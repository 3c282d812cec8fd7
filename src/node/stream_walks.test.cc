#include "node/stream_walks.h"

#include <gtest/gtest.h>

#include <numeric>
#include <thread>

#include "system/asio_loop.h"

namespace seamgrid {
namespace {

std::vector<StreamId> first_ids(size_t count) {
  std::vector<StreamId> ids(count);
  std::iota(ids.begin(), ids.end(), 1);
  return ids;
}

TEST(StreamWalks, VisitsEachStreamOnceAndFewInATurn) {
  for (const size_t count : {0, 1, 256, 257, 100'000}) {
    AsioLoop loop;
    const StreamWalks walks(loop, Duration::max());
    std::vector<StreamId> visited;
    size_t in_this_turn = 0;
    const auto visit = [&](std::span<const StreamId> ids) {
      EXPECT_LE(in_this_turn += ids.size(), StreamWalks::kStreamsInATurn);
      visited.insert(visited.end(), ids.begin(), ids.end());
      loop.defer([&] { in_this_turn = 0; });
    };
    loop.post([&] { walks.start(first_ids(count), visit, [&] { loop.stop(); }); });
    loop.run();
    EXPECT_EQ(visited, first_ids(count));
  }
}

TEST(StreamWalks, TakeFewTurnsOfALoopThatIsOverloaded) {
  using namespace std::chrono_literals;
  AsioLoop loop;
  const StreamWalks walks(loop, 1ms);
  size_t turns = 0;
  const auto visit = [&](std::span<const StreamId>) {
    ++turns;
    std::this_thread::sleep_for(20ms);
  };
  loop.post([&] { walks.start(first_ids(10'000), visit, [&] { loop.stop(); }); });
  loop.run();
  EXPECT_LE(turns, 3U);
}

TEST(StreamWalks, EndWithTheirOwner) {
  AsioLoop loop;
  int visits = 0;
  StreamWalks(loop, Duration::max())
      .start(
          first_ids(1000), [&](std::span<const StreamId>) { visits++; }, [] { ADD_FAILURE(); });
  loop.post([&] { loop.stop(); });
  loop.run();
  EXPECT_EQ(visits, 1);
}

}  // namespace
}  // namespace seamgrid
