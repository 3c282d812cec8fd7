#include "net/connection.h"

#include <gmock/gmock.h>

#include <asio.hpp>
#include <filesystem>

#include "base/error.h"
#include "net/frame_queue.h"

namespace seamgrid {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

struct Echo : testing::Test {
  asio::io_context io;
  std::shared_ptr<Connection> server;
  std::string server_closed;
  Listener listener{io, {"127.0.0.1", 0}, nullptr, [this](std::shared_ptr<Connection> accepted) {
                      server = std::move(accepted);
                      server->start({.on_frame =
                                         [this](ByteView frame) {
                                           if (text_of(frame) == "bad") throw Error("a bad frame");
                                           server->send(frame);
                                         },
                                     .on_closed = [this](const std::string& why) { server_closed = why; }});
                    }};
  std::shared_ptr<Connection> client = connect_to(io, {"127.0.0.1", listener.port()}, nullptr);

  void run_until(const std::function<bool()>& done) {
    while (!done()) ASSERT_EQ(io.run_one_for(std::chrono::seconds(20)), 1);
  }
};

TEST_F(Echo, KeepsFramesWholeAndInOrder) {
  std::vector<Bytes> sent;
  std::vector<Bytes> received;
  for (const size_t size : {0, 1, 100, 5'000'000, 3, 300'000})
    client->send(sent.emplace_back(size, size % 251));
  client->start({.on_frame = [&](ByteView frame) { received.emplace_back(frame.begin(), frame.end()); }});
  run_until([&] { return received.size() == sent.size(); });
  EXPECT_TRUE(received == sent);
  EXPECT_EQ(client->queued_bytes(), 0);
}

TEST_F(Echo, BothEndsUseReno) {
  bool echoed = false;
  client->start({.on_frame = [&](ByteView) { echoed = true; }});
  client->send(bytes_of("one"));
  run_until([&] { return echoed; });
  std::vector<std::string> kinds;
  for (const auto& file : std::filesystem::directory_iterator("/proc/self/fd")) {
    std::array<char, 16> kind{};
    socklen_t size = kind.size();
    if (getsockopt(std::stoi(file.path().filename()), IPPROTO_TCP, TCP_CONGESTION, kind.data(), &size) == 0)
      kinds.emplace_back(kind.data());
  }
  EXPECT_THAT(kinds, testing::Contains("reno").Times(3));  // With the listener.
}

TEST_F(Echo, AnOversizedFrameEndsOnlyItsConnection) {
  FrameQueue frames;
  frames.push(bytes_of("before"));
  frames.push_packed(std::vector<Blob>(65, Blob(Bytes(size_t{1} << 20))));
  frames.push(Bytes(kMaxFrameBytes));
  EXPECT_LT(frames.size(), 100);
  client->send(frames);
  client->start({.on_frame = [](ByteView) {}, .on_closed = [](auto) {}});
  run_until([&] { return !server_closed.empty(); });
  EXPECT_THAT(server_closed, HasSubstr("over the limit"));
}

TEST_F(Echo, SkipsLongFramesIfAskedTo) {
  std::vector<size_t> sizes;
  for (const size_t size : {10, 5'000'000, 2000, 20}) client->send(Bytes(size));
  client->skip_frames_over(1000);
  client->start({.on_frame = [&](ByteView frame) { sizes.push_back(frame.size()); }});
  run_until([&] { return sizes.size() == 2; });
  client->skip_frames_over(kMaxFrameBytes);
  client->send(Bytes(3'000'000));
  run_until([&] { return sizes.size() == 3; });
  EXPECT_THAT(sizes, testing::ElementsAre(10, 20, 3'000'000));
}

TEST_F(Echo, SaysWhenEarlierFramesAreWrittenThoughMoreFollow) {
  const std::vector<Blob> blobs(3000, Blob(Bytes(5000, 7)));
  FrameQueue frames;
  frames.push_packed(blobs);
  const size_t size = frames.size();
  client->send(frames);
  std::optional<size_t> left;
  client->when_written([&] { left = client->queued_bytes(); });
  frames.push_packed(blobs);
  client->send(frames);
  int received = 0;
  client->start({.on_frame = [&](ByteView frame) { received += unpack<std::vector<Blob>>(frame) == blobs; }});
  run_until([&] { return received == 2; });
  EXPECT_THAT(left, testing::Optional(testing::AllOf(testing::Le(size), testing::Gt(size / 2))));
}

TEST_F(Echo, DroppingItInAHandlerClosesIt) {
  int frames = 0;
  client->start({.on_frame = [&](ByteView) {
    frames++;
    client.reset();
  }});
  client->send(bytes_of("one"));
  client->send(bytes_of("two"));
  run_until([&] { return !server_closed.empty(); });
  EXPECT_EQ(frames, 1);
}

TEST_F(Echo, AnErrorInAHandlerClosesBothEnds) {
  bool closed = false;
  client->start({.on_closed = [&](const std::string&) { closed = true; }});
  client->send(bytes_of("bad"));
  run_until([&] { return closed; });
  EXPECT_EQ(server_closed, "a bad frame");
}

void read_all(const Bytes& bytes) {
  FrameReader reader;
  std::ranges::copy(bytes, reader.space().begin());
  reader.received(bytes.size());
  reader.next();
}

TEST(Framing, RefusesOtherVersionsAndOversizedFrames) {
  Bytes bytes;
  append_greeting(bytes);
  bytes.resize(bytes.size() + 4, 0xFF);
  EXPECT_THAT([&] { read_all(bytes); }, ThrowsMessage<Error>(HasSubstr("over the limit")));
  bytes[6] = 99;
  EXPECT_THAT([&] { read_all(bytes); },
              ThrowsMessage<Error>(HasSubstr("version 99, and this program speaks 1")));
}

TEST(Framing, NoFlippedBitIsDelivered) {
  const auto frames_in = [](ByteView bytes) {
    FrameReader reader;
    std::ranges::copy(bytes, reader.space().begin());
    reader.received(bytes.size());
    std::vector<Bytes> frames;
    try {
      while (const auto frame = reader.next()) frames.emplace_back(frame->begin(), frame->end());
    } catch (const Error&) {
      return frames;  // The connection ends here.
    }
    return frames;
  };
  FrameQueue queue;
  queue.push_greeting();
  queue.push(bytes_of("hello"));
  const size_t second = queue.size();
  const std::tuple message{7, Blob(Bytes(5000, 1)), Blob(Bytes(16))};
  queue.push_packed(message);
  std::vector<ByteView> views;
  queue.peek(queue.size(), views);
  Bytes bytes;
  for (const ByteView view : views) bytes.insert(bytes.end(), view.begin(), view.end());
  ASSERT_EQ(frames_in(bytes).at(1), pack(message));
  for (size_t at = second; at < bytes.size(); at += at < second + 32 || at + 64 > bytes.size() ? 1 : 31) {
    for (int bit = 0; bit < 8; bit++) {
      bytes[at] ^= 1 << bit;
      ASSERT_EQ(frames_in(bytes).size(), 1) << at;
      bytes[at] ^= 1 << bit;
    }
  }
}

TEST(Framing, ARaisedLengthIsNoticedAtTheNextFrameButANestedFrameIsNoDamage) {
  const auto framed = [](ByteView message) {
    Bytes bytes;
    begin_frame(bytes);
    bytes.insert(bytes.end(), message.begin(), message.end());
    std::vector<SharedBlob> none;
    finish_frame(bytes, 0, none, 0);
    return bytes;
  };
  const auto count_frames = [](std::vector<ByteView> reads) {
    Bytes greeting;
    append_greeting(greeting);
    reads.insert(reads.begin(), greeting);
    FrameReader reader;
    int frames = 0;
    for (const ByteView read : reads) {
      std::ranges::copy(read, reader.space().begin());
      reader.received(read.size());
      while (reader.next()) frames++;
    }
    return frames;
  };
  const Bytes ping = framed(bytes_of("ping"));
  for (int bit = 8; bit < 26; ++bit) {
    Bytes bytes = framed(bytes_of("hello"));
    bytes[bit / 8] ^= 1U << bit % 8;
    for (int more = 0; more < bit % 3; ++more) bytes.insert(bytes.end(), ping.begin(), ping.end());
    EXPECT_THROW(count_frames({bytes, ping}), Error) << bit;
    bytes[4] ^= 1;
    std::vector<ByteView> reads(9, ping);
    reads[0] = bytes;
    EXPECT_THROW(count_frames(reads), Error) << bit;
  }
  const Bytes nested = framed(framed(ping));
  EXPECT_EQ(count_frames({ByteView(nested).first(8), ping, ByteView(nested).subspan(8 + ping.size())}), 1);
}

TEST(Framing, RefusesEvenAFirstFrameWithoutItsChecksum) {
  Bytes bytes;
  append_greeting(bytes);
  bytes.insert(bytes.end(), {9, 0, 0, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9});
  FrameReader reader;
  std::ranges::copy(bytes, reader.space().begin());
  reader.received(bytes.size());
  EXPECT_THAT([&] { reader.next(); }, ThrowsMessage<Error>(HasSubstr("damaged")));
}

TEST(Address, ParsesAndPrints) {
  for (const char* text : {"localhost:80", "[::1]:65535"}) EXPECT_EQ(to_string(parse_address(text)), text);
  for (const char* text : {"", "host", "host:", ":80", "host:65536", "host:8x"}) {
    EXPECT_THROW(parse_address(text), Error) << text;
  }
}

}  // namespace
}  // namespace seamgrid
