// When the nodes delete a temporary stream, and when they mustn't.

#include <gtest/gtest.h>

#include "client/core/producer_core.h"
#include "sim/client.testing.h"

namespace seamgrid::simulator {
namespace {

/// Its producer is open, and rests between shots.
struct TemporaryStream : testing::Test {
  TemporaryStream() {
    cluster.found();
    StreamRecord wanted = checker.wanted();
    wanted.temporary = true;
    const Pending creation = core.catalog().create(
        wanted, checker.shots().model().bytes(), {cluster.world.now(), 30s},
        [this](const Result<StreamRecord>& record) { producer.emplace(core, std::get<0>(record), [] {}); });
    cluster.await(30s, "the opening",
                  [&] { return producer && producer->status().state == roundlog::Writer::State::kOpen; });
  }
  ~TemporaryStream() override { process->end(); }

  bool exists() { return !cluster.change(NoChange{}).streams.empty(); }
  /// So that it has a client that speaks, whatever a resting producer does.
  void append_for(Duration span) {
    for (const Time end = cluster.world.now() + span; cluster.world.now() < end;
         cluster.world.run_for(100ms)) {
      RoundBatch batch = checker.batch(next, 1);
      next = batch.extent.end();
      producer->append(std::move(batch), ProducerCore::Code::kUnchecked);
    }
  }
  std::shared_ptr<void> cut_client_from(std::set<HostId> nodes) {
    return cluster.wires.cut([nodes = std::move(nodes)](HostId from, HostId to) {
      return std::max(from, to) == kFirstClient && nodes.contains(std::min(from, to));
    });
  }

  Cluster cluster{1, {}};
  StreamChecker checker{"temporary", 0, Rule::kPlain};
  const std::shared_ptr<Process> process = std::make_shared<Process>(
      cluster.world, "client", [](const std::exception_ptr& reason) { std::rethrow_exception(reason); });
  const std::unique_ptr<Network> network = cluster.wires.attach(kFirstClient, *process);
  ClientCore core{*process, *network, cluster.file.nodes, {.cluster = cluster.file.name}};
  std::optional<ProducerCore> producer;
  Position next;
};

TEST_F(TemporaryStream, LastsWhileItsProducerRestsAndNoLonger) {
  cluster.world.run_for(60s);
  ASSERT_TRUE(exists());
  cluster.server(2).lose_power();
  producer.reset();
  cluster.world.run_for(9s);
  EXPECT_TRUE(exists());
  cluster.world.run_for(6s);
  EXPECT_FALSE(exists());
}

TEST_F(TemporaryStream, LastsWhileAnyReplicaHearsItsClient) {
  for (const std::set<HostId>& deaf : {std::set<HostId>{0}, {0, 1}}) {
    const auto cut = cut_client_from(deaf);
    cluster.world.run_for(30s);
    EXPECT_TRUE(exists());
  }
}

TEST_F(TemporaryStream, IsNotDeletedByANodeThatWasCutOff) {
  for (Duration span = 10s; span < 14s; span += 500ms) {
    cluster.hold(span, cluster.server(0).cut_off());
    append_for(span + 8s);
    ASSERT_TRUE(exists());
  }
}

TEST_F(TemporaryStream, LastsThroughAMoveWhileItsProducerRests) {
  for (const NodeId leaving : {0, 1, 2}) cluster.add_machine(leaving);
  cluster.world.run_for(30s);
  EXPECT_TRUE(exists());
}

}  // namespace
}  // namespace seamgrid::simulator
