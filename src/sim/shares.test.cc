// How users who ask for more than there is share a whole cluster.

#include <gtest/gtest.h>

#include "base/setting.testing.h"
#include "sim/client.testing.h"

namespace seamgrid::simulator {
namespace {

/// The units that a user with one stream gets, and one with forty, when each asks for all six.
std::pair<double, double> units_of_one_and_forty(bool background) {
  // Any slower, and a new decoder's first guess of its costs would be further off than on real units.
  constexpr Duration kPerRound = 10us;
  Cluster cluster{setting("SEAMGRID_FIRST_SEED", 0),
                  {.nodes = 3, .units = {.count = 2, .per_defect = 0us, .per_round = kPerRound}, .log = {}}};
  cluster.found();
  Client one{cluster, kFirstClient};
  Client forty{cluster, kFirstClient + 1};
  one.open({.model = 2,
            .batch_rounds = 6000,
            .batch_period = 10ms,
            .confirm_period = 50ms,
            .user = "ada",
            .background = background});
  for (int i = 0; i < 40; i++)
    forty.open({.model = 2,
                .batch_rounds = 300,
                .batch_period = 20ms,
                .confirm_period = 50ms,
                .user = "bob",
                .background = background});
  const auto seconds_of = [&](Client& client) {
    Round rounds = 0;
    for (const Stream& stream : client.streams()) rounds += stream.checker.delivered().round;
    return to_seconds(kPerRound * rounds);
  };
  cluster.world.run_for(1s);
  const std::pair before(seconds_of(one), seconds_of(forty));
  cluster.world.run_for(1s);
  const double hers = seconds_of(one) - before.first;
  const double his = seconds_of(forty) - before.second;
  fmt::print("One stream gets {:.2f} units, and forty get {:.2f}.\n", hers, his);
  return {hers, his};
}

TEST(Shares, OneStreamGetsItsPartOfEveryMachineBesideForty) {
  const auto [hers, his] = units_of_one_and_forty(/*background=*/false);
  EXPECT_GT(hers, 2) << "that is a whole machine";
  EXPECT_GT(his, 2);
}

TEST(Shares, OneUnclockedStreamGetsAsMuchAsForty) {
  const auto [hers, his] = units_of_one_and_forty(/*background=*/true);
  EXPECT_GT(hers, 2.5);
  EXPECT_GT(his, 2.5);
}

}  // namespace
}  // namespace seamgrid::simulator
