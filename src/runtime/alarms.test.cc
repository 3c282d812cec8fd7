#include "runtime/alarms.h"

#include <gtest/gtest.h>

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

TEST(Alarms, RingOnceEachInOrderAndOnlyForTheirLastSetting) {
  Alarms alarms;
  for (const Duration due : {3s, 9s, 3s}) alarms.set(7, Time(due));
  alarms.set(2, Time(1s));
  alarms.set(2, Time(5s));
  alarms.set(4, Time(1s));
  alarms.set(4, Time::max());
  EXPECT_FALSE(alarms.pop(Time(2s)));
  EXPECT_EQ(alarms.pop(Time(1h)), 7);
  EXPECT_EQ(alarms.pop(Time(1h)), 2);
  EXPECT_FALSE(alarms.pop(Time(1h)));
  alarms.set(7, Time(3s));
  EXPECT_EQ(alarms.pop(Time(3s)), 7);
}

}  // namespace
}  // namespace seamgrid
