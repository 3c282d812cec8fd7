#include <benchmark/benchmark.h>

#include "base/process.h"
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
  cluster.file.limits.user.streams = 100'000;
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
    ->Args({16000, 1})
    ->Iterations(100)
    ->UseRealTime()
    ->Unit(benchmark::kMillisecond);
BENCHMARK(create_streams)
    ->Args({1, 200})
    ->Iterations(1)
    ->Repetitions(3)
    ->UseRealTime()
    ->Unit(benchmark::kMillisecond);

/// Creates so many streams through three nodes at once, and then deletes them likewise.
void create_and_delete(benchmark::State& state) {
  constexpr NodeId kNodes = 3;
  ControlTestCluster cluster(kNodes);
  cluster.file.limits.user.streams = 100'000;
  cluster.start_all();
  SG_CHECK(cluster.wait_until_running_nodes_are_healthy());
  const auto timed_on_each_node = [&](const char* name, const std::function<void(NodeId)>& work) {
    const Time start = Clock::now();
    std::vector<std::jthread> nodes;
    for (NodeId node = 0; node < kNodes; ++node) nodes.emplace_back(work, node);
    nodes.clear();
    state.counters[name] = to_seconds(Clock::now() - start);
  };
  for ([[maybe_unused]] auto iteration : state) {
    timed_on_each_node("create_s", [&](NodeId node) {
      create_at_once(cluster, node, std::to_string(node), state.range(0) / kNodes);
    });
    std::array<DeleteStreams, kNodes> shares;
    size_t turn = 0;
    for (const auto& [id, stream] : cluster.catalog(0).streams) shares[turn++ % kNodes].acknowledged[id] = 0;
    timed_on_each_node("delete_s", [&](NodeId node) {
      cluster.call(node, [&](ControlPlane& plane, const ControlPlane::Done& done) {
        const auto left = std::make_shared<size_t>(shares[node].acknowledged.size());
        for (const auto& [id, rounds] : shares[node].acknowledged) {
          plane.delete_stream(id, [left, done](const CatalogResult& result) {
            SG_CHECK(result.outcome == CatalogResult::Outcome::kDone);
            if (--*left == 0) done(result);
          });
        }
      });
    });
  }
}
BENCHMARK(create_and_delete)->Arg(16002)->Iterations(1)->UseRealTime()->Unit(benchmark::kSecond);

double etcd_private_mib(const ControlTestCluster& cluster) {
  const Path data = cluster.data_dir(0) / "control/etcd";
  const pid_t pid = find_processes({"--name=node0", "--data-dir=" + data.string()}).at(0);
  const std::string status(text_of(read_file(fmt::format("/proc/{}/status", pid))));
  constexpr std::string_view kField = "RssAnon:";
  return std::stod(status.substr(status.find(kField) + kField.size())) / 1024;
}

/// Creates and deletes streams, so many at once, for three times the 5,000 writes that etcd keeps in memory.
/// Its memory and database should stop growing, and a node should still rejoin once its log is cut short.
void churn(benchmark::State& state) {
  constexpr uint64_t kWritesPerSample = 1500;
  constexpr int kSamples = 10;
  ControlTestCluster cluster(3);
  cluster.start_all();
  SG_CHECK(cluster.wait_until_running_nodes_are_healthy());
  create_at_once(cluster, 0, "old", 400);
  const Path database = cluster.data_dir(0) / "control/etcd/member/snap/db";
  for ([[maybe_unused]] auto iteration : state) {
    for (int sample = 1; sample <= kSamples;) {
      create_at_once(cluster, 0, "brief", state.range(0));
      const Catalog catalog = cluster.catalog(0);
      DeleteStreams deletion;
      for (const auto& [id, stream] : catalog.streams) {
        if (stream.user == "brief") deletion.acknowledged[id] = 0;
      }
      cluster.change(deletion);
      if (catalog.etcd_revision() < sample * kWritesPerSample) continue;
      fmt::print(stderr, "{} writes: etcd has {:.0f} MiB of memory, and a database of {} kB\n",
                 sample++ * kWritesPerSample, etcd_private_mib(cluster),
                 std::filesystem::file_size(database) / 1000);
    }
  }
  cluster.stop(2);
  const Time restart = Clock::now();
  cluster.start(2);
  SG_CHECK(cluster.wait_until_running_nodes_are_healthy() && cluster.catalog(2) == cluster.catalog(0));
  state.counters["rejoin_s"] = to_seconds(Clock::now() - restart);
}
BENCHMARK(churn)->Arg(1)->Arg(10)->Iterations(1)->UseRealTime()->Unit(benchmark::kSecond);

}  // namespace
}  // namespace seamgrid
