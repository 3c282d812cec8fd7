#include "job/sizing.h"

#include <cmath>

#include "catalog/cluster.h"
#include "job/policy.h"
#include "job/stripes/choice.h"
#include "pool/planner.h"

namespace seamgrid {
namespace {

constexpr double kUsualCores = 8;

struct Needs {
  double cores = 0;  ///< With the work of striping.
  uint32_t most_substreams = 1;
};

Needs needs_of(const std::vector<PreparedEntry>& logged, double cores_of_machine) {
  Needs needs;
  for (const PreparedEntry& prepared : logged) {
    const double cores = cores_for({prepared});
    const uint32_t substreams = prepared.entry.substreams.value_or(
        substreams_for(cores / prepared.entry.count, {kMostSubstreams, cores_of_machine - 1}));
    needs.cores += substreams > 1 ? JobPolicy::kWorkOfStriping * cores : cores;
    if (!prepared.entry.substreams) needs.most_substreams = std::max(needs.most_substreams, substreams);
  }
  return needs;
}

}  // namespace

double cores_for(const std::vector<PreparedEntry>& logged) {
  double rounds_per_s = 0;
  double for_slower_rules = 0;
  for (const PreparedEntry& prepared : logged) {
    rounds_per_s += prepared.entry.count * prepared.entry.rate.value_or(0);
    const Duration more =
        defect_cost(std::max(prepared.entry.rule, kDefaultRule)) - defect_cost(kDefaultRule);
    for_slower_rules += to_seconds(more) * clocked_defects_per_s({prepared});
  }
  return for_slower_rules + JobPolicy::kSecondsPerDefect * clocked_defects_per_s(logged) +
         JobPolicy::kSecondsPerRound * rounds_per_s;
}

size_t machines_for(const std::vector<PreparedEntry>& logged, double cores_of_machine) {
  const auto [cores, most_substreams] = needs_of(logged, cores_of_machine);
  if (cores < 1) return 0;
  const double working = std::min(std::ceil(cores / (JobPolicy::kUsableShare * cores_of_machine)), 1e9);
  return std::max<size_t>({static_cast<size_t>(working) + 1, most_substreams, kLeastReplicas});
}

std::string describe_needs(const std::vector<PreparedEntry>& logged) {
  const size_t machines = machines_for(logged, kUsualCores);
  if (machines == 0) return {};
  const auto [cores, most_substreams] = needs_of(logged, kUsualCores);
  return fmt::format(
      "The clocks take about {:.0f} cores. With room for a failure, that is {} machines of {} cores.{}\n",
      std::ceil(cores), machines, kUsualCores,
      most_substreams > 1 ? " One stream needs several of them, so submit it as a job." : "");
}

}  // namespace seamgrid
