#include "client/core/balance.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <random>

namespace seamgrid {
namespace {

TEST(Balance, GivesAReturningNodeItsShareAndThenRests) {
  std::mt19937 random(1);
  std::vector<StreamLoad> streams;
  for (StreamId id = 0; id < 400; id++) {
    streams.push_back({id, std::lognormal_distribution(0.0, 1.0)(random), NodeId(id % 2), {0, 1, 2}});
  }
  int passes = 0;
  for (std::vector<Move> moves; !(moves = balance(streams)).empty(); passes++) {
    ASSERT_LT(passes, 10);
    for (const Move& move : moves) streams[move.stream].node = move.to;
  }
  std::array<double, 3> work{};
  for (const StreamLoad& stream : streams) work.at(stream.node) += stream.work;
  EXPECT_LE(std::ranges::max(work), 1.25 * std::ranges::min(work));
}

TEST(Balance, LeavesALoneStreamWhereItIs) {
  const std::vector<StreamLoad> streams{{1, 100, 0, {1, 2}}};
  EXPECT_TRUE(balance(streams).empty());
}

}  // namespace
}  // namespace seamgrid
