#include <gtest/gtest.h>

#include "sim/story.testing.h"

namespace seamgrid::simulator {
namespace {

constexpr uint64_t kSeedsPerCase = 12;

/// Slow machines and lost racks take up to three in four of the draws that could kill or cut off two nodes
/// for good. So these follow the 24 seeds of `Stories.KeepEveryPromise` with three times as many.
using MoreStories = testing::TestWithParam<uint64_t>;

TEST_P(MoreStories, KeepEveryPromise) {
  for (uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerCase; seed++)
    EXPECT_EQ(run_story(seed).violation, "") << "seed " << seed;
}

INSTANTIATE_TEST_SUITE_P(, MoreStories, testing::Range<uint64_t>(24, 96, kSeedsPerCase),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace seamgrid::simulator
