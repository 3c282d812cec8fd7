#include "job/streams/error_share.h"

#include <gtest/gtest.h>

#include "job/policy.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

constexpr Time kStart{1h};

constexpr uint64_t kLimit = 1000;

/// Three generators make up to 15 errors a tick, and the lead's counts are 3 s old. Two start `late`.
uint64_t errors_in_all(Duration late) {
  constexpr size_t kTicksOld = 60;
  std::vector<ErrorShare> shares(3, ErrorShare(kStart));
  std::array<uint64_t, 3> made{};
  std::vector<uint64_t> totals(kTicksOld);
  uint64_t heard = 0;
  for (Time now = kStart; heard < kLimit && now < kStart + 1min; now += 50ms) {
    const bool speaks = totals.size() % 20 == 0;
    if (speaks) heard = totals[totals.size() - kTicksOld];
    for (size_t i = 0; i < 3 && heard < kLimit; ++i) {
      if (speaks) shares[i].on_word(now);
      if ((i == 0 || now >= kStart + late) && shares[i].leeway(kLimit - heard, 2, 6, now).errors > 0)
        made[i] += 15 - 5 * i;
      shares[i].on_errors(made[i], now);
    }
    totals.push_back(made[0] + made[1] + made[2]);
  }
  return totals.back();
}

TEST(ErrorShare, OthersAreTakenToHaveAsManyUncountedErrors) {
  ErrorShare share(kStart);
  share.on_errors(10, kStart);
  EXPECT_EQ(share.leeway(kLimit, 2, 6, kStart).uncounted, 30);
  EXPECT_EQ(share.leeway(kLimit, 6, 6, kStart).uncounted, 0);
  share.on_word(kStart + JobPolicy::kCountsAge);
  EXPECT_EQ(share.leeway(kLimit, 2, 6, kStart + JobPolicy::kCountsAge).uncounted, 0);
}

TEST(ErrorShare, GeneratorsThatCatchUpMeetTheLimitAndPassItByOneTick) {
  for (Duration late = 0s; late < 10s; late += 250ms) {
    EXPECT_GE(errors_in_all(late), kLimit);
    EXPECT_LE(errors_in_all(late), kLimit + 30);
  }
}

TEST(ErrorShare, WithoutALeadOnlyAGeneratorThatHasAllStreamsGoesOn) {
  ErrorShare share(kStart);
  EXPECT_GT(share.leeway(100, 1, 2, kStart + 10s).errors, 0) << "while another takes the lead";
  const Time later = kStart + JobPolicy::kLongestWithoutCounts;
  EXPECT_EQ(share.leeway(100, 1, 2, later).errors, 0);
  EXPECT_FALSE(share.leeway(100, 1, 2, later).hears_lead);
  share.on_errors(99, later);
  EXPECT_GT(share.leeway(1, 2, 2, later).errors, 0);
}

}  // namespace
}  // namespace seamgrid
