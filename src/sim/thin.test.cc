// Jobs with thin entries, beside the same with full copies.

#include <gtest/gtest.h>

#include "base/setting.testing.h"
#include "sim/grey.testing.h"
#include "sim/job.testing.h"

namespace seamgrid::simulator {
namespace {

/// Five machines that are 3 ms apart.
struct RunningJob {
  struct Measure {
    double bytes_saved = 0;
    double most_saved_over_mean = 0;
    Duration median_lag{};
    Duration p99_lag{};
    Duration worst_lag{};
  };

  explicit RunningJob(bool is_thin)
      : cluster(setting("SEAMGRID_FIRST_SEED", 0),
                {.nodes = 5,
                 .jobs_are_thin = is_thin,
                 .network = {.least_delay = 1500us, .most_delay = 2ms},
                 .units = {.count = 4, .per_defect = 0us, .per_round = 50us},
                 .log = {}}) {
    cluster.found();
    job.submit();
    cluster.await(10s, "the streams", [&] { return !job.streams().back().lags.empty(); });
    cluster.world.run_for(2s);
  }

  std::map<NodeId, uint64_t> bytes_saved() {
    std::map<NodeId, uint64_t> bytes;
    for (const NodeId node : cluster.nodes()) {
      if (const auto status = cluster.server(node).status())
        bytes[node] = status->report.counters.at("bytes_of_rounds_saved");
    }
    return bytes;
  }

  Measure measure(Duration span) {
    for (Stream& stream : job.streams()) stream.lags.clear();
    std::map<NodeId, uint64_t> before = bytes_saved();
    cluster.world.run_for(span);
    std::vector<Duration> lags;
    for (const Stream& stream : job.streams())
      lags.insert(lags.end(), stream.lags.begin(), stream.lags.end());
    std::ranges::sort(lags);
    uint64_t total = 0;
    uint64_t most = 0;
    for (const auto& [node, bytes] : bytes_saved()) {
      total += bytes - before[node];
      most = std::max(most, bytes - before[node]);
    }
    const Measure found{double(total), double(most * before.size()) / double(total), lags.at(lags.size() / 2),
                        lags.at(lags.size() * 99 / 100), lags.back()};
    fmt::print("{}: {} bytes saved, {:.2f} of the mean by one node; lag {} ms, p99 {}, worst {}\n",
               cluster.file.jobs_are_thin ? "thin" : "full", total, found.most_saved_over_mean,
               found.median_lag / 1ms, found.p99_lag / 1ms, found.worst_lag / 1ms);
    return found;
  }

  Cluster cluster;
  Job job{cluster,
          {.streams = 30,
           .clocked_shots = 100'000'000,
           .unlogged = {.max_shots = 1},
           .stream = {.batch_rounds = 40, .batch_period = 20ms, .confirm_period = 1s}}};
};

/// One cluster may exist at a time.
std::pair<RunningJob::Measure, RunningJob::Measure> full_and_thin(
    const std::function<RunningJob::Measure(RunningJob&)>& story) {
  const auto tell = [&](bool is_thin) {
    RunningJob running(is_thin);
    return story(running);
  };
  const RunningJob::Measure full = tell(false);
  return {full, tell(true)};
}

TEST(ThinJob, SavesFewerBytesAndSpreadsThem) {
  const auto [full, thin] = full_and_thin([](RunningJob& running) { return running.measure(4s); });
  EXPECT_LT(thin.bytes_saved, 0.75 * full.bytes_saved);
  EXPECT_LT(thin.most_saved_over_mean, 1.25);
}

TEST(ThinJob, IsNotLateForAMachineThatStutters) {
  const auto [full, thin] = full_and_thin([](RunningJob& running) {
    const auto fault = stutter(running.cluster, 1, 40ms, 100ms);
    running.cluster.world.run_for(3s);
    return running.measure(8s);
  });
  EXPECT_LT(thin.p99_lag, 50ms);
}

TEST(ThinJob, LosesLittleTimeWithTwoMachines) {
  const auto [full, thin] = full_and_thin([](RunningJob& running) {
    for (const NodeId node : {1, 3}) running.cluster.server(node).lose_power();
    return running.measure(3s);
  });
  EXPECT_LT(thin.worst_lag, full.worst_lag + 100ms);
}

}  // namespace
}  // namespace seamgrid::simulator
