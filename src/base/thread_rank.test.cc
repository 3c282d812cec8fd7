#include "base/thread_rank.h"

#include <gmock/gmock.h>
#include <sched.h>
#include <sys/resource.h>

#include <thread>

namespace seamgrid {
namespace {

std::pair<int, int> policy_and_niceness() {
  return {sched_getscheduler(0) & ~SCHED_RESET_ON_FORK, getpriority(PRIO_PROCESS, 0)};
}

TEST(ThreadRank, ChangesOnlyItsOwnThreadAndRaisesNoPriority) {
  const auto with = [](ThreadRank rank) {
    std::pair<int, int> result;
    std::thread([&] { set_thread_rank(rank), result = policy_and_niceness(); }).join();
    return result;
  };
  const std::pair<int, int> own = policy_and_niceness();
  EXPECT_EQ(with(ThreadRank::kAnswers), own);
  EXPECT_EQ(with(ThreadRank::kComputes), std::pair(own.first, std::min(own.second + 5, 19)));
  EXPECT_EQ(with(ThreadRank::kBackground), std::pair(own.first, std::min(own.second + 15, 19)));
  EXPECT_EQ(with(ThreadRank::kSpare).first, SCHED_IDLE);
  EXPECT_EQ(policy_and_niceness(), own);
}

}  // namespace
}  // namespace seamgrid
