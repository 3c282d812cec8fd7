#include "client/client.h"

#include <benchmark/benchmark.h>

#include <thread>

#include "client/live_cluster.testing.h"
#include "model/fixtures.testing.h"
#include "rounds/codec.h"

// Each benchmark starts three nodes of $SEAMGRID_PROGRAM.

namespace seamgrid {
namespace {

Model model_of_distance(uint32_t distance, double p_bulk = 0.003) {
  return compile_model(surface_code_dem({.distance = distance, .p_bulk = p_bulk}), "surface code");
}

void open_both_ends(Client& client, size_t number, const Model& model) {
  const StreamName name{"user" + std::to_string(number % 60), std::to_string(number)};
  const auto producer = client.open_producer(name, model, {});
  client.open_consumer(name);
}

void open_with_a_known_model(benchmark::State& state) {
  const LiveCluster cluster;
  Client client(cluster.file());
  const Model model = model_of_distance(51);
  const auto kept = client.open_producer({"ada", "first"}, model, {});
  for (size_t number = 0; state.KeepRunning();) open_both_ends(client, number++, model);
}
BENCHMARK(open_with_a_known_model)->Iterations(100)->UseRealTime()->Unit(benchmark::kMillisecond);

void open_with_a_new_model(benchmark::State& state) {
  const LiveCluster cluster;
  Client client(cluster.file());
  for (size_t number = 0; state.KeepRunning(); number++) {
    state.PauseTiming();
    const Model model = model_of_distance(51, 0.001 * double(number + 1));
    state.counters["model_bytes"] = double(model.bytes().size());
    state.ResumeTiming();
    open_both_ends(client, number, model);
  }
}
BENCHMARK(open_with_a_new_model)->Iterations(5)->UseRealTime()->Unit(benchmark::kMillisecond);

void open_a_thousand_at_once(benchmark::State& state) {
  const LiveCluster cluster;
  Client client(cluster.file());
  const Model model = model_of_distance(15);
  while (state.KeepRunning()) {
    std::vector<std::jthread> users(1000);
    for (size_t number = 0; number < users.size(); number++) {
      users[number] = std::jthread([&, number] { open_both_ends(client, number, model); });
    }
  }
}
BENCHMARK(open_a_thousand_at_once)->Iterations(1)->UseRealTime()->Unit(benchmark::kMillisecond);

/// From offering a shot of three quiet rounds to reading its correction, with nothing else going on.
void one_tiny_shot(benchmark::State& state) {
  constexpr uint32_t kRounds = 3;
  const LiveCluster cluster;
  Client client(cluster.file());
  const auto producer =
      client.open_producer({"ada", "tiny"}, compile_model(surface_code_dem({.rounds = kRounds}), "tiny"), {});
  const auto consumer = client.open_consumer({"ada", "tiny"});
  Bytes code;
  encode_rounds(RoundLists{.starts = std::vector<uint32_t>(kRounds + 1)}, code);
  while (state.KeepRunning()) {
    if (producer->offer({{producer->next(), kRounds, kRounds}, Blob(code)}) || !consumer->read(kAges)) {
      state.SkipWithError("the shot was refused or lost");
    }
  }
}
BENCHMARK(one_tiny_shot)->Iterations(1000)->UseRealTime()->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace seamgrid
