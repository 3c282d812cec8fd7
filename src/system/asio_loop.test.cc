#include "system/asio_loop.h"

#include <gmock/gmock.h>

#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <ctime>
#include <semaphore>
#include <thread>

namespace seamgrid {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

TEST(AsioLoop, NeverSleepsThroughAPost) {
  AsioLoop loop;
  const std::jthread caller([&] {
    std::atomic<int> done = 0;
    for (int number = 1; number <= 3000; number++) {
      loop.post([&] { done++; });
      while (done != number) std::this_thread::yield();
    }
    loop.post([&] { loop.stop(); });
  });
  loop.run();
}

TEST(AsioLoop, DefersToTheEndOfTheTurn) {
  AsioLoop loop(1h);
  std::vector<int> order;
  loop.post([&] { loop.defer([&] { order.push_back(2), loop.stop(); }); });
  loop.post([&] { order.push_back(1); });
  loop.run();
  EXPECT_THAT(order, ElementsAre(1, 2));
}

TEST(AsioLoop, ATimerThatIsAlreadyDueCanBeMovedOrDestroyed) {
  AsioLoop loop;
  auto destroyed = loop.make_timer([] { ADD_FAILURE(); });
  const auto moved = loop.make_timer([] { ADD_FAILURE(); });
  const auto last = loop.make_timer([&] { loop.stop(); });
  const auto first = loop.make_timer([&] {
    destroyed.reset();
    moved->set(loop.now() + 1h);
    last->set(loop.now() + 5ms);
  });
  first->set(loop.now() - 1s);
  destroyed->set(loop.now());
  moved->set(loop.now());
  loop.run();
}

TEST(AsioLoop, TurnsWhileOffloadedWorkBlocks) {
  AsioLoop loop;
  const auto turned = std::make_shared<std::binary_semaphore>(0);
  loop.offload([turned] { turned->acquire(); }, [&] { loop.stop(); });
  loop.post([&] { turned->release(); });
  loop.run();
}

TEST(AsioLoop, TimeMovesOnlyBetweenTasksAndOnOtherThreads) {
  AsioLoop loop;
  Time first;
  loop.post([&] {
    first = loop.now();
    std::this_thread::sleep_for(1ms);
    EXPECT_EQ(loop.now(), first);
    std::jthread([&] { EXPECT_GE(loop.now(), first + 1ms); });
  });
  loop.post([&] {
    EXPECT_GE(loop.now(), first + 1ms);
    first = loop.now();
    loop.stop();
  });
  loop.run();
  std::this_thread::sleep_for(1ms);
  EXPECT_GE(loop.now(), first + 1ms);
}

TEST(AsioLoop, AnInterludeWritesButTakesOnNothing) {
  AsioLoop loop(1h);
  std::shared_ptr<Connection> server;
  std::vector<std::string> order;
  const Listener listener(loop.io(), {"127.0.0.1", 0}, nullptr, [&](std::shared_ptr<Connection> accepted) {
    server = std::move(accepted);
    server->start({.on_frame = [&](ByteView frame) { order.emplace_back(text_of(frame)), loop.stop(); }});
  });
  const auto client = connect_to(loop.io(), {"127.0.0.1", listener.port()}, nullptr);
  client->start({});
  client->send(bytes_of("connected"));
  loop.run();

  struct Done {};
  loop.set_least_period(1h);
  loop.set_interlude_task([&] { order.emplace_back("interlude"); });
  loop.defer([&] {
    loop.post([&] { order.emplace_back("posted"); });
    loop.post_at_once([&] {
      loop.defer([&] {
        client->send(bytes_of("read"));
        client->when_written([&] {
          order.emplace_back("written");
          std::jthread([&] { loop.post_at_once([] { throw Done(); }); }).join();
        });
      });
    });
  });
  EXPECT_THROW(loop.run(), Done);
  EXPECT_THAT(order, ElementsAre("connected", "interlude", "written"));
}

TEST(AsioLoop, TellsItsLongestTurnOnce) {
  AsioLoop loop;
  loop.post([&] {
    const std::clock_t start = std::clock();
    while (std::clock() - start < CLOCKS_PER_SEC / 50) continue;
    loop.stop();
  });
  loop.run();
  EXPECT_GE(loop.take_longest_turn(), 10ms);
  EXPECT_EQ(loop.take_longest_turn(), 0ms);
}

TEST(AsioLoop, ALongTurnAnswersAsItGoesAndFiresTimersLast) {
  AsioLoop loop(0ms);
  std::string order;
  const auto slow = [&](char name) {
    return [&, name] {
      order += name;
      loop.defer([&] { order += '.'; });
    };
  };
  for (const char name : {'a', 'b'}) asio::post(loop.io(), slow(name));
  for (const char name : {'1', '2'}) loop.post(slow(name));
  loop.post_at_once([&] { order += '!'; });
  const auto timer = loop.make_timer([&] { order += 't', loop.stop(); });
  timer->set(loop.now());
  loop.run();
  EXPECT_EQ(order, "a1!..2.b.t");
}

}  // namespace
}  // namespace seamgrid
