#include "node/replacer.h"

#include <gmock/gmock.h>

#include "catalog/placement_policy.h"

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
      write(StreamRecord{.id = id, .name = std::to_string(id), .replicas = {0, 1, 2}});
    for (const NodeId node : {0, 2}) watch(node);
  }

  void write(const CatalogWrite& change) { replacer.follow(*catalog, catalog.apply({.writes = {change}})); }
  /// Each three ids are a rack, and every stream is this node's to move.
  void give_racks() {
    write(ClusterMetadata{.version = ClusterVersion::k3});
    for (NodeId id = 0; id < 9; id++)
      write(Member{.id = id, .host = std::to_string(id), .rack = std::to_string(id / 3)});
    for (StreamId id = 1; id <= 10; id++)
      write(StreamRecord{.id = id, .name = std::to_string(id), .replicas = {1, 0, 2}});
  }
  /// Returns how many moves it took until none was wanted.
  size_t settle() {
    size_t count = 0;
    for (std::vector<ReplaceReplica> moves; count < 100 && !(moves = run_for(2s)).empty();
         count += moves.size()) {
      for (const ReplaceReplica& move : moves) {
        StreamRecord moved = *catalog->stream(move.stream);
        moved.replicas = swapped(moved.replicas, move.leaving, move.spare);
        write(moved);
      }
    }
    return count;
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
  ASSERT_THAT(moves, SizeIs(PlacementPolicy::kMostMoves));
  for (const ReplaceReplica& move : moves) {
    EXPECT_EQ(move.leaving, 0);
    EXPECT_THAT(move.spare, testing::AnyOf(3, 5));
    StreamRecord moving = *catalog->stream(move.stream);
    moving.moving_to = {move.spare, 1, 2};
    write(moving);
  }
  EXPECT_THAT(run_for(1s), IsEmpty());
  StreamRecord moved = *catalog->stream(moves[0].stream);
  moved.replicas = std::exchange(moved.moving_to, {});
  write(moved);
  EXPECT_THAT(run_for(1s), SizeIs(1));
}

TEST_F(ReplacerTest, LooksFurtherIfTheNextCellIsAway) {
  silent = {0, 3, 4, 5};
  EXPECT_THAT(run_for(305s),
              testing::AllOf(SizeIs(PlacementPolicy::kMostMoves),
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

TEST_F(ReplacerTest, SpreadsStreamsOverNewRacksAsFarAsTheyAnswer) {
  give_racks();
  silent = {6, 7, 8};
  EXPECT_EQ(settle(), 10);
  silent = {};
  EXPECT_EQ(settle(), 10);
  for (const auto& [id, stream] : catalog->streams)
    EXPECT_THAT(stream.replicas, testing::UnorderedElementsAre(1, 4, 7));
  EXPECT_THAT(replacer.candidates(), IsEmpty());
}

TEST_F(ReplacerTest, FindsTheOneLivelyMachineOfAFreeRackInAnyCell) {
  write(ClusterMetadata{.version = ClusterVersion::k3});
  for (NodeId id = 0; id < 30; id++)
    write(Member{.id = id, .host = std::to_string(id), .rack = std::to_string(id / 10)});
  for (NodeId lively = 20; lively < 30; lively++) {
    for (NodeId id = 20; id < 30; id++) silent.insert(id);
    silent.erase(lively);
    for (StreamId id = 1; id <= 10; id++)
      write(StreamRecord{.id = id, .name = std::to_string(id), .replicas = {1, 0, 10}});
    watch(10);
    run_for(30s);
    settle();
    EXPECT_THAT(catalog->stream(1)->replicas, testing::Contains(lively));
  }
}

TEST_F(ReplacerTest, SpreadsAStreamWithAnotherNumberOfCopies) {
  give_racks();
  write(StreamRecord{.id = 1, .name = "1", .replicas = {1, 0, 2, 3, 4}});
  settle();
  std::array<int, 3> by_rack{};
  for (const NodeId node : catalog->stream(1)->replicas) by_rack.at(node / 3)++;
  EXPECT_THAT(by_rack, testing::UnorderedElementsAre(2, 2, 1));
}

TEST_F(ReplacerTest, LooksFurtherForAStreamWithMoreCopies) {
  write(StreamRecord{.id = 1, .name = "1", .replicas = {0, 1, 2, 3, 4, 5}});
  silent = {0};
  run_for(305s);
  settle();
  EXPECT_THAT(catalog->stream(1)->replicas, testing::UnorderedElementsAre(1, 2, 3, 4, 5, testing::Ge(6)));
}

TEST_F(ReplacerTest, GivesUpNoLivelyCopyThatAMajorityNeeds) {
  give_racks();
  for (StreamId id = 1; id <= 10; id++)
    write(StreamRecord{.id = id, .name = std::to_string(id), .replicas = {1, 0, 4}});
  silent = {4};
  EXPECT_EQ(settle(), 0);
}

}  // namespace
}  // namespace seamgrid
