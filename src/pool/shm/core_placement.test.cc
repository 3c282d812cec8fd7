#include "pool/shm/core_placement.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sched.h>

#include <array>
#include <fstream>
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

/// As if the first two of these cores were one physical core.
Siblings first_two_as_siblings(const std::vector<uint16_t>& entries) {
  const TemporaryDirectory folder;
  for (const int core : {entries[0] - 1, entries[1] - 1}) {
    const Path topology = folder.path() / fmt::format("cpu{}/topology", core);
    std::filesystem::create_directories(topology);
    std::ofstream(topology / "thread_siblings_list") << entries[0] - 1 << ',' << entries[1] - 1 << '\n';
  }
  return read_siblings(folder.path());
}

TEST(CorePlacement, TakesAWholeCoreIfThereIsOneAndElseASibling) {
  if (usable_cores() < 2) GTEST_SKIP() << "it needs two cores";
  for (size_t count = 2; count <= std::min<size_t>(usable_cores(), 3); count++) {
    on_cores(count, [](const std::vector<uint16_t>& entries) {
      const Siblings siblings = first_two_as_siblings(entries);
      for (int turn = 0; turn < 20; turn++) {
        std::array<ShownCore, 2> table{};
        table[0] = entries[turn % 2];
        CorePlacement(table, 1, siblings).avoid_others();
        EXPECT_EQ(table[1], entries.size() == 3 ? entries[2] : entries[1 - turn % 2]);
      }
    });
  }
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
