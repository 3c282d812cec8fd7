#include "catalog/cells.h"

#include <gmock/gmock.h>

namespace seamgrid {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

std::map<NodeId, Member> members_up_to(NodeId count) {
  std::map<NodeId, Member> members;
  for (NodeId id = 0; id < count; id++) members[id] = {.id = id};
  return members;
}

TEST(Cells, TheLastTakesThoseLeftOverAndADrainingNodeIsInNone) {
  std::map<NodeId, Member> members = members_up_to(9);
  members[1].draining = true;
  const Cells cells(members, 3);
  ASSERT_EQ(cells.count(), 2);
  EXPECT_THAT(cells[0], ElementsAre(0, 2, 3));
  EXPECT_THAT(cells[1], ElementsAre(4, 5, 6, 7, 8));
  EXPECT_EQ(cells.index_of(1), 0);
  EXPECT_EQ(cells.index_of(99), 1);
  EXPECT_EQ(Cells(members_up_to(0), 3).index_of(1), 0);
}

TEST(Cells, NeighboursAreMutualFewAndIncludeTheCell) {
  for (const size_t replicas : {3, 5}) {
    for (NodeId count = 5; count < 40; count++) {
      std::map<NodeId, Member> members = members_up_to(count);
      members[0].draining = count % 2 == 0;
      const Cells cells(members, replicas);
      for (NodeId node = 0; node < count; node++) {
        const std::vector<NodeId> neighbours = neighbours_of(node, members, replicas);
        ASSERT_THAT(neighbours, SizeIs(testing::AllOf(testing::Ge(5), testing::Le(12))));
        ASSERT_THAT(neighbours, testing::IsSupersetOf(cells[cells.index_of(node)]));
        for (const NodeId other : neighbours) ASSERT_EQ(neighbours_of(other, members, replicas), neighbours);
      }
    }
  }
  EXPECT_THAT(neighbours_of(3, members_up_to(30), 0), SizeIs(30));
}

TEST(Cells, TakeOneMachineOfEachRack) {
  Catalog catalog{.members = members_up_to(18)};
  for (auto& [id, member] : catalog.members)
    std::tie(member.host, member.rack) = std::pair(std::to_string(id), std::to_string(id / 3));
  const Cells cells(catalog, 5);
  ASSERT_EQ(cells.count(), 3);
  EXPECT_THAT(cells[1], ElementsAre(1, 4, 7, 10, 13, 16));
}

TEST(Cells, TakeOneNodeOfEachMachine) {
  std::map<NodeId, Member> members = members_up_to(12);
  for (auto& [id, member] : members) member.host = std::to_string(id / 4);
  const Cells cells(members, 3);
  ASSERT_EQ(cells.count(), 4);
  EXPECT_THAT(cells[1], ElementsAre(1, 5, 9));
}

}  // namespace
}  // namespace seamgrid
