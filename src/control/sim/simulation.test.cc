#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "base/setting.testing.h"
#include "control/sim/simulation.testing.h"

namespace seamgrid::sim {
namespace {

class CatalogSimulation : public testing::Test {
 protected:
  void SetUp() override { spdlog::set_level(spdlog::level::off); }
  void TearDown() override { spdlog::set_level(spdlog::level::info); }
};

/// SEAMGRID_FIRST_SEED and SEAMGRID_SEEDS choose others. A single seed prints its story.
TEST_F(CatalogSimulation, KeepsEveryPromise) {
  constexpr uint64_t kQuickSeeds = 30;
  const uint64_t first = setting("SEAMGRID_FIRST_SEED", 0);
  const uint64_t seeds = setting("SEAMGRID_SEEDS", kQuickSeeds);
  if (seeds == 1) spdlog::set_level(spdlog::level::info);
  std::map<std::string, uint64_t> counters;
  for (uint64_t seed = first; seed < first + seeds; ++seed) {
    const Outcome outcome = simulate(seed);
    EXPECT_EQ(outcome.violation, "") << "seed " << seed;
    for (const auto& [what, count] : outcome.counters) counters[what] += count;
  }
  for (const auto& [what, count] : counters) fmt::print("{:>10} {}\n", count, what);
  if (seeds < kQuickSeeds) return;
  for (const char* rare :
       {"bit flipped", "crash in mid-step", "disk from before growth", "empty disk", "foreign disk set aside",
        "machine replaced", "majority rolled back unnoticed", "old disk", "recovery"}) {
    EXPECT_GT(counters[rare], 0) << rare;
  }
}

/// The stories of seven nodes again. With `replicas`, two of them don't vote.
TEST_F(CatalogSimulation, KeepsEveryPromiseWithSpareVoters) {
  for (uint64_t seed = 4; seed < setting("SEAMGRID_SEEDS", 30); seed += 6)
    EXPECT_EQ(simulate(seed, Bug::kNone, /*replicas=*/5).violation, "") << "seed " << seed;
}

TEST_F(CatalogSimulation, RecoveryKeepsTheStreamsOfBothHistories) {
  const uint64_t first = setting("SEAMGRID_FIRST_SEED", 0);
  for (uint64_t seed = first; seed < first + setting("SEAMGRID_SEEDS", 12); ++seed) {
    Outcome outcome = simulate_fork(seed);
    EXPECT_EQ(outcome.violation, "") << "seed " << seed;
    EXPECT_GT(outcome.counters["stream kept"], 0) << "seed " << seed;
  }
}

class UnseenRollbacks : public CatalogSimulation, public testing::WithParamInterface<Guard> {};

TEST_P(UnseenRollbacks, LoseStreamsOnlyWithoutAGuard) {
  const uint64_t first = setting("SEAMGRID_FIRST_SEED", 0);
  const uint64_t seeds = setting("SEAMGRID_SEEDS", 12);
  if (seeds == 1) spdlog::set_level(spdlog::level::info);
  std::map<uint64_t, std::string> violations;
  for (uint64_t seed = first; seed < first + seeds; ++seed) {
    if (const Outcome outcome = simulate_rollbacks(seed, GetParam()); !outcome.violation.empty())
      violations[seed] = outcome.violation;
  }
  fmt::print("{} of {} seeds break a promise\n", violations.size(), seeds);
  EXPECT_EQ(violations.empty(), GetParam() != Guard::kNone) << testing::PrintToString(violations);
}

INSTANTIATE_TEST_SUITE_P(CatalogSimulation, UnseenRollbacks,
                         testing::Values(Guard::kNone, Guard::kSuspicion, Guard::kResumingWithAll));

TEST_F(CatalogSimulation, ASuspectDiskFromTheLastSecondLosesNoChange) {
  const uint64_t first = setting("SEAMGRID_FIRST_SEED", 0);
  const uint64_t seeds = setting("SEAMGRID_SEEDS", 12);
  if (seeds == 1) spdlog::set_level(spdlog::level::info);
  for (uint64_t seed = first; seed < first + seeds; ++seed)
    EXPECT_EQ(simulate_rollbacks(seed, Guard::kSuspicion, SnapshotAge::kLastSecond).violation, "")
        << "seed " << seed;
}

TEST_F(CatalogSimulation, AnUnmarkedDiskFromTheLastSecondLosesNoChangeIfAllMustResume) {
  const uint64_t first = setting("SEAMGRID_FIRST_SEED", 0);
  const uint64_t seeds = setting("SEAMGRID_SEEDS", 24);
  if (seeds == 1) spdlog::set_level(spdlog::level::info);
  for (uint64_t seed = first; seed < first + seeds; ++seed) {
    EXPECT_EQ(simulate_rollbacks(seed, Guard::kResumingWithAll, SnapshotAge::kLastSecond).violation, "")
        << "seed " << seed;
  }
}

class PlantedBug : public CatalogSimulation, public testing::WithParamInterface<Bug> {};

TEST_P(PlantedBug, IsFound) {
  uint64_t seed = 0;
  std::string violation;
  while (violation.empty() && seed < 2000) violation = simulate(seed++, GetParam()).violation;
  EXPECT_EQ(simulate(seed - 1).violation, "");
  EXPECT_NE(violation, "");
  fmt::print("seed {}: {}\n", seed - 1, violation);
}

INSTANTIATE_TEST_SUITE_P(CatalogSimulation, PlantedBug,
                         testing::Values(Bug::kResumesFromOldDisks, Bug::kIgnoresNewNodesInTheFile,
                                         Bug::kFollowsAForkThatHasCaughtUp, Bug::kNeverChecksItsStore,
                                         Bug::kIgnoresEtcdVersions, Bug::kCommitsWithoutConditions));

}  // namespace
}  // namespace seamgrid::sim
