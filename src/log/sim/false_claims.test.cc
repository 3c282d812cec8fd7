#include "base/setting.testing.h"
#include "log/sim/scenario.testing.h"

namespace seamgrid::roundlog::sim {
namespace {

class FalseClaims : public Scenario {
 protected:
  void tell(NodeId node, decltype(Request::body) claim) {
    nodes[node].receive(kFirstClient + 1, request(std::move(claim)));
  }
  void expect_all_to_stay_whole(Round first_round = 0) {
    for (const bool restarts : {false, true}) {
      if (restarts) back_up();
      world.run_for(10s);
      for (const Node& node : nodes) EXPECT_TRUE(world.run_until(1s, [&] { return node.is_whole(); }));
      for (const NodeId node : {0, 1, 2}) EXPECT_EQ(view(node).first_round, first_round);
    }
  }
};

TEST_F(FalseClaims, AReleasePastTheSavedCursorDiscardsNothing) {
  ASSERT_TRUE(append(14) && levels());
  for (const Progress& claim : {Progress{{7, 1, 0}, 7}, Progress{{}, 7}}) {
    for (Node& node : nodes) node.receive(kFirstClient + 1, request(Release{claim}));
  }
  expect_all_to_stay_whole();
}

struct FalseCursor : FalseClaims, testing::WithParamInterface<Progress> {};

TEST_P(FalseCursor, MakesNoNodeUnhealthy) {
  ASSERT_TRUE(append(14) && levels());
  const Epoch epoch{.generation = 1, .owner = 5};
  for (const NodeId node : {0, 1, 2}) {
    nodes[node].reads = false;
    tell(node, ClaimCursor{epoch, /*is_opening=*/true});
    for (uint64_t sequence = 0; const Progress& claim : {Progress{{7, 1, 0}, 7}, GetParam()}) {
      tell(node, SaveCursor{{epoch, ++sequence}, {claim}});
      tell(node, Release{claim});
    }
  }
  expect_all_to_stay_whole(7);
}

/// It goes back, needs rounds that it has released, or is in a shot that the log hasn't reached.
INSTANTIATE_TEST_SUITE_P(Lies, FalseCursor,
                         testing::Values(Progress{}, Progress{{14, 2, 0}, 0}, Progress{{14, 9, 0}, 14}));

/// A known issue: journal/bugs/log/bug-a_false_commit_makes_no_node_unhealthy.md.
TEST_F(FalseClaims, DISABLED_ACommitOfOtherEntriesOnEachReplicaMakesNoNodeUnhealthy) {
  producer.reset();
  const Epoch epoch{.generation = 9, .owner = 5};
  for (const NodeId node : {0, 1, 2}) {
    nodes[node].reads = false;
    const Entry entry{{{{}, 7, 7}, Blob(Bytes(10, setting("CONTROL", 0) != 0 ? 0 : node))}};
    const Mark mark = Mark{}.after(entry);
    tell(node, Prepare{epoch, /*is_opening=*/true});
    tell(node, Append{.epoch = epoch, .entries = {entry}, .commit = 1, .end_hash = mark.hash});
  }
  expect_all_to_stay_whole();
}

}  // namespace
}  // namespace seamgrid::roundlog::sim
