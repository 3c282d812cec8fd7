#include "sweep/run/workers.h"

#include <gtest/gtest.h>

#include <latch>

namespace seamgrid {
namespace {

TEST(Workers, RunsEveryTaskAndNoneEarlyBehindOneThatIsFarOff) {
  constexpr int kTasks = 2000;
  std::latch done(kTasks);
  Workers workers("test", 4);
  workers.post_at(Clock::now() + std::chrono::minutes(30), [] { ADD_FAILURE(); });
  for (int i = 0; i < kTasks; ++i) {
    const Time due = Clock::now() + std::chrono::microseconds(i * 7919 % 20000);
    workers.post_at(due, [&, due] {
      EXPECT_GE(Clock::now(), due);
      workers.post([&] { done.count_down(); });
    });
  }
  done.wait();
}

TEST(Workers, TasksThatBlockDoNotHoldUpTheOthers) {
  constexpr int kThreads = 8;
  for (int attempt = 0; attempt < 100; ++attempt) {
    std::latch all_running(kThreads + 1);
    Workers workers("test", kThreads);
    for (int i = 0; i < kThreads; ++i) {
      workers.post_at(Clock::now() + std::chrono::microseconds(attempt * i * 10),
                      [&] { all_running.arrive_and_wait(); });
    }
    all_running.arrive_and_wait();
  }
}

}  // namespace
}  // namespace seamgrid
