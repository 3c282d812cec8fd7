#include "node/replacer.h"

#include <gmock/gmock.h>

namespace seamgrid {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;
using testing::SizeIs;

/// Node 1 of three cells of three, with ten streams in the first.
struct ReplacerTest : testing::Test {
  ReplacerTest() {
    for (NodeId id = 0; id < 9; id++) catalog.apply({.writes = {Member{.id = id}}});
    for (StreamId id = 1; id <= 10; id++)
      catalog.apply({.writes = {StreamRecord{.id = id, .name = std::to_string(id), .replicas = {0, 1, 2}}}});
    for (const NodeId node : {0, 2}) watch(node);
  }

  void watch(NodeId node) {
    if (node == 1) return;
    detector.watch(node, now);
    watched.insert(node);
  }
  /// The last review's moves.
  std::vector<ReplaceReplica> run_for(Duration duration) {
    std::vector<ReplaceReplica> moves;
    for (const Time end = now + duration; now < end;) {
      detector.tick(now += 100ms);
      for (const NodeId node : watched) {
        if (!silent.contains(node)) detector.heard(node, now);
      }
      moves = replacer.review(catalog, detector, now);
      for (const NodeId node : replacer.candidates()) watch(node);
    }
    return moves;
  }

  Time now = Time() + 1h;
  IndexedCatalog catalog;
  FailureDetector detector;
  Replacer replacer{1, {.replicas = 3}};
  std::set<NodeId> watched;
  std::set<NodeId> silent;
};

TEST_F(ReplacerTest, WaitsMinutesAndThenMovesAFewStreamsAtATimeToLivelyNodes) {
  silent = {0, 4};
  EXPECT_THAT(run_for(299s), IsEmpty());
  const std::vector<ReplaceReplica> moves = run_for(5s);
  ASSERT_THAT(moves, SizeIs(Replacer::kMostMoves));
  for (const ReplaceReplica& move : moves) {
    EXPECT_EQ(move.dead, 0);
    EXPECT_THAT(move.spare, testing::AnyOf(3, 5));
    StreamRecord moving = *catalog->stream(move.stream);
    moving.moving_to = {move.spare, 1, 2};
    catalog.apply({.writes = {moving}});
  }
  EXPECT_THAT(run_for(1s), IsEmpty());
  StreamRecord moved = *catalog->stream(moves[0].stream);
  moved.replicas = std::exchange(moved.moving_to, {});
  catalog.apply({.writes = {moved}});
  EXPECT_THAT(run_for(1s), SizeIs(1));
}

TEST_F(ReplacerTest, LooksFurtherIfTheNextCellIsAway) {
  silent = {0, 3, 4, 5};
  EXPECT_THAT(run_for(305s),
              testing::AllOf(SizeIs(Replacer::kMostMoves),
                             testing::Each(testing::Field(&ReplaceReplica::spare, testing::Ge(6)))));
}

TEST_F(ReplacerTest, LeavesItToALivelyReplicaWithALowerId) {
  silent = {2};
  EXPECT_THAT(run_for(10min), IsEmpty());
}

TEST_F(ReplacerTest, ANodeThatIsCutOffReplacesNobody) {
  silent = {0, 2};
  EXPECT_THAT(run_for(10min), IsEmpty());
}

}  // namespace
}  // namespace seamgrid
