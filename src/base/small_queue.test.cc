#include "base/small_queue.h"

#include <gtest/gtest.h>

#include <deque>
#include <memory>
#include <random>

namespace seamgrid {
namespace {

TEST(SmallQueue, BehavesAsADequeAndKeepsNothingThatWasPopped) {
  std::mt19937 random(1);
  const auto owner = std::make_shared<std::array<int, 100>>();
  SmallQueue<std::shared_ptr<int>, 3> queue;
  std::deque<int*> expected;
  for (int step = 0; step < 100'000; step++) {
    if (expected.empty() || random() % 100 < (step / 100 % 2 == 0 ? 60 : 25)) {
      queue.push_back({owner, expected.emplace_back(&(*owner)[step % 100])});
    } else if (random() % 4 == 0) {
      queue.pop_back();
      expected.pop_back();
    } else {
      queue.pop_front();
      expected.pop_front();
    }
    ASSERT_TRUE(std::ranges::equal(queue, expected, {}, [](const auto& item) { return item.get(); }));
    ASSERT_EQ(owner.use_count(), 1 + queue.size());
  }
}

}  // namespace
}  // namespace seamgrid
