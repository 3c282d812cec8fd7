#include "noise/generator.h"

#include <benchmark/benchmark.h>

#include "rounds/codec.h"
#include "sweep/check/ledger.h"
#include "sweep/devices/model_cache.h"

namespace seamgrid {
namespace {

enum class Steps : uint8_t { kGenerate, kAlsoEncodeAndDigest };

/// Makes one window of each circuit in turn, so that with many circuits no table stays in cache.
void run(benchmark::State& state, const std::vector<ModelSource>& circuits, Steps steps) {
  const auto devices = ModelCache().load_all(circuits);
  const NoiseKey key("benchmark");
  Generator generator;
  Sample sample;
  Bytes code;
  Round next = 100;
  double defects = 0;
  for ([[maybe_unused]] auto iteration : state) {
    for (const auto& device : devices) {
      const uint32_t rounds = device->model.windowing().core;
      generator.generate(*device, key, {{next, 0, next}, rounds}, sample);
      next += rounds;
      defects += static_cast<double>(sample.defects.items.size());
      if (steps == Steps::kGenerate) continue;
      code.clear();
      encode_rounds(sample.defects, code);
      benchmark::DoNotOptimize(Digest(sample));
    }
  }
  state.counters["per_defect"] = {defects, benchmark::Counter::kIsRate | benchmark::Counter::kInvert};
}

void one_circuit(benchmark::State& state) {
  const ModularCircuit circuit{.distance = static_cast<uint32_t>(state.range(0)),
                               .p_bulk = static_cast<double>(state.range(1)) / 1000};
  run(state, {circuit}, Steps::kGenerate);
}
BENCHMARK(one_circuit)->ArgsProduct({{15, 51}, {1, 5}})->ArgNames({"d", "p_bulk_permille"});

void seventy_circuits(benchmark::State& state, Steps steps) {
  std::vector<ModelSource> circuits;
  for (uint32_t distance = 15; distance <= 51; distance += 6) {
    for (const double p_bulk : {0.001, 0.002, 0.003, 0.004, 0.005}) {
      for (const double p_seam : {0.08, 0.1}) {
        circuits.emplace_back(ModularCircuit{.distance = distance, .p_bulk = p_bulk, .p_seam = p_seam});
      }
    }
  }
  run(state, circuits, steps);
}
BENCHMARK_CAPTURE(seventy_circuits, generate, Steps::kGenerate);
BENCHMARK_CAPTURE(seventy_circuits, also_encode_and_digest, Steps::kAlsoEncodeAndDigest);

}  // namespace
}  // namespace seamgrid
