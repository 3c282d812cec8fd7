#include "protocol/envelope.h"

#include <gmock/gmock.h>

#include <random>

#include "net/frame_queue.testing.h"

namespace seamgrid::wire {
namespace {

using roundlog::Append;
using roundlog::Appended;
using roundlog::Reply;

struct Envelopes : testing::Test {
  uint32_t narrow() { return static_cast<uint32_t>(random()); }
  bool coin() { return random() % 2 == 0; }
  roundlog::Epoch epoch() { return {narrow(), random(), narrow(), narrow()}; }

  roundlog::Request append_of(const std::vector<size_t>& sizes) {
    Append append{epoch(),  narrow(), {random(), random()}, {}, random(), random(), random(),
                  random(), random()};
    for (const size_t size : sizes) {
      Bytes bytes(size);
      std::ranges::generate(bytes, std::ref(random));
      const Extent extent{{random(), random(), random()}, narrow(), random(), coin(), coin()};
      append.entries.push_back({{extent, Blob(std::move(bytes))}, coin()});
      if (size == 0 && coin()) append.entries.back().omitted = {narrow(), random()};
    }
    return {random(), random(), std::move(append), random()};
  }
  Reply usual_answer() {
    Reply reply{random(), {}, Appended{epoch(), narrow(), random(), true}};
    std::get<Appended>(reply.body).disk_ms = narrow();
    std::get<Appended>(reply.body).held_hash = random();
    if (coin()) reply.incarnations.raise(random() % 2, 1);
    return reply;
  }
  Bytes frame_of(const std::vector<roundlog::Request>& appends) {
    AppendEnvelope envelope;
    for (const roundlog::Request& append : appends) envelope.add(append, queue);
    envelope.seal(queue);
    return take_frames(queue).at(0);
  }
  static void read(ByteView frame) {
    read_frame_to_node(frame, [](const ToNode&, size_t) {});
  }

  std::mt19937_64 random{1};
  FrameQueue queue;
};

TEST_F(Envelopes, GiveBackEveryFieldOfTheirAppendsInOrder) {
  AppendEnvelope envelope;
  std::vector<Bytes> sent;
  for (int count = 0; count < 500; count++) {
    std::vector<size_t> sizes(random() % 4);
    for (size_t& size : sizes) size = coin() ? 0 : random() % (size_t{1} << random() % 18);
    const roundlog::Request append = append_of(sizes);
    envelope.add(append, queue);
    sent.push_back(pack(ToNode(append)));
  }
  envelope.seal(queue);
  EXPECT_EQ(envelope.size(), 0);

  std::vector<Bytes> received;
  const std::vector<Bytes> frames = take_frames(queue);
  for (const Bytes& frame : frames) {
    size_t counted = 0;
    read_frame_to_node(frame, [&](const ToNode& message, size_t bytes) {
      received.push_back(pack(message));
      counted += bytes;
    });
    EXPECT_EQ(counted, frame.size());
  }
  EXPECT_EQ(received, sent);
  EXPECT_LT(frames.size(), sent.size() / 5);
}

TEST_F(Envelopes, HaveALongAppendAlone) {
  AppendEnvelope envelope;
  for (const size_t size : {size_t{10}, AppendEnvelope::kMostBytes, size_t{10}, size_t{10}})
    envelope.add(append_of({size}), queue);
  envelope.seal(queue);
  std::vector<int> counts;
  for (const Bytes& frame : take_frames(queue)) {
    counts.push_back(0);
    read_frame_to_node(frame, [&](const ToNode&, size_t) { counts.back()++; });
  }
  EXPECT_THAT(counts, testing::ElementsAre(1, 1, 2));
}

TEST_F(Envelopes, GiveBackEveryFieldOfTheirAnswersInOrder) {
  AnswerEnvelope envelope;
  std::vector<Bytes> sent;
  for (int count = 0; count < 100; count++) {
    const Reply reply = usual_answer();
    ASSERT_TRUE(envelope.add(reply));
    sent.push_back(pack(FromNode(reply)));
  }
  envelope.seal(queue);
  std::vector<Bytes> received;
  read_frame_from_node(take_frames(queue).at(0),
                       [&](const FromNode& message) { received.push_back(pack(message)); });
  EXPECT_EQ(received, sent);
}

TEST_F(Envelopes, TakeNoAnswerThatSaysMore) {
  const std::vector<std::function<void(Appended&)>> changes{
      [](Appended& each) { each.counts = false; },    [](Appended& each) { each.missing = true; },
      [](Appended& each) { each.refused.emplace(); }, [](Appended& each) { each.full.emplace(); },
      [](Appended& each) { each.has_room = true; },   [](Appended& each) { each.held_hash.reset(); },
      [](Appended& each) { each.lacks_bytes = true; }};
  AnswerEnvelope envelope;
  for (const auto& change : changes) {
    Reply reply = usual_answer();
    change(std::get<Appended>(reply.body));
    EXPECT_FALSE(envelope.add(reply));
  }
  EXPECT_FALSE(envelope.add({.body = roundlog::Fenced{}}));
  envelope.seal(queue);
  EXPECT_EQ(queue.size(), 0);
}

TEST_F(Envelopes, ThatAreCutShortOrLengthenedAreRefused) {
  Bytes frame = frame_of({append_of({20, 0}), append_of({}), append_of({7})});
  read(frame);
  for (size_t size = 0; size < frame.size(); size++)
    EXPECT_THROW(read(ByteView(frame).first(size)), Error) << size;
  frame.push_back(0);
  EXPECT_THROW(read(frame), Error);

  AnswerEnvelope answers;
  ASSERT_TRUE(answers.add(usual_answer()));
  answers.seal(queue);
  frame = take_frames(queue).at(0);
  for (size_t size = 0; size < frame.size(); size++)
    EXPECT_THROW(read_frame_from_node(ByteView(frame).first(size), [](const FromNode&) {}), Error) << size;
}

TEST_F(Envelopes, OfTooManyAppendsAreRefused) {
  Bytes frame = frame_of({append_of({})});
  constexpr size_t kHeading = 8;
  const uint32_t directory_bytes = 1000 * (frame.size() - kHeading);
  std::memcpy(&frame[kHeading - sizeof directory_bytes], &directory_bytes, sizeof directory_bytes);
  frame.resize(kHeading + directory_bytes);  // Zeros are appends without entries.
  EXPECT_THROW(read(frame), Error);
}

}  // namespace
}  // namespace seamgrid::wire
