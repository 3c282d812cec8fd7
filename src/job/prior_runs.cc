#include "job/prior_runs.h"

#include "base/error.h"

namespace seamgrid {
namespace {

using Json = nlohmann::ordered_json;

std::string workload_of(const Json& record, const Path& results) {
  const Path copy = results / Path(record.value("workload", "")).filename();
  return std::filesystem::is_regular_file(copy) ? std::string(text_of(read_file(copy))) : "";
}

}  // namespace

PriorRuns PriorRuns::read(const Path& results) {
  if (!std::filesystem::exists(results / kRunsFile))
    throw Error("{} has no results to go on from", results.string());
  OutDirectory out(results);
  Tallies tallies = out.read_tallies();
  out.next_run(tallies);  // It throws if the job could repeat a run's noise.
  tallies.add_up({});
  tallies.open_streams.clear();
  tallies.open_runs.clear();
  PriorRuns prior;
  for (const Json& record : out.runs()) {
    prior.records.push_back(record.dump());
    prior.workloads.push_back(workload_of(record, results));
  }
  if (prior.count() == 0) return {};
  nlohmann::json stored = stored_form(tallies);
  stored["version"] = kEstimatesVersion;
  prior.tallies = stored.dump();
  return prior;
}

Tallies PriorRuns::counted() const {
  return count() == 0 ? Tallies() : tallies_from(nlohmann::json::parse(tallies));
}

bool PriorRuns::agree_with(const Json& runs) const {
  for (size_t i = 0; i < std::min(runs.size(), records.size()); ++i) {
    const Json record = Json::parse(records[i]);
    for (const char* key : {"seed", "tag", "job"}) {
      if (runs[i].value(key, Json()) != record.value(key, Json())) return false;
    }
  }
  return true;
}

void PriorRuns::write_to(OutDirectory& out, Tallies& into) const {
  const Tallies prior = counted();
  for (const auto& [strong_id, runs] : into.own) {
    const OwnShots& known = prior.own_of(strong_id);
    for (const auto& [label, shots] : runs) {
      const uint32_t number = RunIdentity::number_in(label);
      const uint64_t most = known.contains(label) ? known.at(label).counted.shots : 0;
      if (count() != 0 && number <= count() && shots.counted.shots > most) {
        throw Error(
            "{} has gained shots of run {} since the job went on from it; keep it, and choose another --out",
            out.path().string(), number);
      }
    }
  }
  for (auto [strong_id, point] : prior.points) {
    point.tally = {};
    Tally& sum = into.points.try_emplace(strong_id, point).first->second.tally;
    for (const auto& [label, shots] : prior.own_of(strong_id))
      sum += shots.counted.since(std::exchange(into.own[strong_id][label].counted, shots.counted));
  }
  // The runs come first, since nothing can go on from tallies that have a run which run.json lacks. And no
  // tallies are written without these shots, or a fetch that is cut short would pass for the latest count.
  for (size_t i = out.runs().size(); i < count(); ++i) out.add_run(Json::parse(records[i]), workloads.at(i));
}

}  // namespace seamgrid
