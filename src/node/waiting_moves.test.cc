#include "node/waiting_moves.h"

#include <gtest/gtest.h>

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

/// Node 3 takes the place of node 1.
struct WaitingMovesTest : testing::Test {
  static constexpr StreamId kStream = 10;

  WaitingMoves on_node(NodeId self) {
    return WaitingMoves(self, {.has_model = [this](StreamId) { return has_model; },
                               .is_down = [this](NodeId node) { return node == down; },
                               .in_force = [this](StreamId) { return in_force; },
                               .place = [this](StreamId, const auto& given) { in_force = given.version; }});
  }

  const roundlog::Placement move{20, {0, 1, 2}, {0, 3, 2}};
  const Time start;
  bool has_model = false;
  std::optional<NodeId> down;
  std::optional<uint64_t> in_force = kStream;
};

TEST_F(WaitingMovesTest, TheNewcomerWaitsForTheModel) {
  in_force.reset();
  WaitingMoves moves = on_node(3);
  moves.place(kStream, move, start);
  moves.review(start + 1s);
  EXPECT_EQ(in_force, std::nullopt);
  has_model = true;
  moves.review(start + 1s);
  EXPECT_EQ(in_force, move.version);
}

TEST_F(WaitingMovesTest, OthersWaitUnlessTheNewcomerIsDown) {
  has_model = true;
  down = 2;
  WaitingMoves moves = on_node(0);
  moves.place(kStream, move, start);
  moves.review(start + 1s);
  EXPECT_EQ(in_force, kStream);
  down = 3;
  moves.review(start + 1s);
  EXPECT_EQ(in_force, move.version);
}

TEST_F(WaitingMovesTest, NobodyWaitsForEver) {
  WaitingMoves moves = on_node(0);
  moves.place(kStream, move, start);
  moves.place(kStream, move, start + 1min);
  EXPECT_EQ(in_force, move.version);
}

TEST_F(WaitingMovesTest, ARequestUnderALaterPlacementEndsTheWait) {
  WaitingMoves moves = on_node(0);
  moves.place(kStream, move, start);
  moves.on_request({kStream, kStream});
  EXPECT_EQ(in_force, kStream);
  moves.on_request({kStream, move.version});
  EXPECT_EQ(in_force, move.version);
}

TEST_F(WaitingMovesTest, AReplicaThatLacksTheStreamTakesItAtOnce) {
  in_force.reset();
  on_node(0).place(kStream, move, start);
  EXPECT_EQ(in_force, move.version);
}

TEST_F(WaitingMovesTest, AMoveIsForgottenOnceItHasEndedOrItsStreamIsDeleted) {
  WaitingMoves moves = on_node(0);
  moves.place(kStream, move, start);
  moves.place(kStream, {30, move.moving_to}, start);
  moves.place(kStream + 1, move, start);
  moves.remove(kStream + 1);
  moves.review(start + 1min);
  EXPECT_EQ(in_force, 30);
}

}  // namespace
}  // namespace seamgrid
