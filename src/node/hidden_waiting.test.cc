#include "node/hidden_waiting.h"

#include <gtest/gtest.h>

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

Position at(Round round) { return {round, round, 0}; }

TEST(HiddenWaiting, ShowsWhenAConsumerIsSilentOrSaysThatItIsFull) {
  HiddenWaiting hidden;
  const Time start = Time() + 1h;
  hidden.on_decoding(at(5), {}, false, start);
  EXPECT_FALSE(hidden.from(start)) << "its word may be on its way";
  hidden.on_decoding(at(6), {}, false, start + 100ms);
  EXPECT_EQ(hidden.from(start + 100ms), at(6));
  EXPECT_FALSE(hidden.from(start + 1s));
}

TEST(HiddenWaiting, ShowsWhenAConsumerClaimsWhatItWasNeverSent) {
  HiddenWaiting hidden;
  Time now = Time() + 1h;
  for (Round round = 0; round <= 10; round++) hidden.on_decoding(at(round), at(1000), true, now += 100ms);
  EXPECT_EQ(hidden.from(now), at(10));
}

TEST(HiddenWaiting, SparesAnHonestConsumerWhoseWordsCrossTheReports) {
  HiddenWaiting hidden;
  Time now = Time() + 1h;
  for (Round round = 0; round < 100; round++) {
    hidden.on_waiting();
    hidden.on_decoding(at(round), at(round + 9), round % 5 < 2, now += 100ms);  // Each is 0.9 s late.
    EXPECT_FALSE(hidden.from(now)) << round;
  }
}

}  // namespace
}  // namespace seamgrid
