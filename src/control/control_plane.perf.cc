#include <benchmark/benchmark.h>

#include "control/test_cluster.testing.h"

namespace seamgrid {
namespace {

/// Asks one node for `count` new streams at once, and waits for the last.
void create_at_once(ControlTestCluster& cluster, NodeId node, const std::string& prefix, size_t count) {
  cluster.call(node, [&](ControlPlane& plane, const ControlPlane::Done& done) {
    const auto left = std::make_shared<size_t>(count);
    for (size_t index = 0; index < count; ++index) {
      plane.create_stream({.user = prefix, .name = std::to_string(index), .model_id = std::string(64, 'a')},
                          [left, done](const CatalogResult& result) {
                            SG_CHECK(result.stream);
                            if (--*left == 0) done(result);
                          });
    }
  });
}

/// The arguments are the streams that exist already, and those created at once through each of five nodes.
/// With 1, the nodes take turns instead.
void create_streams(benchmark::State& state) {
  constexpr NodeId kNodes = 5;
  ControlTestCluster cluster(kNodes);
  cluster.start_all();
  SG_CHECK(cluster.wait_until_running_nodes_are_healthy());
  create_at_once(cluster, 0, "old", state.range(0));
  size_t turn = 0;
  for ([[maybe_unused]] auto iteration : state) {
    std::vector<std::jthread> nodes;
    for (NodeId node = 0; node < (state.range(1) == 1 ? 1 : kNodes); ++node, ++turn) {
      nodes.emplace_back(create_at_once, std::ref(cluster), turn % kNodes, std::to_string(turn),
                         state.range(1));
    }
  }
}
BENCHMARK(create_streams)
    ->Args({1, 1})
    ->Args({2000, 1})
    ->Iterations(100)
    ->UseRealTime()
    ->Unit(benchmark::kMillisecond);
BENCHMARK(create_streams)
    ->Args({1, 200})
    ->Iterations(1)
    ->Repetitions(3)
    ->UseRealTime()
    ->Unit(benchmark::kMillisecond);

/// Creates and deletes streams for minutes. etcd's database should stop growing, and a node should
/// still rejoin once etcd's log has been cut short.
void churn(benchmark::State& state) {
  ControlTestCluster cluster(3);
  cluster.start_all();
  SG_CHECK(cluster.wait_until_running_nodes_are_healthy());
  create_at_once(cluster, 0, "old", 400);
  const Path database = cluster.data_dir(0) / "control/etcd/member/snap/db";
  for ([[maybe_unused]] auto iteration : state) {
    for (int minute = 1; minute <= state.range(0); ++minute) {
      for (const Time end = Clock::now() + std::chrono::minutes(1); Clock::now() < end;
           ++state.counters["streams"]) {
        const StreamId id = cluster.create(0, "brief").stream.value().id;
        cluster.call(1, [id](ControlPlane& plane, ControlPlane::Done done) {
          plane.delete_stream(id, std::move(done));
        });
      }
      state.counters[fmt::format("db_bytes_{}", minute)] = std::filesystem::file_size(database);
    }
  }
  cluster.stop(2);
  const Time restart = Clock::now();
  cluster.start(2);
  SG_CHECK(cluster.wait_until_running_nodes_are_healthy() && cluster.catalog(2) == cluster.catalog(0));
  state.counters["rejoin_s"] = to_seconds(Clock::now() - restart);
}
BENCHMARK(churn)->Arg(6)->Iterations(1)->UseRealTime()->Unit(benchmark::kSecond);

}  // namespace
}  // namespace seamgrid
