#include "net/local_link.h"

#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <asio/io_context.hpp>
#include <random>

#include "base/error.h"
#include "net/movable_connection.h"
#include "net/shared_pipes.h"

namespace seamgrid {
namespace {

using testing::HasSubstr;

struct LocalLink : testing::Test {
  asio::io_context io;
  Door door;
  std::vector<std::shared_ptr<Connection>> servers;
  std::vector<std::string> closed;
  std::shared_ptr<void> listener = listen_at(
      io, door.inside, "own",
      [this](std::shared_ptr<Connection> made) { echo(servers.emplace_back(std::move(made)).get()); });
  std::shared_ptr<Connection> client = connect_through(io, door.outside);
  std::vector<Bytes> received;

  void echo(Connection* server) {
    server->start({.on_frame = [server](ByteView frame) { server->send(frame); },
                   .on_closed = [this](const std::string& why) { closed.push_back(why); }});
  }
  void start() {
    client->start({.on_frame = [this](ByteView frame) { received.emplace_back(frame.begin(), frame.end()); },
                   .on_closed = [this](const std::string& why) { closed.push_back(why); }});
  }
  void run_until(const std::function<bool()>& done) {
    while (!done()) ASSERT_EQ(io.run_one_for(std::chrono::seconds(20)), 1);
  }
  void expect_echo(std::vector<Bytes> frames) {
    received.clear();
    for (const Bytes& frame : frames) client->send(frame);
    run_until([&] { return received.size() == frames.size(); });
    EXPECT_TRUE(received == frames);
  }
};

Bytes noise(size_t size) {
  std::mt19937 random(size);
  Bytes bytes(size);
  std::ranges::generate(bytes, std::ref(random));
  return bytes;
}

TEST_F(LocalLink, KeepsFramesWholeAndInOrderThroughFullPipes) {
  start();
  expect_echo({noise(0), noise(1), noise(3 * SharedPipes::kPipeBytes), noise(3), noise(300'001)});
  EXPECT_EQ(client->queued_bytes(), 0);
  EXPECT_EQ(servers.at(0)->peer_name(), "own");
}

TEST_F(LocalLink, AWriterWaitsWhileItsReaderRests) {
  start();
  expect_echo({noise(1)});
  auto& server = dynamic_cast<MovableConnection&>(*servers.at(0));
  bool reads = false;
  server.ask_after_reads([&] { return reads; });
  client->send(noise(2 * SharedPipes::kPipeBytes));
  io.poll();
  EXPECT_GT(client->queued_bytes(), SharedPipes::kPipeBytes / 2);
  reads = true;
  server.read_on();
  run_until([&] { return received.size() == 2; });
  EXPECT_TRUE(received[1] == noise(2 * SharedPipes::kPipeBytes));
}

TEST_F(LocalLink, WhatWasWrittenBeforeTheEndIsRead) {
  start();
  expect_echo({noise(1)});
  servers.at(0)->send(noise(1'000'000));
  servers.at(0)->when_written([this] { servers.clear(); });
  run_until([&] { return !closed.empty(); });
  EXPECT_EQ(received.size(), 2);
  EXPECT_THAT(closed, testing::ElementsAre("closed by the peer"));
}

TEST_F(LocalLink, MovesInTheMiddleOfAFrame) {
  start();
  expect_echo({noise(1)});
  client->send(noise(1'000'000));
  run_until([&] { return servers.at(0)->received_bytes() > 1000; });
  bool has_moved = false;
  dynamic_cast<MovableConnection&>(*servers.at(0)).leave([&](const MovableConnection::Reopen& reopen) {
    echo(servers.emplace_back(reopen(io)).get());
    has_moved = true;
  });
  run_until([&] { return received.size() == 2; });
  EXPECT_TRUE(has_moved && received[1] == noise(1'000'000));
  expect_echo({noise(7)});
}

TEST_F(LocalLink, ACallThatCannotBeMadeClosesLater) {
  client = connect_through(io, Fd());
  client->send(noise(1));
  start();
  EXPECT_TRUE(closed.empty());
  run_until([&] { return closed.size() == 2; });
  EXPECT_THAT(closed, testing::Contains(HasSubstr("can't call the node")));
}

TEST_F(LocalLink, JunkAtTheDoorHarmsNoLink) {
  start();
  for (const size_t size : {0, 1, 5000})
    ASSERT_EQ(send(door.outside.get(), noise(5000).data(), size, 0), size);
  client = connect_through(io, door.outside);
  start();
  expect_echo({noise(9)});
  EXPECT_EQ(servers.size(), 2);
}

TEST(SharedPipes, RefusesMemoryThatCouldShrink) {
  const Fd file(memfd_create("test", MFD_CLOEXEC));
  ASSERT_EQ(ftruncate(file.get(), lseek(SharedPipes::make_file().get(), 0, SEEK_END)), 0);
  EXPECT_THROW(SharedPipes(file, false), Error);
  EXPECT_THROW(SharedPipes(Fd(), false), Error);
  EXPECT_NE(ftruncate(SharedPipes::make_file().get(), 0), 0);
}

TEST(SharedPipes, APeerThatOverwritesTheMemoryGetsAnError) {
  const Fd file = SharedPipes::make_file();
  SharedPipes pipes(file, false);
  const Bytes junk = noise(lseek(file.get(), 0, SEEK_END));
  ASSERT_EQ(pwrite(file.get(), junk.data(), junk.size(), 0), junk.size());
  Bytes space(100);
  EXPECT_THROW(pipes.read(space), Error);
  EXPECT_THROW(pipes.write(std::array{ByteView(space)}), Error);
}

}  // namespace
}  // namespace seamgrid
