#include "sweep/run/workers.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <future>
#include <latch>
#include <random>

#include "runtime/simulated_loop.testing.h"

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

TEST(Workers, RunsNearAndFarTasksInTheOrderThatTheyFallDue) {
  SimulatedLoop loop;
  Workers workers(loop);
  std::mt19937 random(1);
  std::vector<Time> ran;
  std::function<void(int)> post = [&](int left) {
    const Time due = loop.now() + std::chrono::microseconds(random() % (1 << random() % 20));
    workers.post_at(due, [&, due, left] {
      EXPECT_EQ(loop.now(), due);
      ran.push_back(due);
      if (left != 0) post(left - 1);
    });
  };
  for (int chain = 0; chain < 100; ++chain) post(49);
  loop.run_for(std::chrono::minutes(1));
  EXPECT_EQ(ran.size(), 5000);
  EXPECT_TRUE(std::ranges::is_sorted(ran));
}

TEST(Workers, NeverLooksAtTheStateOfTasksThatWereStopped) {
  constexpr size_t kBytes = 4096;
  void* const state = mmap(nullptr, kBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  SimulatedLoop loop;
  Workers pool(loop);
  Workers(&pool, {static_cast<const uint8_t*>(state), kBytes}).post([] { ADD_FAILURE(); });
  bool has_run = false;
  pool.post([&] { has_run = true; });
  loop.run_for(std::chrono::seconds(1));
  EXPECT_TRUE(has_run);
  munmap(state, kBytes);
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
