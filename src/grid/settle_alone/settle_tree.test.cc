#include "grid/settle_alone/settle_tree.h"

#include <gtest/gtest.h>

namespace seamgrid {
namespace {

/// A root and two children, whose messages the test delivers by hand.
class SettleTreeTest : public testing::Test, Outbox {
 protected:
  void send(BoxIndex /*to*/, ByteView message) override {
    sent_.emplace_back(message.begin(), message.end());
  }

  std::optional<Verdict> settle(BoxIndex box, Flags flags = 0) { return trees_[box].settle(flags, *this); }
  Bytes report(BoxIndex box, Flags flags = 0) {
    EXPECT_FALSE(settle(box, flags));
    return sent_.back();
  }
  std::optional<Verdict> tell_root(BoxIndex from, const Bytes& message) {
    trees_[0].receive(from, message);
    return settle(0);
  }

  std::vector<SettleTree> trees_{{0, 3}, {1, 3}, {2, 3}};
  std::vector<Bytes> sent_;
};

TEST_F(SettleTreeTest, WaitsForEveryUnitAndTellsAllTheFlags) {
  EXPECT_FALSE(tell_root(1, report(1, 1)));
  EXPECT_EQ(tell_root(2, report(2, 4))->flags, 5);
  trees_[1].receive(0, sent_.back());
  EXPECT_EQ(settle(1)->flags, 5);
  EXPECT_EQ(trees_[1].phase(), 1);
}

TEST_F(SettleTreeTest, EqualTotalsFromDifferentTimesDoNotEndAPhase) {
  // Unit 1 reports early. It then gets a message from unit 2, and answers it.
  EXPECT_FALSE(tell_root(1, report(1)));
  trees_[2].count_sent(1);
  trees_[1].count_received(1);
  trees_[1].count_sent(trees_[1].next_hop());
  trees_[2].count_received(2);
  EXPECT_FALSE(tell_root(2, report(2)));
  EXPECT_EQ(tell_root(1, report(1))->exchanges, 2);
}

TEST_F(SettleTreeTest, AnOvertakenReportIsIgnored) {
  const Bytes older = report(1, 1);
  EXPECT_FALSE(tell_root(1, report(1, 0)));
  EXPECT_FALSE(tell_root(1, older));
  EXPECT_EQ(tell_root(2, report(2))->flags, 0);
  EXPECT_FALSE(tell_root(1, older));
}

}  // namespace
}  // namespace seamgrid
