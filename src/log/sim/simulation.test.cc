#include <gtest/gtest.h>

#include "base/setting.testing.h"
#include "log/sim/simulation.testing.h"

namespace seamgrid::roundlog::sim {
namespace {

/// SEAMGRID_FIRST_SEED and SEAMGRID_SEEDS choose others. A single seed prints its story.
TEST(Simulation, KeepsEveryPromise) {
  constexpr uint64_t kQuickSeeds = 96;
  const uint64_t first = setting("SEAMGRID_FIRST_SEED", 0);
  const uint64_t seeds = setting("SEAMGRID_SEEDS", kQuickSeeds);
  Counters counters;
  for (uint64_t seed = first; seed < first + seeds; ++seed) {
    const Outcome outcome = simulate(seed, {.trace = seeds == 1});
    EXPECT_EQ(outcome.violation, "") << "seed " << seed;
    for (const auto& [what, count] : outcome.counters) counters[what] += count;
  }
  for (const auto& [what, count] : counters) fmt::print("{:>10} {}\n", count, what);
  if (seeds < kQuickSeeds) return;
  for (const char* rare : {"all journals removed",
                           "batch damaged",
                           "bit flipped on a link",
                           "catalog out of reach for good",
                           "claim doubted",
                           "consumer superseded",
                           "copy from a trimmed log",
                           "copy in pieces",
                           "cut off for good",
                           "coordinator for a consumer",
                           "coordinator for a writer",
                           "disk full for good",
                           "failed sync",
                           "file removed",
                           "foreign disk",
                           "frame damaged",
                           "frame damaged while running",
                           "gap",
                           "journal set aside",
                           "link cut for good",
                           "message forwarded",
                           "offer refused",
                           "old disk",
                           "old disk among other faults",
                           "power loss everywhere",
                           "producer superseded",
                           "promise with a tail",
                           "read declined",
                           "read error",
                           "read from disk",
                           "refused: bytes waiting for a node's disk",
                           "seal with rounds unacknowledged",
                           "segment reused",
                           "stream deleted",
                           "stream moved",
                           "response of a lost replica",
                           "response with a node absent",
                           "told of a move",
                           "torn write",
                           "truncated disk",
                           "wiped disk",
                           "writer interrupted"}) {
    EXPECT_GT(counters[rare], 0U) << rare;
  }
}

TEST(Simulation, KeepsEveryPromiseWhileCommitsWait) {
  const uint64_t first = setting("SEAMGRID_FIRST_SEED", 0);
  for (uint64_t seed = first; seed < first + setting("SEAMGRID_SEEDS", 16); ++seed)
    EXPECT_EQ(simulate(seed, {.commits_wait = true}).violation, "") << "seed " << seed;
}

TEST(Simulation, KeepsEachRoundsBytesOnAMajorityOfDisks) {
  const uint64_t first = setting("SEAMGRID_FIRST_SEED", 0);
  for (uint64_t seed = first; seed < first + setting("SEAMGRID_SEEDS", 8); ++seed)
    EXPECT_EQ(simulate(seed, {.checks_disks = true}).violation, "") << "seed " << seed;
}

class UnseenRollbacks : public testing::TestWithParam<Rollbacks> {};

TEST_P(UnseenRollbacks, LoseNothing) {
  const uint64_t first = setting("SEAMGRID_FIRST_SEED", 0);
  const uint64_t seeds = setting("SEAMGRID_SEEDS", 24);
  uint64_t unseen = 0;
  for (uint64_t seed = first; seed < first + seeds; ++seed) {
    Outcome outcome = simulate(seed, {.trace = seeds == 1, .rollbacks = GetParam()});
    EXPECT_EQ(outcome.violation, "") << "seed " << seed;
    unseen += outcome.counters["old disk that some peer can't expose"];
  }
  EXPECT_GT(unseen, 0);
}

INSTANTIATE_TEST_SUITE_P(Simulation, UnseenRollbacks,
                         testing::Values(Rollbacks::kWithoutReboots, Rollbacks::kResumingWithAll));

TEST(Simulation, UnseenRollbacksLoseRoundsWithoutEitherGuard) {
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    const std::string violation = simulate(seed, {.rollbacks = Rollbacks::kUnguarded}).violation;
    if (violation.empty() || violation.starts_with("waited in vain")) continue;
    fmt::print("seed {}: {}\n", seed, violation);
    return;
  }
  FAIL() << "no seed lost any";
}

TEST(Simulation, ReplaysFromItsSeed) { EXPECT_EQ(simulate(3).counters, simulate(3).counters); }

class PlantedBug : public testing::TestWithParam<Bug> {};

TEST_P(PlantedBug, LosesDataAndIsCaught) {
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    const std::string violation = simulate(seed, {.bug = GetParam()}).violation;
    // A stall would show the bug too, but the checker should see the wrong answer itself.
    if (violation.empty() || violation.starts_with("waited in vain")) continue;
    fmt::print("seed {}: {}\n", seed, violation);
    return;
  }
  FAIL() << "no seed caught it";
}

INSTANTIATE_TEST_SUITE_P(Simulation, PlantedBug,
                         testing::Values(Bug::kAcknowledgeBeforeSync, Bug::kSkipFence, Bug::kTrustOldDisk));

}  // namespace
}  // namespace seamgrid::roundlog::sim
