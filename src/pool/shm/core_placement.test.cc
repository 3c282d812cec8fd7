#include "pool/shm/core_placement.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <array>
#include <thread>

#include "base/parallel.h"

namespace seamgrid::pool {
namespace {

/// Runs `body` on a thread of its own that may use only `count` cores, and gives it their entries.
void on_cores(size_t count, const std::function<void(const std::vector<uint16_t>&)>& body) {
  std::thread([&] {
    cpu_set_t cores;
    ASSERT_EQ(sched_getaffinity(0, sizeof cores, &cores), 0);
    std::vector<uint16_t> entries;
    for (int core = 0; core < CPU_SETSIZE; core++) {
      if (entries.size() == count) CPU_CLR(core, &cores);
      if (CPU_ISSET(core, &cores)) entries.push_back(core + 1);
    }
    ASSERT_EQ(sched_setaffinity(0, sizeof cores, &cores), 0);
    body(entries);
  }).join();
}

TEST(CorePlacement, LeavesACoreThatAnotherShowsAndStaysUnpinned) {
  if (usable_cores() < 2) GTEST_SKIP() << "it needs two cores";
  on_cores(2, [](const std::vector<uint16_t>& entries) {
    for (int turn = 0; turn < 20; turn++) {
      std::array<ShownCore, 2> table{};
      table[0] = entries[turn % 2];
      CorePlacement(table, 1).avoid_others();
      EXPECT_EQ(table[1], entries[1 - turn % 2]);
      EXPECT_EQ(usable_cores(), 2);
    }
  });
}

TEST(CorePlacement, StaysIfNoCoreIsVacantAndShowsNothingOnceItLeaves) {
  on_cores(1, [](const std::vector<uint16_t>& entries) {
    std::array<ShownCore, 2> table{};
    table[0] = entries[0];
    CorePlacement placement(table, 1);
    placement.avoid_others();
    EXPECT_EQ(table[1], entries[0]);
    placement.leave();
    EXPECT_EQ(table[1], 0);
    EXPECT_EQ(table[0], entries[0]);
  });
}

}  // namespace
}  // namespace seamgrid::pool
