#include "pool/shm/work_queue.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <random>
#include <thread>

namespace seamgrid::pool {
namespace {

TEST(WorkQueue, AGangIsTakenWholeBeforeLaterEntriesEachByItsWorkersNumber) {
  const auto queue = std::make_unique<WorkQueue>();
  EXPECT_FALSE(queue->take(0));
  queue->push(0, std::array<OrderPlace, 3>{{{10}, {11}, {12}}});
  queue->push(3, std::array<OrderPlace, 1>{{{13}}});
  EXPECT_EQ(queue->take(5).value().order.offset, 12);
  EXPECT_TRUE(queue->withdraw(1));
  EXPECT_FALSE(queue->withdraw(2));
  EXPECT_EQ(queue->take(4).value().order.offset, 10);
  EXPECT_EQ(queue->take(0).value().order.offset, 13);
  EXPECT_FALSE(queue->take(0));
  EXPECT_FALSE(queue->has_entries());
  EXPECT_EQ(queue->taker(2), 5);
  EXPECT_EQ(queue->taker(1), std::nullopt);
  EXPECT_EQ(queue->taker(2 + WorkQueue::kCapacity), std::nullopt);
}

TEST(WorkQueue, RacingWorkersTakeEachEntryOnceWhileItsRoomIsReused) {
  constexpr uint32_t kWorkers = 3;
  constexpr WorkQueue::Ticket kEntries = 20 * WorkQueue::kCapacity;
  const auto queue = std::make_unique<WorkQueue>();
  std::vector<std::atomic<int>> closings(kEntries + 8);
  std::vector<std::jthread> workers;
  workers.reserve(kWorkers);
  for (uint32_t worker = 0; worker < kWorkers; worker++) {
    workers.emplace_back([&, worker](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::yield()) {
        while (const auto taken = queue->take(worker)) {
          EXPECT_EQ(taken->order.offset, taken->first + taken->index);
          EXPECT_EQ(taken->order.size, taken->gang_size);
          closings[taken->order.offset]++;
        }
      }
    });
  }
  std::mt19937 random(1);  // NOLINT: the same gangs in each run.
  WorkQueue::Ticket next = 0;
  WorkQueue::Ticket closed = 0;
  const auto wait_for = [&](WorkQueue::Ticket end) {
    while (closed < end) closings[closed] != 0 ? void(closed++) : std::this_thread::yield();
  };
  while (next < kEntries) {
    std::vector<OrderPlace> gang(1 + random() % 5);
    for (size_t i = 0; i < gang.size(); i++) gang[i] = {next + i, gang.size()};
    wait_for(next + 16 - std::min(next + 16, WorkQueue::kCapacity));
    queue->push(next, gang);
    next += gang.size();
    if (random() % 7 == 0 && queue->withdraw(next - 1)) closings[next - 1]++;
  }
  wait_for(next);
  workers.clear();
  EXPECT_EQ(std::count(closings.begin(), closings.end(), 1), next);
}

TEST(OrderStore, KeepsOrdersOfAnySizeAndReusesTheirRoom) {
  OrderStore store;
  const OrderStore reader{Fd(dup(store.file().get()))};
  std::vector<std::pair<OrderPlace, Bytes>> held;
  std::vector<size_t> sizes{1, 1024, 1025, 5'000'000};
  sizes.resize(70, 1'100'000);  // More than the mapped part holds.
  for (const size_t size : sizes) {
    Bytes order(size, held.size());
    held.emplace_back(store.add(order), std::move(order));
  }
  for (const auto& [place, order] : held) EXPECT_TRUE(text_of(reader.read(place).view()) == text_of(order));
  for (const auto& [place, order] : held) store.release(place);
  EXPECT_EQ(store.add(Bytes(2000)).offset, held[2].first.offset);
}

}  // namespace
}  // namespace seamgrid::pool
