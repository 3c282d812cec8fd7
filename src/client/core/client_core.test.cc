#include <gmock/gmock.h>

#include "base/error.h"
#include "client/core/consumer_core.h"
#include "client/core/producer_core.h"
#include "client/core/simulated_cluster.testing.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using Response = Requests::Response;

struct CoreTest : testing::Test {
  Pending ask(Duration timeout, std::vector<NodeId> preferred = {}) {
    return cluster.core.requests().ask_any(
        {wire::Find{}, {cluster.loop.now(), timeout}, 0, std::move(preferred)},
        [this](Result<Response> given) { result = std::move(given); });
  }

  /// The node's log requests of one kind, each with its place among all messages.
  template <class Body>
  std::vector<std::pair<size_t, Body>> requests_at(NodeId node, StreamId of_stream) const {
    std::vector<std::pair<size_t, Body>> found;
    for (size_t at = 0; at < cluster.received.size(); at++) {
      const auto* request = std::get_if<roundlog::Request>(&cluster.received[at].message);
      if (!request || cluster.received[at].node != node || request->stream != of_stream) continue;
      if (const auto* body = std::get_if<Body>(&request->body)) found.emplace_back(at, *body);
    }
    return found;
  }

  static RoundBatch shot(uint64_t number, size_t bytes = 10) {
    return {{{number, number, 0}, 1, 1}, Blob(Bytes(bytes))};
  }

  SimulatedCluster cluster{4};
  const StreamRecord stream{.id = 7, .replicas = {0, 1, 2}, .placement = 7, .token = 99};
  std::optional<Result<Response>> result;
};

TEST_F(CoreTest, ANodeThatOwesAnAnswerIsPassedOverAndMayStillGiveIt) {
  const Pending pending = ask(1min, {0});
  cluster.loop.run_for(300ms);
  EXPECT_THAT(cluster.receivers_of<wire::Request>(), ElementsAre(0, 1));
  cluster.send(0, wire::Response{.number = 1});
  cluster.loop.run_for(1ms);
  EXPECT_EQ(std::get<Response>(result.value()).from, 0);
}

TEST_F(CoreTest, EvenAShortRequestGoesToASecondNodeAndTheWaitsGrow) {
  const Pending pending = ask(2s);
  cluster.loop.run_for(2s);
  EXPECT_THROW(std::rethrow_exception(std::get<1>(result.value())), Unavailable);
  EXPECT_EQ(cluster.receivers_of<wire::Request>().size(), 5);  // After 0, 0.2, 0.4, 0.8 and 1.6 s.
}

TEST_F(CoreTest, ALinksRoundTripIsItsShortestThoughPingsOverlap) {
  SimulatedCluster far(1, {}, 700ms);
  far.loop.run_for(10s);
  EXPECT_EQ(far.core.links().round_trip(0), 700ms);
  far.delay = 2s;
  far.loop.run_for(10s);
  EXPECT_EQ(far.core.links().round_trip(0), 700ms);
}

TEST_F(CoreTest, ManyStreamsShareAWriteInEachRoundTripAndALoneOneWaitsForNone) {
  for (const auto& [streams, most_writes, longest_wait] : {std::tuple(50U, 70U, 1500us), {1U, 1000U, 0us}}) {
    SimulatedCluster far(3, {}, 1500us);
    std::deque<ProducerCore> producers;
    for (StreamId id = 1; id <= streams; id++)
      producers.emplace_back(far.core, StreamRecord{.id = id, .replicas = {0, 1, 2}, .placement = id}, [] {});
    far.loop.run_for(1s);
    far.received.clear();
    std::map<std::pair<StreamId, Round>, Time> offered;
    for (uint64_t i = 0; i < 1000; i++, far.loop.run_for(100us)) {
      producers[i % streams].append(shot(i / streams), ProducerCore::Code::kUnchecked);
      offered[{i % streams + 1, i / streams}] = far.loop.now();
    }
    far.loop.run_for(20ms);
    std::set<Time> writes;
    for (const auto& [time, node, message] : far.received) {
      const auto* request = node == 0 ? std::get_if<roundlog::Request>(&message) : nullptr;
      const auto* append = request ? std::get_if<roundlog::Append>(&request->body) : nullptr;
      if (!append) continue;
      for (const roundlog::Entry& entry : append->entries) {
        EXPECT_LE(time - offered.at({request->stream, entry.batch.extent.first.round}), longest_wait);
        writes.insert(time);
      }
    }
    EXPECT_LE(writes.size(), most_writes);
    for (const ProducerCore& each : producers) EXPECT_EQ(each.status().acknowledged, 1000 / streams);
  }
}

TEST_F(CoreTest, ManyQuietConsumersTakeTurnsToReport) {
  std::deque<ConsumerCore> consumers;
  wire::Saved saved;
  for (StreamId id = 1; id <= 1000; id++) {
    consumers.emplace_back(cluster.core, StreamRecord{.id = id, .replicas = {0}, .placement = id},
                           ConsumerCore::Options{.on_change = [] {}});
    saved.streams.push_back({id});
  }
  cluster.loop.run_for(200ms);
  cluster.send(0, saved);
  cluster.loop.run_for(200ms);
  cluster.received.clear();
  cluster.loop.run_for(2s);
  std::map<StreamId, int> reports;
  for (const auto& [time, node, message] : cluster.received) {
    if (const auto* reading = std::get_if<wire::Reading>(&message)) {
      EXPECT_GE(reading->streams.size(), 20);
      EXPECT_LE(reading->streams.size(), 40);
      for (const wire::Reading::Stream& each : reading->streams) reports[each.id]++;
    }
  }
  EXPECT_EQ(reports.size(), 1000);
  for (const auto& [id, count] : reports) EXPECT_EQ(count, 4);
}

TEST_F(CoreTest, ADroppedRequestIsNotRepeatedOrAnswered) {
  Pending pending = ask(1min);
  cluster.loop.run_for(1ms);
  pending.reset();
  cluster.send(0, wire::Response{.number = 1});
  cluster.loop.run_for(2min);
  EXPECT_EQ(cluster.receivers_of<wire::Request>().size(), 1);
  EXPECT_FALSE(result);
}

TEST_F(CoreTest, AFirstTransferSoonLeavesASilentNode) {
  cluster.hears = [](NodeId, const wire::ToNode&) { return false; };
  std::optional<wire::Response::Outcome> outcome;
  const Pending transfer =
      cluster.core.links().transfer(0, wire::GetModel{}, {cluster.loop.now(), 1min},
                                    [&](const wire::Response& answer) { outcome = answer.outcome; });
  cluster.loop.run_for(kBriefTimeout);
  EXPECT_EQ(outcome, wire::Response::Outcome::kUnavailable);
}

TEST_F(CoreTest, StreamsThatOpenTogetherUploadTheirModelOnce) {
  std::vector<Pending> creations;
  for (const char* name : {"a", "b"}) {
    creations.push_back(cluster.core.catalog().create({.name = name, .model_id = "m"}, Blob(Bytes(5)),
                                                      {cluster.loop.now(), 1min}, [](const auto&) {}));
  }
  cluster.loop.run_for(1ms);
  const NodeId asked = cluster.receivers_of<wire::Request>().at(0);
  for (const uint64_t number : {1, 2})
    cluster.send(asked, wire::Response{number, wire::Response::Outcome::kLacksModel});
  const size_t dials = cluster.dials;
  cluster.loop.run_for(1ms);
  EXPECT_EQ(cluster.dials, dials + 1);
}

TEST_F(CoreTest, AnIdleClientHardlySpeaks) {
  cluster.loop.run_for(1min);
  EXPECT_LT(cluster.received.size(), 4 * 2 * 62);
}

TEST_F(CoreTest, AProducerWhoseReplicasAreAllSilentAsksAnyNode) {
  ProducerCore producer(cluster.core, stream, [] {});
  cluster.loop.run_for(1min);
  EXPECT_THAT(cluster.receivers_of<wire::Locate>(), IsEmpty());

  cluster.hears = [](NodeId node, const wire::ToNode&) { return node == 3; };
  producer.append(shot(0), ProducerCore::Code::kExact);
  cluster.loop.run_for(1500ms);
  ASSERT_THAT(cluster.receivers_of<wire::Locate>(), ElementsAre(3));
  StreamRecord moved = stream;
  moved.replicas = {3};
  moved.placement++;
  cluster.send(3, wire::Located{stream.id, moved});
  cluster.loop.run_for(100ms);
  EXPECT_EQ(producer.status().acknowledged, 1);
}

TEST_F(CoreTest, AStreamThatHasComeToHaveTheSameIdIsNotTakenForOurs) {
  const ConsumerCore consumer(cluster.core, stream, {.on_change = [] {}});
  cluster.loop.run_for(1ms);
  const auto subscribe = std::ranges::find_if(cluster.received, [](const auto& each) {
    return std::holds_alternative<wire::Subscribe>(each.message);
  });
  ASSERT_NE(subscribe, cluster.received.end());
  EXPECT_EQ(std::get<wire::Subscribe>(subscribe->message).token, stream.token);

  StreamRecord other = stream;
  other.token++;
  cluster.send(0, wire::Located{stream.id, other});
  cluster.loop.run_for(1ms);
  EXPECT_EQ(consumer.failure(), StreamEnd::kDeleted);
}

TEST_F(CoreTest, AConsumerGivesUpOnlyWhenEveryReplicaCannotDecode) {
  const ConsumerCore consumer(cluster.core, stream, {.on_change = [] {}});
  for (uint32_t subscription = 1; subscription <= 3; subscription++) {
    cluster.loop.run_for(1ms);
    EXPECT_EQ(consumer.status().undecodable, "");
    cluster.send(cluster.receivers_of<wire::Subscribe>().at(subscription - 1),
                 wire::Declined{stream.id, subscription, "its units crash", false, true});
  }
  cluster.loop.run_for(1min);
  EXPECT_THAT(consumer.status().undecodable, HasSubstr("its units crash"));
  EXPECT_THAT(cluster.receivers_of<wire::Subscribe>(), testing::UnorderedElementsAre(0, 1, 2));
}

TEST_F(CoreTest, AConsumerKnowsWhyAWindowIsLateUntilItComes) {
  const ConsumerCore consumer(cluster.core, stream,
                              {.on_corrections = [](const CorrectionBatch&) {}, .on_change = [] {}});
  cluster.loop.run_for(1ms);
  const NodeId node = cluster.receivers_of<wire::Subscribe>().at(0);
  const auto obstacle_after = [&](const auto& message) {
    cluster.send(node, message);
    cluster.loop.run_for(1ms);
    return consumer.status().obstacle;
  };
  EXPECT_EQ(obstacle_after(wire::Saved{{{stream.id, {}, false, "its units die"}}}), "") << "no window is due";
  EXPECT_THAT(obstacle_after(wire::Saved{{{stream.id, {5, 1, 0}, false, "its units die"}}}),
              HasSubstr("its units die"));
  EXPECT_EQ(obstacle_after(wire::Corrections{stream.id, 1, {.extent = {{}, 5, 5}}}), "");
}

TEST_F(CoreTest, OnlyExactBatchesOfOneTurnAreJoined) {
  ProducerCore producer(cluster.core, stream, [] {});
  cluster.loop.run_for(1ms);
  for (uint64_t number = 0; number < 5; number++) {
    producer.append(shot(number), number == 3 ? ProducerCore::Code::kUnchecked : ProducerCore::Code::kExact);
  }
  cluster.loop.run_for(1ms);
  std::vector<uint32_t> rounds;
  for (const auto& [at, append] : requests_at<roundlog::Append>(0, stream.id)) {
    for (const roundlog::Entry& entry : append.entries) rounds.push_back(entry.batch.extent.rounds);
  }
  EXPECT_THAT(rounds, ElementsAre(3, 1, 1));
  EXPECT_EQ(producer.status().settled_cost, 5 * ProducerCore::cost_of(shot(0)));
}

TEST_F(CoreTest, ACommitPassesQueuedRounds) {
  StreamRecord other = stream;
  other.id++;
  ProducerCore small(cluster.core, stream, [] {});
  ProducerCore large(cluster.core, other, [] {});
  cluster.loop.run_for(1ms);
  cluster.choke(2, true);
  small.append(shot(0), ProducerCore::Code::kUnchecked);
  for (uint64_t number = 0; number < 40; number++)
    large.append(shot(number, 100'000), ProducerCore::Code::kUnchecked);
  cluster.loop.run_for(1ms);
  cluster.choke(2, false);
  cluster.loop.run_for(1ms);

  EXPECT_LT(requests_at<roundlog::Commit>(1, stream.id).back().first,
            requests_at<roundlog::Append>(1, other.id).back().first);
  EXPECT_LT(requests_at<roundlog::Commit>(2, stream.id).back().first,
            requests_at<roundlog::Append>(2, other.id).back().first);
}

TEST_F(CoreTest, AWriterThatGoesBackWaitsBehindNoneOfItsOwnRounds) {
  ProducerCore producer(cluster.core, stream, [] {});
  cluster.loop.run_for(1ms);
  for (uint64_t number = 0; number < 100; number++)  // They open the writer's window.
    producer.append(shot(number, 100'000), ProducerCore::Code::kUnchecked);
  cluster.loop.run_for(1ms);
  ASSERT_EQ(producer.status().acknowledged, shot(99).extent.end().round);
  const roundlog::Epoch epoch = requests_at<roundlog::Append>(0, stream.id).back().second.epoch;
  cluster.received.clear();
  for (const NodeId node : stream.replicas) cluster.choke(node, true);
  for (uint64_t number = 100; number < 160; number++)
    producer.append(shot(number, 100'000), ProducerCore::Code::kUnchecked);
  cluster.loop.run_for(1ms);
  cluster.send(
      0, roundlog::Reply{stream.id, {}, roundlog::Appended{.epoch = epoch, .held = 100, .missing = true}});
  cluster.loop.run_for(1ms);
  cluster.choke(0, false);
  cluster.loop.run_for(1ms);

  std::map<uint32_t, size_t> entries;
  for (const auto& [at, append] : requests_at<roundlog::Append>(0, stream.id))
    entries[append.pass] += append.entries.size();
  EXPECT_LT(entries[0], 10);
  EXPECT_EQ(entries[1], 60);
}

TEST_F(CoreTest, ARestingWritersSignOfLifePassesQueuedRounds) {
  StreamRecord other = stream;
  other.id++;
  ProducerCore resting(cluster.core, stream, [] {});
  ProducerCore large(cluster.core, other, [] {});
  cluster.loop.run_for(1ms);
  resting.append({{{}, 1, 2}, Blob(Bytes(1))}, ProducerCore::Code::kUnchecked);
  cluster.loop.run_for(1ms);
  cluster.received.clear();
  cluster.choke(2, true);
  for (uint64_t number = 0; number < 40; number++)
    large.append(shot(number, 100'000), ProducerCore::Code::kUnchecked);
  cluster.loop.run_for(1500ms);
  cluster.choke(2, false);
  cluster.loop.run_for(1ms);

  const auto signs = requests_at<roundlog::Commit>(2, stream.id);
  ASSERT_FALSE(signs.empty());
  EXPECT_LT(signs.front().first, requests_at<roundlog::Append>(2, other.id).at(20).first);
}

TEST_F(CoreTest, ACorrectionIsJoinedFromOneSubscriptionsPieces) {
  std::vector<Blob> got;
  const ConsumerCore consumer(
      cluster.core, stream,
      {.on_corrections = [&](const CorrectionBatch& batch) { got.push_back(batch.edges); },
       .on_change = [] {}});
  const auto piece = [&](uint32_t subscription, uint8_t byte, uint64_t to_come) {
    cluster.loop.run_for(1ms);
    const CorrectionBatch batch{.extent = {{}, 1, 1}, .edges = Blob(Bytes{byte})};
    cluster.send(cluster.receivers_of<wire::Subscribe>().at(subscription - 1),
                 wire::Corrections{stream.id, subscription, batch, {}, to_come});
  };
  piece(1, 1, 2);
  cluster.send(cluster.receivers_of<wire::Subscribe>().at(0), wire::Declined{stream.id, 1});
  piece(2, 4, 2);
  piece(1, 2, 1);
  piece(2, 5, 1);
  piece(1, 3, 0);
  piece(2, 6, 0);
  cluster.loop.run_for(1ms);
  EXPECT_THAT(got, ElementsAre(Blob(Bytes{4, 5, 6})));
}

TEST_F(CoreTest, AReopenedConsumerJoinsNoPieceOfItsPredecessors) {
  std::vector<Blob> got;
  std::optional<ConsumerCore> consumer;
  const auto reopen = [&] {
    consumer.emplace(cluster.core, stream,
                     ConsumerCore::Options{
                         .on_corrections = [&](const CorrectionBatch& batch) { got.push_back(batch.edges); },
                         .on_change = [] {}});
    cluster.loop.run_for(1ms);
    const auto last = std::find_if(cluster.received.rbegin(), cluster.received.rend(), [](const auto& each) {
      return std::holds_alternative<wire::Subscribe>(each.message);
    });
    return [&, node = last->node, number = std::get<wire::Subscribe>(last->message).subscription](
               uint8_t byte, uint64_t to_come) {
      const CorrectionBatch batch{.extent = {{}, 1, 1}, .edges = Blob(Bytes{byte})};
      cluster.send(node, wire::Corrections{stream.id, number, batch, {}, to_come});
      cluster.loop.run_for(1ms);
    };
  };
  const auto old_piece = reopen();
  old_piece(1, 2);
  const auto new_piece = reopen();
  old_piece(2, 1);
  for (const uint8_t byte : {1, 2, 3}) new_piece(byte, 3 - byte);
  EXPECT_THAT(got, ElementsAre(Blob(Bytes{1, 2, 3})));
}

TEST(Download, FollowsItsStreamToAnotherCell) {
  SimulatedCluster cluster(12, {.cell_size = 3});  // The client keeps to the first two.
  const StreamRecord before{.id = 7, .replicas = {6, 7, 8}, .placement = 7};
  const StreamRecord after{.id = 7, .replicas = {9, 10, 11}, .placement = 9};
  cluster.hears = [&](NodeId node, const wire::ToNode& message) {
    const auto* const request = std::get_if<wire::Request>(&message);
    if (request != nullptr && !after.is_on(node))
      cluster.send(node, wire::Response{request->number, wire::Response::Outcome::kLacksModel, "", after});
    return true;
  };
  const Pending download =
      cluster.core.catalog().download_model(before, {cluster.loop.now(), 1min}, [](const Result<Model>&) {});
  cluster.loop.run_for(5s);
  EXPECT_THAT(cluster.receivers_of<wire::Request>(), testing::Contains(testing::Ge(9)));
}

}  // namespace
}  // namespace seamgrid
