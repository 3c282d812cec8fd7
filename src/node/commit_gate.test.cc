#include "node/commit_gate.h"

#include <gtest/gtest.h>

namespace seamgrid {
namespace {

Extent rounds(Round first, uint32_t count) { return {{first, 0, first}, count}; }

TEST(CommitGate, HoldsACorrectionUntilItsWholeWindowIsCommitted) {
  CommitGate gate;
  for (const Round first : {0, 10, 20}) gate.on_fed(rounds(first, 10), {first / 10 + 1});
  gate.push({.extent = rounds(0, 10), .depends_until = 20});
  gate.push({.extent = rounds(10, 10), .depends_until = 30});
  gate.on_committed(rounds(0, 10).end());
  EXPECT_FALSE(gate.pop(0));
  // The last batch may be refused for long, and must not hold up what doesn't need it.
  gate.on_committed(rounds(10, 10).end());
  EXPECT_EQ(gate.pop(0).value_or(CommitGate::Passed{}).batch.extent, rounds(0, 10));
  EXPECT_FALSE(gate.pop(0));
  gate.on_committed(rounds(20, 10).end());
  EXPECT_EQ(gate.pop(0).value_or(CommitGate::Passed{}).batch.extent, rounds(10, 10));
  EXPECT_FALSE(gate.has_uncommitted());
}

TEST(CommitGate, HoldsAWindowThatASealCutShortUntilTheSealIsCommitted) {
  CommitGate gate;
  const Extent seal{.first = rounds(0, 10).end(), .sealed = true};
  gate.on_fed(rounds(0, 10), {1});
  gate.on_fed(seal, {2});
  gate.push({.extent = rounds(0, 10), .depends_until = 10});
  gate.on_committed(seal.first);
  EXPECT_FALSE(gate.pop(0));
  gate.on_committed(seal.end());
  EXPECT_TRUE(gate.pop(0));
}

TEST(CommitGate, AnEarlyCorrectionAwaitsTheLastEntryThatItDependsOn) {
  CommitGate gate;
  for (const Round first : {0, 10, 20}) gate.on_fed(rounds(first, 10), {first / 10 + 1, first});
  gate.push({.extent = rounds(0, 10), .depends_until = 20});
  EXPECT_FALSE(gate.pop(1)) << "the consumer's client didn't write the second entry";
  EXPECT_FALSE(gate.has_passed_uncommitted());
  EXPECT_EQ(gate.pop(3).value_or(CommitGate::Passed{}).awaits, (roundlog::Mark{2, 10}));
  gate.on_committed(rounds(0, 10).end());
  EXPECT_TRUE(gate.has_passed_uncommitted());
  gate.on_committed(rounds(10, 10).end());
  EXPECT_FALSE(gate.has_passed_uncommitted());
}

TEST(CommitGate, AWindowThatIsTooLargeIsNeverEarly) {
  CommitGate gate;
  gate.on_fed(rounds(0, 10), {1});
  gate.push({.extent = rounds(0, 10), .failed = true, .depends_until = 10, .is_too_large = true});
  EXPECT_FALSE(gate.pop(1));
  gate.on_committed(rounds(0, 10).end());
  EXPECT_TRUE(gate.pop(1));
}

}  // namespace
}  // namespace seamgrid
