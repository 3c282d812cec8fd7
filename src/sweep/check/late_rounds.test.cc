#include "sweep/check/late_rounds.h"

#include <gmock/gmock.h>

#include <map>
#include <random>

#include "base/error.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;
using Spell = LateRounds::Spell;

TEST(LateRounds, CountsOnlyThoseOverTheLimitInTheTickOfTheirArrival) {
  LateRounds late;
  late.add(1010ms, 50ms, 7);
  late.add(1020ms, 51ms, 10);
  late.add(1049ms, 900ms, 5);
  late.add(1050ms, 60ms, 3);
  EXPECT_THAT(late.spells(), testing::ElementsAre(Spell{20, 21, 15}, Spell{21, 22, 3}));
}

TEST(LateRounds, EachSpellHasExactlyTheRoundsOfItsTicksInAnyOrder) {
  std::mt19937 random(5);  // NOLINT(cert-msc32-c, cert-msc51-cpp)
  std::map<uint32_t, uint64_t> truth;
  LateRounds all;
  for (int spell = 0; spell < 20; ++spell) {
    LateRounds part;
    for (int i = 0; i < 200; ++i) {
      const uint32_t tick = random() % 100'000;
      const uint64_t rounds = 1 + random() % 1000;
      truth[tick] += rounds;
      part.add(tick * LateRounds::kTick, 1s, rounds);
    }
    all.add(part);
  }
  EXPECT_NO_THROW(LateRounds{all.spells()});
  for (const Spell& spell : all.spells()) {
    uint64_t rounds = 0;
    for (auto at = truth.lower_bound(spell.first); at != truth.lower_bound(spell.end); at = truth.erase(at))
      rounds += at->second;
    EXPECT_EQ(spell.rounds, rounds);
  }
  EXPECT_THAT(truth, testing::IsEmpty());
}

TEST(LateRounds, AnOutageKeepsItsTimeAmongManySmallDelays) {
  LateRounds late;
  for (auto time = 0s; time < 1000s; time += 2s) late.add(time, 60ms, time == 500s ? 10'000 : 10);
  EXPECT_THAT(late.spells(), testing::Contains(Spell{10'000, 10'001, 10'000}));
}

TEST(LateRounds, RefusesSpellsThatItCouldNotHaveMade) {
  EXPECT_THROW(LateRounds({{1, 3, 1}, {2, 4, 1}}), Error);
  EXPECT_THROW(LateRounds({{3, 3, 1}}), Error);
}

}  // namespace
}  // namespace seamgrid
