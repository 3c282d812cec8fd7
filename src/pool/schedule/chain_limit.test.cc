#include "pool/schedule/chain_limit.h"

#include <gtest/gtest.h>

namespace seamgrid::pool {
namespace {

constexpr uint32_t kWanted = 24;
constexpr Time kStart = Time() + std::chrono::hours(1);

TEST(ChainLimit, ALoneStallNarrowsNothingAndTwoAreSoonForgotten) {
  ChainLimit limit;
  EXPECT_GE(limit.next(kStart), kWanted);
  limit.on_stall(kWanted, kStart);
  EXPECT_GE(limit.next(kStart), kWanted);
  limit.on_stall(kWanted, kStart);
  EXPECT_LT(limit.next(kStart), kWanted);
  EXPECT_GE(limit.next(kStart + std::chrono::seconds(2)), kWanted);
}

TEST(ChainLimit, ChainsStayNearTheCoresThatAreFreeAndSeldomStall) {
  constexpr uint32_t kWindows = 2000;
  ChainLimit limit;
  for (const uint32_t free_cores : {12, 1, 20, 3, 24}) {
    uint32_t stalls = 0;
    uint32_t all_boxes = 0;
    for (uint32_t window = 0; window < kWindows; window++) {
      const uint32_t boxes = std::min(limit.next(kStart), kWanted);
      all_boxes += boxes;
      if (boxes <= free_cores) continue;
      limit.on_stall(boxes, kStart);
      stalls++;
    }
    EXPECT_LT(stalls, kWindows / 25) << free_cores;
    EXPECT_GT(all_boxes, kWindows * free_cores * 2 / 3) << free_cores;
  }
}

}  // namespace
}  // namespace seamgrid::pool
