#include "job/files/job_files.h"

#include <gmock/gmock.h>

namespace seamgrid {
namespace {

TEST(KeepersOfAPiece, AreInDifferentRacksAndEveryNodeIsOne) {
  std::map<NodeId, Member> members;
  for (NodeId id = 0; id < 80; ++id)
    members[id] = {.id = id, .host = fmt::format("m{}", id), .rack = fmt::format("r{}", id / 10)};
  std::set<NodeId> used;
  for (int piece = 0; piece < 400; ++piece) {
    const std::vector<NodeId> order = keepers_first(members, std::to_string(piece));
    EXPECT_EQ(std::set(order.begin(), order.end()).size(), members.size());
    std::set<std::string> racks;
    for (const NodeId node : std::span(order).first(majority_of(kDeviceKeepers))) {
      racks.insert(members.at(node).rack);
      used.insert(node);
    }
    EXPECT_EQ(racks.size(), majority_of(kDeviceKeepers));
  }
  EXPECT_EQ(used.size(), members.size());
}

}  // namespace
}  // namespace seamgrid
