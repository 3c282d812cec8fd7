#include "client/recutting_producer.h"

#include <gmock/gmock.h>

#include <atomic>

#include "client/live_cluster.testing.h"
#include "rounds/codec.h"

namespace seamgrid {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

/// Each of its 70 detectors has only an edge to the boundary. The first coordinate is time, but was not.
Model two_times() {
  const auto layer = [](const char* step) {
    return fmt::format("detector(0, 0) D0\nerror(0.1) D0\nshift_detectors({}) 1\n", step);
  };
  std::string text = fmt::format("repeat 30 {{\n{}{}}}\n", layer("1, 1"), layer("1, 0"));
  for (int i = 0; i < 10; i++) text += layer("0, 1");
  return compile_model(text, "test");
}

/// Of the detectors, counted over the stream, each third fires.
RoundBatch batch_of(const Model& model, const Position& first, uint32_t rounds) {
  const Extent extent{first, rounds, model.source_length()};
  RoundLists defects;
  for (Round offset = 0; offset < rounds; offset++, defects.end_round()) {
    const Position at = extent.at(offset);
    const uint64_t start = 70 * at.shot + model.first_detector(at.round_in_shot, extent.shot_length);
    for (uint32_t index = 0; index < model.kind(at.round_in_shot, extent.shot_length).detectors; index++) {
      if ((start + index) % 3 == 0) defects.items.push_back(index);
    }
  }
  Bytes code;
  encode_rounds(defects, code);
  return {extent, Blob(std::move(code))};
}

TEST(RecuttingProducer, ResumesAStreamThatWasStoredInOtherRounds) {
  const LiveCluster cluster;
  Client client(cluster.file());
  const Model model = two_times();
  const Model stored = *model.former()->former();  // The one between differs only in its windows.
  const auto length = static_cast<uint32_t>(model.source_length());
  ASSERT_NE(stored.source_length(), length);
  const StreamName name{.name = "old"};
  ASSERT_FALSE(
      client.open_producer(name, stored, {})->offer(batch_of(stored, {}, stored.source_length() + 2)));

  std::atomic<Round> heard = 0;
  const auto producer =
      client.open_producer(name, model, {.on_acknowledged = [&](Round rounds) { heard = rounds; }});
  const Position resumed = producer->next();
  EXPECT_EQ(resumed, (Position{length + 3, 1, 3}));
  EXPECT_THAT([&] { (void)producer->offer(batch_of(model, resumed, 1)); },
              ThrowsMessage<Error>(HasSubstr("Send whole shots")));
  EXPECT_THAT([&] { (void)producer->offer(batch_of(model, {}, length)); },
              ThrowsMessage<Error>(HasSubstr("the stream is at")));
  ASSERT_FALSE(producer->offer(batch_of(model, resumed, 4)));
  ASSERT_FALSE(producer->offer(batch_of(model, producer->next(), 3 * length - 7 + 5)));
  ASSERT_TRUE(producer->flush(kAges));
  EXPECT_EQ(producer->acknowledged(), 4 * length + 5);
  EXPECT_EQ(producer->close(kAges), (Position{4 * length + 5, 5, 0}));
  eventually([&] { return heard == 4 * length + 5; });

  const auto consumer = client.open_consumer(name);
  std::vector<uint64_t> corrected;
  while (const auto batch = consumer->read(kAges)) {
    RoundLists edges;
    decode_rounds(batch->edges.view(), 0, batch->extent.rounds, edges);
    for (Round offset = 0; offset < edges.rounds(); offset++) {
      const Position at = batch->extent.at(offset);
      for (const EdgeIndex edge : edges[offset]) {
        corrected.push_back(70 * at.shot + stored.first_detector(at.round_in_shot, stored.source_length()) +
                            stored.kind(at.round_in_shot, stored.source_length()).edges[edge].from);
      }
    }
  }
  std::ranges::sort(corrected);
  std::vector<uint64_t> fired;
  for (uint64_t detector = 0; detector < 4 * 70 + 5; detector += 3) fired.push_back(detector);
  EXPECT_EQ(corrected, fired);
}

}  // namespace
}  // namespace seamgrid
