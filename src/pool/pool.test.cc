#include "pool/pool.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

#include "base/error.h"
#include "model/fixtures.testing.h"
#include "pool/planner.h"
#include "pool/test_stream.testing.h"

namespace seamgrid {
namespace {

/// Every way that a shot can be laid out and ended.
TestStream mixed_stream(Rule rule, uint32_t max_batch, uint64_t seed) {
  TestStream stream(windowed_surface_code(5), rule, seed);
  const Round core = stream.model().windowing().core;
  const Round buffer = stream.model().windowing().buffer;
  stream.add({.length = 8, .count = 30, .max_batch = max_batch});
  stream.add({.length = 3 * core + buffer, .count = 2, .max_batch = max_batch});
  stream.add({.length = 3 * core + buffer + 1, .count = 2, .starts_endless = true, .max_batch = max_batch});
  for (const Round cut : {Round{1}, core - 1, core, core + 1, core + buffer, 2 * core + buffer + 1}) {
    stream.add({.length = 4 * core,
                .last_sealed_after = cut,
                .starts_endless = cut % 2 == 0,
                .max_batch = max_batch});
  }
  stream.add({.length = 9, .count = 5, .last_sealed_after = 8, .max_batch = max_batch});
  return stream;
}

/// For tests that must see a grid: on a loaded machine, a late window would be repeated on one unit.
PoolOptions patient_options(uint32_t units) {
  PoolOptions options = test_pool_options(units);
  options.late_windows = LateWindows::kWait;
  return options;
}

class PoolTest : public testing::Test {
 protected:
  void read_all(const TestReader& reader) {
    run_until(io_, [&] { return reader.done(); });
  }

  asio::io_context io_;
  Pool pool_{io_, test_pool_options(4)};
};

TEST_F(PoolTest, GivesTheReferenceEdgesWhateverTheBatching) {
  for (const Rule rule : {Rule::kPlain, Rule::kCorrelated}) {
    for (const uint32_t max_batch : {1, 7, 100, 5000}) {
      const TestStream stream = mixed_stream(rule, max_batch, max_batch);
      read_all(TestReader(pool_, stream));
      read_all(TestReader(pool_, stream, {.background = true}));
    }
  }
}

TEST_F(PoolTest, ResumesAtEverySegment) {
  for (const uint32_t max_batch : {3, 200}) {
    const TestStream stream = mixed_stream(Rule::kPlain, max_batch, 1);
    for (const TestStream::Expected& segment : stream.segments()) {
      read_all(TestReader(pool_, stream, {.from = segment.first}));
    }
  }
}

TEST_F(PoolTest, DecodesIrregularGraphs) {
  for (uint64_t seed = 0; seed < 60; seed++) {
    SCOPED_TRACE(seed);
    NoisyModel noisy = compile_noisy_model(random_graph_dem(seed), "random");
    noisy.model = with_short_windows(noisy.model);
    TestStream stream(std::move(noisy), Rule::kCorrelated, seed);
    const Round length = stream.model().source_length();
    if (length == 0) continue;
    stream.add({.length = length, .count = 6});
    if (length > 1) stream.add({.length = length, .last_sealed_after = 1 + seed % (length - 1)});
    read_all(TestReader(pool_, stream));
    read_all(TestReader(pool_, stream, {.grid = GridShape{2, 1, 2}}));
  }
}

TEST_F(PoolTest, RunsManyStreamsAtOnce) {
  std::deque<TestStream> streams;
  std::deque<TestReader> readers;
  for (uint32_t i = 0; i < 12; i++) {
    streams.emplace_back(windowed_surface_code(3 + i % 4), Rule::kPlain, i).add({.length = 300, .count = 2});
  }
  for (uint32_t i = 0; i < 12; i++) readers.emplace_back(pool_, streams[i], DecodeOptions{.owner = i % 3});
  for (const TestReader& reader : readers) read_all(reader);
}

TEST_F(PoolTest, FailsOnlyTheShotThatNothingExplains) {
  TestStream stream(compile_noisy_model(toric_code_dem(4, 5, 0.02), "toric"), Rule::kPlain, 1);
  const auto drop_a_defect = [](RoundLists& defects) {
    const uint32_t dropped = defects.starts[40];
    defects.items.erase(defects.items.begin() + dropped);
    for (uint32_t& start : defects.starts) start -= start > dropped ? 1 : 0;
  };
  stream.add({.length = 5, .count = 20, .max_batch = 100, .tamper = drop_a_defect});
  for (const GridShape& shape : {GridShape{}, GridShape{2, 2, 1}}) {
    const TestReader reader(pool_, stream, {.grid = shape});
    read_all(reader);
    EXPECT_EQ(reader.failed_rounds, 5);
  }
}

TEST_F(PoolTest, FailsOnlyTheWindowsThatHoldADetectorBeyondTheModel) {
  for (const uint32_t max_batch : {2, 1000}) {
    TestStream stream(windowed_surface_code(5), Rule::kPlain, 2);
    const Round core = stream.model().windowing().core;
    const auto spoil = [&](RoundLists& defects) {
      RoundLists spoiled;
      for (Round r = 0; r < defects.rounds(); r++) {
        if (r == 2 * core) spoiled.items.push_back(1 << 30);
        spoiled.add_round(r == 2 * core ? std::span<const uint32_t>() : defects[r]);
      }
      defects = spoiled;
    };
    stream.add({.length = 6 * core, .count = 2, .max_batch = max_batch, .tamper = spoil});
    for (const GridShape& shape : {GridShape{}, GridShape{2, 1, 2}}) {
      const TestReader reader(pool_, stream, {.grid = shape});
      read_all(reader);
      EXPECT_EQ(reader.failed_rounds, 2 * core);
    }
  }
}

TEST_F(PoolTest, FailsOnlyTheShotsOfAMalformedBatch) {
  TestStream stream(windowed_surface_code(3), Rule::kPlain, 3);
  stream.add({.length = 10, .count = 10, .max_batch = 1});
  stream.batches()[35].defects = Blob(Bytes{0xFF, 0xFF});
  stream.batches()[70].defects = Blob();
  std::vector<uint64_t> failed_shots;
  Round delivered = 0;
  const auto decoder = pool_.open(pool_.prepare(stream.model()), {}, [&](const CorrectionBatch& batch) {
    delivered += batch.extent.rounds;
    if (batch.failed) failed_shots.push_back(batch.extent.first.shot);
  });
  for (const RoundBatch& batch : stream.batches()) decoder->feed(batch);
  run_until(io_, [&] { return delivered == 100; });
  EXPECT_EQ(failed_shots, (std::vector<uint64_t>{3, 7}));
  EXPECT_EQ(pool_.stats().restarts, 0);
}

TEST_F(PoolTest, ADeliveryMayDestroyItsDecoder) {
  const TestStream stream = mixed_stream(Rule::kPlain, 20, 4);
  int deliveries = 0;
  std::unique_ptr<StreamDecoder> decoder;
  decoder = pool_.open(pool_.prepare(stream.model()), {}, [&](const CorrectionBatch&) {
    deliveries++;
    decoder = nullptr;
  });
  for (const RoundBatch& batch : stream.batches()) decoder->feed(batch);
  read_all(TestReader(pool_, stream));
  EXPECT_EQ(deliveries, 1);
}

TEST_F(PoolTest, CountsRoundsPast32Bits) {
  constexpr Round kFar = Round{5} << 32;
  TestStream stream(windowed_surface_code(3), Rule::kPlain, 5);
  stream.add({.length = 100, .max_batch = 30});
  Position next{kFar, kFar, 0};
  const auto decoder =
      pool_.open(pool_.prepare(stream.model()), {.from = next}, [&](const CorrectionBatch& batch) {
        EXPECT_EQ(batch.extent.first, next);
        EXPECT_FALSE(batch.failed);
        next = batch.extent.end();
      });
  for (RoundBatch batch : stream.batches()) {
    batch.extent.first.round += kFar;
    batch.extent.first.shot += kFar;
    decoder->feed(batch);
  }
  run_until(io_, [&] { return next.round == kFar + 100; });
}

TEST_F(PoolTest, SplitsALargeWindowWhileIdle) {
  TestStream stream(windowed_surface_code(41), Rule::kPlain, 8);
  stream.add({.length = 170});
  EXPECT_EQ(plan_grid(stream.model(), stream.rule(), 4).x, 2);
  EXPECT_GT(plan_grid(stream.model(), stream.rule(), 30).t, 1);
  for (const uint32_t units : {1, 2, 3, 4, 7, 30})
    EXPECT_LE(plan_grid(stream.model(), stream.rule(), units).units(), units);
  EXPECT_EQ(plan_grid(windowed_surface_code(5).model, stream.rule(), 4).units(), 1);

  Pool patient(io_, patient_options(4));
  run_until(io_, [&] { return patient.stats().responsive_units == 4; });
  const TestReader reader(patient, stream);
  read_all(reader);
  EXPECT_GT(reader.multi_unit_defects, 0);
}

TEST_F(PoolTest, GridsGiveTheReferenceEdges) {
  Pool pool(io_, patient_options(18));
  Pool hasty(io_, test_pool_options(18));  // As on a node, it repeats a late window, perhaps on one unit.
  run_until(io_, [&] { return pool.stats().responsive_units == 18; });
  for (const Rule rule : {Rule::kPlain, Rule::kCorrelated}) {
    const TestStream stream = mixed_stream(rule, 40, 6);
    for (const GridProtocol protocol : {GridProtocol::kSettleAlone, GridProtocol::kChain}) {
      for (const GridShape& shape : {GridShape{2, 1, 1}, GridShape{2, 1, 4}, GridShape{1, 1, 7},
                                     GridShape{3, 2, 3}, GridShape{5, 2, 1}}) {
        SCOPED_TRACE(to_string(shape));
        if (protocol == GridProtocol::kChain && shape.y != 1) continue;
        const DecodeOptions options{.grid = shape, .protocol = protocol, .cuts = Cuts::kEven};
        read_all(TestReader(hasty, stream, options));
        const TestReader reader(pool, stream, options);
        read_all(reader);
        const bool only_parts_x_from_z =
            rule == Rule::kPlain && protocol == GridProtocol::kChain && shape.units() == 2;
        EXPECT_EQ(reader.multi_unit_defects == 0, only_parts_x_from_z);
      }
    }
  }
}

TEST(Pool, RunsAGridOf288Units) {
  asio::io_context io;
  Pool pool(io, patient_options(288));
  TestStream stream(windowed_surface_code(9), Rule::kPlain, 7);
  stream.add({.length = 60});
  run_until(io, [&] { return pool.stats().responsive_units == 288; });
  const TestReader reader(pool, stream, {.grid = GridShape{12, 6, 4}, .cuts = Cuts::kEven});
  run_until(io, [&] { return reader.done(); });
  EXPECT_GT(reader.multi_unit_defects, 0);
}

TEST(Pool, RepeatsAGridOf288UnitsThatIsLate) {
  asio::io_context io;
  Pool pool(io, test_pool_options(288));
  TestStream stream(windowed_surface_code(9), Rule::kPlain, 7);
  stream.add({.length = 60});
  run_until(io, [&] { return pool.stats().responsive_units == 288; });
  const pid_t stopped = pool.unit_pids().at(100);
  kill(stopped, SIGSTOP);
  const TestReader reader(pool, stream, {.grid = GridShape{12, 6, 4}, .cuts = Cuts::kEven});
  run_until(io, [&] { return pool.stats().repeated_windows != 0; });
  kill(stopped, SIGCONT);
  run_until(io, [&] { return reader.done(); });
  EXPECT_EQ(reader.failed_rounds, 0);
}

TEST(Pool, NamesAProgramThatCannotStart) {
  asio::io_context io;
  EXPECT_THROW(Pool(io, {.program = "/no/such/program"}), Error);
  EXPECT_THROW(Pool(io, test_pool_options(0)), Error);
}

}  // namespace
}  // namespace seamgrid
