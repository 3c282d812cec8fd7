// What a second of leading costs, with the generators' answers made on the spot and left out of the time.

#include "job/lead/lead.h"

#include <benchmark/benchmark.h>

#include "job/lead/known_counts.h"
#include "job/lead/plans.testing.h"
#include "runtime/simulated_loop.testing.h"
#include "system/os_threads.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

constexpr RunTag kRun = PointsJob::kRun;
constexpr uint32_t kReplicas = 5;

struct Machine final : LeadMachine {
  Loop& lead_loop() override { return loop; }
  Threads& threads() override { return os_threads; }
  int64_t unix_ms() const override { return 0; }
  std::set<NodeId> gather(RunCounts&, const std::map<NodeId, Member>&, RunTag) override { std::abort(); }
  Catalog read_catalog() override { std::abort(); }
  JobFile save_result(const std::map<NodeId, Member>&, RunTag, ByteView) override { std::abort(); }

  SimulatedLoop loop;
  OsThreads os_threads;
};

VisitReply answer(KnownCounts& known, const Visit& visit) {
  VisitReply reply{visit.lead, visit.number, 1, true};
  reply.report = {{{kRun, {.is_ready = true}}}, {.cores = 8}};
  const Visit::Run& run = visit.runs.at(kRun);
  known.add_changes({{kRun, run.heard}}, reply);
  if (run.progress) known.on_progress(kRun, *run.progress, visit.lead);
  return reply;
}

/// Nodes, points with a stream, and unlogged points. Each node counts eight leases between two visits.
void lead_for_a_second(benchmark::State& state) {
  const auto nodes = static_cast<uint32_t>(state.range(0));
  const auto streams = static_cast<uint32_t>(state.range(1));
  const PointsJob job(streams, state.range(2));
  JobCatalog catalog{
      .jobs = {{"job", job.record}}, .stream_counts = {{kRun, streams}}, .users = {{"ada", {}}}};
  for (NodeId node = 0; node < nodes; ++node) catalog.members[node].id = node;
  Machine machine;
  const GeneratorState known{
      std::make_shared<const JobCatalog>(catalog), 1, {{kRun, job.planned}}, {{kRun, machine.loop.now()}}};
  const std::unique_ptr<ThreadPool> pool = machine.threads().make_pool(1);
  std::deque<std::pair<NodeId, Bytes>> mail;
  Lead lead(machine, *pool,
            {[&](NodeId node, const ToFollower& visit) { mail.emplace_back(node, pack(visit)); }});
  std::vector<KnownCounts> followers(nodes);
  std::vector<std::deque<RangeLease>> leases(nodes);
  double sent = 0;
  double received = 0;
  for (uint64_t shots = 1; [[maybe_unused]] auto each : state) {
    for (uint32_t point = 0; point < streams; ++point) {
      for (uint32_t copy = 0; copy < kReplicas; ++copy)
        followers[(point * kReplicas + copy) % nodes].on_news(
            {.streams = {PointsJob::news(point, 100 * shots)}});
    }
    ++shots;
    Duration spent{};
    const auto timed = [&](const auto& work) {
      const Time start = Clock::now();
      work();
      spent += Clock::now() - start;
    };
    for (int step = 0; step < 20; ++step, machine.loop.run_for(50ms)) {
      timed([&] { lead.step(known); });
      for (; !mail.empty(); mail.pop_front()) {
        const NodeId node = mail.front().first;
        const auto visit = std::get<Visit>(unpack<ToFollower>(mail.front().second));
        VisitReply reply = answer(followers[node], visit);
        for (auto& held = leases[node]; !held.empty() && reply.results.size() < 8; held.pop_front())
          reply.results.push_back({held.front(), {{.shots = held.front().shots, .seconds = 0.25}}});
        leases[node].insert(leases[node].end(), visit.leases.begin(), visit.leases.end());
        const Bytes packed = pack(reply);
        sent += static_cast<double>(mail.front().second.size());
        received += static_cast<double>(packed.size());
        timed([&] { lead.on_reply(node, unpack<VisitReply>(packed)); });
      }
    }
    state.SetIterationTime(to_seconds(spent));
  }
  state.counters["sent"] = {sent, benchmark::Counter::kAvgIterations};
  state.counters["received"] = {received, benchmark::Counter::kAvgIterations};
}
BENCHMARK(lead_for_a_second)
    ->Args({5, 400, 0})
    ->Args({80, 10'000, 0})
    ->Args({80, 0, 10'000})
    ->Iterations(20)
    ->UseManualTime()
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace seamgrid
