#include "log/sim/scenario.testing.h"

namespace seamgrid::roundlog::sim {
namespace {

using WriterTest = Scenario;

TEST_F(WriterTest, NeedsAMajorityAndNoMore) {
  nodes[0].paused_until = world.now() + 1h;
  EXPECT_TRUE(append(3, 50ms));
  nodes[1].disk->stalled_until = world.now() + 2s;
  EXPECT_FALSE(append(1));
  EXPECT_EQ(view(2).committed.round, 3U);
  EXPECT_EQ(view(2).end.round, 4U);
  EXPECT_TRUE(producer->reaches(State::kOpen, 2s));
}

TEST_F(WriterTest, AStuckDiskCostsOnlyItsNode) {
  nodes[0].disk->stalled_until = world.now() + 1min;
  ASSERT_TRUE(append(1, 50ms));
  world.run_for(4s);
  EXPECT_EQ(nodes[0].service->status().trouble, "its disk is full or too slow");
  for (int i = 0; i < 500; ++i) ASSERT_TRUE(append(7, 100ms));
  EXPECT_LT(view(0).held_bytes, view(1).held_bytes / 4);
  world.run_for(1min);
  EXPECT_TRUE(levels());
  EXPECT_EQ(nodes[0].service->status().trouble, "");
}

TEST_F(WriterTest, ABacklogLeavesNoLongTailWhileNothingIsCommitted) {
  ASSERT_TRUE(append(1));
  for (const NodeId node : {1, 2}) nodes[node].paused_until = world.now() + 1s;
  for (int i = 0; i < 400; ++i) ASSERT_FALSE(producer->offer(1, 10'000));
  world.run_for(900ms);
  EXPECT_LT(view(0).end.round, 20U);
  EXPECT_TRUE(producer->reaches(State::kOpen, 10s));
  EXPECT_EQ(producer->writer.acknowledged().round, 401U);
}

struct SlowDisks : Scenario {
  SlowDisks() : Scenario(3, {0, 1, 2}, {}) {}
};

TEST_F(SlowDisks, HoldBackNoClockedProducer) {
  for (Node& node : nodes) node.disk->slowness = 600ms;
  for (int tick = 0; tick < 1600; ++tick) {
    ASSERT_FALSE(producer->offer(1, 15'000));
    world.run_for(10ms);
  }
  EXPECT_GE(producer->writer.acknowledged().round, 1600U - 200);
}

TEST_F(WriterTest, ADistantClientFillsItsWindowButAQueuedOneDoesNot) {
  // Entries of 64 KiB go out for a minute, and each answer takes 1.2 s. Gives the last window's entries.
  const auto window_with = [&](Duration round_trip) {
    Index sent = 0;
    ProposerOptions options{stream, {stream, {0}}, 1, [&](NodeId, const Request& request) {
                              if (const auto* append = std::get_if<Append>(&request.body))
                                sent += append->entries.size();
                            }};
    options.round_trip = [&](NodeId) { return round_trip; };
    Time now = world.now();
    Writer writer(options, now);
    const Epoch epoch{1, 1};
    writer.receive(0, {stream, {}, Fenced{{0, 1}}}, now);
    writer.receive(0, {stream, {}, Promise{epoch}}, now);
    writer.receive(0, {stream, {}, Appended{epoch, 0, 0, true}}, now);
    const Blob entry(Bytes(64 << 10));
    std::deque<Index> in_flight(12);
    for (int tenth = 0; tenth < 600; ++tenth) {
      while (!writer.offer({{writer.end().position(), 1}, entry}, now)) continue;
      in_flight.push_back(sent);
      now += 100ms;
      in_flight.pop_front();
      // The link carries 16 entries in a tenth of a second.
      writer.receive(
          0,
          {stream,
           {},
           Appended{epoch, 0, std::min(in_flight.front(), writer.acknowledged().round + 16), true}},
          now);
    }
    return sent - writer.acknowledged().round;
  };
  EXPECT_GE(window_with(1200ms), 120U);
  EXPECT_LE(window_with(1ms), 32U);
}

TEST_F(WriterTest, SendsTheCommitPointAtOnce) {
  ASSERT_TRUE(append(1));
  world.run_for(3ms);
  for (const NodeId node : {0, 1, 2}) EXPECT_EQ(view(node).committed.round, 1U);
}

TEST_F(WriterTest, ACommitRidesOnTheNextAppendExceptToReaders) {
  const auto committed = [&] {
    world.run_for(40ms);
    return std::vector{view(0).committed.round, view(1).committed.round, view(2).committed.round};
  };
  producer->writer.share_commits({0}, world.now());
  ASSERT_TRUE(append(1));
  EXPECT_EQ(committed(), (std::vector<Round>{1, 0, 0}));
  ASSERT_TRUE(append(1));
  EXPECT_EQ(committed(), (std::vector<Round>{2, 1, 1}));
  producer->writer.share_commits({1}, world.now());
  world.run_for(3ms);
  EXPECT_EQ(view(1).committed.round, 2U);
  ASSERT_TRUE(append(1));
  EXPECT_EQ(committed(), (std::vector<Round>{2, 3, 2}));
  world.run_for(40ms);
  EXPECT_EQ(committed(), (std::vector<Round>{3, 3, 3})) << "no append has come";
  ASSERT_TRUE(append(1));
  EXPECT_EQ(committed(), (std::vector<Round>{4, 4, 4})) << "a slow stream's commits don't wait";
}

TEST_F(WriterTest, ANewProducerResumesAndStopsTheOldForGood) {
  ASSERT_TRUE(append(5));
  Producer successor(cluster, stream);
  ASSERT_TRUE(successor.reaches(State::kOpen));
  EXPECT_EQ(successor.writer.end().position().round, 5U);
  EXPECT_FALSE(producer->offer(1));
  EXPECT_TRUE(producer->reaches(State::kSuperseded));
  EXPECT_EQ(producer->writer.acknowledged().round, 5U);
}

TEST_F(WriterTest, ALaterEpochBeatsALongerTail) {
  world.cuts = {{kFirstClient, 1}, {kFirstClient, 2}, {0, 1}, {0, 2}, {1, 0}, {2, 0}};
  ASSERT_FALSE(append(5, 50ms));
  nodes[0].paused_until = world.now() + 200ms;
  world.cuts = {{kFirstClient, 0}, {0, 1}, {0, 2}, {1, 0}, {2, 0}};
  producer.emplace(cluster, stream);
  ASSERT_TRUE(producer->reaches(State::kOpen));
  ASSERT_TRUE(append(1));

  nodes[2].crash();
  world.cuts.clear();
  producer.emplace(cluster, stream);
  ASSERT_TRUE(producer->reaches(State::kOpen));
  EXPECT_EQ(producer->writer.acknowledged().round, 1U);
}

TEST_F(WriterTest, NodesRecoverTheTailOfASilentWriterWhichThenReopens) {
  ASSERT_FALSE(producer->offer(2));
  producer->paused_until = world.now() + 2s;
  EXPECT_TRUE(world.run_until(800ms, [&] { return view(2).committed.round == 2; }));
  world.run_for(2s);
  EXPECT_TRUE(append(1));
  EXPECT_EQ(producer->writer.acknowledged(), (Position{3, 0, 3}));
}

TEST_F(WriterTest, NodesSealOnlyForAWriterThatNoneOfThemHears) {
  ASSERT_TRUE(append(2));
  cut_off_clients(0);
  world.run_for(10s);
  EXPECT_EQ(view(0).end, (Position{2, 0, 2}));

  producer->paused_until = world.now() + 5s;
  world.run_for(5s);
  EXPECT_EQ(view(0).committed, (Position{2, 1, 0}));
  EXPECT_TRUE(producer->reaches(State::kInterrupted, 2s));
  producer->seal();
  ASSERT_TRUE(producer->reaches(State::kOpen));
  EXPECT_TRUE(append(1));
}

TEST_F(WriterTest, OffersRefusedBytesAgain) {
  for (Node& node : nodes) node.refusing_until = world.now() + 2s;
  EXPECT_FALSE(append(3));
  const std::optional<Refused> refused = producer->offer(1);
  ASSERT_TRUE(refused);
  EXPECT_EQ(refused->first_round, 0U);
  EXPECT_EQ(refused->bound, "the backlog");
  EXPECT_TRUE(producer->reaches(State::kOpen, 2s));
  EXPECT_EQ(producer->writer.acknowledged().round, 3U);
  EXPECT_EQ(producer->writer.refused_rounds(), 3U);
}

/// The parameter is the room that each node frees in a tick.
struct Overloaded : WriterTest, testing::WithParamInterface<int64_t> {};

TEST_P(Overloaded, ANodeReceivesLittleMoreThanItTakesAndStaysFull) {
  constexpr int64_t kBatch = 500;
  int64_t freed = 0;
  const auto run = [&](int ticks) {
    for (int tick = 0; tick < ticks; ++tick) {
      for (Node& node : nodes) node.room = std::min(node.room.value_or(0) + GetParam(), 8 * GetParam());
      freed += GetParam();
      for (int i = 0; i < 40 && !producer->offer(1, kBatch);) ++i;
      world.run_for(10ms);
    }
  };
  run(50);
  const int64_t before = static_cast<int64_t>(view(0).end.round);
  freed = nodes[0].bytes_received = 0;
  run(1000);
  const int64_t taken = (static_cast<int64_t>(view(0).end.round) - before) * kBatch;
  EXPECT_LE(nodes[0].bytes_received, 1.2 * taken);
  EXPECT_GE(taken, 0.8 * freed);
  EXPECT_GT(producer->writer.refused_rounds(), 0U);
}

INSTANTIATE_TEST_SUITE_P(Rates, Overloaded, testing::Values(20, 300, 2000));

TEST_F(WriterTest, ACommitThatOvertakesItsEntryCounts) {
  const SendRequest send =
      cluster.proposer_options(cluster.add_client([](NodeId, const Reply&) {}), stream).send;
  const Entry entry{cluster.checkers.at(stream).make_batch(0, {{}, 1, 7}, 100)};
  send(0, request(Commit{Mark{}.after(entry)}));
  const Epoch epoch{.generation = 9};
  send(0, request(Prepare{epoch, /*is_opening=*/true}));
  send(0, request(Append{.epoch = epoch, .entries = {entry}, .end_hash = Mark{}.after(entry).hash}));
  world.run_for(10ms);
  EXPECT_EQ(view(0).committed.round, 1U);
}

TEST_F(WriterTest, AMinorityThatRefusesIsOverruled) {
  nodes[0].refusing_until = world.now() + 1h;
  EXPECT_TRUE(append(10));
  EXPECT_TRUE(levels());
  EXPECT_EQ(producer->writer.refused_rounds(), 0U);
}

TEST_F(WriterTest, SealsWhileRefusedAndAbandonsTheRest) {
  ASSERT_TRUE(append(2));
  for (Node& node : nodes) node.refusing_until = world.now() + 1h;
  ASSERT_FALSE(append(2, 100ms));
  producer->close();
  ASSERT_TRUE(producer->reaches(State::kClosed));
  EXPECT_EQ(producer->writer.acknowledged(), (Position{2, 1, 0}));
  ASSERT_TRUE(levels());
  EXPECT_TRUE(view(0).closed);
  EXPECT_TRUE(Producer(cluster, stream).reaches(State::kClosed));
}

TEST_F(WriterTest, BoundsWhatIsUnacknowledged) {
  for (Node& node : nodes) node.crash();
  int taken = 0;
  while (!producer->offer(1, 1 << 20)) ASSERT_LE(++taken, 32);
  EXPECT_THROW(std::ignore = producer->writer.offer({{{99}, 1}}, world.now()), Error);
}

TEST_F(WriterTest, SendsWhatItHeldBackAsTheCommitPointMoves) {
  std::map<NodeId, size_t> sent;
  ProposerOptions options{stream, {stream, {0, 1, 2}}, 1, [&](NodeId node, const Request& request) {
                            if (const auto* append = std::get_if<Append>(&request.body))
                              sent[node] += append->entries.size();
                          }};
  Writer writer(options, world.now());
  const Epoch epoch{1, 1};
  const auto hold = [&](NodeId node, Index held) {
    writer.receive(node, {stream, {}, Appended{epoch, 0, held, true}}, world.now());
  };
  for (const NodeId node : {0, 1}) writer.receive(node, {stream, {}, Fenced{{0, 1}}}, world.now());
  for (const NodeId node : {0, 1}) writer.receive(node, {stream, {}, Promise{epoch}}, world.now());
  for (const NodeId node : {0, 1, 2}) hold(node, 0);
  const Blob mebibyte(Bytes(1 << 20));
  for (int i = 0; i < 32; ++i)
    ASSERT_FALSE(writer.offer({{writer.end().position(), 1}, mebibyte}, world.now()));
  for (const Index held : {1, 3, 7, 15, 23, 31, 32}) {  // The window doubles, up to 8 MiB.
    hold(0, held);
    EXPECT_EQ(sent, (std::map<NodeId, size_t>{{0, held}, {1, held}, {2, held}}));
    hold(1, held);
  }
  EXPECT_TRUE(writer.all_acknowledged());
}

/// A lone replica has said that no more of the shot fits. The parameter is whether it spares a seal.
struct SealOfAHopelessShot : testing::TestWithParam<bool> {};

TEST_P(SealOfAHopelessShot, IsSentWithItsRoundsOrRefusedAtOnce) {
  size_t sent = 0;
  const SendRequest send = [&](NodeId, const Request& request) {
    if (const auto* append = std::get_if<Append>(&request.body)) sent += append->entries.size();
  };
  const Time now = Time() + 1h;
  Writer writer({7, {7, {0}}, 1, send}, now);
  const Epoch epoch{1, 1};
  writer.receive(0, {7, {}, Fenced{{0, 1}}}, now);
  writer.receive(0, {7, {}, Promise{epoch}}, now);
  writer.receive(0, {7, {}, Appended{epoch, 0, 0, true}}, now);
  ASSERT_FALSE(writer.offer({{{}, 1, kEndless}, Blob(Bytes(10))}, now));
  const Refused full{.first_round = 1, .is_hopeless = true, .spares_seal = GetParam()};
  writer.receive(0, {7, {}, Appended{.epoch = epoch, .held = 1, .counts = true, .full = full}}, now);

  ASSERT_FALSE(writer.offer({{writer.end().position(), 2, kEndless, /*sealed=*/true}, Blob(Bytes(10))}, now));
  EXPECT_EQ(sent, GetParam() ? 2U : 1U);
  EXPECT_EQ(writer.refusal().value_or(Refused{}).is_hopeless, !GetParam());
}

INSTANTIATE_TEST_SUITE_P(Releases, SealOfAHopelessShot, testing::Bool());

TEST_F(WriterTest, SavesAllThatItTookDuringAnOutage) {
  for (Node& node : nodes) node.crash();
  for (int i = 0; i < 32; ++i) ASSERT_FALSE(producer->offer(1, 1 << 20));
  for (Node& node : nodes) node.start();
  EXPECT_TRUE(producer->reaches(State::kOpen, 10s));
  EXPECT_EQ(producer->writer.acknowledged().round, 32U);
  EXPECT_TRUE(levels());
}

TEST_F(WriterTest, ASealAbandonsWhatWasHeldBack) {
  for (const NodeId node : {0, 1}) nodes[node].crash();
  for (int i = 0; i < 32; ++i) ASSERT_FALSE(producer->offer(1, 1 << 20));
  world.run_for(1s);
  producer->close();
  for (const NodeId node : {0, 1}) nodes[node].start();
  ASSERT_TRUE(producer->reaches(State::kClosed, 10s));
  EXPECT_LE(producer->writer.acknowledged().round, 8U);
  EXPECT_TRUE(levels());
}

TEST_F(WriterTest, CountsRoundsPast32Bits) {
  producer->shot_length = kEndless;
  Consumer consumer(cluster, stream);
  ASSERT_TRUE(consumer.saves());
  while (producer->writer.acknowledged().round <= UINT32_MAX) {
    for (int i = 0; i < 200; ++i) ASSERT_FALSE(producer->offer(kMaxBatchRounds, 0));
    ASSERT_TRUE(producer->reaches(State::kOpen));
    consumer.confirm();
  }
  ASSERT_TRUE(consumer.saves());
  nodes[1].crash();
  nodes[1].start();
  ASSERT_TRUE(levels());
  EXPECT_GT(view(1).first_round, UINT32_MAX);
}

TEST_F(WriterTest, CursorsAreFencedAndTrimTheLog) {
  ASSERT_TRUE(append(12));
  Consumer first(cluster, stream);
  ASSERT_TRUE(first.saves());
  first.confirm();
  ASSERT_TRUE(first.saves());
  EXPECT_THROW(first.cursor_writer.save({}, world.now()), Error);
  EXPECT_THROW(first.cursor_writer.save(
                   {first.cursor_writer.saved().progress, Blob(Bytes(kMaxCursorBytes + 1))}, world.now()),
               Error);

  Consumer second(cluster, stream);
  ASSERT_TRUE(second.saves());
  EXPECT_EQ(second.cursor_writer.saved(), first.cursor_writer.saved());
  EXPECT_TRUE(world.run_until(2s, [&] { return first.cursor_writer.superseded(); }));
  EXPECT_EQ(view(0).first_round, 9U);
  ReadPoint point{stream, 8};
  EXPECT_THROW(nodes[0].service->read(point), Error);
}

TEST(CursorWriter, ChecksItsEpochOnlyOnceItsSavesStop) {
  std::vector<Request> sent;
  Time now = Time() + 1h;
  CursorWriter writer({.placement = {.replicas = {0}},
                       .identity = 1,
                       .send = [&](NodeId, const Request& request) { sent.push_back(request); }},
                      now);
  const auto checks_within = [&](Duration span) {
    int checks = 0;
    for (const Time end = now + span; now < end; writer.tick(now += 10ms)) {
      for (const Request& request : std::exchange(sent, {})) {
        if (const auto* claim = std::get_if<ClaimCursor>(&request.body)) {
          checks += writer.open() ? 1 : 0;
          writer.receive(0, {.body = CursorClaimed{claim->epoch}}, now);
        } else if (const auto* save = std::get_if<SaveCursor>(&request.body)) {
          writer.receive(0, {.body = CursorSaved{save->version}}, now);
        }
      }
    }
    return checks;
  };
  for (int save = 0; save < 5; save++) {
    EXPECT_EQ(checks_within(1200ms), 0);
    writer.save({}, now);
  }
  EXPECT_EQ(checks_within(4s), 3);
}

TEST_F(WriterTest, AReaderThatIsAheadLearnsThatItsBatchWasReplaced) {
  Service& service = *nodes[0].service;
  const auto send = [&](uint32_t generation, uint32_t rounds, Index commit) {
    const Entry entry{{{{}, rounds}}};
    const Append append{{generation, 9}, 0, {}, {entry}, 0, commit, 0, Mark{}.after(entry).hash};
    nodes[0].receive(kFirstClient + 99, request(Prepare{append.epoch, /*is_opening=*/true}));
    nodes[0].receive(kFirstClient + 99, request(append));
  };
  const auto rounds_read = [&](ReadPoint& point) {
    return service.read(point).value_or(RoundBatch{}).extent.rounds;
  };
  send(8, 3, 0);
  ReadPoint behind{stream};
  ReadPoint ahead{.stream = stream, .reads_ahead = true};
  EXPECT_EQ(rounds_read(behind), 0U);
  EXPECT_EQ(rounds_read(ahead), 3U);
  EXPECT_FALSE(service.is_replaced(ahead));
  send(9, 5, 1);
  EXPECT_TRUE(service.is_replaced(ahead));
  EXPECT_EQ(rounds_read(behind), 5U);
  EXPECT_FALSE(service.is_replaced(behind));
}

TEST_F(WriterTest, ReplicasIgnoreMalformedAppends) {
  const Epoch epoch{9, 9};
  const auto send = [&](const Mark& after, const Entry& entry, Index commit) {
    nodes[0].receive(kFirstClient + 99,
                     request(Append{epoch, 0, after, {entry}, 0, commit, 0, after.after(entry).hash}));
  };
  nodes[0].receive(kFirstClient + 99, request(Prepare{epoch, /*is_opening=*/true}));
  send({}, {{{{5}, 1}}}, 1);
  send({}, {{{{}, 0}}}, 1);
  send({}, {{{{}, kMaxBatchRounds + 1}}}, 1);
  send({}, {{{{}, 1}, Blob(Bytes(kMaxBatchBytes + 1))}}, 1);
  send({0, 77}, {{{{}, 1}}}, 1);
  send({UINT64_MAX, 0}, {{{{}, 1}}}, UINT64_MAX);
  EXPECT_EQ(view(0).end, Position{});
  send({}, {{{{}, 1}}}, 1);
  EXPECT_EQ(view(0).end.round, 1U);
}

}  // namespace
}  // namespace seamgrid::roundlog::sim
