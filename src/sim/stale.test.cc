// What a node may answer from an old catalog, or to an old request.

#include <gtest/gtest.h>

#include "sim/client.testing.h"

namespace seamgrid::simulator {
namespace {

using Outcome = wire::Response::Outcome;

/// The user has room for either of two models, and has a stream of the first.
struct StaleOpening : testing::Test {
  StaleOpening() {
    cluster.found();
    for (const NodeId node : cluster.nodes()) {
      for (const StreamChecker* each : {&first, &second})
        cluster.server(node).store_model(each->shots().model());
    }
    cluster.world.run_for(1s);
    stream = ask_all(wire::Open{first.wanted()}).at(0).stream.value().id;
    cluster.world.run_for(1s);
  }
  ~StaleOpening() override { process->end(); }

  std::map<NodeId, wire::Response> ask_all(const wire::Request::Body& request) {
    std::optional<std::vector<Requests::Response>> responses;
    const Pending asking = core.requests().ask_all(
        request, cluster.world.now() + 30s, [&](const auto& result) { responses = std::get<0>(result); });
    cluster.await(1min, "answers", [&] { return responses.has_value(); });
    std::map<NodeId, wire::Response> answers;
    for (const auto& [node, answer] : *responses) answers[node] = answer;
    return answers;
  }

  StreamChecker first{"first", 0, Rule::kPlain};
  StreamChecker second{"second", 1, Rule::kPlain};
  const uint64_t room = first.shots().model().bytes().size() + second.shots().model().bytes().size() - 1;
  Cluster cluster{1, {.limits = {.user = {.model_bytes = room}}}};
  const std::shared_ptr<Process> process = std::make_shared<Process>(
      cluster.world, "client", [](const std::exception_ptr& reason) { std::rethrow_exception(reason); });
  const std::unique_ptr<Network> network = cluster.wires.attach(kFirstClient, *process);
  ClientCore core{*process, *network, cluster.file.nodes, {.cluster = cluster.file.name}};
  StreamId stream = 0;
};

TEST_F(StaleOpening, ANodeThatMissedADeletionRefusesNothingForGood) {
  ASSERT_EQ(ask_all(wire::Open{second.wanted()}).at(0).outcome, Outcome::kRefused);
  const auto cut = cluster.wires.cut(
      [](HostId from, HostId to) { return std::max(from, to) < kFirstClient && (from == 0) != (to == 0); });
  const auto side = cluster.server(0).put_etcd_on_side(1);
  cluster.world.run_for(5s);
  ASSERT_EQ(ask_all(wire::Delete{stream}).at(1).outcome, Outcome::kDone);

  const auto answers = ask_all(wire::Open{second.wanted(), kAnyRevision});
  EXPECT_EQ(answers.at(0).outcome, Outcome::kUnavailable) << answers.at(0).reason;
  EXPECT_TRUE(answers.at(1).stream);
}

TEST_F(StaleOpening, OneThatNamesNoRevisionBringsNoDeletedStreamBack) {
  ASSERT_EQ(ask_all(wire::Delete{stream}).at(0).outcome, Outcome::kDone);
  const auto open = unpack<wire::Open>(pack(std::tuple(first.wanted())));
  for (const auto& [node, answer] : ask_all(open)) EXPECT_FALSE(answer.stream);
  EXPECT_TRUE(cluster.change(NoChange{}).streams.empty());
}

TEST_F(StaleOpening, ADeletionFromAnotherHistorySparesTheStreamThatHasItsId) {
  const uint64_t token = cluster.change(NoChange{}).streams.at(stream).token;
  ASSERT_EQ(ask_all(wire::Delete{stream, token + 1}).at(0).outcome, Outcome::kDone);
  EXPECT_EQ(cluster.change(NoChange{}).streams.size(), 1);
  ask_all(wire::Delete{stream, token});
  EXPECT_TRUE(cluster.change(NoChange{}).streams.empty());
}

}  // namespace
}  // namespace seamgrid::simulator
