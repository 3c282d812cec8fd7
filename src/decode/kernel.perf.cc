// Time a defect, for the kernel and for each step that a unit takes around it. The models are the test
// lattices, which need no Stim; bench/versus_pymatching.py measures real circuits.

#include "decode/kernel.h"

#include <benchmark/benchmark.h>

#include <algorithm>

#include "base/error.h"
#include "decode/segment_steps.h"
#include "decode/syndrome_check.h"
#include "model/fixtures.testing.h"
#include "rounds/codec.h"
#include "rounds/sample.testing.h"

namespace seamgrid {
namespace {

/// Shots of one window, too many for the processor to learn their branches, at each stage of decoding.
struct Workload {
  struct Shot {
    RoundLists defects;
    Bytes code;
    std::vector<SlabEdge> edges;
    RoundLists corrections;
  };

  /// The arguments are the distance, and the bulk noise in thousandths.
  explicit Workload(const benchmark::State& state)
      : noisy(compile_noisy_model(surface_code_dem({.distance = static_cast<uint32_t>(state.range(0)),
                                                    .p_bulk = 0.001 * state.range(1)}),
                                  "lattice")),
        model(noisy.model),
        segment(segment_at(noisy.model.windowing(), 2 * state.range(0), 0)) {
    std::mt19937_64 random(1);
    Kernel kernel;
    while (defects < 200'000) {
      Shot& shot = shots.emplace_back();
      shot.defects = sample_shot(noisy, segment.end, random).defects;
      defects += shot.defects.items.size();
      encode_rounds(shot.defects, shot.code);
      SG_CHECK(kernel.decode(model, Rule::kPlain, segment.window, shot.defects, shot.edges));
      keep_core(noisy.model, segment, shot.edges, shot.corrections);
    }
  }

  template <class Step>
  void time(benchmark::State& state, Step step) const {
    while (state.KeepRunning()) {
      for (const Shot& shot : shots) step(shot);
    }
    state.counters["per_defect"] = {
        static_cast<double>(defects),
        benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert};
  }

  NoisyModel noisy;
  KernelModel model;
  Segment segment;
  std::vector<Shot> shots;
  size_t defects = 0;
};

void kernel_decode(benchmark::State& state, Rule rule) {
  const Workload load(state);
  Kernel kernel;
  std::vector<SlabEdge> edges;
  state.SetLabel(std::string(instruction_set_name(default_instruction_set())));
  load.time(state, [&](const auto& shot) {
    kernel.decode(load.model, rule, load.segment.window, shot.defects, edges);
  });
}

void kernel_grow(benchmark::State& state) {
  const Workload load(state);
  Kernel kernel;
  std::vector<SlabEdge> edges;
  Growth growth;
  load.time(state, [&](const auto& shot) {
    kernel.grow(load.model, load.segment.window, shot.defects, {}, edges, growth);
  });
}

/// What any call costs, such as a junction's: the time is for two defects in one round.
void kernel_least_call(benchmark::State& state) {
  const KernelModel model(compile_model(surface_code_dem({.distance = 15}), "lattice"));
  const Edge& edge = *std::ranges::find(model.model().kind(9, kEndless).edges, Far::kSameRound, &Edge::far);
  const RoundLists defects{{edge.from, edge.to}, {0, 2}};
  Kernel kernel;
  std::vector<SlabEdge> edges;
  while (state.KeepRunning())
    kernel.decode(model, Rule::kPlain, {kEndless, 9, 10, Sides::kClosed}, defects, edges);
}

void step_decode_rounds(benchmark::State& state) {
  const Workload load(state);
  RoundLists defects;
  load.time(state, [&](const auto& shot) {
    defects.clear();
    decode_rounds(shot.code, 0, load.segment.end, defects);
  });
}

void step_keep_core(benchmark::State& state) {
  const Workload load(state);
  RoundLists kept;
  load.time(state, [&](const auto& shot) { keep_core(load.noisy.model, load.segment, shot.edges, kept); });
}

void step_check(benchmark::State& state) {
  const Workload load(state);
  SyndromeCheck check;
  load.time(state, [&](const auto& shot) {
    SG_CHECK(check.cancels(load.noisy.model, load.segment.end, 0, {}, shot.defects, shot.corrections));
  });
}

void step_encode_rounds(benchmark::State& state) {
  const Workload load(state);
  Bytes code;
  load.time(state, [&](const auto& shot) {
    code.clear();
    encode_rounds(shot.corrections, code);
  });
}

void points(benchmark::internal::Benchmark* benchmark) {
  benchmark->ArgsProduct({{15, 25, 51}, {1, 3}})
      ->ArgNames({"d", "p_per_mille"})
      ->Unit(benchmark::kMillisecond);
}

BENCHMARK_CAPTURE(kernel_decode, plain, Rule::kPlain)->Apply(points);
BENCHMARK_CAPTURE(kernel_decode, correlated, Rule::kCorrelated)->Apply(points);
BENCHMARK(kernel_grow)->Apply(points);
BENCHMARK(kernel_least_call);
BENCHMARK(step_decode_rounds)->Apply(points);
BENCHMARK(step_keep_core)->Apply(points);
BENCHMARK(step_check)->Apply(points);
BENCHMARK(step_encode_rounds)->Apply(points);

}  // namespace
}  // namespace seamgrid
