#include "pool/local_units.h"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>

#include "pool/test_stream.testing.h"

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

}  // namespace
}  // namespace seamgrid::pool
