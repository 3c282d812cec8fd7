#include "pool/pool_thread.h"

#include <gtest/gtest.h>

#include <asio/executor_work_guard.hpp>
#include <deque>

#include "base/error.h"
#include "pool/test_stream.testing.h"
#include "system/io_loop.h"

namespace seamgrid {
namespace {

class PoolThreadTest : public testing::Test {
 protected:
  const DecodeOptions options_{.on_crash = [](const std::string& reason) { FAIL() << reason; }};
  asio::io_context io_;
  asio::executor_work_guard<asio::io_context::executor_type> guard_{io_.get_executor()};
  IoLoop home_{io_};
  PoolThread pool_{home_, test_pool_options(2)};
};

TEST_F(PoolThreadTest, GivesTheReferenceEdgesWhileOtherStreamsComeAndGo) {
  // In batches of one round, it is several times what may be on its way to the pool.
  TestStream stream(windowed_surface_code(3), Rule::kCorrelated, 1);
  stream.add({.length = 100, .count = 200, .max_batch = 1});
  const TestReader reader(pool_, stream, options_);
  std::deque<TestReader> others;
  for (size_t segments = 0; segments < 20; segments++) {
    others.emplace_back(pool_, stream, options_);
    run_until(io_, [&] { return reader.segments_read() > segments; });
    if (others.size() > 1) others.pop_front();
  }
  others.clear();
  run_until(io_, [&] { return reader.done() && pool_.stats().responsive_units == 2; });
  EXPECT_EQ(pool_.unit_pids().size(), 2U);
}

TEST_F(PoolThreadTest, LendsUntilTheBorrowerSendsAMalformedFrame) {
  size_t offers = 0;
  const std::unique_ptr<Loan> loan = pool_.lend_to([&](ByteView) { offers++; });
  run_until(io_, [&] { return offers == 1; });
  const auto is_refused = [&] {
    try {
      loan->receive(bytes_of("nonsense"));
    } catch (const Error&) {
      return true;
    }
    return false;
  };
  run_until(io_, is_refused);
  EXPECT_EQ(offers, 1U);
}

TEST(PoolThread, ThrowsWhatThePoolsConstructorDoes) {
  asio::io_context io;
  IoLoop home(io);
  EXPECT_THROW(PoolThread(home, test_pool_options(0)), Error);
}

}  // namespace
}  // namespace seamgrid
