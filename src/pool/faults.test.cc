#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <csignal>

#include "pool/test_stream.testing.h"

namespace seamgrid {
namespace {

class UnitFaults : public testing::TestWithParam<GridShape> {
 protected:
  UnitFaults() {
    spdlog::set_level(spdlog::level::err);
    stream_.add({.length = 2000, .count = 2, .max_batch = 30});
    run_until(io_, [&] { return pool_.stats().responsive_units == kUnits; });
  }

  static constexpr uint32_t kUnits = 7;
  asio::io_context io_;
  Pool pool_{io_, test_pool_options(kUnits)};
  TestStream stream_{windowed_surface_code(7), Rule::kPlain, 1};
  std::mt19937 random_{1};  // NOLINT: the same faults in each run.
};

TEST_P(UnitFaults, AStreamFinishesWhileUnitsStayStopped) {
  const std::vector<pid_t> pids = pool_.unit_pids();
  kill(pids[0], SIGSTOP);
  kill(pids[3], SIGSTOP);
  // Only a unit that is stopped while it holds an order causes a retry.
  while (pool_.stats().repeated_windows == 0 && !HasFailure()) {
    kill(pids[1], SIGCONT);
    const TestReader reader(pool_, stream_, {.grid = GetParam()});
    run_until(io_, [&] { return reader.segments_read() > random_() % 20; });
    kill(pids[1], SIGSTOP);
    run_until(io_, [&] { return reader.done(); });
  }

  for (const pid_t pid : pids) kill(pid, SIGCONT);
  run_until(io_, [&] { return pool_.stats().responsive_units == kUnits; });
  EXPECT_EQ(pool_.stats().restarts, 0);
}

TEST_P(UnitFaults, NothingIsWrongWhileUnitsAreStoppedAndKilledAtRandom) {
  const std::array kSignals{SIGSTOP, SIGSTOP, SIGKILL};
  for (int pass = 0; pass < 5; pass++) {
    const TestReader reader(pool_, stream_, {.grid = GetParam()});
    while (!reader.done() && !HasFailure()) {
      // The pool waits for its own units, so until `io_` runs, these ids are still theirs.
      const std::vector<pid_t> pids = pool_.unit_pids();
      for (const pid_t pid : pids) kill(pid, SIGCONT);
      kill(pids.at(random_() % pids.size()), kSignals[random_() % kSignals.size()]);
      const size_t target = reader.segments_read() + 1 + random_() % 12;
      run_until(io_, [&] { return reader.done() || reader.segments_read() >= target; });
    }
  }
  run_until(io_, [&] { return pool_.stats().restarts > 0; });  // A killed unit needs a core to end.
}

INSTANTIATE_TEST_SUITE_P(Pool, UnitFaults, testing::Values(GridShape{}, GridShape{2, 1, 2}),
                         [](const auto& info) { return to_string(info.param); });

TEST(Pool, ChainsThatGiveWayAreRightWhileUnitsAreStoppedAndKilledAtRandom) {
  constexpr uint32_t kUnits = 4;
  spdlog::set_level(spdlog::level::err);
  TestStream stream(windowed_surface_code(9), Rule::kCorrelated, 2);
  stream.add({.length = 1500, .max_batch = 30});
  std::mt19937 random(1);  // NOLINT: the same faults in each run.
  for (const Duration spin : {Duration(), Duration(std::chrono::milliseconds(1))}) {
    asio::io_context io;
    PoolOptions options = test_pool_options(kUnits);
    options.spin = spin;
    Pool pool(io, options);
    run_until(io, [&] { return pool.stats().responsive_units == kUnits; });
    while (pool.stats().repeated_windows == 0 && !HasFailure()) {
      // The rounds come a few at a time, so that most parcels are one window.
      TestReader reader(pool, stream, {.quickest_chain = GridShape{1, 1, 3}}, 0);
      for (size_t next = 0; !reader.done() && !HasFailure(); next++) {
        const std::vector<pid_t> pids = pool.unit_pids();
        for (const pid_t pid : pids) kill(pid, SIGCONT);
        reader.let_in(next + 1 < stream.segments().size() ? stream.segments()[next].depends_until + 30
                                                          : UINT64_MAX);
        io.poll();
        if (const std::vector<pid_t> now = pool.unit_pids(); random() % 3 == 0 && !now.empty())
          kill(now[random() % now.size()], random() % 4 == 0 ? SIGKILL : SIGSTOP);
        run_until(io, [&] { return reader.done() || reader.segments_read() > next; });
      }
    }
  }
}

TEST(Pool, KeepsTheCpuTimeOfDeadUnitsAndLeavesNoProcess) {
  asio::io_context io;
  std::vector<pid_t> pids;
  {
    Pool pool(io, test_pool_options(2));
    run_until(io, [&] { return pool.stats().responsive_units == 2; });
    const double before = pool.unit_cpu_seconds();
    EXPECT_GT(before, 0);
    for (const pid_t pid : pool.unit_pids()) kill(pid, SIGKILL);
    run_until(io, [&] { return pool.stats().restarts == 2 && pool.stats().responsive_units == 2; });
    EXPECT_GT(pool.unit_cpu_seconds(), before);
    pids = pool.unit_pids();
    kill(pids[0], SIGSTOP);
  }
  for (const pid_t pid : pids) EXPECT_NE(kill(pid, 0), 0);
  io.poll();
}

}  // namespace
}  // namespace seamgrid
