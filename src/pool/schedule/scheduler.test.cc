#include "pool/schedule/scheduler.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "model/compile.h"
#include "model/fixtures.testing.h"
#include "pool/simulated_units.testing.h"

namespace seamgrid::pool {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

class SchedulerTest : public testing::Test {
 protected:
  static constexpr uint32_t kUnits = 4;
  static constexpr GridShape kOneUnit{};

  struct Record {
    std::optional<TaskResult> result;
    Duration took{};
  };
  /// A stream that offers one task at each turn of its clock, as long as it has few enough under way.
  struct Load {
    std::shared_ptr<const TaskSource> source;
    Duration cost;
    Duration every;
    Time next;
    Duration under_way{};
    Duration served{};
    Duration worst{};
  };

  std::shared_ptr<const TaskSource> stream(DecodeOptions options) {
    return std::make_shared<TaskSource>(TaskSource{model_, std::move(options), ++streams_});
  }

  /// One short shot, which a grid could take.
  void submit(const std::shared_ptr<const TaskSource>& source, Duration cost,
              std::function<void(TaskResult)> done) {
    const Extent extent{.rounds = 8, .shot_length = 8};
    const Parcel parcel{extent, {{0, 8, 0, failed_batch(extent, 0).edges}}, 8};
    scheduler_.submit(std::make_shared<Task>(Task{source, parcel, cost, std::move(done)}), now_);
    scheduler_.dispatch(now_);
  }

  Record& submit(Duration cost, DecodeOptions options = {.grid = kOneUnit}) {
    Record& record = records_.emplace_back();
    submit(stream(std::move(options)), cost, [this, &record, start = now_](TaskResult result) {
      EXPECT_FALSE(record.result);
      record = {std::move(result), now_ - start};
    });
    return record;
  }

  /// It asks for this many units.
  Load& add_load(double units, Duration cost, DecodeOptions options) {
    if (!options.grid) options.grid = kOneUnit;
    return loads_.emplace_back(
        Load{stream(std::move(options)), cost, from_seconds(to_seconds(cost) / units), now_});
  }

  void run_for(Duration duration) {
    constexpr Duration kStep = microseconds(100);
    for (const Time end = now_ + duration; now_ < end;) {
      for (Load& load : loads_) offer(load);
      now_ += kStep;
      local_.run(kStep, now_, scheduler_);
      lender_.run(kStep, now_, scheduler_);
      if (now_.time_since_epoch() % milliseconds(2) == Duration()) scheduler_.tick(now_);
      scheduler_.dispatch(now_);
    }
  }

  void offer(Load& load) {
    const Duration most = std::max<Duration>(milliseconds(20), 2 * load.cost) * scheduler_.units();
    for (; load.next <= now_ && load.under_way < most; load.next += load.every) {
      load.under_way += load.cost;
      submit(load.source, load.cost, [this, &load, due = load.next](const TaskResult&) {
        load.under_way -= load.cost;
        load.served += load.cost;
        load.worst = std::max(load.worst, now_ - due);
      });
    }
  }

  /// The units that it has had, on average.
  double share_of(const Load& load) const {
    return to_seconds(load.served) / to_seconds(now_.time_since_epoch());
  }

  void end_busy_unit(Mishap mishap) {
    while (!local_.end_busy_unit(mishap, now_, scheduler_)) run_for(microseconds(100));
  }

  std::shared_ptr<const PoolModel> model_ = std::make_shared<PoolModel>(
      std::make_shared<ModelStore>(), compile_model(surface_code_dem({.distance = 9}), "surface"));
  Time now_;
  uint64_t streams_ = 0;
  std::deque<Record> records_;
  std::deque<Load> loads_;
  SimulatedUnits local_{kUnits};
  SimulatedUnits lender_{kUnits};
  Scheduler scheduler_{local_, LateWindows::kRepeat};
};

TEST_F(SchedulerTest, RetriesALateWindowAheadOfTheQueue) {
  const Record& late = submit(milliseconds(2));
  run_for(microseconds(100));
  local_.units[0].stopped = true;
  run_for(milliseconds(12));
  for (int i = 0; i < 40; i++) submit(milliseconds(1));
  run_for(milliseconds(20));
  ASSERT_TRUE(late.result);
  EXPECT_LT(late.took, milliseconds(20));
  EXPECT_TRUE(records_.back().result);

  local_.units[0].stopped = false;
  run_for(milliseconds(5));
  EXPECT_EQ(scheduler_.retries(), 1);
  EXPECT_FALSE(scheduler_.has_work());
}

TEST_F(SchedulerTest, AStalledGridFreesItsUnitsAndIsRetriedOnFewer) {
  const Record& window = submit(milliseconds(4), {});
  run_for(microseconds(100));
  ASSERT_TRUE(local_.units.back().prompt);
  local_.units[1].stopped = true;
  run_for(milliseconds(20));
  ASSERT_TRUE(window.result);
  EXPECT_EQ(window.result->units, 1);
  EXPECT_EQ(std::ranges::count_if(local_.units, [](const auto& unit) { return unit.prompt.has_value(); }), 1);
}

TEST_F(SchedulerTest, AWindowWhoseCoreStallsIsSoonTriedBesideItAndTheFirstToEndWins) {
  local_ = SimulatedUnits(8);
  local_.shows_steps = true;
  add_load(1.6, milliseconds(1), {.owner = 1});
  const auto stalled_for = [&](Duration stall, DecodeOptions options) {
    run_for(milliseconds(500));
    const Record& window = submit(milliseconds(9), std::move(options));
    run_for(milliseconds(1));
    auto& unit = *std::ranges::find_if(
        local_.units, [](const auto& each) { return each.prompt && each.prompt->owner == 0; });
    unit.stopped = true;
    run_for(stall);
    unit.stopped = false;
    run_for(milliseconds(20));
    return window;
  };
  EXPECT_LT(stalled_for({}, {}).took, milliseconds(3));
  EXPECT_LT(stalled_for({}, {.grid = kOneUnit}).took, milliseconds(10));
  EXPECT_EQ(scheduler_.retries(), 0);
  EXPECT_EQ(stalled_for(milliseconds(6), {}).result.value().units, 4);
  EXPECT_EQ(scheduler_.retries(), 1);
  const Duration on_grid = stalled_for(milliseconds(50), {}).took;
  const Duration whole = stalled_for(milliseconds(50), {.grid = kOneUnit}).took;
  EXPECT_LT(on_grid, milliseconds(12));
  EXPECT_LT(on_grid, whole);
  EXPECT_LT(whole, milliseconds(19));
}

TEST_F(SchedulerTest, AGridThatWasAskedForWaitsLongerForAStoppedUnit) {
  const Record& window = submit(milliseconds(2), {.grid = GridShape{2, 1, 1}});
  run_for(microseconds(100));
  local_.units[0].stopped = true;
  run_for(milliseconds(200));
  EXPECT_EQ(scheduler_.retries(), 0);
  run_for(milliseconds(100));
  EXPECT_EQ(window.result.value().units, 2);
}

TEST_F(SchedulerTest, CancelsAGridWhoseRetryFindsNoRoom) {
  local_.units[0].stopped = true;
  const Record& window = submit(milliseconds(2), {.grid = GridShape{2, 1, 2}});
  EXPECT_TRUE(local_.orders_by_priority.empty()) << "it starts only on enough units";
  local_.units[0].stopped = false;
  run_for(microseconds(200));
  local_.units[0].stopped = true;
  run_for(milliseconds(200));
  EXPECT_FALSE(local_.is_cancelled(1));
  run_for(milliseconds(100));
  EXPECT_TRUE(local_.is_cancelled(1));
  EXPECT_EQ(std::ranges::count_if(local_.units, [](const auto& unit) { return unit.prompt.has_value(); }), 1);
  run_for(milliseconds(11'000));
  EXPECT_EQ(window.result.value().units, 1);
}

TEST_F(SchedulerTest, RetriesTakeAtMostATwentiethOfTheUnitsAndACredit) {
  local_.slowness = 4;
  add_load(0.4, milliseconds(8), {});  // Each is late, and there is room to retry them all.
  run_for(milliseconds(4000));
  EXPECT_GT(scheduler_.retries(), 50);
  EXPECT_LE(scheduler_.retries(), 4500 * kUnits / 20 / 8 + 1);
}

TEST_F(SchedulerTest, GridsAreWideWhileIdleAndNarrowUnderLoad) {
  const Record& tiny = submit(microseconds(150), {});
  const Record& idle = submit(milliseconds(4), {});
  add_load(0.6, milliseconds(1), {.owner = 1});
  run_for(milliseconds(500));
  const Record& small = submit(microseconds(900), {});
  const Record& busy = submit(milliseconds(4), {});
  add_load(2.4, milliseconds(1), {.owner = 1});
  run_for(milliseconds(500));
  const Record& full = submit(milliseconds(4), {});
  const Record& huge = submit(milliseconds(30), {});
  run_for(milliseconds(20));
  EXPECT_EQ(tiny.result.value().units, 1);
  EXPECT_EQ(idle.result.value().units, kUnits);
  EXPECT_EQ(small.result.value().units, 1);
  EXPECT_EQ(busy.result.value().units, 2);
  EXPECT_EQ(full.result.value().units, 1);
  EXPECT_EQ(huge.result.value().units, kUnits);
}

TEST_F(SchedulerTest, AWindowIsCutForSpeedOnlyForTheUnitsThatAreFree) {
  submit(microseconds(500));
  submit(microseconds(500));
  const Record& first = submit(milliseconds(2), {});
  const Record& second = submit(milliseconds(2), {});
  run_for(milliseconds(10));
  EXPECT_EQ(first.result.value().units, 2);
  EXPECT_EQ(second.result.value().units, 1);
}

TEST_F(SchedulerTest, ALastLegPassesALongQueueOnOneUnit) {
  for (int i = 0; i < 50; i++) submit(milliseconds(1));
  const Extent extent{.rounds = 400, .shot_length = 400};
  const Parcel parcel{extent, {{0, 400, 0, failed_batch(extent, 0).edges}}, 400};
  std::optional<TaskResult> result;
  const auto done = [&](TaskResult its) { result = std::move(its); };
  scheduler_.submit(std::make_shared<Task>(Task{stream({}), parcel, milliseconds(14), done, {.begin = 10}}),
                    now_);
  run_for(milliseconds(16));
  EXPECT_EQ(result.value().units, 1);
}

TEST_F(SchedulerTest, APoolCutsOnlyAsManyWindowsAsItCanKeepUpWith) {
  const auto source = stream({});
  const auto share_on_grids = [&](double box_slowness) {
    local_.box_slowness = box_slowness;
    int ended = 0;
    int on_grids = 0;
    for (int i = 0; i < 1000; i++) {
      submit(source, milliseconds(3), [&, start = now_](const TaskResult& result) {
        EXPECT_LT(now_ - start, milliseconds(20));
        ended++;
        on_grids += result.units > 1;
      });
      run_for(milliseconds(1));
    }
    run_for(milliseconds(20));
    EXPECT_EQ(ended, 1000);
    return on_grids / 1e3;
  };
  // The windows alone take three of the four units.
  EXPECT_GT(share_on_grids(1.2), 0.95);
  EXPECT_GT(share_on_grids(2), 0.2);  // The spare unit is worth a third.
  EXPECT_GT(share_on_grids(4), 0.05);
}

TEST_F(SchedulerTest, WindowsThatOutgrowACacheGetTheirGridsPastAShareButTakeTurns) {
  const Load& other = add_load(0.1, milliseconds(1), {.owner = 1});
  model_ = std::make_shared<PoolModel>(std::make_shared<ModelStore>(),
                                       model_->model().with_windowing({.core = 30'000, .buffer = 5}));
  for (int i = 0; i < 100; i++) submit(milliseconds(20), {});
  run_for(milliseconds(1000));
  for (const Record& window : records_) EXPECT_GT(window.result.value().units, 1);
  EXPECT_LT(other.worst, milliseconds(35));  // All of them would take 500.
}

TEST_F(SchedulerTest, UnitsThatLackCoresCutOnlyGiants) {
  add_load(2, milliseconds(1), {.owner = 1});
  const auto units_for = [&](Duration cost, double starvation) {
    local_.starvation = starvation;
    run_for(milliseconds(500));
    const Record& window = submit(cost, {});
    run_for(milliseconds(100));
    return window.result.value().units;
  };
  EXPECT_EQ(units_for(milliseconds(12), 0.1), 2);
  EXPECT_EQ(units_for(milliseconds(12), 2), 1);
  EXPECT_EQ(units_for(milliseconds(40), 2), 2);
  EXPECT_EQ(units_for(milliseconds(12), 0), 2);
}

TEST_F(SchedulerTest, AStreamWithThePoolToItselfIsCutAsWidelyAsThePoolHasRoomFor) {
  const auto units_at = [&](Duration every) {
    const auto source = stream({});
    uint32_t units = 0;
    run_for(milliseconds(1000));
    for (const Time end = now_ + milliseconds(500); now_ < end; run_for(every))
      submit(source, microseconds(1600), [&](const TaskResult& result) { units = result.units; });
    run_for(milliseconds(10));
    return units;
  };
  EXPECT_EQ(units_at(milliseconds(2)), kUnits);
  EXPECT_EQ(units_at(microseconds(600)), 2);
}

TEST_F(SchedulerTest, AHogWithManyStreamsDelaysNobodyElse) {
  for (int i = 0; i < 50; i++) add_load(1, milliseconds(1), {.owner = 1});
  const Load& first = add_load(0.5, milliseconds(1), {.owner = 2});
  run_for(milliseconds(100));
  const Load& sibling = add_load(0.01, milliseconds(1), {.owner = 1});
  const Load& other = add_load(1, milliseconds(1), {.owner = 3});
  run_for(milliseconds(500));
  EXPECT_LT(first.worst, milliseconds(20));
  EXPECT_LT(other.worst, milliseconds(2));
  EXPECT_GT(sibling.served, Duration());
  EXPECT_LT(sibling.worst, milliseconds(20));
}

TEST_F(SchedulerTest, TheBusiestUserDoesNotPayAloneForAHiccup) {
  // The units are 87% busy, one user makes over a quarter of that, and all units stop once for 30 ms.
  add_load(1, milliseconds(1), {.owner = 0});
  for (uint64_t owner = 1; owner <= 25; owner++) add_load(0.1, microseconds(500), {.owner = owner});
  run_for(milliseconds(10));
  for (auto& unit : local_.units) unit.stopped = true;
  run_for(milliseconds(30));
  for (auto& unit : local_.units) unit.stopped = false;
  run_for(milliseconds(500));
  for (const Load& load : loads_) EXPECT_LT(load.worst, milliseconds(37));
}

TEST_F(SchedulerTest, UsersWhoWantEverythingGetTheSameWhateverTheyAskFor) {
  const Load& fast = add_load(100, milliseconds(1), {.owner = 1});
  const Load& giants = add_load(100, milliseconds(200), {.owner = 2});
  const Load& unclocked = add_load(100, microseconds(300), {.background = true, .owner = 3});
  for (int i = 0; i < 10; i++) add_load(1, milliseconds(5), {.owner = 4});
  run_for(milliseconds(8000));
  for (const Load* load : {&fast, &giants, &unclocked}) EXPECT_NEAR(share_of(*load), 1, 0.1);
}

TEST_F(SchedulerTest, BackgroundWorkYieldsOnlyToClocksWithinTheirShare) {
  const Load& modest = add_load(0.8, milliseconds(1), {.owner = 1});
  const Load& greedy = add_load(3, milliseconds(1), {.owner = 2});
  const Load& background = add_load(100, milliseconds(1), {.background = true, .owner = 3});
  run_for(milliseconds(3000));
  EXPECT_LT(modest.worst, milliseconds(3));
  EXPECT_NEAR(share_of(greedy), 1.6, 0.1);
  EXPECT_NEAR(share_of(background), 1.6, 0.1);
}

TEST_F(SchedulerTest, AUsersBackgroundWorkYieldsToItsOwnClocks) {
  add_load(100, milliseconds(1), {.background = true, .owner = 1});
  const Load& clocked = add_load(2, milliseconds(1), {.owner = 1});
  run_for(milliseconds(500));
  EXPECT_LT(clocked.worst, milliseconds(2));
}

TEST_F(SchedulerTest, WeightsAndLimitsReachRunningStreams) {
  const Load& heavy = add_load(100, milliseconds(1), {.owner = 1});
  const Load& light = add_load(100, milliseconds(1), {.background = true, .owner = 2});
  const Load& limited = add_load(1, milliseconds(1), {.owner = 3});
  run_for(milliseconds(10));
  scheduler_.set_share(1, {.weight = 6});
  scheduler_.set_share(3, {.weight = 100, .cores = 0.5});
  run_for(milliseconds(4000));
  EXPECT_NEAR(share_of(heavy), 3, 0.1);
  EXPECT_NEAR(share_of(light), 0.5, 0.05);
  EXPECT_NEAR(share_of(limited), 0.5, 0.05);
  EXPECT_NEAR(heavy.source->cpu.units(now_) / light.source->cpu.units(now_), 6, 0.6);
}

TEST_F(SchedulerTest, SharesFollowTheTimeTakenAndNotTheEstimate) {
  scheduler_.set_share(1, {.cores = 1});
  local_.slowness = 2;
  const Load& load = add_load(100, milliseconds(1), {.owner = 1});
  run_for(milliseconds(3000));
  EXPECT_NEAR(share_of(load), 0.5, 0.05);
}

TEST_F(SchedulerTest, GiantAndBackgroundWindowsLeaveThePromptWorkersFree) {
  for (uint64_t owner = 0; owner < 10; owner++) submit(milliseconds(200), {.owner = owner});
  for (int i = 0; i < 100; i++) submit(milliseconds(1), {.background = true});
  run_for(milliseconds(1000));
  EXPECT_TRUE(std::ranges::all_of(records_, [](const Record& record) { return record.result.has_value(); }));
  EXPECT_EQ(local_.orders_by_priority, (std::map<Priority, size_t>{{Priority::kBulk, 110}}));
}

TEST_F(SchedulerTest, AWindowThatIsLateThreeTimesLeavesThePromptWorkers) {
  local_.slowness = 1000;
  const Record& giant = submit(milliseconds(1));
  run_for(milliseconds(1100));
  EXPECT_TRUE(giant.result);
  EXPECT_EQ(local_.orders_by_priority[Priority::kPrompt] + local_.orders_by_priority[Priority::kUrgent], 3);
}

TEST_F(SchedulerTest, GivesUpOnAWindowThatCrashesThreeUnits) {
  const Record& poison = submit(milliseconds(1));
  for (int i = 0; i < 3; i++) end_busy_unit(Mishap::kCrashed);
  ASSERT_TRUE(poison.result);
  EXPECT_FALSE(poison.result->outcome);
  EXPECT_FALSE(scheduler_.has_work());
}

TEST_F(SchedulerTest, NeverFailsAWindowWhoseUnitsAreKilledButSlowsItsAttempts) {
  const Record& unlucky = submit(milliseconds(1));
  for (int i = 0; i < 10; i++) {
    EXPECT_EQ(scheduler_.has_deadly_task(), i >= 8);
    end_busy_unit(Mishap::kKilled);
  }
  EXPECT_GT(now_.time_since_epoch(), milliseconds(1000));
  run_for(milliseconds(2000));
  EXPECT_FALSE(scheduler_.has_deadly_task());
  EXPECT_TRUE(unlucky.result.value().outcome);
}

TEST_F(SchedulerTest, AForcedGridThatLacksUnitsHoldsUpNobodyAndEndsOnOne) {
  const Record& forced = submit(milliseconds(1), {.grid = GridShape{3, 2, 1}});
  const Record& other = submit(milliseconds(1));
  run_for(milliseconds(5));
  EXPECT_TRUE(other.result);
  EXPECT_FALSE(forced.result);
  run_for(milliseconds(11'000));
  EXPECT_EQ(forced.result.value().units, 1);
}

TEST_F(SchedulerTest, GridsThatAreQueuedBehindAStoppedUnitHoldUpNobody) {
  add_load(100, microseconds(200), {.background = true, .owner = 1, .grid = GridShape{1, 1, kUnits}});
  const Load& other = add_load(0.01, milliseconds(1), {.owner = 2});
  run_for(milliseconds(100));
  local_.units.back().stopped = true;
  run_for(milliseconds(3000));
  EXPECT_EQ(other.served, milliseconds(31));
  EXPECT_LT(other.worst, milliseconds(600));
}

TEST_F(SchedulerTest, DeclinedGridsAreRetriedOldestFirst) {
  scheduler_.set_lenders({&lender_});
  for (int i = 0; i < 3; i++) submit(milliseconds(1), {.grid = GridShape{3, 2, 1}});
  for (const AttemptId id : {1, 2, 3})
    scheduler_.answered({.attempt = id, .box = 5, .mishap = Mishap::kDeclined}, now_);
  lender_ = SimulatedUnits(kUnits);
  run_for(milliseconds(20));
  for (const Record& window : records_) ASSERT_TRUE(window.result);
  EXPECT_TRUE(std::ranges::is_sorted(records_, {}, &Record::took));
}

TEST_F(SchedulerTest, AGridThatAlwaysStallsOnALenderEndsOnOneUnit) {
  scheduler_.set_lenders({&lender_});
  lender_.box_slowness = 1e9;
  const Record& window = submit(milliseconds(1), {.grid = GridShape{3, 2, 1}});
  run_for(milliseconds(20'000));
  EXPECT_EQ(window.result.value().units, 1);
}

TEST_F(SchedulerTest, ALongBackgroundGridMakesWayForAClock) {
  const DecodeOptions on_grid{.background = true, .owner = 1, .grid = GridShape{2, 2, 1}};
  const Record& alone = submit(milliseconds(2000), on_grid);
  run_for(milliseconds(600));
  EXPECT_EQ(alone.result.value().units, kUnits);
  const Record& beside = submit(milliseconds(2000), on_grid);
  run_for(milliseconds(10));
  const Load& clocked = add_load(0.1, milliseconds(1), {.owner = 2});
  run_for(milliseconds(3000));
  EXPECT_LT(clocked.worst, milliseconds(20));
  EXPECT_TRUE(beside.result);
}

TEST_F(SchedulerTest, ABackgroundGridThatLookedShortMakesWayForAClockToo) {
  local_.box_slowness = 1000;
  for (int i = 0; i < 3; i++)
    submit(milliseconds(4), {.background = true, .owner = 1, .grid = GridShape{2, 2, 1}});
  run_for(milliseconds(10));
  const Load& clocked = add_load(0.1, milliseconds(1), {.owner = 2});
  run_for(milliseconds(3000));
  EXPECT_LT(clocked.worst, milliseconds(35));
  for (const Record& window : records_) EXPECT_TRUE(window.result);
}

TEST_F(SchedulerTest, AWindowThatAPromptWorkerGivesUpIsBulk) {
  const Record& window = submit(milliseconds(1));
  end_busy_unit(Mishap::kGaveUp);
  run_for(milliseconds(5));
  EXPECT_TRUE(window.result.value().outcome);
  EXPECT_EQ(local_.orders_by_priority,
            (std::map<Priority, size_t>{{Priority::kPrompt, 1}, {Priority::kBulk, 1}}));
}

TEST(FairQueue, ForgetsOwnersWhoHaveGoneButNoLimitOrWork) {
  FairQueue queue;
  const Time now;
  queue.set_share(1, {.cores = 1});
  queue.charge(1, std::chrono::hours(1), now);
  queue.add_unfinished(2, milliseconds(5));
  for (uint64_t owner = 3; owner < 10'000; owner++) {
    queue.charge(owner, milliseconds(1), now);
    queue.update_level(now);
  }
  EXPECT_LT(queue.owners(), 100);
  EXPECT_FALSE(queue.is_under_limit(1, now));
  EXPECT_FALSE(queue.is_within_share(2, milliseconds(5), now));
}

TEST_F(SchedulerTest, OnlyAStreamThatOutgrowsThePoolBorrows) {
  scheduler_.set_lenders({&lender_});
  for (uint64_t owner = 0; owner < 10; owner++) add_load(0.6, milliseconds(1), {.owner = owner});
  run_for(milliseconds(300));
  EXPECT_TRUE(lender_.orders_by_priority.empty());
  for (Load& load : loads_) load.next = Time::max();
  run_for(milliseconds(500));
  const auto bursty = stream({.grid = kOneUnit});
  for (int i = 0; i < 10; i++) submit(bursty, milliseconds(4), [](const TaskResult&) {});
  run_for(milliseconds(500));
  EXPECT_TRUE(lender_.orders_by_priority.empty());
  const Load& fast = add_load(6, milliseconds(1), {});
  run_for(milliseconds(500));
  EXPECT_GT(fast.served, milliseconds(2900));
  EXPECT_LT(fast.worst, milliseconds(30));
}

TEST_F(SchedulerTest, AStreamWithAClockDoesNotBorrowFromASlowMachine) {
  scheduler_.set_lenders({&lender_});
  lender_.is_slow = true;
  add_load(6, milliseconds(1), {});
  run_for(milliseconds(300));
  EXPECT_TRUE(lender_.orders_by_priority.empty());
  lender_.is_slow = false;
  run_for(milliseconds(10));
  EXPECT_FALSE(lender_.orders_by_priority.empty());
}

TEST_F(SchedulerTest, AUserWithMoreStreamsThanMachinesDoesNotBorrow) {
  for (int stream = 0; stream < 3; stream++) add_load(4, milliseconds(1), {.owner = 1});
  run_for(milliseconds(200));
  scheduler_.set_lenders({&lender_});
  run_for(milliseconds(500));
  EXPECT_TRUE(lender_.orders_by_priority.empty());
}

TEST_F(SchedulerTest, WhatAUserBorrowsDoesNotCountAgainstTheirShareAtHome) {
  scheduler_.set_lenders({&lender_});
  const Load& one = add_load(20, milliseconds(1), {.owner = 1});
  for (int stream = 0; stream < 10; stream++) add_load(0.8, milliseconds(1), {.owner = 2});
  run_for(milliseconds(2000));
  // All the lender's units, and half of those at home.
  EXPECT_NEAR(to_seconds(one.served) / 2, kUnits + kUnits / 2.0, 0.3);
}

TEST_F(SchedulerTest, WindowsThatWaitAtHomeGoToALenderThatHasRoomAgain) {
  scheduler_.set_lenders({&lender_});
  for (int i = 0; i < 10; i++) add_load(0.8, milliseconds(1), {.owner = 2});
  run_for(milliseconds(200));
  const auto source = stream({.grid = kOneUnit});
  size_t done = 0;
  for (int i = 0; i < 800; i++) submit(source, milliseconds(1), [&](const TaskResult&) { done++; });
  run_for(milliseconds(250));
  EXPECT_EQ(done, 800) << "half the units at home would take 400 ms";
  submit(milliseconds(1));
  EXPECT_EQ(local_.backlog(Priority::kPrompt), milliseconds(1))
      << "what was lent is still in the share at home";
}

TEST_F(SchedulerTest, LongWindowsReachAllOfALendersUnits) {
  lender_.is_remote = true;
  scheduler_.set_lenders({&lender_});
  const Load& load = add_load(20, milliseconds(20), {});
  run_for(milliseconds(2000));
  EXPECT_NEAR(share_of(load), 2 * kUnits, 0.3);
}

TEST_F(SchedulerTest, WindowsWithoutAClockGoToALenderOnlyBesideARival) {
  scheduler_.set_lenders({&lender_});
  add_load(100, milliseconds(1), {.background = true, .owner = 1});
  run_for(milliseconds(200));
  EXPECT_EQ(lender_.orders_by_priority[Priority::kBulk], 0);
  for (int i = 0; i < 10; i++) add_load(1, milliseconds(1), {.background = true, .owner = 2});
  run_for(milliseconds(200));
  EXPECT_GT(lender_.orders_by_priority[Priority::kBulk], 100);
  EXPECT_EQ(lender_.orders_by_priority[Priority::kPrompt], 0);
}

}  // namespace
}  // namespace seamgrid::pool
