#include <gtest/gtest.h>

#include "base/setting.testing.h"
#include "log/sim/simulation.testing.h"

namespace seamgrid::roundlog::sim {
namespace {

SimulationOptions thin(uint64_t seed) {
  return {.commits_wait = seed % 3 != 0, .sends_thin = true, .checks_disks = true};
}

/// SEAMGRID_FIRST_SEED and SEAMGRID_SEEDS choose others. A single seed prints its story.
TEST(ThinSimulation, KeepsEveryPromise) {
  constexpr uint64_t kQuickSeeds = 48;
  const uint64_t first = setting("SEAMGRID_FIRST_SEED", 0);
  const uint64_t seeds = setting("SEAMGRID_SEEDS", kQuickSeeds);
  Counters counters;
  for (uint64_t seed = first; seed < first + seeds; ++seed) {
    SimulationOptions options = thin(seed);
    options.trace = seeds == 1;
    const Outcome outcome = simulate(seed, options);
    EXPECT_EQ(outcome.violation, "") << "seed " << seed;
    for (const auto& [what, count] : outcome.counters) counters[what] += count;
  }
  for (const auto& [what, count] : counters) fmt::print("{:>10} {}\n", count, what);
  if (seeds < kQuickSeeds) return;
  for (const char* rare : {"thin entry", "copy with thin entries", "thin replica in a move",
                           "batch on some disks", "batch damaged", "frame damaged", "old disk",
                           "power loss everywhere", "stream moved", "wiped disk"}) {
    EXPECT_GT(counters[rare], 0U) << rare;
  }
}

TEST(ThinSimulation, LosesNothingToUnseenRollbacks) {
  const uint64_t first = setting("SEAMGRID_FIRST_SEED", 0);
  for (uint64_t seed = first; seed < first + setting("SEAMGRID_SEEDS", 16); ++seed) {
    SimulationOptions options = thin(seed);
    options.rollbacks = seed / 8 % 2 == 0 ? Rollbacks::kWithoutReboots : Rollbacks::kResumingWithAll;
    EXPECT_EQ(simulate(seed, options).violation, "") << "seed " << seed;
  }
}

class PlantedThinBug : public testing::TestWithParam<Bug> {};

TEST_P(PlantedThinBug, LeavesBytesOnAMinorityAndIsCaught) {
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    SimulationOptions options = thin(seed);
    options.bug = GetParam();
    const std::string violation = simulate(seed, options).violation;
    if (!violation.starts_with("the bytes of round")) continue;
    fmt::print("seed {}: {}\n", seed, violation);
    return;
  }
  FAIL() << "no seed caught it";
}

INSTANTIATE_TEST_SUITE_P(ThinSimulation, PlantedThinBug,
                         testing::Values(Bug::kThinTail, Bug::kVotesWhileThin, Bug::kMovesWhileThin));

}  // namespace
}  // namespace seamgrid::roundlog::sim
