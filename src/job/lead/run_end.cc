#include "job/lead/run_end.h"

#include "catalog/record.h"
#include "job/lead/setbacks.h"
#include "sweep/results/report.h"

namespace seamgrid {
namespace {

void check_replicas_answered(const Catalog& catalog, RunTag run, const RunCounts& counts,
                             const std::set<NodeId>& answered, const std::set<NodeId>& reached) {
  std::string waiting;
  for (const auto& [id, stream] : catalog.streams) {
    const auto seen = counts.streams.find(stream.job_stream);
    if (stream.job_run != run || (seen != counts.streams.end() && seen->second.cursor.done)) continue;
    const size_t heard =
        std::ranges::count_if(stream.replicas, [&](NodeId node) { return answered.contains(node); });
    if (heard >= majority_of(stream.replicas.size())) continue;
    waiting = fmt::format("the counts of {} wait for a majority of its replicas", stream.name);
    const size_t up = std::ranges::count_if(
        stream.replicas, [&](NodeId node) { return answered.contains(node) || reached.contains(node); });
    if (up < majority_of(stream.replicas.size())) throw NodesAreAway("{}", waiting);
  }
  if (!waiting.empty()) throw Unavailable("{}", waiting);
}

}  // namespace

AdvanceRun save_result(LeadMachine& machine, const std::map<NodeId, Member>& nodes,
                       const std::map<NodeId, Member>& keepers, const std::set<NodeId>& reached,
                       const PlannedRun& run, RunCounts counts, AdvanceRun end) {
  // A stream that was deleted keeps the tally that was last seen. The others get their figures.
  const std::set<NodeId> answered = machine.gather(counts, nodes, run.tag);
  if (end.to != RunState::kDone)
    check_replicas_answered(machine.read_catalog(), run.tag, counts, answered, reached);
  const auto lacks_figures = [](const auto& stream) { return stream.second.cursor.rest.size() == 0; };
  if (end.to == RunState::kDone && std::ranges::any_of(counts.streams, lacks_figures))
    throw Unavailable("job {} waits for a replica that has the last cursor of one of its streams",
                      run.job_id);
  RunResults results =
      results_of(run, counts, 1e-3 * static_cast<double>(end.ran_ms.value()), end.to != RunState::kDone);
  if (end.to == RunState::kFailed) results.report.at("failures").push_back(end.failure);
  if (end.to != RunState::kFailed && !is_sound(results.report)) {
    const auto& failures = results.report.at("failures");
    end.to = RunState::kFailed;
    end.failure =
        failures.empty() ? "some corrections were wrong or missing" : failures[0].get<std::string>();
  }
  end.result =
      machine.save_result(keepers, run.tag, bytes_of(write_record(results.stored(), ClusterVersion::k2)));
  end.usage.lag_p99_ms = results.lag_p99_ms();
  end.shots = shots_and_split_runs(results.tallies);
  return end;
}

}  // namespace seamgrid
