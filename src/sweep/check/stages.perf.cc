// What a sweep spends on each defect, stage by stage. The streams of a workload take turns as their clocks
// would have them, and the second-level cache is emptied before each batch is made and before it is checked.
//
//   SEAMGRID_WORKLOAD=FILE build/src/sweep/sweep_perf --benchmark_filter=stages --benchmark_repetitions=9

#include <benchmark/benchmark.h>

#include <algorithm>
#include <deque>
#include <map>
#include <random>

#include "model/dem/observable_sets.h"
#include "rounds/codec.h"
#include "sweep/check/checker.h"
#include "sweep/devices/model_cache.h"

namespace seamgrid {
namespace {

constexpr double kSeconds = 0.2;         ///< Of the workload's clocks.
constexpr double kLingerSeconds = 8e-3;  ///< A batch has the segments of about this long.
constexpr double kEdgesPerDefect = 0.55;

struct Batch {
  size_t stream;
  double due;
  CorrectionBatch corrections;
  Sample syndrome;  ///< Of `corrections`.
};

/// Corrections as dense as a decoder's, so that no decoder is needed.
void invent_corrections(const Model& model, std::mt19937_64& random, std::vector<EdgeIndex>& carried,
                        std::vector<DetectorIndex>& flipped, Batch& batch) {
  const Extent& extent = batch.corrections.extent;
  batch.corrections.carried_in = carried;
  RoundLists edges;
  for (uint32_t round = 0; round < extent.rounds; ++round) {
    const RoundKind& kind = model.kind(extent.at(round).round_in_shot, extent.shot_length);
    std::geometric_distribution<uint32_t> gap(kEdgesPerDefect * expected_defects(kind) / kind.edges.size());
    std::vector<DetectorIndex> here = std::exchange(flipped, {});
    carried.clear();
    for (EdgeIndex index = gap(random); index < kind.edges.size(); index += 1 + gap(random)) {
      const Edge& edge = kind.edges[index];
      edges.items.push_back(index);
      here.push_back(edge.from);
      if (edge.far != Far::kBoundary) (edge.far == Far::kSameRound ? here : flipped).push_back(edge.to);
      if (edge.far == Far::kNextRound) carried.push_back(index);
    }
    edges.end_round();
    cancel_pairs(here);
    batch.syndrome.defects.add_round(here);
  }
  batch.syndrome.observables.resize(extent.rounds * observable_words(model));
  Bytes code;
  encode_rounds(edges, code);
  batch.corrections.edges = Blob(code);
}

struct Mix {
  std::vector<StreamPlan> plans;
  std::vector<Batch> batches;  ///< In the order that they are due.

  explicit Mix(const Path& file) {
    const Workload workload = read_workload(file, {});
    std::vector<ModelSource> sources;
    sources.reserve(workload.entries.size());
    for (const StreamEntry& entry : workload.entries) sources.push_back(entry.source);
    const auto devices = ModelCache().load_all(sources);
    std::mt19937_64 random(1);
    for (size_t i = 0; i < devices.size(); ++i) {
      const auto* circuit = std::get_if<ModularCircuit>(&sources[i]);
      const Round length = circuit != nullptr ? circuit->shot_length : devices[i]->model.source_length();
      for (uint32_t copy = 0; copy < workload.entries[i].count; ++copy) {
        plans.push_back({workload.entries[i], devices[i], length, NoiseKey(std::to_string(plans.size()))});
        add_batches(plans.size() - 1, random);
      }
    }
    std::ranges::stable_sort(batches, {}, &Batch::due);
  }

  void add_batches(size_t stream, std::mt19937_64& random) {
    const StreamPlan& plan = plans[stream];
    const Model& model = plan.device->model;
    const double rate = plan.entry.rate.value_or(1e4);
    const double phase = std::uniform_real_distribution()(random);
    std::vector<EdgeIndex> carried;
    std::vector<DetectorIndex> flipped;
    for (Extent extent{.shot_length = plan.shot_length};; extent = {extent.end(), 0, plan.shot_length}) {
      Segment last;
      while (extent.rounds < rate * kLingerSeconds) {
        last = segment_at(model.windowing(), plan.shot_length, extent.end().round_in_shot);
        extent.rounds += last.end - last.begin;
      }
      const double due = (static_cast<double>(extent.first.round) + phase * extent.rounds) / rate;
      if (due > kSeconds) return;
      const Round depends_until = extent.end().round + last.window.end - last.end;
      batches.push_back({stream, due, {.extent = extent, .depends_until = depends_until}});
      invent_corrections(model, random, carried, flipped, batches.back());
    }
  }
};

void empty_cache() {
  static const Bytes kOther(size_t{2} << 20, 1);
  uint64_t sum = 0;
  for (size_t i = 0; i < kOther.size(); i += 64) sum += kOther[i];
  benchmark::DoNotOptimize(sum);
}

/// Adds up each stage's time, and leaves out any turn so slow that the thread must have been put aside.
class Stopwatch {
 public:
  void time(const std::string& stage, size_t defects, const auto& work) {
    const Time start = Clock::now();
    work();
    const double nanoseconds = 1e9 * to_seconds(Clock::now() - start);
    if (nanoseconds > 2e5 + 20.0 * static_cast<double>(defects)) return;
    totals_[stage].first += nanoseconds;
    totals_[stage].second += static_cast<double>(defects);
  }

  void report(benchmark::State& state) const {
    for (const auto& [stage, total] : totals_) {
      state.counters[stage] = total.first / total.second;
      state.counters["ns_per_defect"] += total.first / total.second;
    }
  }

 private:
  std::map<std::string, std::pair<double, double>> totals_;
};

void stages(benchmark::State& state) {
  const char* const file = std::getenv("SEAMGRID_WORKLOAD");
  static const Mix kMix(file != nullptr ? file : "bench/workloads/night.toml");
  NoiseSampler sampler;
  Sample sample;
  Bytes code;
  Stopwatch watch;
  for ([[maybe_unused]] auto iteration : state) {
    std::deque<Checker> checkers;
    for (const StreamPlan& plan : kMix.plans) checkers.emplace_back(plan, Checker::Options{});
    for (const Batch& batch : kMix.batches) {
      const StreamPlan& plan = kMix.plans[batch.stream];
      const Extent& extent = batch.corrections.extent;
      const size_t defects = batch.syndrome.defects.items.size();
      empty_cache();
      watch.time("draw", defects, [&] { sampler.generate(*plan.device, plan.key, extent, sample); });
      code.clear();
      watch.time("encode", defects, [&] { encode_rounds(sample.defects, code); });
      watch.time("digest", defects, [&] { benchmark::DoNotOptimize(Digest(*plan.device, extent, sample)); });

      Checker& checker = checkers[batch.stream];
      const Round beyond = batch.corrections.depends_until - extent.end().round;
      checker.withdraw_from(extent.first.round);
      checker.expect({extent, Time::max(), Digest(*plan.device, extent, batch.syndrome)});
      if (beyond != 0) checker.expect({{extent.end(), static_cast<uint32_t>(beyond), plan.shot_length}});
      empty_cache();
      CorrectionBatch arrived = batch.corrections;
      arrived.edges = Blob(Bytes(arrived.edges.view().begin(), arrived.edges.view().end()));
      const Time now = Time() + from_seconds(extent.end().round / plan.entry.rate.value_or(1e4) + 0.01);
      watch.time("check", defects, [&] { checker.accept(checker.examine(arrived, now)); });
      if (checker.deliveries().wrong != 0) return state.SkipWithError("a right correction was called wrong");
    }
  }
  watch.report(state);
}
BENCHMARK(stages)->Iterations(1)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace seamgrid
