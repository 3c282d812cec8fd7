#include "node/channel.h"

#include <gtest/gtest.h>

#include "net/frame_queue.testing.h"
#include "node/peers.h"
#include "system/asio_loop.h"

namespace seamgrid {
namespace {

/// Keeps its frames queued until the test takes them.
struct SlowConnection : Connection {
  void start(Handlers) override {}
  void send(ByteView frame) override { frames.emplace_back(frame.begin(), frame.end()); }
  void send(FrameQueue& queue) override { std::ranges::move(take_frames(queue), std::back_inserter(frames)); }
  void when_written(std::function<void()> action) override { actions.emplace(taken + frames.size(), action); }
  void take_frame() {
    frames.pop_front();
    taken++;
    while (const auto due = actions.extract(taken)) due.mapped()();
  }
  size_t queued_bytes() const override {
    size_t bytes = 0;
    for (const Bytes& frame : frames) bytes += frame.size() + sizeof(uint32_t);
    return bytes;
  }
  const std::string& peer_name() const override { return name; }

  std::deque<Bytes> frames;
  size_t taken = 0;
  std::multimap<size_t, std::function<void()>> actions;  ///< By the value of `taken` that they wait for.
  std::string name;
};

TEST(Channel, SendsAModelOnePieceAtATimeThoughTheConnectionNeverDrains) {
  AsioLoop loop;
  Traffic traffic;
  const auto connection = std::make_shared<SlowConnection>();
  Channel channel(loop, traffic, connection, [] {});
  const Bytes model(3 * wire::kModelPieceBytes + 5, 7);
  channel.send(wire::Ping{});
  channel.send_in_pieces({.model = Blob(Bytes(model))});

  wire::ModelPieces pieces;
  std::optional<Blob> received;
  for (int turn = 0; turn < 50 && !received; turn++) {
    channel.send(wire::Ping{});
    loop.defer([&] { loop.stop(); });
    loop.run();
    EXPECT_LT(connection->queued_bytes(), wire::kModelPieceBytes + 1000);
    const auto message = wire::decode<wire::FromNode>(connection->frames.front());
    if (const auto* response = std::get_if<wire::Response>(&message))
      received = pieces.add(response->model, response->to_come);
    connection->take_frame();
    ASSERT_FALSE(connection->frames.empty());
  }
  EXPECT_TRUE(std::ranges::equal(received.value_or(Blob()).view(), model));
}

TEST(Channel, HoldsBackCorrectionsUntilItsBacklogIsWritten) {
  AsioLoop loop;
  Traffic traffic;
  const auto connection = std::make_shared<SlowConnection>();
  int calls = 0;
  Channel channel(loop, traffic, connection, [&] { calls++; });
  const Blob half(Bytes(Channel::kMaxQueuedCorrections / 2));
  for (int i = 0; i < 2; i++) {
    EXPECT_TRUE(channel.has_room_for_corrections());
    channel.send(wire::Corrections{1, 2, {.edges = half}});
  }
  for (int i = 0; i < 2; i++) EXPECT_FALSE(channel.has_room_for_corrections());
  connection->take_frame();
  EXPECT_EQ(calls, 0);
  connection->take_frame();
  EXPECT_EQ(calls, 1);
}

TEST(Channel, SendsAWaitingPingWithTheNextMessageOrSoonByItself) {
  AsioLoop loop;
  Traffic traffic;
  const auto connection = std::make_shared<SlowConnection>();
  Channel channel(loop, traffic, connection, [] {});
  const auto take_turn = [&] {
    loop.defer([&] { loop.stop(); });
    loop.run();
  };
  channel.send_with_next({});
  EXPECT_TRUE(connection->frames.empty());
  channel.send(wire::Saved{});
  take_turn();
  ASSERT_EQ(connection->frames.size(), 2);
  EXPECT_TRUE(std::holds_alternative<wire::Ping>(wire::decode<wire::FromNode>(connection->frames.front())));

  channel.send_with_next({});
  for (const Time deadline = Clock::now() + std::chrono::seconds(20);
       connection->frames.size() < 3 && Clock::now() < deadline;)
    take_turn();
  EXPECT_EQ(connection->frames.size(), 3);
}

TEST(Channel, KeepsAnEnvelopeOfAnswersInItsPlace) {
  AsioLoop loop;
  Traffic traffic;
  const auto connection = std::make_shared<SlowConnection>();
  Channel channel(loop, traffic, connection, [] {});
  const auto answer = [&](StreamId stream, bool counts) {
    channel.send(roundlog::Reply{stream, {}, roundlog::Appended{.counts = counts, .held_hash = 0}});
  };
  answer(0, true);
  channel.use_envelopes();
  for (const StreamId stream : {1, 2, 3, 4, 5}) answer(stream, stream != 3);
  loop.defer([&] { loop.stop(); });
  loop.run();

  std::vector<std::vector<StreamId>> frames;
  for (const Bytes& frame : connection->frames) {
    frames.emplace_back();
    wire::read_frame_from_node(frame, [&](const wire::FromNode& message) {
      frames.back().push_back(std::get<roundlog::Reply>(message).stream);
    });
  }
  EXPECT_EQ(frames, (std::vector<std::vector<StreamId>>{{0}, {1, 2}, {3}, {4, 5}}));
  EXPECT_FALSE(wire::is_envelope(connection->frames.front()));
}

TEST(Channel, QueuesEachCursorOnceOnABusyLink) {
  AsioLoop loop;
  Traffic traffic;
  const auto connection = std::make_shared<SlowConnection>();
  Channel channel(loop, traffic, connection, [] {});
  const auto claim = [&](StreamId stream, uint64_t owner) {
    channel.send(roundlog::Reply{stream, {}, roundlog::CursorClaimed{.epoch = {.owner = owner}}});
  };
  const auto send_all = [&] {
    channel.send(wire::Response{.model = Blob(Bytes(RepeatLimit::kBusyBytes))});
    for (int repeat = 0; repeat < 10; ++repeat) {
      claim(1, 7);
      claim(1, 8);
      claim(2, 7);
    }
    size_t frames = 0;
    for (; !connection->frames.empty(); connection->take_frame()) ++frames;
    return frames;
  };
  EXPECT_EQ(send_all(), 4);
  EXPECT_EQ(send_all(), 4) << "what has been written may have been lost";
}

TEST(RepeatLimit, HoldsOnABusyLinkToAPeer) {
  struct : Network {
    std::shared_ptr<Connection> connect(const Address&) override { return connection; }
    std::shared_ptr<SlowConnection> connection = std::make_shared<SlowConnection>();
  } network;
  AsioLoop loop;
  Peers peers(loop, network, "cluster", 0, {}, {});
  peers.set_members({{1, member_at(1, {"127.0.0.1", 7000})}});
  const auto ask_often = [&] {
    for (int repeat = 0; repeat < 10; ++repeat) peers.send(1, roundlog::RecoveryRequest{1, 5});
    size_t frames = 0;
    for (; !network.connection->frames.empty(); network.connection->take_frame()) ++frames;
    return frames;
  };
  EXPECT_EQ(ask_often(), 1 + 10) << "an idle link takes its greeting and all of them";
  for (int turn = 0; turn < 2; ++turn) {
    network.connection->frames.emplace_back(RepeatLimit::kBusyBytes);
    EXPECT_EQ(ask_often(), 1 + 1);
  }
}

TEST(RepeatLimit, TellsANewQuestionFromARepeat) {
  RepeatLimit limit;
  std::vector<RepeatLimit::Ticket> waiting;
  const auto admits = [&](const roundlog::PeerMessage& message) {
    return waiting.emplace_back(limit.admit(RepeatLimit::key_of(message).value())) != nullptr;
  };
  const std::vector<roundlog::PeerMessage> messages{
      roundlog::RecoveryRequest{1, 5}, roundlog::RecoveryRequest{1, 6},
      roundlog::RecoveryRequest{2, 5}, roundlog::RecoveryResponse{1, 5},
      roundlog::Gossip{.stream = 1},   roundlog::Gossip{.stream = 1, .wants_reply = true}};
  EXPECT_TRUE(std::ranges::all_of(messages, admits));
  EXPECT_TRUE(std::ranges::none_of(messages, admits));
  waiting.clear();
  EXPECT_TRUE(std::ranges::all_of(messages, admits));
  EXPECT_FALSE(RepeatLimit::key_of(roundlog::PeerMessage(roundlog::Hello{})));
}

TEST(Channel, QueuesEachTailOnceAndOnlyAFewWhileBidsAreRepeated) {
  AsioLoop loop;
  Traffic traffic;
  const auto connection = std::make_shared<SlowConnection>();
  Channel channel(loop, traffic, connection, [] {});
  const roundlog::Entry entry{{.defects = Blob(Bytes(TailLimit::kMostBytes / 2))}};
  roundlog::Epoch epoch;
  const auto promise = [&](StreamId stream, size_t entries) {
    channel.send(
        roundlog::Reply{stream, {}, roundlog::Promise{.epoch = epoch, .tail = std::vector(entries, entry)}});
    loop.defer([&] { loop.stop(); });
    loop.run();
  };
  const auto take_streams = [&] {
    std::vector<StreamId> streams;
    for (; !connection->frames.empty(); connection->take_frame())
      streams.push_back(
          std::get<roundlog::Reply>(wire::decode<wire::FromNode>(connection->frames.front())).stream);
    return streams;
  };
  for (const StreamId stream : {1, 1, 2, 3, 1}) promise(stream, 1);
  promise(4, 0);
  EXPECT_EQ(take_streams(), (std::vector<StreamId>{1, 2, 4}));
  for (uint32_t repeat = 0; repeat < TailLimit::kRepeatsLeftOut; ++repeat) promise(2, 1);
  EXPECT_EQ(take_streams(), std::vector<StreamId>{}) << "one that was written is still on its way";
  promise(2, 1);
  EXPECT_EQ(take_streams(), std::vector<StreamId>{2});
  epoch.attempt++;
  promise(1, 1);
  promise(3, 8);
  EXPECT_EQ(take_streams(), (std::vector<StreamId>{1, 3})) << "no tail is too long for an idle link";
}

}  // namespace
}  // namespace seamgrid
