#include "client/live_cluster.testing.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "base/error.h"
#include "control/free_ports.h"
#include "rounds/codec.h"

namespace seamgrid {

LiveCluster::LiveCluster(const std::function<void(ClusterFile&, const Path&)>& configure) {
  ClusterFile cluster{.name = "live", .nodes = free_local_members(3)};
  if (configure) configure(cluster, directory_.path());
  write_cluster_file(file(), cluster);
  up();
}

LiveCluster::~LiveCluster() {
  const std::map<NodeId, Member> members = read_cluster_file(file()).members();
  for (const auto& [node, member] : members) signal(node, SIGCONT);
  cluster_.down();
  for (const auto& [node, member] : members) {
    const std::string log(text_of(read_file(cluster_.log(node))));
    // Failover would hide a node's own crash from the test.
    for (const char* sign : {"Sanitizer", "runtime error", "seamgrid: bug", "terminate called"}) {
      EXPECT_EQ(log.find(sign), std::string::npos) << sign;
    }
    if (testing::Test::HasFailure()) fmt::print("node {}:\n{}", node, log);
  }
}

void LiveCluster::up() const {
  cluster_.up({.units = 2, .program = test_pool_options(2).program, .detached = false});
}

void LiveCluster::signal(NodeId node, int number) const {
  for (const pid_t pid : cluster_.pids(node)) ::kill(pid, number);
}

void LiveCluster::kill(NodeId node) const {
  signal(node, SIGKILL);
  eventually([&] { return cluster_.pids(node).empty(); });
}

void eventually(const std::function<bool()>& condition) {
  for (const Time deadline = Clock::now() + kAges; !condition();) {
    if (Clock::now() > deadline) throw Error("the condition never came true");
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
}

std::string eventual_error(const std::function<void()>& call) {
  std::string message;
  eventually([&] {
    try {
      call();
    } catch (const Error& error) {
      message = error.what();
    }
    return !message.empty();
  });
  return message;
}

TestStream mixed_stream(uint64_t seed, uint32_t shots) {
  TestStream stream(windowed_surface_code(), kDefaultRule, seed);
  stream.add({.length = 12, .count = shots});
  stream.add({.length = 100, .count = shots, .last_sealed_after = 47});
  stream.add({.length = 150, .starts_endless = true});
  return stream;
}

void append(Producer& producer, const TestStream& stream, size_t first, size_t end) {
  for (size_t batch = first; batch < std::min(end, stream.batches().size()); batch++) {
    eventually([&] { return !producer.offer(stream.batches()[batch]); });
  }
}

Position read_and_check(Consumer& consumer, const TestStream& stream, Position from, Round until) {
  auto segment = std::ranges::find(stream.segments(), from, &TestStream::Expected::first);
  while (from.round < until && segment != stream.segments().end()) {
    const std::optional<CorrectionBatch> batch = consumer.read(kAges);
    if (!batch) throw Error("no corrections came for round {}", from.round);
    EXPECT_EQ(batch->extent.first, from);
    EXPECT_EQ(batch->failed, !segment->edges);
    if (!batch->failed) {
      EXPECT_EQ(batch->carried_in, segment->carried_in);
    }
    for (Round offset = 0; offset < batch->extent.rounds; offset += segment++->rounds) {
      if (batch->failed || !segment->edges) continue;
      RoundLists edges;
      decode_rounds(batch->edges.view(), offset, segment->rounds, edges);
      EXPECT_TRUE(edges == *segment->edges) << "at round " << segment->first.round;
    }
    from = batch->extent.end();
  }
  return from;
}

}  // namespace seamgrid
