#include <gmock/gmock.h>

#include "base/setting.testing.h"
#include "sim/story.testing.h"

namespace seamgrid::simulator {
namespace {

/// SEAMGRID_FIRST_SEED and SEAMGRID_SEEDS choose others. A single seed prints its story.
TEST(Stories, KeepEveryPromise) {
  constexpr uint64_t kQuickSeeds = 24;
  const uint64_t first = setting("SEAMGRID_FIRST_SEED", 0);
  const uint64_t seeds = setting("SEAMGRID_SEEDS", kQuickSeeds);
  Counters counters;
  Duration simulated{};
  for (uint64_t seed = first; seed < first + seeds; seed++) {
    if (seeds > kQuickSeeds)
      fmt::print(stderr, "seed {}\r", seed);  // For a failed check, which ends the program.
    const Verdict verdict = run_story(seed, static_cast<Bug>(setting("SEAMGRID_BUG", 0)), seeds == 1);
    if (!verdict.violation.empty()) ADD_FAILURE() << "seed " << seed << ", " << verdict.violation;
    for (const auto& [what, count] : verdict.counters) counters[what] += count;
    simulated += verdict.simulated;
  }
  for (const auto& [what, count] : counters) fmt::print("{:>10} {}\n", count, what);
  fmt::print("{:>10.0f} simulated seconds\n", to_seconds(simulated));
  if (seeds < kQuickSeeds) return;
  for (const char* usual :
       {"consumer resumed from its cursor", "early correction", "failure record", "job counted", "link cut",
        "pause", "power loss everywhere", "read from disk", "stream deleted"}) {
    EXPECT_GT(counters[usual], 0) << usual;
  }
}

TEST(ThinStories, KeepEveryPromise) {
  constexpr uint64_t kQuickSeeds = 8;
  const uint64_t first = setting("SEAMGRID_FIRST_SEED", 0);
  const uint64_t seeds = setting("SEAMGRID_SEEDS", kQuickSeeds);
  Counters counters;
  for (uint64_t seed = first; seed < first + seeds; seed++) {
    const Verdict verdict = run_thin_story(seed, seeds == 1);
    if (!verdict.violation.empty()) ADD_FAILURE() << "seed " << seed << ", " << verdict.violation;
    for (const auto& [what, count] : verdict.counters) counters[what] += count;
  }
  for (const auto& [what, count] : counters) fmt::print("{:>10} {}\n", count, what);
  if (seeds < kQuickSeeds) return;
  for (const char* usual : {"job counted", "thin entry audited"}) EXPECT_GT(counters[usual], 0) << usual;
}

TEST(Stories, AreReplayedExactlyFromTheirSeeds) {
  const Verdict first = run_story(1);
  EXPECT_NE(run_story(0).digest, first.digest);
  const Verdict again = run_story(1);
  EXPECT_EQ(again.digest, first.digest);
  EXPECT_EQ(again.counters, first.counters);
}

TEST(Stories, FindEachPlantedBug) {
  for (const auto& [bug, symptom] : {std::pair{Bug::kAcknowledgesBeforeSync, "were acknowledged"},
                                     {Bug::kPlacesTwoCopiesOnOneNode, "different nodes"},
                                     {Bug::kCrowdsARack, "share a rack needlessly"},
                                     {Bug::kForgetsAMove, "etcd is written to without end"},
                                     {Bug::kSkipsAChange, "deleted"},
                                     {Bug::kKeepsRemovedMembers, "waited in vain"},
                                     {Bug::kFoundsInsteadOfRestarting, "waited in vain"},
                                     {Bug::kSavesACountAheadOfItsCursor, "a tally that isn't"},
                                     {Bug::kAddsASavedCountToItsOwn, "an undisturbed run"},
                                     {Bug::kDeliversEarly, "only a minority of disks"}}) {
    uint64_t seed = 0;
    std::string violation;
    while (violation.find(symptom) == std::string::npos && seed < 500)
      violation = run_story(seed++, bug).violation;
    EXPECT_THAT(violation, testing::HasSubstr(symptom)) << "bug " << static_cast<int>(bug);
    EXPECT_EQ(run_story(seed - 1).violation, "");
    fmt::print("bug {}, seed {}, {:.150}\n", static_cast<int>(bug), seed - 1, violation);
  }
}

}  // namespace
}  // namespace seamgrid::simulator
