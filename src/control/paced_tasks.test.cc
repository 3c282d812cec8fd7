#include "control/paced_tasks.h"

#include <gtest/gtest.h>

#include "system/asio_loop.h"

namespace seamgrid {
namespace {

TEST(PacedTasks, RunInOrderAndFewInATurn) {
  constexpr size_t kTasks = 1000;
  constexpr size_t kBudget = 10;
  AsioLoop loop;
  PacedTasks paced(loop, kBudget);
  size_t done = 0;
  size_t in_this_turn = 0;
  for (size_t i = 0; i < kTasks; ++i) {
    const auto task = [&, i] {
      EXPECT_EQ(done++, i);
      EXPECT_LE(in_this_turn += i % 2, kBudget);
      loop.defer([&] { in_this_turn = 0; });
      if (done == kTasks) loop.stop();
    };
    paced.post(task, i % 2);
  }
  loop.run();
  EXPECT_EQ(done, kTasks);
}

}  // namespace
}  // namespace seamgrid
