#include <gmock/gmock.h>

#include "client/core/consumer_core.h"
#include "client/core/producer_core.h"
#include "client/core/simulated_cluster.testing.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;
using roundlog::Mark;
using testing::ElementsAre;
using testing::IsEmpty;

/// One client has both ends of a stream. Its replicas answer an append only when the test says so.
struct EarlyCorrections : testing::Test {
  EarlyCorrections() {
    cluster.loop.run_for(1ms);
    cluster.hears = [this](NodeId, const wire::ToNode& message) {
      const auto* const request = std::get_if<roundlog::Request>(&message);
      const auto* const append = request ? std::get_if<roundlog::Append>(&request->body) : nullptr;
      if (append) epoch = append->epoch;
      return append == nullptr;
    };
  }

  static RoundBatch shot(uint64_t number, uint8_t byte = 0) {
    return {{{number, number, 0}, 1, 1}, Blob(Bytes{byte})};
  }
  /// Returns the mark after it.
  Mark append() {
    const RoundBatch batch = shot(end.index);
    producer->append(batch, ProducerCore::Code::kUnchecked);
    cluster.loop.run_for(1ms);
    return end = end.after({batch});
  }
  void send(NodeId from, const wire::FromNode& message) {
    cluster.send(from, message);
    cluster.loop.run_for(1ms);
  }
  void sync(NodeId node, const Mark& mark) {
    send(node, roundlog::Reply{stream.id, {}, roundlog::Appended{epoch, 0, mark.index, /*counts=*/true}});
  }
  void commit(const Mark& mark) {
    for (const NodeId node : {1, 2}) sync(node, mark);
  }
  void correct(uint64_t number, const Mark& mark, bool is_early = true, uint32_t subscription = 1) {
    send(0, wire::Corrections{stream.id, subscription, {.extent = shot(number).extent}, mark, 0, is_early});
  }
  std::vector<NodeId> subscriptions() const { return cluster.receivers_of<wire::Subscribe>(); }

  SimulatedCluster cluster{3};
  const StreamRecord stream{.id = 7, .replicas = {0, 1, 2}, .placement = 7, .token = 99};
  Round acknowledged = 0;  ///< As the producer's owner was told.
  std::optional<ProducerCore> producer{std::in_place, cluster.core, stream,
                                       [this] { acknowledged = producer->status().acknowledged; }};
  std::vector<uint64_t> delivered;
  ConsumerCore consumer{cluster.core,
                        stream,
                        {.on_corrections =
                             [this](const CorrectionBatch& batch) {
                               EXPECT_LE(batch.extent.end().round, acknowledged);
                               delivered.push_back(batch.extent.first.shot);
                             },
                         .on_change = [] {}}};
  roundlog::Epoch epoch;
  Mark end;
};

TEST_F(EarlyCorrections, EachWaitsForAMajorityOfItsOwnMark) {
  const Mark first = append();
  const Mark second = append();
  correct(0, first);
  correct(1, second);
  sync(0, second);
  EXPECT_THAT(delivered, IsEmpty());
  sync(1, first);
  EXPECT_THAT(delivered, ElementsAre(0));
  sync(2, second);
  EXPECT_THAT(delivered, ElementsAre(0, 1));
  EXPECT_THAT(subscriptions(), ElementsAre(0));
}

TEST_F(EarlyCorrections, OneThatComesAfterItsCommitNeedsNoProducer) {
  const Mark first = append();
  const Mark second = append();
  for (const NodeId node : stream.replicas) sync(node, second);
  producer.reset();
  correct(0, first);
  correct(1, second);
  EXPECT_THAT(delivered, ElementsAre(0, 1));
}

TEST_F(EarlyCorrections, OneThatIsNotEarlyKeepsItsPlace) {
  const Mark first = append();
  const Mark second = append();
  correct(0, first);
  correct(1, second, /*is_early=*/false);
  EXPECT_THAT(delivered, IsEmpty());
  commit(second);
  EXPECT_THAT(delivered, ElementsAre(0, 1));
}

TEST_F(EarlyCorrections, OneOfOtherRoundsAtTheSameIndexIsAskedForAgain) {
  const Mark own = append();
  const Mark replaced = Mark().after({shot(0, 1)});
  correct(0, replaced);
  commit(own);
  correct(0, replaced, true, 2);
  EXPECT_THAT(delivered, IsEmpty());
  EXPECT_THAT(subscriptions(), ElementsAre(0, 0, 0));
  correct(0, own, true, 3);
  EXPECT_THAT(delivered, ElementsAre(0));
}

TEST_F(EarlyCorrections, OneOfRoundsThatASealAbandonsIsAskedForAgain) {
  correct(0, append());
  producer->finish(ProducerCore::Ending::kSeal);
  cluster.loop.run_for(30ms);
  EXPECT_THAT(delivered, IsEmpty());
  EXPECT_THAT(subscriptions(), ElementsAre(0, 0));
}

TEST_F(EarlyCorrections, OneWhoseProducerHasGoneIsAskedForAgain) {
  correct(0, append());
  producer.reset();
  cluster.loop.run_for(30ms);
  EXPECT_THAT(delivered, IsEmpty());
  EXPECT_THAT(subscriptions(), ElementsAre(0, 0));
}

TEST_F(EarlyCorrections, ThoseThatTheNodeWithdrawsAreAskedOfItAgain) {
  const Mark first = append();
  correct(0, first);
  send(0, wire::Declined{.stream = stream.id, .subscription = 1, .ask_again = true});
  commit(first);
  EXPECT_THAT(delivered, IsEmpty());
  EXPECT_THAT(subscriptions(), ElementsAre(0, 0));
}

TEST_F(EarlyCorrections, DeliveringOneKeepsThePiecesOfTheNext) {
  const Mark first = append();
  const Mark second = append();
  std::vector<Blob> got;
  const ConsumerCore later(
      cluster.core, stream,
      {.on_corrections = [&](const CorrectionBatch& batch) { got.push_back(batch.edges); },
       .on_change = [] {}});
  cluster.loop.run_for(1ms);
  correct(0, first, true, 2);
  send(0, wire::Corrections{stream.id, 2, {.edges = Blob(Bytes{1})}, {}, 1});
  commit(second);
  send(0,
       wire::Corrections{stream.id, 2, {.extent = shot(1).extent, .edges = Blob(Bytes{2})}, second, 0, true});
  EXPECT_THAT(got, ElementsAre(Blob(), Blob(Bytes{1, 2})));
}

TEST(HeldCorrections, NoSubscriptionWaitsForAnother) {
  HeldCorrections held;
  held.push(0, {.subscription = 1, .read = {2, 22}, .is_early = true});
  held.push(1, {.subscription = 2, .read = {1, 11}, .is_early = true});
  EXPECT_FALSE(held.pop());
  held.on_committed({{1, 11}});
  EXPECT_EQ(held.pop().value_or(HeldCorrections::Arrival{}).from, 1);
  EXPECT_FALSE(held.pop());
}

TEST(HeldCorrections, KeepsOnlyTheMarksThatMayYetBeNeeded) {
  HeldCorrections held;
  for (uint64_t index = 1; index <= HeldCorrections::kMostMarks + 1; index++)
    held.on_committed({{index}, 10 * index});
  EXPECT_FALSE(held.is_committed({1}));
  EXPECT_TRUE(held.is_committed({2}));
  held.on_delivered(0, 30);
  EXPECT_FALSE(held.is_committed({2}));
  EXPECT_TRUE(held.is_committed({3}));
}

}  // namespace
}  // namespace seamgrid
