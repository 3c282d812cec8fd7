#include "client/questions.h"

#include <gtest/gtest.h>

#include <asio/io_context.hpp>
#include <future>

#include "client/live_cluster.testing.h"
#include "control/http.h"
#include "net/frame_queue.testing.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

/// Two nodes that seem well.
struct QuestionsTest : testing::Test {
  QuestionsTest() { set_addresses({}); }

  void set_addresses(const Address& address) {
    questions.set_nodes({{{0, address, true}, {1, address, true}}});
  }
  /// Adds to `asked` the nodes that questions have been sent to.
  void collect() {
    queue.drain([&](NodeId node, FrameQueue& frames) {
      asked.insert(asked.end(), take_frames(frames).size(), node);
      return 0;
    });
  }

  SendQueue queue{[] {}};
  Questions questions{queue, "cluster", nullptr};
  std::vector<NodeId> asked;
};

TEST_F(QuestionsTest, ANodeThatOwesAnAnswerIsPassedOverAndMayStillGiveIt) {
  auto answered = std::async(std::launch::async,
                             [&] { return questions.ask_any(wire::Find{}, 0, Patience(kAges), {0}); });
  eventually([&] {
    collect();
    return asked.size() >= 2;
  });
  questions.on_answer(0, {.number = 1});
  EXPECT_EQ(answered.get().by, 0);
  EXPECT_EQ(asked[0], 0);
  EXPECT_EQ(asked[1], 1);
}

TEST_F(QuestionsTest, EvenAShortCallAsksASecondNode) {
  EXPECT_THROW(questions.ask_any(wire::Find{}, 0, Patience(2s)), Unavailable);
  collect();
  EXPECT_GE(asked.size(), 2);
  EXPECT_LE(asked.size(), 5) << "the waits must grow";
}

TEST_F(QuestionsTest, AFirstTransferSoonLeavesASilentNode) {
  asio::io_context io;
  std::shared_ptr<Connection> connection;
  size_t pings = 0;
  const Listener listener(io, {"127.0.0.1", 0}, nullptr, [&](std::shared_ptr<Connection> accepted) {
    connection = std::move(accepted);
    const auto count = [&](ByteView frame) {
      pings += std::holds_alternative<wire::Ping>(wire::decode<wire::ToNode>(frame)) ? 1 : 0;
    };
    connection->start({.on_frame = count, .on_closed = [&](const std::string&) { io.stop(); }});
  });
  set_addresses({"127.0.0.1", listener.port()});
  EXPECT_EQ(questions.ask_apart(0, wire::GetModel{}, Patience(kAges)).outcome,
            wire::Answer::Outcome::kUnavailable);
  io.run_for(kAges);
  EXPECT_LT(pings, 15) << "it waited as long as for a last try";
}

}  // namespace
}  // namespace seamgrid
