#include <gmock/gmock.h>

#include "base/error.h"
#include "client/core/producer_core.h"
#include "client/core/simulated_cluster.testing.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr const char* kRevoked = "the certificate is unknown or revoked";
/// As release 0.2.0 words it.
constexpr const char* kMisdirected = "this is node 9 of cluster \"lab\": the cluster file is another's";

struct Rejections : testing::Test {
  explicit Rejections(NodeId nodes = 3, HomeCells home = {}, Duration delay = {})
      : cluster(nodes, home, delay) {
    cluster.hears = [this](NodeId node, const wire::ToNode&) { return !silent.contains(node); };
  }

  void ask() {
    pending = cluster.core.requests().ask_any({wire::Find{}, {cluster.loop.now(), 60s}},
                                              [this](auto given) { result = std::move(given); });
  }
  void expect_rejected() {
    ASSERT_TRUE(result);
    EXPECT_THAT([&] { std::rethrow_exception(std::get<1>(*result)); },
                ThrowsMessage<Error>(HasSubstr("rejects this client: the certificate")));
  }

  SimulatedCluster cluster;
  std::set<NodeId> silent;
  Pending pending;
  std::optional<Result<Requests::Response>> result;
};

TEST_F(Rejections, OfAMinorityFailNoRequest) {
  cluster.rejects[2] = kRevoked;
  silent = {0, 1};
  ask();
  cluster.loop.run_for(20s);
  ASSERT_FALSE(result);
  silent.clear();
  cluster.loop.run_for(5s);
  cluster.send(0, wire::Response{.number = 1});
  cluster.loop.run_for(1ms);
  EXPECT_EQ(std::get<0>(result.value()).from, 0);
}

TEST_F(Rejections, OfAMajorityAreSoonFinal) {
  silent = {0};
  ask();
  cluster.loop.run_for(5s);
  cluster.rejects = {{1, kRevoked}, {2, kRevoked}};
  cluster.loop.run_for(2s);
  expect_rejected();
}

TEST_F(Rejections, OfAMomentDontGrowOldWhileTheirNodesAreDown) {
  ask();
  for (const NodeId node : {0, 1, 2}) cluster.send(node, wire::Rejected{kRevoked});
  silent = {0, 1, 2};
  cluster.loop.run_for(20s);
  EXPECT_FALSE(result);
}

TEST_F(Rejections, ByOtherNodesThanWereMeantAreAnOutage) {
  ProducerCore producer(cluster.core, {.id = 7, .replicas = {0, 1, 2}, .placement = 7}, [] {});
  cluster.loop.run_for(1s);
  cluster.rejects = {{0, kMisdirected}, {1, kMisdirected}, {2, kMisdirected}};
  producer.append({{{}, 1, 1}, Blob(Bytes(10))}, ProducerCore::Code::kExact);
  ask();
  cluster.loop.run_for(25s);
  EXPECT_FALSE(result);
  cluster.rejects.clear();
  cluster.loop.run_for(5s);
  EXPECT_EQ(producer.failure(), "");
  EXPECT_EQ(producer.status().acknowledged, 1);
}

TEST_F(Rejections, OfTwoMomentsWithAWelcomeBetweenDontAddUp) {
  ask();
  for (int moment = 0; moment < 2; moment++) {
    silent.clear();
    cluster.loop.run_for(5s);
    for (const NodeId node : {0, 1, 2}) cluster.send(node, wire::Rejected{kRevoked});
    silent = {0, 1, 2};
    cluster.loop.run_for(5s);
  }
  EXPECT_FALSE(result);
}

struct RejectionsBeforeAnyWelcome : Rejections {
  RejectionsBeforeAnyWelcome() : Rejections(3, {}, 1h) {}
};

TEST_F(RejectionsBeforeAnyWelcome, ByOtherNodesThanWereMeantAreFinal) {
  cluster.delay = {};
  cluster.rejects = {{0, kMisdirected}, {1, kMisdirected}, {2, kMisdirected}};
  for (const NodeId node : {0, 1, 2}) cluster.send(node, wire::Rejected{kMisdirected});
  ask();
  cluster.loop.run_for(3s);
  ASSERT_TRUE(result);
  EXPECT_THAT([&] { std::rethrow_exception(std::get<1>(*result)); },
              ThrowsMessage<Error>(HasSubstr("rejects this client: this is node 9")));
}

struct RejectionsInCells : Rejections {
  RejectionsInCells() : Rejections(15, {.cell_size = 3}) {}
};

TEST_F(RejectionsInCells, CountAmongAllMembers) {
  for (NodeId node = 0; node < 15; node++) {
    node < 6 ? void(cluster.rejects[node] = kRevoked) : void(silent.insert(node));
  }
  ask();
  cluster.loop.run_for(20s);
  ASSERT_FALSE(result);
  for (const NodeId node : std::exchange(silent, {})) cluster.rejects[node] = kRevoked;
  cluster.loop.run_for(5s);
  expect_rejected();
}

/// For 400 ms, one of 50 streams sends a batch each millisecond, to nodes that are 6 ms away.
struct Rests : testing::Test {
  void send(uint64_t job_run, size_t bytes) {
    for (StreamId id = 1; id <= 50; id++) {
      const StreamRecord record{.id = id, .replicas = {0, 1, 2}, .placement = id, .job_run = job_run};
      producers.emplace_back(cluster.core, record, [] {});
    }
    cluster.loop.run_for(100ms);
    cluster.received.clear();
    for (uint64_t batch = 0; batch < 400; batch++) {
      const RoundBatch rounds{{{batch / 50, batch / 50}, 1, 1}, Blob(Bytes(bytes))};
      producers[batch % 50].append(rounds, ProducerCore::Code::kUnchecked);
      cluster.loop.run_for(1ms);
    }
  }
  /// That had rounds.
  size_t writes_to(NodeId node) const {
    std::set<Time> times;
    for (const auto& [time, to, message] : cluster.received) {
      const auto* const request = std::get_if<roundlog::Request>(&message);
      const auto* const append = request ? std::get_if<roundlog::Append>(&request->body) : nullptr;
      if (to == node && append && !append->entries.empty()) times.insert(time);
    }
    return times.size();
  }

  SimulatedCluster cluster{3, {}, 6ms};
  std::deque<ProducerCore> producers;
};

TEST_F(Rests, OfAUsersLinksAreShort) {
  send(/*job_run=*/0, 100);
  EXPECT_NEAR(writes_to(1), 400 / 2., 10);
}

TEST_F(Rests, OfAJobsLinksAreLongButItsOwnNodesHasNone) {
  cluster.core.links().view().set_own(0);
  send(/*job_run=*/1, 5'000);
  EXPECT_EQ(writes_to(0), 400);
  EXPECT_NEAR(writes_to(1), 400 / 3.5, 10);
}

TEST_F(Rests, EndWithEnoughBytes) {
  send(/*job_run=*/1, 40'000);
  EXPECT_EQ(writes_to(1), 400);
}

}  // namespace
}  // namespace seamgrid
