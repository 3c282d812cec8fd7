#include "pool/schedule/scheduler.h"

#include <gtest/gtest.h>

#include <deque>

#include "model/compile.h"
#include "model/fixtures.testing.h"

namespace seamgrid::pool {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

/// Simulated workers, which take exactly as long as each order expects.
class SchedulerTest : public testing::Test {
 protected:
  static constexpr WorkerId kUnits = 4;

  struct FakeWorker {
    std::deque<Order> orders;
    Duration spent{};  ///< On the first order.
    bool pinged = false;
    bool stopped = false;
    bool cancelled = false;  ///< It was told to drop an order.
  };
  struct Record {
    TaskPtr task;
    std::optional<TaskResult> result;
    Duration took{};
  };

  SchedulerTest() {
    for (WorkerId id = 0; id < 2 * kUnits; id++) {
      scheduler_.heard(scheduler_.add_worker(id < kUnits ? WorkerKind::kPrompt : WorkerKind::kBulk), now_);
    }
  }

  /// One short shot, which a grid could take.
  Record& submit(Duration cost, Share share = {}, DecodeOptions options = {.grid = GridShape{}}) {
    const Extent extent{.rounds = 8, .shot_length = 8};
    const Job job{extent, {{0, 8, 0, failed_batch(extent, 0).edges}}, 8};
    Record& record = records_.emplace_back();
    record.task = std::make_shared<Task>(
        Task{.source = std::make_shared<TaskSource>(TaskSource{model_, std::move(options), share}),
             .work = job,
             .cost = cost,
             .made = now_,
             .on_result = [this, &record, start = now_](TaskResult result) {
               EXPECT_FALSE(record.result);
               record.result = std::move(result);
               record.took = now_ - start;
             }});
    scheduler_.submit(record.task);
    scheduler_.dispatch(now_);
    return record;
  }

  void run_for(Duration duration) {
    constexpr Duration kStep = microseconds(100);
    for (const Time end = now_ + duration; now_ < end;) {
      now_ += kStep;
      for (WorkerId id = 0; id < workers_.size(); id++) {
        FakeWorker& worker = workers_[id];
        if (worker.stopped) continue;
        if (std::exchange(worker.pinged, false)) scheduler_.heard(id, now_);
        if (worker.orders.empty()) continue;
        worker.spent += kStep;
        if (worker.spent >= std::chrono::nanoseconds(worker.orders.front().expected_ns)) answer(id);
      }
      if (now_.time_since_epoch() % milliseconds(2) == Duration()) scheduler_.tick(now_);
      scheduler_.dispatch(now_);
    }
  }

  void answer(WorkerId id) {
    const Order order = std::move(workers_[id].orders.front());
    workers_[id].orders.pop_front();
    workers_[id].spent = {};
    Outcome outcome;
    const BoxJob* box = std::get_if<BoxJob>(&order.work);
    if (box == nullptr || box->box == 0) outcome.batches.push_back({.extent = {.rounds = 8}});
    scheduler_.heard(id, now_);
    scheduler_.answered(id, {order.attempt, std::move(outcome)}, now_);
  }

  std::optional<WorkerId> busy_worker() const {
    for (WorkerId id = 0; id < workers_.size(); id++) {
      if (!workers_[id].orders.empty()) return id;
    }
    return std::nullopt;
  }

  /// Ends and restarts the first worker that has an order.
  void end_busy_worker(Death death) {
    const WorkerId id = busy_worker().value();
    death.running = workers_[id].orders.front().attempt;
    scheduler_.lost(id, death, now_);
    workers_[id] = {};
    scheduler_.heard(id, now_);
    scheduler_.dispatch(now_);
  }

  std::shared_ptr<const PoolModel> model_ = std::make_shared<PoolModel>(
      std::make_shared<ModelStore>(), compile_model(surface_code_dem({.distance = 27}), "surface"));
  Time now_;
  std::array<FakeWorker, 2 * kUnits> workers_;
  std::deque<Record> records_;
  Scheduler scheduler_{[this](WorkerId id, ToWorker message) {
                         if (Order* order = std::get_if<Order>(&message))
                           workers_[id].orders.push_back(*order);
                         workers_[id].pinged |= std::holds_alternative<Ping>(message);
                         workers_[id].cancelled |= std::holds_alternative<Cancel>(message);
                       },
                       nullptr, LateWindows::kRepeat};
};

TEST_F(SchedulerTest, RepeatsALateWindowAndAvoidsItsUnitUntilItAnswers) {
  const Record& late = submit(milliseconds(2));
  const WorkerId stopped = busy_worker().value();
  workers_[stopped].stopped = true;
  run_for(milliseconds(20));
  EXPECT_TRUE(late.result);
  for (int i = 0; i < 40; i++) submit(milliseconds(1));
  run_for(milliseconds(20));
  EXPECT_TRUE(records_.back().result);
  EXPECT_EQ(workers_[stopped].orders.size(), 1);

  workers_[stopped].stopped = false;
  run_for(milliseconds(5));
  EXPECT_EQ(scheduler_.roster().responsive(WorkerKind::kPrompt), kUnits);
  EXPECT_EQ(scheduler_.repeats(), 1);
  EXPECT_FALSE(scheduler_.needs_ticks());
}

TEST_F(SchedulerTest, CancelsAGridWhoseRepeatFindsNoRoom) {
  workers_[0].stopped = true;
  submit(milliseconds(2), {}, {.grid = GridShape{2, 1, 2}});
  run_for(milliseconds(50));
  EXPECT_FALSE(workers_[0].cancelled);
  run_for(milliseconds(100));
  EXPECT_TRUE(workers_[0].cancelled);
}

TEST_F(SchedulerTest, NamesAUnitThatStaysSilentForAMinute) {
  submit(milliseconds(1));
  const WorkerId stopped = busy_worker().value();
  workers_[stopped].stopped = true;
  run_for(milliseconds(20));
  EXPECT_TRUE(scheduler_.needs_ticks());
  EXPECT_TRUE(scheduler_.roster().hung(now_ + std::chrono::seconds(59)).empty());
  now_ += std::chrono::seconds(61);
  EXPECT_EQ(scheduler_.roster().hung(now_), std::vector{stopped});
  scheduler_.lost(stopped, {}, now_);
  EXPECT_TRUE(scheduler_.roster().hung(now_).empty());
}

TEST_F(SchedulerTest, RehearsesOnceOnEachUnitInTurnAndAgainAfterARestart) {
  const auto rehearsing = [&] {
    return std::ranges::count_if(workers_, [](const FakeWorker& worker) { return !worker.orders.empty(); });
  };
  scheduler_.expect(model_, Rule::kCorrelated);
  scheduler_.dispatch(now_);
  for (WorkerId id = 0; id < kUnits; id++) {
    EXPECT_EQ(rehearsing(), 1);
    EXPECT_EQ(busy_worker(), id);
    run_for(milliseconds(100));
  }
  scheduler_.expect(model_, Rule::kPlain);
  run_for(milliseconds(1));
  EXPECT_EQ(rehearsing(), 0);

  scheduler_.lost(2, {}, now_);
  scheduler_.heard(2, now_);
  scheduler_.dispatch(now_);
  EXPECT_EQ(busy_worker(), 2);
  const Record& window = submit(milliseconds(1));
  run_for(milliseconds(2));
  EXPECT_TRUE(window.result);
}

TEST_F(SchedulerTest, StopsRehearsingAfterACrash) {
  scheduler_.expect(model_, Rule::kCorrelated);
  scheduler_.dispatch(now_);
  end_busy_worker({.crashed = true});
  run_for(milliseconds(10));
  EXPECT_FALSE(busy_worker());
}

TEST_F(SchedulerTest, BlamesOnlyTheSilentUnitOfAGrid) {
  const Record& window = submit(milliseconds(4), {}, {});
  workers_[busy_worker().value()].stopped = true;
  run_for(milliseconds(20));
  ASSERT_TRUE(window.result);
  EXPECT_EQ(window.result->units, 1);
  EXPECT_EQ(scheduler_.roster().responsive(WorkerKind::kPrompt), kUnits - 1);
}

TEST_F(SchedulerTest, RepeatsLittleWhenEveryUnitIsLate) {
  for (int i = 0; i < 1500; i++) submit(milliseconds(2));
  // Each unit runs for a quarter of the time.
  for (uint32_t turn = 0; turn < 200; turn++) {
    for (WorkerId id = 0; id < kUnits; id++) workers_[id].stopped = id != turn % kUnits;
    run_for(milliseconds(10));
  }
  EXPECT_GT(scheduler_.repeats(), 0);
  EXPECT_LT(scheduler_.repeats(), 270);
}

TEST_F(SchedulerTest, SplitsLargeWindowsOnlyWhileUnitsAreSpare) {
  const Record& small = submit(microseconds(900), {}, {});
  run_for(milliseconds(5));
  const Record& large = submit(milliseconds(4), {}, {});
  run_for(milliseconds(5));
  for (int i = 0; i < 200; i++) submit(milliseconds(4), {}, {});
  run_for(milliseconds(250));
  EXPECT_EQ(small.result.value().units, 1);
  EXPECT_GT(large.result.value().units, 1);
  EXPECT_EQ(records_.back().result.value().units, 1);
}

TEST_F(SchedulerTest, StopsCuttingTimeForAWhileAfterAGridWasSlowerThanOneUnit) {
  const auto units_of_window = [&](Duration held_up) {
    const Record& window = submit(milliseconds(2), {}, {});
    now_ += held_up;
    run_for(milliseconds(100));
    return window.result.value().units;
  };
  EXPECT_EQ(units_of_window({}), 4);
  EXPECT_EQ(units_of_window(milliseconds(3)), 4);
  EXPECT_EQ(units_of_window({}), 2);
  run_for(milliseconds(500));
  EXPECT_EQ(units_of_window({}), 4);
}

TEST_F(SchedulerTest, AHogWithManyStreamsDelaysNobodyElse) {
  for (uint64_t i = 0; i < 2000; i++) submit(milliseconds(1), {.owner = 1, .stream = i % 100});
  run_for(milliseconds(50));
  const Record& sibling = submit(milliseconds(1), {.owner = 1, .stream = 100});
  for (int i = 0; i < 20; i++) submit(milliseconds(1), {.owner = 2});
  run_for(milliseconds(30));
  EXPECT_TRUE(sibling.result);
  ASSERT_TRUE(records_.back().result);
  EXPECT_LT(records_.back().took, milliseconds(15));
}

TEST_F(SchedulerTest, GivesOutMoreWorkAheadForAWhileAfterItsOwnPause) {
  for (int i = 0; i < 100; i++) submit(milliseconds(1));
  EXPECT_EQ(workers_[0].orders.size(), 3);
  scheduler_.note_pause(milliseconds(500), now_);
  scheduler_.dispatch(now_);
  EXPECT_EQ(workers_[0].orders.size(), 11);

  run_for(milliseconds(2000));
  scheduler_.note_pause({}, now_);
  for (int i = 0; i < 100; i++) submit(milliseconds(1));
  EXPECT_EQ(workers_[0].orders.size(), 3);
}

TEST_F(SchedulerTest, GivesNoMoreWorkAheadToAHogOnceItHasRivals) {
  const auto most_orders_after_a_pause = [&] {
    run_for(milliseconds(50));
    scheduler_.note_pause(milliseconds(500), now_);
    scheduler_.dispatch(now_);
    return workers_[0].orders.size();
  };
  for (int i = 0; i < 1000; i++) submit(milliseconds(1), {.owner = 1});
  EXPECT_EQ(most_orders_after_a_pause(), 11);
  submit(milliseconds(1), {.owner = 2});
  EXPECT_EQ(most_orders_after_a_pause(), 3);
}

TEST_F(SchedulerTest, TheBusiestUserDoesNotPayAloneForAHiccup) {
  // The units are 87% busy, one user makes over a quarter of that, and all units stop once for 6 ms.
  uint64_t light_owner = 1;
  for (int tick = 0; tick < 100; tick++) {
    for (FakeWorker& worker : workers_) worker.stopped = tick >= 10 && tick < 16;
    submit(milliseconds(1), {.owner = 0});
    for (int i = 0; i < 5; i++) submit(microseconds(500), {.owner = light_owner++});
    run_for(milliseconds(1));
  }
  run_for(milliseconds(50));
  EXPECT_LT(std::ranges::max(records_, {}, &Record::took).took, milliseconds(9));
}

TEST_F(SchedulerTest, StartsTheLongWindowsOfABurstFirst) {
  for (uint64_t stream = 0; stream < 60; stream++) submit(milliseconds(1), {.stream = stream});
  submit(milliseconds(15), {.stream = 60});
  run_for(milliseconds(20));
  EXPECT_TRUE(std::ranges::all_of(records_, [](const Record& record) { return record.result.has_value(); }));
}

TEST_F(SchedulerTest, GiantAndBackgroundWindowsLeaveThePromptWorkersFree) {
  for (int i = 0; i < 10; i++) submit(milliseconds(200));
  for (int i = 0; i < 100; i++) submit(milliseconds(1), {}, {.background = true});
  EXPECT_GE(busy_worker().value(), kUnits);
  run_for(milliseconds(1000));
  EXPECT_TRUE(std::ranges::all_of(records_, [](const Record& record) { return record.result.has_value(); }));
  EXPECT_EQ(scheduler_.repeats(), 0);
}

TEST_F(SchedulerTest, AWindowThatSilencesUnitsTwiceIsRepeatedInTheBulkLane) {
  const Record& giant = submit(milliseconds(4), {}, {});
  int stopped = 0;
  for (FakeWorker& worker : workers_) worker.stopped = !worker.orders.empty() && stopped++ < 2;
  ASSERT_EQ(std::ranges::count_if(workers_, &FakeWorker::stopped), 2);
  const std::span prompt(workers_.begin(), kUnits);
  const auto works = [](const FakeWorker& worker) { return !worker.stopped && !worker.orders.empty(); };

  // One grid counts once, since the bulk lane is cold and would take ten times as long.
  while (scheduler_.repeats() == 0) run_for(microseconds(100));
  ASSERT_EQ(std::ranges::count_if(prompt, works), 1);
  std::ranges::find_if(prompt, works)->stopped = true;

  while (scheduler_.repeats() == 1) run_for(microseconds(100));
  EXPECT_TRUE(std::ranges::none_of(prompt, works));
  run_for(milliseconds(5));
  EXPECT_TRUE(giant.result);
}

TEST_F(SchedulerTest, AStreamWhoseWindowsSilenceTwoUnitsGoesOnInTheBulkLane) {
  const std::shared_ptr<const TaskSource> source = submit(milliseconds(4)).task->source;
  const auto another = [&] {
    const auto task = std::make_shared<Task>(Task{.source = source,
                                                  .work = records_.front().task->work,
                                                  .cost = milliseconds(4),
                                                  .on_result = [](const TaskResult&) {}});
    scheduler_.submit(task);
    scheduler_.dispatch(now_);
  };
  another();
  for (FakeWorker& worker : workers_) worker.stopped = !worker.orders.empty();
  run_for(milliseconds(50));
  another();
  const auto works = [](const FakeWorker& worker) { return !worker.stopped && !worker.orders.empty(); };
  EXPECT_GE(std::ranges::find_if(workers_, works) - workers_.begin(), kUnits);
  EXPECT_EQ(std::ranges::count_if(workers_, works), 1);
}

TEST_F(SchedulerTest, GivesUpOnAWindowThatCrashesThreeUnits) {
  const Record& poison = submit(milliseconds(1));
  for (int i = 0; i < 3; i++) end_busy_worker({.crashed = true});
  ASSERT_TRUE(poison.result);
  EXPECT_FALSE(poison.result->outcome);
  EXPECT_FALSE(busy_worker());
}

TEST_F(SchedulerTest, NeverFailsAWindowWhoseUnitsAreKilledButSlowsItsAttempts) {
  const Record& unlucky = submit(milliseconds(1));
  for (int i = 0; i < 10; i++) {
    while (!busy_worker()) run_for(microseconds(100));
    end_busy_worker({.crashed = false});
  }
  EXPECT_GT(now_.time_since_epoch(), milliseconds(1000));
  run_for(milliseconds(2000));
  EXPECT_TRUE(unlucky.result.value().outcome);
}

TEST_F(SchedulerTest, AForcedGridThatLacksUnitsHoldsUpNobodyAndEndsOnOne) {
  const Record& forced = submit(milliseconds(1), {}, {.grid = GridShape{3, 2, 1}});
  const Record& other = submit(milliseconds(1));
  run_for(milliseconds(5));
  EXPECT_TRUE(other.result);
  EXPECT_FALSE(forced.result);
  run_for(milliseconds(11'000));
  EXPECT_EQ(forced.result.value().units, 1);
}

TEST_F(SchedulerTest, LendsUnitsOnlyWhileItsOwnTasksNeedNotWait) {
  EXPECT_TRUE(scheduler_.reserve(0, milliseconds(1), now_));
  scheduler_.unreserve(0, milliseconds(1));
  for (int i = 0; i < 40; i++) submit(milliseconds(1));
  EXPECT_FALSE(scheduler_.reserve(0, milliseconds(1), now_));
}

}  // namespace
}  // namespace seamgrid::pool
