#include "pool/shm/ring.h"

#include <gtest/gtest.h>

#include <thread>

#include "pool/shm/backplane.h"
#include "pool/shm/switchboard.h"

namespace seamgrid::pool {
namespace {

Bytes frame_of(size_t size, uint32_t number) {
  Bytes frame(size);
  for (size_t i = 0; i < size; i++) frame[i] = static_cast<uint8_t>(i * 31 + number);
  return frame;
}

std::optional<Bytes> read(RingReader& reader) {
  const std::optional<ByteView> frame = reader.read();
  return frame ? std::optional(Bytes(frame->begin(), frame->end())) : std::nullopt;
}

class RingTest : public testing::Test {
 protected:
  alignas(128) std::array<uint8_t, 400> memory_{};
  Ring ring_{memory_};
};

TEST_F(RingTest, CarriesFramesOfAnySizeInOrder) {
  RingWriter writer(ring_);
  RingReader reader(ring_);
  for (uint32_t size = 0; size < 700; size++) writer.write(frame_of(size, size));
  for (uint32_t size = 0; size < 700;) {
    if (const std::optional<Bytes> frame = read(reader)) {
      ASSERT_EQ(*frame, frame_of(size, size));
      size++;
    } else {
      ASSERT_TRUE(reader.made_room());
      ASSERT_TRUE(writer.flush());
    }
  }
  EXPECT_FALSE(reader.read());
}

TEST_F(RingTest, ANewWriterLosesOnlyTheFrameUnderWay) {
  RingReader reader(ring_);
  RingWriter(ring_).write(frame_of(1000, 1));
  EXPECT_FALSE(reader.read());
  RingWriter(ring_).write(frame_of(10, 2));
  EXPECT_EQ(read(reader), frame_of(10, 2));
}

TEST_F(RingTest, ANewReaderLosesOnlyTheFrameUnderWay) {
  RingWriter writer(ring_);
  writer.write(frame_of(300, 1));
  writer.write(frame_of(10, 2));
  EXPECT_FALSE(RingReader(ring_).read());
  writer.flush();
  RingReader reader(ring_);
  EXPECT_EQ(read(reader), frame_of(10, 2));
}

TEST_F(RingTest, AWriterGoesOnIfItsReaderWasKilledAfterMakingRoom) {
  RingWriter writer(ring_);
  writer.write(frame_of(300, 1));
  EXPECT_FALSE(RingReader(ring_).read());
  writer.write(frame_of(10, 2));
  RingReader reader(ring_);
  EXPECT_EQ(read(reader), frame_of(10, 2));
}

TEST_F(RingTest, NoBytesOfAnOldFramePassForANewOne) {
  RingWriter writer(ring_);
  RingReader reader(ring_);
  for (uint32_t lap = 0; lap < 1 << 10; lap++) {
    // It fills the ring, and each of its words is a whole empty frame's tag, for that lap.
    const std::vector<uint32_t> words(60, lap << 22 | 3 << 20);
    writer.write({reinterpret_cast<const uint8_t*>(words.data()), 4 * words.size()});
    ASSERT_EQ(reader.read().value().size(), 4 * words.size());
    for (uint32_t number = 0; number < 4; number++) {
      ASSERT_FALSE(reader.read());
      writer.write(frame_of(3, number), frame_of(0, 0));
      ASSERT_EQ(read(reader), frame_of(3, number));
    }
    ASSERT_FALSE(reader.read());
  }
}

// A lost wake-up would hang this test.
TEST(Switchboard, TwoOwnersThatKeepFallingAsleepMissNoFrame) {
  constexpr uint32_t kFrames = 20'000;
  const Backplane backplane(2);
  const auto talk = [&](uint32_t unit) {
    Switchboard links(backplane.doorbell(unit));
    links.set_link(1 - unit, backplane.link_between(unit, 1 - unit));
    uint32_t received = 0;
    const auto serve = [&](uint32_t source) {
      return links.link(source)->serve([&](ByteView frame) {
        EXPECT_EQ(Bytes(frame.begin(), frame.end()), frame_of(received % 100, received));
        if (++received < kFrames) links.post(source, {}, frame_of(received % 100, received));
      });
    };
    links.post(1 - unit, {}, {});
    while (received < kFrames) {
      bool served = false;
      for (uint32_t polls = 0; polls <= received % 50 && !served; polls++) served = links.poll(serve);
      if (!served && !links.stop_watching(serve)) backplane.doorbell(unit).wait();
    }
    links.confirm();
  };
  const std::jthread other(talk, 1);
  talk(0);
}

// A lost wake-up would hang this test.
TEST(RingLink, TwoSleepersExchangeFramesLargerThanTheirRings) {
  constexpr uint32_t kFrames = 2000;
  const auto size_of = [](uint32_t number) { return number % 50 == 0 ? 100'000 : number % 200; };
  const Backplane backplane(2);
  const auto talk = [&](uint32_t unit) {
    const std::unique_ptr<RingLink> link = backplane.link_between(unit, 1 - unit);
    link->send(frame_of(size_of(0), 0));
    // Each frame calls for the next. The last ones are small, so none is left waiting.
    for (uint32_t received = 0; received < kFrames;) {
      backplane.doorbell(unit).wait();
      backplane.doorbell(unit).take([&](uint32_t source) {
        EXPECT_EQ(source, 1 - unit);
        link->serve([&](ByteView frame) {
          EXPECT_EQ(Bytes(frame.begin(), frame.end()), frame_of(size_of(received), received));
          if (++received < kFrames) link->send(frame_of(size_of(received), received));
        });
      });
    }
  };
  const std::jthread other(talk, 1);
  talk(0);
}

}  // namespace
}  // namespace seamgrid::pool
