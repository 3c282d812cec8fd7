#include "grid/chain/quiet_tree.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>

namespace seamgrid::chain {
namespace {

TEST(QuietTree, EachSubtreeIsARunOfSlices) {
  for (const uint32_t slices : {1, 2, 8, 9, 30, 64, 65, 512}) {
    std::vector<uint32_t> visited;
    const std::function<void(uint32_t)> visit = [&](uint32_t slice) {
      visited.push_back(slice);
      const QuietTree node(slice, slices);
      for (const uint32_t child : node.children()) {
        EXPECT_EQ(QuietTree(child, slices).parent(), slice);
        visit(child);
      }
    };
    visit(0);
    EXPECT_EQ(visited.size(), slices);
    EXPECT_TRUE(std::ranges::is_sorted(visited));
  }
}

TEST(QuietTree, WaitsForNewsThatIsOnItsWay) {
  QuietTree root(0, 3);
  root.start_half_pass();
  root.add(0, {{0, 4}});
  root.add(1, {{4, 2}});
  EXPECT_FALSE(root.take_report());
  root.add(2, {{7, 0}});
  EXPECT_FALSE(root.take_report());
  root.add(1, {{4, 7}, 1});
  root.add(1, {{4, 5}});  // It was overtaken.
  EXPECT_EQ(root.take_report(), (QuietReport{{0, 0}, 1}));
  EXPECT_FALSE(root.take_report());
}

}  // namespace
}  // namespace seamgrid::chain
