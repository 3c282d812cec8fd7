#include "pool/local_units.h"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>
#include <map>

#include "model/fixtures.testing.h"
#include "pool/pool_model.h"
#include "pool/test_stream.testing.h"
#include "rounds/codec.h"

namespace seamgrid::pool {
namespace {

using std::chrono::seconds;

TEST(LocalUnits, ReplacesAUnitThatStaysSilentForAMinute) {
  asio::io_context io;
  const ModelStore models;
  LocalUnits units(io, test_pool_options(1), models, {[](const Answer&) {}, [](const Relay&) {}, [] {}});
  run_until(io, [&] { return units.responsive() == 1; });
  const pid_t pid = units.pids().front();
  kill(pid, SIGSTOP);
  siginfo_t stopped{};
  ASSERT_EQ(waitid(P_PID, pid, &stopped, WSTOPPED), 0);

  const Time start = Clock::now();
  units.start({Order{.attempt = 1, .expected_ns = 1}}, Priority::kPrompt, start);
  units.wake_units(start);
  units.tick(start + seconds(1));
  EXPECT_EQ(units.responsive(), 0);
  units.tick(start + seconds(60));
  io.run_for(std::chrono::milliseconds(50));
  ASSERT_EQ(units.restarts(), 0);

  units.tick(start + seconds(62));
  units.cancel(1, start + seconds(62));
  run_until(io, [&] { return units.restarts() == 1 && units.responsive() == 1; });
  EXPECT_NE(units.pids().front(), pid);
}

TEST(LocalUnits, ReplacesAStoppedUnitThatHasOnlyBulkWorkOrHasYetToStart) {
  for (const bool has_started : {true, false}) {
    asio::io_context io;
    const ModelStore models;
    LocalUnits units(io, test_pool_options(1), models, {[](const Answer&) {}, [](const Relay&) {}, [] {}});
    if (has_started) run_until(io, [&] { return units.responsive() == 1; });
    const pid_t pid = units.pids().front();
    kill(pid, SIGSTOP);
    siginfo_t stopped{};
    ASSERT_EQ(waitid(P_PID, pid, &stopped, WSTOPPED), 0);

    Time now = Clock::now();
    units.start({Order{.attempt = 1, .expected_ns = 1}}, Priority::kBulk, now);
    units.wake_units(now);
    // Its last moments of CPU time may be counted after it has stopped.
    const auto has_ended = [&] {
      units.tick(now += seconds(10));
      siginfo_t ended{};
      return waitid(P_PID, pid, &ended, WEXITED | WNOHANG | WNOWAIT) == 0 && ended.si_pid == pid;
    };
    for (int tries = 0; tries < 6000 && !has_ended(); tries++) usleep(10'000);
    ASSERT_TRUE(has_ended());
  }
}

/// One unit, and a toric shot that only a string through all its rounds explains.
class LongStringTest : public testing::Test {
 protected:
  LongStringTest() {
    run_until(io_, [&] { return units_.responsive() == 1; });
  }

  /// `expected` may be any guess.
  void start(const PoolModel& model, AttemptId attempt, Priority priority, Duration expected,
             uint32_t rounds = kMaxBatchRounds) {
    RoundLists defects;
    for (Round round = 0; round < rounds; round++, defects.end_round()) {
      if (round == 0 || round == rounds - 1) defects.items.push_back(0);
    }
    Bytes code;
    encode_rounds(defects, code);
    const Parcel parcel{{.rounds = rounds, .shot_length = rounds},
                        {{0, rounds, 0, Blob(code)}},
                        rounds,
                        std::vector<EdgeIndex>()};
    units_.start(
        {Order{attempt, model.place(), Rule::kPlain, parcel, static_cast<uint64_t>(expected.count())}},
        priority, Clock::now());
    units_.wake_units(Clock::now());
  }

  void wait_until_running(size_t orders) {
    while (units_.running().size() < orders && answers_.empty()) {
      usleep(100);
      units_.poll(Clock::now());
    }
  }

  const Answer& answer_to(AttemptId attempt) {
    run_until(io_, [&] { return answers_.contains(attempt); });
    return answers_.at(attempt);
  }

  asio::io_context io_;
  const std::shared_ptr<ModelStore> models_ = std::make_shared<ModelStore>();
  const PoolModel toric_{models_, compile_model(toric_code_dem(15, 20, 0.005), "toric")};
  /// Only the last resort takes its edges, so its longest shot takes many minutes.
  const PoolModel rare_{models_, compile_model(toric_code_dem(3, 20, 1e-60), "rare")};
  std::map<AttemptId, Answer> answers_;
  LocalUnits units_{
      io_,
      test_pool_options(1),
      *models_,
      {[this](const Answer& answer) { answers_[answer.attempt] = answer; }, [](const Relay&) {}, [] {}}};
};

TEST_F(LongStringTest, APromptWorkerGivesItUpAndDecodesTheNextShot) {
  start(toric_, 1, Priority::kPrompt, std::chrono::microseconds(100));
  start(toric_, 2, Priority::kPrompt, seconds(100), 20);
  EXPECT_FALSE(answer_to(1).outcome);
  EXPECT_EQ(answer_to(1).mishap, Mishap::kGaveUp);
  RoundLists edges;
  decode_rounds(answer_to(2).outcome.value().batches.at(0).edges.view(), 0, 20, edges);
  EXPECT_EQ(edges.items.size(), 19);
}

TEST_F(LongStringTest, ABulkWorkerFinishesItHoweverLowTheGuess) {
  start(toric_, 1, Priority::kBulk, std::chrono::microseconds(1), 1000);
  EXPECT_FALSE(answer_to(1).outcome.value().batches.at(0).failed);
}

TEST_F(LongStringTest, ABulkWorkerShowsItsProgressAndHeedsACancellation) {
  start(rare_, 1, Priority::kBulk, std::chrono::microseconds(100));
  wait_until_running(1);
  const Time later = Clock::now() + seconds(10);
  while (answers_.empty() && units_.running().at(0).since != later) {
    units_.tick(later);
    usleep(100);
    units_.poll(Clock::now());
  }
  units_.cancel(1, later);
  EXPECT_FALSE(answer_to(1).outcome);
}

TEST_F(LongStringTest, ABoxLosesPatienceWithANeighbourThatNeverComes) {
  const Extent extent{.rounds = 40, .shot_length = 40};
  const Parcel parcel{extent, {{0, 40, 0, failed_batch(extent, 0).edges}}, 40, std::vector<EdgeIndex>()};
  const BoxParcel boxes{.parcel = parcel,
                        .shape = {1, 1, 2},
                        .protocol = GridProtocol::kChain,
                        .patience_ns = 300'000,
                        .boxes = 2};
  units_.start({Order{1, toric_.place(), Rule::kPlain, boxes, 1'000'000}}, Priority::kPrompt, Clock::now());
  units_.wake_units(Clock::now());
  EXPECT_FALSE(answer_to(1).outcome);
  EXPECT_EQ(answer_to(1).mishap, Mishap::kStalled);
}

TEST_F(LongStringTest, ACrashIsChargedOnlyToTheWorkerThatHadIt) {
  start(rare_, 1, Priority::kBulk, seconds(100));
  start(rare_, 2, Priority::kPrompt, seconds(100));
  wait_until_running(2);
  const pid_t pid = units_.pids().front();
  ASSERT_EQ(tgkill(pid, pid, SIGABRT), 0);  // As its prompt worker's `abort` does.
  EXPECT_EQ(answer_to(1).mishap, Mishap::kKilled);
  EXPECT_EQ(answer_to(2).mishap, Mishap::kCrashed);
}

}  // namespace
}  // namespace seamgrid::pool
