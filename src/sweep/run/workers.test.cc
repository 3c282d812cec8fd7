#include "sweep/run/workers.h"

#include <gtest/gtest.h>

#include <future>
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

TEST(Workers, NoPostIsLostWhileThreadsGoToSleep) {
  Workers workers("test", 3);
  workers.post_at(Clock::now() + std::chrono::minutes(30), [] { ADD_FAILURE(); });
  std::vector<std::jthread> posters(3);
  for (std::jthread& poster : posters) {
    poster = std::jthread([&] {
      for (int turn = 0; turn < 2000; ++turn) {
        const auto ran = std::make_shared<std::promise<void>>();
        const std::future<void> done = ran->get_future();
        workers.post([ran] { ran->set_value(); });
        ASSERT_EQ(done.wait_for(std::chrono::minutes(1)), std::future_status::ready);
      }
    });
  }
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
