#include "pool/stream/ordered_stream.h"

#include <gtest/gtest.h>

#include "model/compile.h"
#include "model/fixtures.testing.h"
#include "pool/simulated_units.testing.h"
#include "rounds/codec.h"
#include "runtime/simulated_loop.testing.h"

namespace seamgrid::pool {
namespace {

TEST(OrderedStream, KeepsGiantsFromThePromptWorkersOnceTheFirstShowsItsCost) {
  constexpr uint32_t kShots = 8;
  constexpr uint32_t kLength = 8;
  SimulatedUnits units(10);
  Scheduler scheduler(units, LateWindows::kWait);
  const auto model = std::make_shared<PoolModel>(std::make_shared<ModelStore>(),
                                                 compile_model(surface_code_dem({.distance = 5}), "surface"));
  const SimulatedLoop loop;
  OrderedStream stream(
      loop, scheduler, [&] { scheduler.dispatch({}); }, {model, {.grid = GridShape{}}},
      [](const CorrectionBatch&) {});

  // Each looks like a few milliseconds of work.
  RoundLists defects;
  std::vector<uint32_t> round(20'000);
  for (uint32_t i = 0; i < round.size(); i++) round[i] = 20 * i;
  for (uint32_t i = 0; i < kLength; i++) defects.add_round(round);
  Bytes code;
  encode_rounds(defects, code);
  for (Round shot = 0; shot < kShots; shot++)
    stream.feed({{{shot * kLength, shot, 0}, kLength, kLength}, Blob(code)});
  EXPECT_EQ(units.orders_by_priority[Priority::kPrompt], 2);
  EXPECT_FALSE(stream.wants_more());

  units.slowness = 50;
  for (int step = 0; step < 100 && units.orders_by_priority[Priority::kBulk] < kShots - 2; step++) {
    units.run(std::chrono::milliseconds(100), {}, scheduler);
    scheduler.dispatch({});
  }
  EXPECT_EQ(units.orders_by_priority[Priority::kPrompt], 2);
  EXPECT_EQ(units.orders_by_priority[Priority::kBulk], kShots - 2);
}

TEST(OrderedStream, ReadsAheadFromItsStartUnlessOthersNeedTheUnits) {
  SimulatedUnits units(1);
  Scheduler scheduler(units, LateWindows::kWait);
  const auto model = std::make_shared<PoolModel>(std::make_shared<ModelStore>(),
                                                 compile_model(surface_code_dem({.distance = 5}), "surface"));
  const SimulatedLoop loop;
  const auto shots_ahead = [&](uint64_t owner) {
    OrderedStream stream(
        loop, scheduler, [] {}, {model, {.owner = owner}}, [](const CorrectionBatch&) {});
    Round shot = 0;
    const auto feed = [&] {
      stream.feed({{{8 * shot, shot, 0}, 8, 8}, Blob(Bytes(25'000))});  // A millisecond's worth.
      shot++;
    };
    feed();
    for (int step = 0; step < 100; step++) units.run(std::chrono::milliseconds(1), loop.now(), scheduler);
    while (stream.wants_more()) feed();
    return shot - 1;
  };
  EXPECT_GT(shots_ahead(0), 10);
  EXPECT_LE(shots_ahead(1), 4);
}

}  // namespace
}  // namespace seamgrid::pool
