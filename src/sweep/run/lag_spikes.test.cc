#include "sweep/run/lag_spikes.h"

#include <gtest/gtest.h>

#include "sweep/run/ack_timer.h"

namespace seamgrid {
namespace {

using std::chrono::milliseconds;

TEST(LagSpikes, CountsEachStreamOnceAndKeepsTheWorst) {
  LagSpikes spikes;
  for (const size_t stream : {0, 1, 2, 1}) spikes.add(1, stream, milliseconds(80));
  spikes.add(1, 3, milliseconds(50));
  spikes.add(1.5, 4, milliseconds(600));
  spikes.add(3, 1, milliseconds(60));
  ASSERT_EQ(spikes.count(), 2);
  EXPECT_EQ(spikes.kept()[1].streams, 1);
  for (int second = 10; second < 3000; ++second) spikes.add(second, 0, milliseconds(70));
  EXPECT_EQ(spikes.count(), 2992);
  ASSERT_EQ(spikes.kept().size(), LagSpikes::kMostKept);
  EXPECT_EQ(spikes.kept()[0].streams, 4);
  EXPECT_EQ(spikes.kept()[0].longest, milliseconds(600));
}

TEST(AckTimer, TimesEachRoundOnceItsWholeBatchIsSaved) {
  AckTimer timer;
  timer.expect(10, 10, Clock::now() - std::chrono::hours(1));
  timer.expect(40, 30, Clock::now());
  timer.on_acknowledged(39, Clock::now());
  timer.on_acknowledged(39, Clock::now());
  Histogram delays = timer.take_all();
  EXPECT_EQ(delays.count(), 10);
  timer.on_acknowledged(40, Clock::now());
  delays.add(timer.take_all());
  EXPECT_EQ(delays.count(), 40);
  EXPECT_LT(delays.quantile(0.7), std::chrono::minutes(30));
  EXPECT_GT(delays.quantile(0.8), std::chrono::minutes(30));
}

}  // namespace
}  // namespace seamgrid
