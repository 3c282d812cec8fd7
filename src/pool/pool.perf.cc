// The lag of clocked streams on a real pool, while units are stopped or a stream is far above threshold.

#include "pool/pool.h"

#include <benchmark/benchmark.h>

#include <algorithm>
#include <csignal>
#include <deque>

#include "decode/schedule.h"
#include "model/fixtures.testing.h"
#include "pool/test_stream.testing.h"
#include "rounds/codec.h"
#include "rounds/sample.testing.h"

namespace seamgrid {
namespace {

using std::chrono::milliseconds;

constexpr uint32_t kUnits = 8;
constexpr Duration kRunTime = std::chrono::seconds(10);

/// One sampled shot, in batches. Streams send it over and over.
struct Recording {
  Recording(const LatticeOptions& options, uint32_t batch_rounds)
      : noisy(compile_noisy_model(surface_code_dem(options), "surface")), batch_rounds(batch_rounds) {
    std::mt19937_64 random(options.distance);
    const RoundLists defects = sample_shot(noisy, kShotLength, random).defects;
    for (Round first = 0; first < kShotLength; first += batch_rounds) {
      Bytes code;
      encode_rounds(RoundsView(defects).slice(first, batch_rounds), code);
      batches.emplace_back(std::move(code));
    }
  }

  static constexpr Round kShotLength = 1200;
  NoisyModel noisy;
  uint32_t batch_rounds;
  std::vector<Blob> batches;
};

class ClockedStream {
 public:
  ClockedStream(Pool& pool, std::shared_ptr<const PoolModel> model, const Recording& recording, double rate,
                uint64_t owner)
      : recording_(recording),
        rate_(rate),
        decoder_(pool.open(std::move(model), {.owner = owner}, std::bind_front(&ClockedStream::take, this))) {
  }

  void feed_due(Time start, Time now) {
    start_ = start;
    while (due(next_.round + recording_.batch_rounds) <= now && decoder_->wants_more()) {
      const Extent extent{next_, recording_.batch_rounds, Recording::kShotLength};
      decoder_->feed({extent, recording_.batches[next_.round_in_shot / recording_.batch_rounds]});
      next_ = extent.end();
    }
  }

  double lag_ms(double quantile) {
    std::ranges::sort(lags_);
    return 1e3 * lags_.at(static_cast<size_t>(quantile * static_cast<double>(lags_.size())));
  }

  uint64_t defects = 0;

 private:
  Time due(Round rounds) const { return start_ + from_seconds(static_cast<double>(rounds) / rate_); }
  void take(const CorrectionBatch& batch) {
    lags_.push_back(to_seconds(Clock::now() - due(batch.depends_until)));
    defects += batch.defects;
  }

  const Recording& recording_;
  double rate_;
  std::unique_ptr<StreamDecoder> decoder_;
  Time start_;
  Position next_;
  std::vector<double> lags_;
};

struct Trouble {
  /// One unit after another is stopped for this long.
  Duration stop{};
  LateWindows late_windows = LateWindows::kRepeat;
  /// Another owner offers far more than the pool can decode, at 2% bulk and 30% seam noise.
  bool giant_hog = false;
};

void clocked_lag(benchmark::State& state, const Trouble& trouble) {
  static const std::array kRecordings{Recording({.distance = 15}, 20), Recording({.distance = 27}, 6),
                                      Recording({.distance = 51}, 2)};
  static const Recording kGiant({.distance = 51, .p_bulk = 0.02, .p_seam = 0.3}, 100);
  constexpr std::array kRates{10'000.0, 3000.0, 1000.0};

  asio::io_context io;
  PoolOptions options = test_pool_options(kUnits);
  options.late_windows = trouble.late_windows;
  Pool pool(io, options);
  std::deque<ClockedStream> streams;
  for (size_t kind = 0; kind < kRecordings.size(); kind++) {
    const auto model = pool.prepare(kRecordings[kind].noisy.model);
    for (int i = 0; i < 12; i++)
      streams.emplace_back(pool, model, kRecordings[kind], kRates[kind] * (1 + i * 0.01), i);
  }
  ClockedStream hog(pool, pool.prepare(kGiant.noisy.model), kGiant, trouble.giant_hog ? 1e6 : 1e-3, 100);
  run_until(io, [&] { return pool.stats().responsive_units == kUnits; });
  const std::vector<pid_t> pids = pool.unit_pids();

  for ([[maybe_unused]] auto once : state) {
    const Time start = Clock::now();
    size_t stops = 0;
    for (Time now = start; now < start + kRunTime; now = Clock::now()) {
      if (trouble.stop != Duration() && now >= start + trouble.stop * stops) {
        kill(pids[stops % kUnits], SIGCONT);
        kill(pids[++stops % kUnits], SIGSTOP);
      }
      for (ClockedStream& stream : streams) stream.feed_due(start, now);
      hog.feed_due(start, now);
      io.run_for(milliseconds(1));
    }
  }
  uint64_t defects = hog.defects;
  for (ClockedStream& stream : streams) {
    defects += stream.defects;
    state.counters["worst_p50_ms"] = std::max<double>(state.counters["worst_p50_ms"], stream.lag_ms(0.5));
    state.counters["worst_p99_ms"] = std::max<double>(state.counters["worst_p99_ms"], stream.lag_ms(0.99));
  }
  state.counters["defects"] = {static_cast<double>(defects), benchmark::Counter::kIsRate};
  state.counters["unit_ns_per_defect"] = 1e9 * pool.unit_cpu_seconds() / static_cast<double>(defects);
  state.counters["repeats"] = static_cast<double>(pool.stats().repeated_windows);
}

void once(benchmark::internal::Benchmark* benchmark) {
  benchmark->Iterations(1)->UseRealTime()->Unit(benchmark::kSecond);
}

BENCHMARK_CAPTURE(clocked_lag, calm, Trouble{})->Apply(once);
BENCHMARK_CAPTURE(clocked_lag, stopped_unit_awaited, Trouble{milliseconds(500), LateWindows::kWait})
    ->Apply(once);
BENCHMARK_CAPTURE(clocked_lag, stopped_unit_passed, Trouble{milliseconds(500)})->Apply(once);
BENCHMARK_CAPTURE(clocked_lag, briefly_stopped_unit_passed, Trouble{milliseconds(50)})->Apply(once);
BENCHMARK_CAPTURE(clocked_lag, giant_hog, Trouble{.giant_hog = true})->Apply(once);

}  // namespace
}  // namespace seamgrid
