#include "net/frame_queue.h"

#include <gtest/gtest.h>

#include <random>

namespace seamgrid {
namespace {

Blob filled(size_t size, std::mt19937& random) {
  Bytes bytes(size);
  std::ranges::generate(bytes, std::ref(random));
  return Blob(std::move(bytes));
}

TEST(FrameQueue, GivesWhatWasPushedThroughAnyMixOfSplicesAndDrops) {
  std::mt19937 random(1);
  FrameQueue source;
  FrameQueue queue;
  FrameReader reader;
  std::deque<Bytes> expected;
  std::vector<ByteView> views;
  const auto send = [&](size_t most) {
    queue.peek(most, views);
    size_t count = 0;
    for (const ByteView view : views) {
      std::ranges::copy(view, reader.space().begin());
      reader.received(view.size());
      count += view.size();
      for (; const auto frame = reader.next(); expected.pop_front())
        ASSERT_TRUE(std::ranges::equal(*frame, expected.at(0)));
    }
    ASSERT_EQ(count, std::min(most, queue.size()));
    queue.drop(count);
  };
  source.push_greeting();
  for (int step = 0; step < 2000; step++) {
    const auto any_blob = [&] { return filled(random() % (size_t{1} << random() % 19), random); };
    const std::tuple message{step, any_blob(), any_blob()};
    expected.push_back(pack(message));
    random() % 4 == 0 ? source.push(expected.back()) : source.push_packed(message);
    if (random() % 3 == 0) queue.splice(source);
    if (random() % 2 == 0) send(random() % 100'000);
  }
  queue.splice(source);
  EXPECT_EQ(source.size(), 0);
  while (queue.size() != 0 && !HasFatalFailure()) send(100'000);
  EXPECT_TRUE(expected.empty());
}

TEST(FrameQueue, SharesALargeBlob) {
  const Blob blob(Bytes(100'000));
  FrameQueue queue;
  queue.push_packed(std::tuple{1, blob, 2});
  std::vector<ByteView> views;
  queue.peek(queue.size(), views);
  ASSERT_EQ(views.size(), 3);
  EXPECT_EQ(views[1].data(), blob.view().data());
}

}  // namespace
}  // namespace seamgrid
