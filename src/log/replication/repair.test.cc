#include "log/replication/fetch_pace.h"
#include "log/sim/scenario.testing.h"

namespace seamgrid::roundlog::sim {
namespace {

/// Five nodes, and many streams that are written all the time.
class BusyRepair : public Scenario {
 protected:
  BusyRepair() : Scenario(5, {0, 1, 2, 3, 4}, {}) {
    for (int i = 0; i < 80; ++i) {
      streams.push_back(cluster.create_stream({0, 1, 2, 3, 4}));
      EXPECT_TRUE(producers.emplace_back(cluster, streams.back()).reaches(State::kOpen));
    }
  }

  void write_for(Duration span) {
    for (; span > 0ms; span -= 20ms) {
      for (Producer& each : producers) EXPECT_FALSE(each.offer(1));
      world.run_for(20ms);
    }
  }
  /// How many streams the node has committed as far as they were written `ago`.
  size_t streams_near(NodeId node, Duration ago) {
    size_t count = 0;
    for (size_t i = 0; i < streams.size(); ++i) {
      const Round written = producers[i].writer.end().position().round;
      count += nodes[node].service->view(streams[i])->committed.round + ago / 20ms >= written ? 1 : 0;
    }
    return count;
  }

  std::vector<StreamId> streams;
  std::deque<Producer> producers;
};

TEST_F(BusyRepair, APausedPeerHoldsUpNoFetchFromAnother) {
  world.cuts = {{kFirstClient, 4}};
  nodes[4].paused_until = world.now() + 1500ms;
  write_for(1500ms);
  world.cuts.clear();
  nodes[0].paused_until = world.now() + 2s;
  Duration took{};
  for (; took < 2s && streams_near(4, 1s) < streams.size(); took += 20ms) write_for(20ms);
  EXPECT_LE(took, 200ms);
}

TEST_F(BusyRepair, AReplicaIsFedAsSoonAsItVotes) {
  nodes[4].crash();
  write_for(1s);
  nodes[4].start();
  nodes[4].link_bytes_per_s = 40'000;  // So that it hears a probe of each writer before it can vote.
  std::map<StreamId, Time> votes_since;
  for (int step = 0; step < 100; ++step) {
    write_for(20ms);
    for (size_t i = 0; i < streams.size(); ++i) {
      const StreamView seen = nodes[4].service->view(streams[i]).value();
      if (seen.catching_up ||
          world.now() - votes_since.try_emplace(streams[i], world.now()).first->second < 80ms)
        continue;
      ASSERT_GE(seen.end.round + 3, producers[i].writer.end().position().round);
    }
  }
  EXPECT_EQ(votes_since.size(), streams.size());
}

TEST(FetchPace, SoonForgetsThatItsFirstAnswersWereSlow) {
  constexpr double kBytesPerSecond = 20e6;
  FetchPace pace(size_t{1} << 20);
  const Time start(1h);
  Duration longest_queue{};
  for (Time now = start; now < start + 2s;) {
    pace.review(now);
    const Duration queue = from_seconds(static_cast<double>(pace.bytes(1)) / kBytesPerSecond);
    if (now > start + 500ms) longest_queue = std::max(longest_queue, queue);
    const Time asked = std::exchange(now, now + queue + (now < start + 150ms ? 60ms : 5ms));
    pace.on_answer(asked, now, /*was_cut_short=*/true);
  }
  EXPECT_GT(longest_queue, RepairPolicy::kQueue);
  EXPECT_LT(longest_queue, 3 * RepairPolicy::kQueue);
}

}  // namespace
}  // namespace seamgrid::roundlog::sim
