#include "rounds/samples/bits.h"

#include <benchmark/benchmark.h>

#include <random>

namespace seamgrid {
namespace {

/// The argument is how many detectors in a thousand fire.
void list_defects(benchmark::State& state) {
  constexpr uint32_t kRoundDetectors = 1249;
  constexpr uint32_t kRounds = 4000;
  std::mt19937 random(1);
  Bytes bits(kRoundDetectors * kRounds / 8);
  for (uint64_t bit = 0; bit < 8 * bits.size(); bit++) {
    if (static_cast<int64_t>(random() % 1000) < state.range(0)) flip_bit(bits, bit);
  }

  std::vector<uint32_t> list(kRoundDetectors + kListSlack);
  double defects = 0;
  while (state.KeepRunning()) {
    for (uint64_t round = 0; round < kRounds; round++) {
      defects += list_set_bits(bits, round * kRoundDetectors, kRoundDetectors, list.data()) - list.data();
    }
  }
  state.counters["per_defect"] = {defects, benchmark::Counter::kIsRate | benchmark::Counter::kInvert};
}
BENCHMARK(list_defects)->Arg(23)->Arg(60)->Arg(95);

}  // namespace
}  // namespace seamgrid
