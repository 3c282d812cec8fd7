#include "job/sizing.h"

#include <cmath>

#include "catalog/cluster.h"
#include "job/policy.h"
#include "job/stripes/choice.h"
#include "pool/planner.h"
#include "sweep/run/batch_schedule.h"

namespace seamgrid {
namespace {

// CPU time of the nodes and generators together. journal/measurements/sizing.md has the runs.
constexpr double kSecondsPerDefect = 110e-9;
constexpr double kSecondsPerRound = 200e-9;
// These four are for each replica.
constexpr double kSecondsPerBatch = 20e-6;
constexpr double kCoresPerStream = 100e-6;
/// Its node, generator and etcd take this however slow the clocks are.
constexpr double kCoresAtRest = 0.12;
/// More again. From `kBatchesWhileAwake` a second on, its threads wake at every turn.
constexpr double kCoresWhileAwake = 0.33;
constexpr double kBatchesWhileAwake = 500;

constexpr double kUsualCores = 8;
constexpr size_t kUsualReplicas = 5;

double batches_per_s(const PreparedEntry& prepared) {
  const StreamPlan plan{prepared.entry, prepared.device, prepared.shot_length, NoiseKey("")};
  return prepared.entry.count * BatchSchedule(plan, Time(), std::nullopt).batch_rate();
}

struct Needs {
  double cores = 0;          ///< With the work of striping, and the wake-ups.
  double bytes_per_s = 0;    ///< Of one copy.
  size_t of_one_stream = 1;  ///< The most machines that any needs.
};

Needs needs_of(const std::vector<PreparedEntry>& logged, size_t replicas, double cores_of_machine) {
  Needs needs;
  double batches = 0;
  for (const PreparedEntry& prepared : logged) {
    if (!prepared.entry.rate) continue;
    const double cores = cores_for({prepared}, replicas);
    const uint32_t substreams = prepared.entry.substreams.value_or(
        substreams_for(cores / prepared.entry.count, {kMostSubstreams, cores_of_machine - 1}));
    const double repeats = substreams > 1 ? JobPolicy::kWorkOfStriping : 1;
    batches += batches_per_s(prepared);
    needs.cores += repeats * cores;
    needs.bytes_per_s +=
        repeats * (0.75 * clocked_defects_per_s({prepared}) +
                   0.5 * prepared.entry.count * *prepared.entry.rate + 100 * batches_per_s(prepared));
    if (substreams == 1 || prepared.entry.substreams) continue;
    const double machines =
        JobPolicy::kRoomForAStripedStream * cores / prepared.entry.count / (cores_of_machine - 1);
    needs.of_one_stream = std::max(
        needs.of_one_stream, static_cast<size_t>(std::ceil(std::min<double>(machines, kMostSubstreams))));
  }
  if (batches != 0)
    needs.cores +=
        double(replicas) * (kCoresAtRest + kCoresWhileAwake * std::min(batches / kBatchesWhileAwake, 1.0));
  return needs;
}

}  // namespace

double cores_for(const std::vector<PreparedEntry>& logged, size_t replicas) {
  double cores = 0;
  for (const PreparedEntry& prepared : logged) {
    const StreamEntry& entry = prepared.entry;
    if (!entry.rate) continue;
    const Duration more = defect_cost(std::max(entry.rule, kDefaultRule)) - defect_cost(kDefaultRule);
    cores += (kSecondsPerDefect + to_seconds(more)) * clocked_defects_per_s({prepared}) +
             kSecondsPerRound * entry.count * *entry.rate +
             double(replicas) * (kSecondsPerBatch * batches_per_s(prepared) + kCoresPerStream * entry.count);
  }
  return cores;
}

double cores_alone_for(const std::vector<PreparedEntry>& logged, size_t replicas, double cores_of_machine) {
  return needs_of(logged, replicas, cores_of_machine).cores;
}

size_t machines_for(const std::vector<PreparedEntry>& logged, size_t replicas, double cores_of_machine) {
  if (cores_for(logged, replicas) < 1) return 0;
  const Needs needs = needs_of(logged, replicas, cores_of_machine);
  const double working = std::min(std::ceil(needs.cores / (JobPolicy::kUsableShare * cores_of_machine)), 1e9);
  return std::max<size_t>({static_cast<size_t>(working) + 1, needs.of_one_stream, kLeastReplicas});
}

std::string describe_needs(const std::vector<PreparedEntry>& logged) {
  size_t replicas = kLeastReplicas;
  size_t machines = machines_for(logged, replicas, kUsualCores);
  if (machines == 0) return {};
  while (replicas < std::min(machines, kUsualReplicas))
    machines = machines_for(logged, ++replicas, kUsualCores);
  const Needs needs = needs_of(logged, replicas, kUsualCores);
  const double megabytes = 1e-6 * needs.bytes_per_s * double(replicas) / double(machines);
  return fmt::format(
      "The clocks take about {:.0f} cores. With room for a failure, that is {} machines of {} cores.{}\n"
      "With {} replicas, each machine writes {:.0f} MB/s to its disk, and its network carries {:.0f} Mbit/s "
      "each way.\n",
      std::ceil(needs.cores), machines, kUsualCores,
      needs.of_one_stream > 1 ? " One stream needs several of them, so submit it as a job." : "", replicas,
      std::ceil(megabytes), std::ceil(8 * megabytes * double(replicas - 1) / double(replicas)));
}

}  // namespace seamgrid
