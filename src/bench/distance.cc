#include "bench/distance.h"

#include <algorithm>
#include <asio/executor_work_guard.hpp>
#include <cmath>

#include "base/error.h"
#include "base/hash.h"
#include "base/parallel.h"
#include "bench/timed_stream.h"
#include "noise/sampler.h"
#include "pool/planner.h"
#include "rounds/codec.h"

namespace seamgrid {
namespace {

/// Noise is drawn, untimed, for this many windows at once.
constexpr size_t kWindowsPerDraw = 512;
/// The ways that are slow, and only shown for comparison, take at most this many windows.
constexpr size_t kWindowsForComparison = 512;
/// Each draw starts with windows whose times don't count. Units sleep while noise is drawn, and at first both
/// threads of each have yet to touch their memory.
constexpr size_t kFirstWarmUpWindows = 512;
constexpr size_t kLaterWarmUpWindows = 4;
constexpr Duration kSpin = std::chrono::milliseconds(5);

uint32_t units_for(uint32_t distance, const DistanceOptions& options) {
  if (options.grid) return options.grid->units();
  constexpr double kDistanceOfOneUnit = 15;
  return std::min<double>(std::ceil(std::pow(distance / kDistanceOfOneUnit, 3)), options.max_units);
}

/// The batches that complete `count` windows of an endless shot, from window `first`.
std::vector<RoundBatch> draw_windows(const SimulatedDevice& device, const NoiseKey& key, size_t first,
                                     size_t count) {
  const auto [core, buffer] = device.model.windowing();
  std::vector<RoundBatch> batches(count);
  parallel_for(count, usable_cores(), [&, core = core, buffer = buffer](size_t i) {
    const Round begin = first + i == 0 ? 0 : (first + i) * core + buffer;
    const Round end = (first + i + 1) * core + buffer;
    const Extent extent{.first = {begin, 0, begin}, .rounds = uint32_t(end - begin)};
    thread_local NoiseSampler sampler;
    Sample sample;
    sampler.generate(device, key, extent, sample);
    Bytes code;
    encode_rounds(sample.defects, code);
    batches[i] = {extent, Blob(std::move(code))};
  });
  return batches;
}

/// The same for the same edges in each round, however they are batched.
uint64_t digest(const std::vector<CorrectionBatch>& corrections) {
  std::atomic<uint64_t> sum = 0;
  parallel_for(corrections.size(), usable_cores(), [&](size_t i) {
    const CorrectionBatch& batch = corrections[i];
    if (batch.failed) throw Error("the window at round {} failed", batch.extent.first.round);
    RoundLists edges;
    decode_rounds(batch.edges.view(), 0, batch.extent.rounds, edges);
    for (size_t round = 0; round < edges.rounds(); round++) {
      const ByteView bytes(reinterpret_cast<const uint8_t*>(edges[round].data()), edges[round].size_bytes());
      sum += checksum(bytes, batch.extent.first.round + round);
    }
  });
  return sum;
}

Spread spread_of(std::vector<double> values) {
  if (values.empty()) return {};
  std::ranges::sort(values);
  const auto at = [&](double share) { return values[size_t(std::ceil(share * values.size())) - 1]; };
  return {at(0.5), at(0.99), at(0.999), values.back()};
}

/// One way of decoding the stream, and its record so far.
class Way {
 public:
  Way(asio::io_context& io, Pool& pool, const std::shared_ptr<const PoolModel>& model,
      const DecodeOptions& options, InFlight in_flight)
      : stream_(io, pool, model, options, in_flight) {}

  /// Returns the `digest` of the timed windows.
  uint64_t decode(std::span<const RoundBatch> batches, size_t warm_up) {
    stream_.decode(batches.first(warm_up));
    const TimedWindows timed = stream_.decode(batches.subspan(warm_up));
    elapsed_ += timed.elapsed;
    for (const Duration time : timed.times) seconds_.push_back(to_seconds(time));
    counts_.insert(counts_.end(), timed.counts.begin(), timed.counts.end());
    boxes_ += timed.boxes;
    for (const CorrectionBatch& batch : timed.corrections) defects_ += batch.defects;
    return digest(timed.corrections);
  }

  Pace pace(uint32_t core) const {
    const double scale = 1e6 / core;
    std::vector<double> times = seconds_;
    for (double& time : times) time *= scale;
    return {to_seconds(elapsed_) * scale / seconds_.size(), spread_of(std::move(times))};
  }

  template <class Count>
  Spread spread(Count GridCounts::*count) const {
    std::vector<double> values;
    values.reserve(counts_.size());
    for (const GridCounts& counts : counts_) values.push_back(counts.*count);
    return spread_of(std::move(values));
  }

  double share_on_grid() const { return double(counts_.size()) / seconds_.size(); }
  double boxes_per_window() const { return double(boxes_) / seconds_.size(); }
  double defects_per_window() const { return double(defects_) / seconds_.size(); }
  double defects_grown_per_window() const {
    GridCounts all;
    for (const GridCounts& counts : counts_) all.add(counts);
    return double(all.defects_grown) / std::max<size_t>(counts_.size(), 1);
  }

 private:
  TimedStream stream_;
  Duration elapsed_{};
  std::vector<double> seconds_;
  std::vector<GridCounts> counts_;
  uint64_t defects_ = 0;
  uint64_t boxes_ = 0;
};

}  // namespace

DistancePoint measure_distance(uint32_t distance, const SimulatedDevice& device,
                               const DistanceOptions& options) {
  const uint32_t units = units_for(distance, options);
  const Planner planner(device.model);
  DistancePoint point{distance, units,
                      options.grid.value_or(planner.quickest(options.rule, planner.window().defects, units)),
                      device.model.windowing()};
  point.protocol = options.protocol.value_or(default_protocol(point.grid, options.cuts));
  check_protocol(point.protocol, point.grid);
  asio::io_context io(1);
  const auto keep_running = asio::make_work_guard(io);
  const auto start_pool = [&](uint32_t size, LateWindows late_windows) {
    const std::shared_ptr<Pool> started =
        std::make_shared<Pool>(io, PoolOptions{.units = size,
                                               .spin = size < usable_cores() ? kSpin : Duration(),
                                               .late_windows = late_windows});
    while (started->stats().responsive_units < size) io.run_one();
    return std::pair(started, started->prepare(device.model));
  };
  const auto whole = start_pool(units, LateWindows::kWait);
  // A grid that the flags ask for shows its own tail. Any other is a node's: it gives way when cores are
  // taken.
  const bool is_forced = options.grid || point.grid.units() == 1 || point.protocol != GridProtocol::kChain ||
                         options.effort != Effort::kBounded;
  const auto [grid_pool, grid_model] =
      is_forced && point.grid.units() == units
          ? whole
          : start_pool(point.grid.units(), is_forced ? LateWindows::kWait : LateWindows::kRepeat);
  Pool& pool = *whole.first;
  const std::shared_ptr<const PoolModel>& model = whole.second;

  const DecodeOptions apart{.rule = options.rule, .grid = GridShape{}};
  const DecodeOptions together{.rule = options.rule,
                               .grid = point.grid,
                               .protocol = point.protocol,
                               .cuts = options.cuts,
                               .effort = options.effort};
  Way one_core(io, pool, model, apart, InFlight::kOne);
  const DecodeOptions planned{.rule = options.rule, .quickest_chain = point.grid};
  Way on_grid(io, *grid_pool, grid_model, is_forced ? together : planned, InFlight::kOne);
  Way pipelined_on_grid(io, pool, model, together, InFlight::kMany);
  Way pipelined_apart(io, pool, model, apart, InFlight::kMany);

  const NoiseKey key(fmt::format("bench distance {} {}", distance, options.seed));
  for (size_t timed = 0, drawn = 0; timed < options.windows; timed += kWindowsPerDraw) {
    const size_t warm_up =
        timed == 0 ? std::min<size_t>(kFirstWarmUpWindows, options.windows) : kLaterWarmUpWindows;
    const size_t count = warm_up + std::min(kWindowsPerDraw, options.windows - timed);
    const std::vector<RoundBatch> batches = draw_windows(device, key, drawn, count);
    drawn += count;
    const uint64_t expected = pipelined_apart.decode(batches, warm_up);
    bool agree = on_grid.decode(batches, warm_up) == expected;
    if (timed < kWindowsForComparison) {
      agree = agree && one_core.decode(batches, warm_up) == expected &&
              pipelined_on_grid.decode(batches, warm_up) == expected;
    }
    if (!agree) {
      throw Error(
          "at distance {} with seed {}, the grid {} and one unit gave different edges; please report this",
          distance, options.seed, to_string(point.grid));
    }
  }

  const auto [core, buffer] = point.windowing;
  point.defects_per_round = on_grid.defects_per_window() / core;
  point.one_core = one_core.pace(core);
  point.on_grid = on_grid.pace(core);
  point.pipelined_on_grid = pipelined_on_grid.pace(core);
  point.pipelined_apart = pipelined_apart.pace(core);
  point.mean_units = on_grid.boxes_per_window();
  point.exchanges = on_grid.spread(&GridCounts::exchanges);
  point.messages = on_grid.spread(&GridCounts::messages);
  point.tree_messages = on_grid.spread(&GridCounts::tree_messages);
  const double passes = half_passes(device.model.parts(), options.rule).size() / 2.0;
  const double alone = point.defects_per_round * (core - 1 + 2 * buffer) * passes;
  if (point.grid.units() > 1) point.given_up = 1 - on_grid.share_on_grid();
  if (alone > 0 && point.grid.units() > 1) point.growth_work = on_grid.defects_grown_per_window() / alone;
  return point;
}

}  // namespace seamgrid
