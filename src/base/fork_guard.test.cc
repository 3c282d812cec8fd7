#include "base/fork_guard.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <latch>
#include <thread>

namespace seamgrid {
namespace {

/// Whether `condition` holds in a forked child.
template <class Condition>
bool holds_in_child(const Condition& condition) {
  const pid_t child = fork();
  if (child == 0) _exit(condition() ? 0 : 1);
  int status = 1;
  waitpid(child, &status, 0);
  return status == 0;
}

TEST(ForkGuard, AChildNeverFindsAGuardedCallUnderWay) {
  std::atomic<bool> is_inside = false;
  const std::jthread caller([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const ForkGuard guard;
      is_inside = true;
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
      const ForkGuard nested;
      is_inside = false;
    }
  });
  for (int round = 0; round < 20; round++) {
    while (!is_inside) std::this_thread::yield();
    EXPECT_TRUE(holds_in_child([&] {
      const ForkGuard guard;
      return !is_inside;
    }));
  }
}

TEST(ForkGuard, ACallThatHangsHoldsUpNoFork) {
  std::latch entered(1);
  std::latch forked(1);
  const std::jthread caller([&] {
    const ForkGuard guard(ForkGuard::Kind::kMayBlock);
    entered.count_down();
    forked.wait();
  });
  entered.wait();
  EXPECT_TRUE(holds_in_child([] { return true; }));
  forked.count_down();
}

}  // namespace
}  // namespace seamgrid
