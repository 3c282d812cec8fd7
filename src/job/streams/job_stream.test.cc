#include "job/streams/job_stream.h"

#include <gtest/gtest.h>

#include "base/pack.h"
#include "rounds/codec.h"
#include "sweep/run/fake_cluster.testing.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

struct Spells {
  StreamFigures figures;
  size_t in_mid_shot = 0;
};

/// Runs a stream whose clock started long ago, by generators that each die after `reads` corrections.
/// `tamper` sees what each successor finds in the cursor.
Spells run_in_spells(
    const StreamPlan& plan, std::optional<double> seconds, size_t reads,
    const std::function<void(StreamFigures&)>& tamper = [](StreamFigures&) {}, Duration stagger = {}) {
  FakeCluster cluster;
  cluster.unread_bound = 150;
  cluster.plant("s", plan.device->model, {});
  const Time start = Clock::now() - 1h;
  const RunClock clock{start, seconds ? std::optional(start + from_seconds(*seconds)) : std::nullopt};
  const auto saved = [&] { return cluster.cursor_of("s"); };
  Spells spells;
  for (std::optional<Time> vacant_since; !spells.figures.done; vacant_since = Clock::now()) {
    RunWorkers workers(1);
    JobStream stream(
        "s", plan, std::make_shared<PointCounts>(), {.vacant_since = vacant_since},
        [&](std::function<void()> on_readable, const auto&) {
          return cluster.take_over("s", std::move(on_readable), reads);
        },
        workers);
    // Each tick seems a while later than the last, so each saves the cursor.
    for (Time now = Clock::now(); !stream.is_over() && !cluster.has_stopped_at_cursor("s"); now += 2s) {
      stream.tick(now, clock.staggered(stagger));
      std::this_thread::yield();
    }
    workers.stop();
    stream.drop();
    spells.figures = StreamFigures::in(unpack<JobCursor>(saved().state));
    spells.in_mid_shot += saved().position.round_in_shot != 0 ? 1 : 0;
    tamper(spells.figures);
    cluster.take_over("s", {}, 1).consumer->confirm(spells.figures.cursor());
  }
  return spells;
}

std::tuple<uint64_t, uint64_t, Round, Round> counts(const Deliveries& seen) {
  return {seen.tally.shots, seen.tally.errors, seen.delivered, seen.wrong};
}

Deliveries undisturbed(const StreamPlan& plan) {
  FakeCluster cluster;
  return run_streams({{{"user", "s"}, plan}}, cluster.service(), {}).streams.at(0).deliveries;
}

StreamPlan hundred_shots() {
  StreamPlan plan = small_plan(70, 1e6);
  plan.entry.stop_rules.max_shots = 100;
  return plan;
}

TEST(JobStream, TakeoversInMidShotChangeNoCount) {
  const Deliveries expected = undisturbed(hundred_shots());
  ASSERT_GT(expected.tally.errors, 3);
  const auto [figures, in_mid_shot] = run_in_spells(hundred_shots(), std::nullopt, 7);
  EXPECT_GT(in_mid_shot, 20);
  EXPECT_GE(figures.moves, in_mid_shot);
  EXPECT_EQ(counts(figures.checker.deliveries), counts(expected));
  EXPECT_EQ(figures.age.count(), 7000);
  EXPECT_EQ(figures.lag.count() + figures.lag_after_moves.count(), 7000);
  EXPECT_EQ(figures.offers.due, 7000);
}

TEST(JobStream, ThatTestFindsASuccessorThatForgetsTheShotUnderWay) {
  const auto forgetful = run_in_spells(hundred_shots(), std::nullopt, 7,
                                       [](StreamFigures& figures) { figures.checker.mistakes = {0}; });
  EXPECT_NE(counts(forgetful.figures.checker.deliveries), counts(undisturbed(hundred_shots())));
}

TEST(JobStream, AnEndlessShotAndALastShotThatIsSealedEndWhereTheyWould) {
  for (const Round length : {kEndless, Round{70}}) {
    const StreamPlan plan = small_plan(length, 1000);
    const Deliveries expected = run_in_spells(plan, 0.531, SIZE_MAX).figures.checker.deliveries;
    EXPECT_EQ(expected.delivered, 531);
    EXPECT_EQ(expected.tally.shots, length == kEndless ? 1 : 7);
    EXPECT_EQ(expected.wrong, 0);
    EXPECT_EQ(counts(run_in_spells(plan, 0.531, 1).figures.checker.deliveries), counts(expected));
  }
}

TEST(JobStream, ThatIsStaggeredHasTheSameRoundsAndDatesLateOnesByTheRunsStart) {
  const StreamPlan plan = small_plan(70, 1000);
  const StreamFigures staggered = run_in_spells(
                                      plan, 0.531, 3, [](StreamFigures&) {}, 30min + 123ns)
                                      .figures;
  EXPECT_EQ(counts(staggered.checker.deliveries),
            counts(run_in_spells(plan, 0.531, SIZE_MAX).figures.checker.deliveries));
  EXPECT_GE(staggered.late.spells().at(0).first * LateRounds::kTick, 1h);
  EXPECT_LT(staggered.age.max(), 45min);
}

/// A stream on which one generator has left rounds and their corrections.
class NextGenerator : public testing::Test {
 protected:
  NextGenerator() {
    cluster_.plant("s", plan_.device->model, {});
    Sample sample;
    NoiseSampler().generate(*plan_.device, plan_.key, sent_, sample);
    Bytes code;
    encode_rounds(sample.defects, code);
    EXPECT_FALSE(ends().producer->offer({sent_, Blob(code)}));
  }

  Client::Ends ends(std::function<void()> on_readable = {}) {
    return cluster_.take_over("s", std::move(on_readable), SIZE_MAX);
  }
  /// Until it lets go, or calls a correction wrong. Returns what the cursor has then.
  StreamFigures run(Time start, const std::function<void(Client::Ends&)>& tamper) {
    RunWorkers workers(1);
    const auto open = [&](std::function<void()> on_readable, const auto&) {
      Client::Ends opened = ends(std::move(on_readable));
      tamper(opened);
      return opened;
    };
    JobStream stream("s", plan_, std::make_shared<PointCounts>(), {}, open, workers);
    const auto wrong = [&] { return stream.has_started() ? stream.checker().deliveries().wrong : 0; };
    for (; !stream.is_over() && wrong() == 0; std::this_thread::sleep_for(1ms))
      stream.tick(Clock::now(), RunClock{start});
    workers.stop();
    EXPECT_EQ(wrong(), 0);
    trouble_ = stream.trouble();
    is_lost_ = stream.is_lost();
    const Bytes state = cluster_.cursor_of("s").state;
    return state.empty() ? StreamFigures{} : StreamFigures::in(unpack<JobCursor>(state));
  }

  FakeCluster cluster_;
  const StreamPlan plan_ = hundred_shots();
  const Extent sent_{{}, 100, 70};
  const Time long_ago_ = Clock::now() - 1h;
  std::string trouble_;  ///< Of the last `run`, like the next.
  bool is_lost_ = false;
};

/// Has been outbid on an empty stream, and doesn't know.
struct OutbidProducer : Producer {
  Position next() const override { return {}; }
  std::optional<Refusal> offer(const RoundBatch&) override { return std::nullopt; }
  Round acknowledged() const override { return 0; }
  Round refused() const override { return 0; }
  bool flush(Duration) override { return true; }
  void abandon() override {}
  std::optional<Position> seal(Duration) override { return std::nullopt; }
  std::optional<Position> close(Duration) override { return std::nullopt; }
};

void lose_the_producer(Client::Ends& ends) {
  ends.producer = std::make_unique<OutbidProducer>();
  ends.last.reset();
}

TEST_F(NextGenerator, JudgesNoRoundsOfTheOneThatHasTheProducer) {
  EXPECT_FALSE(run(Clock::now() + 1h, lose_the_producer).done);
}

TEST_F(NextGenerator, SavesNoFailureIfAnotherHasComeAndGoneBetweenItsBids) {
  StreamFigures figures;
  figures.checker.deliveries.position = sent_.at(70);
  ends().consumer->confirm(figures.cursor());
  const auto outdate = [&](Client::Ends& opened) { opened.last = Extent{{}, 20, 70}; };
  EXPECT_FALSE(run(long_ago_, outdate).done);
}

TEST_F(NextGenerator, SavesNoFailureForWantOfMemory) {
  struct Starved : Consumer {
    explicit Starved(std::unique_ptr<Consumer> real) : real(std::move(real)) {}
    const Model& model() const override { return real->model(); }
    Cursor saved() const override { return real->saved(); }
    std::optional<CorrectionBatch> read(Duration) override { throw std::bad_alloc(); }
    bool finished() const override { return false; }
    void confirm(Cursor cursor) override { real->confirm(std::move(cursor)); }
    bool flush(Duration) override { return true; }
    std::unique_ptr<Consumer> real;
  };
  const auto starve = [](Client::Ends& opened) {
    opened.consumer = std::make_unique<Starved>(std::move(opened.consumer));
  };
  EXPECT_FALSE(run(long_ago_, starve).done);
  const StreamFigures by_the_next = run(long_ago_, [](Client::Ends&) {});
  EXPECT_EQ(counts(by_the_next.checker.deliveries), counts(undisturbed(plan_)));
}

TEST_F(NextGenerator, RestsAfterAnOfferLacksMemoryButNotAfterOneIsFenced) {
  struct Failing : OutbidProducer {
    std::optional<Refusal> offer(const RoundBatch&) override { std::rethrow_exception(failure); }
    std::exception_ptr failure;
  };
  const auto trouble_after = [&](const auto& failure) {
    const auto fail = [&](Client::Ends& opened) {
      auto producer = std::make_unique<Failing>();
      producer->failure = std::make_exception_ptr(failure);
      opened.producer = std::move(producer);
    };
    EXPECT_FALSE(run(long_ago_, fail).done);
    return trouble_;
  };
  EXPECT_EQ(trouble_after(std::bad_alloc()), std::bad_alloc().what());
  EXPECT_EQ(trouble_after(Error("another producer has the stream")), "");
}

TEST_F(NextGenerator, FailsAStreamThatSomeoneHasClosed) {
  ends().producer->seal(1s);
  const auto close = [](Client::Ends& opened) { opened.last = Extent{opened.last->end()}; };
  EXPECT_EQ(run(long_ago_, close).failure, "someone has closed it");
}

TEST_F(NextGenerator, FailsAStreamWhoseShotSomeoneHasSealed) {
  ends().producer->seal(1s);
  EXPECT_EQ(run(long_ago_, [](Client::Ends&) {}).failure, "someone has sealed its shot");
}

TEST_F(NextGenerator, FailsAStreamWhoseCursorIsAtNoPlaceOfItsShots) {
  StreamFigures figures;
  figures.checker.deliveries.position = {70, 0, 1'000'000};
  ends().consumer->confirm(figures.cursor());
  EXPECT_EQ(run(long_ago_, [](Client::Ends&) {}).failure, "someone else has moved its cursor");
}

TEST_F(NextGenerator, CallsAStreamLostWhoseCursorHasNoState) {
  ends().consumer->confirm({sent_.at(70)});
  EXPECT_FALSE(run(long_ago_, [](Client::Ends&) {}).done);
  EXPECT_TRUE(is_lost_);
}

TEST_F(NextGenerator, CallsAStreamLostWhoseLogHasSkippedToItsCursor) {
  StreamFigures figures;
  figures.checker.deliveries.position = sent_.at(90);
  const Extent seal{.first = sent_.at(90), .sealed = true};
  ends().consumer->confirm({seal.end(), figures.cursor().state});
  EXPECT_FALSE(run(long_ago_, [&](Client::Ends& opened) { opened.last = seal; }).done);
  EXPECT_TRUE(is_lost_);
}

TEST_F(NextGenerator, FailsAStreamThatHasShotsOfAnotherLength) {
  const auto lengthen = [](Client::Ends& opened) { opened.last = Extent{{}, 100, 700}; };
  EXPECT_EQ(run(long_ago_, lengthen).failure, "someone has added other shots to it");
}

/// A stream without a rate, in a run of 10 s that is told the time. It takes no rounds, so it ends only by
/// that.
class OwnTime : public testing::Test {
 protected:
  struct Replicas : Consumer {
    Replicas(std::unique_ptr<Consumer> real, const std::atomic<bool>& are_up)
        : real(std::move(real)), are_up(are_up) {}
    const Model& model() const override { return real->model(); }
    Cursor saved() const override { return real->saved(); }
    std::optional<CorrectionBatch> read(Duration) override { return std::nullopt; }
    bool finished() const override { return false; }
    void confirm(Cursor cursor) override { unsaved = std::move(cursor); }
    bool flush(Duration) override {
      if (unsaved && are_up) real->confirm(*std::exchange(unsaved, std::nullopt));
      return !unsaved;
    }
    std::unique_ptr<Consumer> real;
    const std::atomic<bool>& are_up;
    std::optional<Cursor> unsaved;
  };

  OwnTime() {
    cluster_.unread_bound = 0;
    cluster_.plant("s", plan_.device->model, {});
  }

  /// One generator's spell. Returns the time that the cursor says is used.
  double run(Duration from, Duration until, Duration down_from = 1h, Duration down_until = 1h) {
    RunWorkers workers(1);
    std::atomic<bool> are_up = true;
    const auto open = [&](std::function<void()> on_readable, const auto&) {
      Client::Ends ends = cluster_.take_over("s", std::move(on_readable), SIZE_MAX);
      ends.consumer = std::make_unique<Replicas>(std::move(ends.consumer), are_up);
      return ends;
    };
    JobStream stream("s", plan_, std::make_shared<PointCounts>(), {}, open, workers);
    while (!stream.is_open()) std::this_thread::yield();
    for (Duration time = from; time < until; time += 50ms) {
      are_up = time < down_from || time >= down_until;
      stream.tick(start_ + time, RunClock{start_, start_ + 10s});
    }
    workers.stop();
    stream.drop();
    return StreamFigures::in(unpack<JobCursor>(cluster_.cursor_of("s").state)).clocked_seconds;
  }

  FakeCluster cluster_;
  StreamPlan plan_ = small_plan(70, std::nullopt);
  const Time start_ = Clock::now() - 2h;
};

TEST_F(OwnTime, RunsOutWhileRoundsAreRefused) { EXPECT_EQ(run(0s, 12s), 10); }

TEST_F(OwnTime, StandsStillThroughAnOutageThatItsGeneratorOutlives) {
  EXPECT_NEAR(run(0s, 35s, 2s, 32s), 5, 2);
}

TEST_F(OwnTime, GoesOnFromTheCursorAfterAMove) {
  const double before = run(0s, 4s);
  EXPECT_NEAR(before, 3.5, 1);
  EXPECT_NEAR(run(1h, 1h + 3s), before + 2.5, 1);
}

TEST_F(OwnTime, IsNotPostponedByAMoveBeforeItsStart) {
  plan_.entry.start_s = 8;
  EXPECT_NEAR(run(6s, 9s), 8.5, 1);
}

TEST(JobStream, WithoutARateItGetsTheTimeThatItsRunHasMissed) {
  StreamPlan plan = small_plan(70, std::nullopt);
  plan.entry.stop_rules.max_shots = 10;
  for (const double used : {3600, 0}) {
    FakeCluster cluster;
    cluster.plant("s", plan.device->model, StreamFigures{.clocked_seconds = used}.cursor());
    RunWorkers workers(1);
    const auto open = [&](std::function<void()> on_readable, const auto&) {
      return cluster.take_over("s", std::move(on_readable), SIZE_MAX);
    };
    JobStream stream("s", plan, std::make_shared<PointCounts>(), {}, open, workers);
    for (const Time now = Clock::now(); !stream.is_over(); std::this_thread::sleep_for(1ms))
      stream.tick(Clock::now(), RunClock{now - 2h, now - 1h});
    workers.stop();
    EXPECT_EQ(stream.checker().deliveries().tally.shots, used == 0 ? 10 : 0);
  }
}

/// The errors of a stream that is an hour behind its clock, for a limit of 100.
uint64_t errors_of_a_backlog(const std::optional<ConsumerStall>& stall) {
  StreamPlan plan = small_plan(70, 350);
  plan.entry.consumer_stall = stall;
  plan.entry.stop_rules = {.max_shots = 2000, .max_errors = 100};
  FakeCluster cluster;
  cluster.plant("s", plan.device->model, {});
  RunWorkers workers(1);
  const auto open = [&](std::function<void()> on_readable, const auto&) {
    return cluster.take_over("s", std::move(on_readable), SIZE_MAX);
  };
  JobStream stream("s", plan, std::make_shared<PointCounts>(), {}, open, workers);
  for (const Time start = Clock::now() - 1h; !stream.is_over(); std::this_thread::sleep_for(20ms)) {
    const Tally tally = stream.has_started() ? stream.checker().deliveries().tally : Tally{};
    plan.point->errors = tally.errors;
    const std::optional<uint64_t> left = stream.errors_left();
    stream.tick(Clock::now(), RunClock{start},
                left ? std::optional(Leeway{static_cast<double>(*left)}) : std::nullopt);
  }
  workers.stop();
  return stream.checker().deliveries().tally.errors;
}

TEST(JobStream, ABacklogPassesMaxErrorsByLittle) {
  const uint64_t errors = errors_of_a_backlog(std::nullopt);
  EXPECT_GE(errors, 100);
  EXPECT_LE(errors, 115) << "two seconds are ten shots";
}

TEST(JobStream, AStallLetsNoBacklogPassMaxErrors) {
  // Long past, under way as the backlog starts, and yet to come.
  for (const ConsumerStall stall : {ConsumerStall{1, 100}, {3600, 1}, {1e6, 100}}) {
    const uint64_t errors = errors_of_a_backlog(stall);
    EXPECT_GE(errors, 100) << stall.at_s;
    EXPECT_LE(errors, 115) << stall.at_s;
  }
}

TEST(JobStream, AStallThatOutlastsTheStreamDoesNotDefeatMaxErrors) {
  const uint64_t errors = errors_of_a_backlog(ConsumerStall{0, 1e6});
  EXPECT_GE(errors, 100);
  EXPECT_LE(errors, 115);
}

TEST(StreamFigures, ThoseThatNoGeneratorCouldHaveSavedAreRefused) {
  const auto expect_refused = [](const StreamFigures& figures) {
    EXPECT_THROW(StreamFigures::in(unpack<JobCursor>(figures.cursor().state)), Error);
  };
  expect_refused({.done = true, .clocked_seconds = NAN});
  expect_refused({.last_arrival_s = INFINITY});
  for (const Tally& tally :
       {Tally{1, 2}, Tally{2, 1, 2}, Tally{UINT64_MAX}, Tally{2, 1, 0, NAN}, Tally{2, 1, 0, 0, {2}}})
    expect_refused({.checker = {.deliveries = {.tally = tally}}});
}

TEST(StreamFigures, ATimelineForgetsNoLag) {
  StreamTimeline timeline;
  for (const uint64_t lag : {1, 2, 7}) timeline.add({.worst_lag_us = lag});
  timeline.double_interval();
  EXPECT_EQ(timeline.worst_lag_us_from(1), 7);
}

TEST(StreamFigures, TheLargestFitInACursorAndKeepTheirP99) {
  StreamFigures figures;
  figures.checker.mistakes.assign(32, UINT64_MAX);
  figures.checker.deliveries.tally = {.shots = 1ULL << 40, .errors = 1ULL << 27};
  figures.checker.deliveries.tally.observable_errors.assign(kMaxCountedObservables, 1'000'000);
  for (Histogram* histogram :
       {&figures.lag, &figures.lag_after_moves, &figures.age, &figures.ack, &figures.making}) {
    for (int i = 1; i < 20'000; ++i) histogram->add(i * i * 1us, uint64_t{1'000'000'000} / i / i);
  }
  for (size_t i = 1; i < StreamTimeline::kMostSamples; ++i)
    figures.timeline.add({1ULL << 40, 1 << 20, 1 << 20, 1 << 20});
  for (int i = 0; i < 1000; ++i) figures.late.add(i * 1min, 1s, 1'000'000);
  const StreamFigures read = StreamFigures::in(unpack<JobCursor>(figures.cursor().state));
  EXPECT_EQ(read.checker.deliveries.tally, figures.checker.deliveries.tally);
  EXPECT_EQ(read.lag.count(), figures.lag.count());
  LateRounds late = read.late;
  late.coarsen(1);
  EXPECT_EQ(late.spells().at(0).rounds, 1'000'000'000U);
  EXPECT_EQ(read.lag.max(), figures.lag.max());
  EXPECT_GE(read.lag.quantile(0.99), figures.lag.quantile(0.99));
  EXPECT_LE(read.lag.quantile(0.99), figures.lag.quantile(0.997));
}

TEST(LongWindow, KeepsAHandOverAwayFromJustBeforeItsEndUntilItIsDelivered) {
  const RoundClock clock(Time(), 100, {});
  const auto at = [](double seconds) { return Time() + from_seconds(seconds); };
  for (const auto& [windowing, shot_length] : {std::pair<Windowing, Round>{{}, 110}, {{100, 10}, kEndless}}) {
    const Position next = shot_length == kEndless ? Position{100, 0, 100} : Position{110, 1, 0};
    EXPECT_FALSE(ends_a_long_window(windowing, shot_length, clock, {}, at(0.9)));
    EXPECT_TRUE(ends_a_long_window(windowing, shot_length, clock, {}, at(1.05)));
    EXPECT_TRUE(ends_a_long_window(windowing, shot_length, clock, {}, at(1.12)));
    EXPECT_FALSE(ends_a_long_window(windowing, shot_length, clock, next, at(1.12)));
  }
  EXPECT_FALSE(ends_a_long_window({}, 10, clock, {}, at(0.09))) << "it is short";
}

}  // namespace
}  // namespace seamgrid
