#include "sweep/results/tallies.h"

#include <set>

namespace seamgrid {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GapCount, shots, errors)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Tally, shots, errors, discards, seconds, observable_errors, by_gap)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SweepPoint, strong_id, rule, metadata, tally, decoder, superseded,
                                   experiment)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StreamName, user, name)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RunIdentity, seed, number, tag, cluster, directory)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FailureSaving, per_point, format)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FailedShotsFile, shots, bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(OpenRun, identity, generator, failures, failed_shots)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(OpenStream, run, name, strong_id, place, counted)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StatsMark, inode, shots)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Tallies, points, open_runs, open_streams, added, stats)

namespace {

void add_empty_counts(nlohmann::json& tally) {
  tally["observable_errors"] = tally["by_gap"] = nlohmann::json::array();
}

/// Version 1 drew some noise inexactly and added errors at its windows, so its points are set apart. Their
/// ids can't recur, so they get no more shots, and count towards no stop rule.
void migrate_from_version_1(nlohmann::json& stored) {
  for (nlohmann::json& point : stored.at("points")) {
    point.update(
        {{"decoder", SweepPoint{.rule = point.at("rule")}.unversioned_decoder()}, {"superseded", true}});
    add_empty_counts(point.at("tally"));
  }
  stored["open_runs"] = nlohmann::json::object();
  for (nlohmann::json& stream : stored.at("open_streams")) {
    const std::string name = stream.at("name").at("name");  // sweep-TAG-NUMBER
    const size_t start = name.find('-') + 1;
    const std::string tag = name.substr(start, name.rfind('-') - start);
    stored["open_runs"][tag] = OpenRun{{.tag = tag, .cluster = stream.at("cluster")}};
    stream.update({{"run", tag}, {"place", 0}});
    add_empty_counts(stream.at("counted"));
  }
}

}  // namespace

NoiseKey RunIdentity::noise_key(const std::string& strong_id, uint32_t place) const {
  return NoiseKey(fmt::format("{} {} {} {}", seed, number, strong_id, place));
}

const SweepPoint* Tallies::twin_of(const SweepPoint& point) const {
  const auto known = points.find(point.without_length().strong_id);
  return known == points.end() || known->first == point.strong_id ? nullptr : &known->second;
}

void Tallies::add_points(const std::vector<SweepPoint>& added_points) {
  std::vector<SweepPoint> current = added_points;
  for (const SweepPoint& point : added_points) {
    if (twin_of(point) != nullptr) current.push_back(point.without_length());
  }
  const auto labels = [](const SweepPoint& point) { return point.decoder + point.metadata.dump(); };
  std::set<std::string> taken;
  std::set<std::string> replaced;
  for (const SweepPoint& point : current) {
    replaced.insert(point.replaces);
    taken.insert(labels(point));
    // Without stated rounds, a point whose `noise_id` has no length may be of another circuit.
    if (!point.metadata.value("rounds", nlohmann::json()).is_null())
      taken.insert(labels(point.without_length()));
  }
  for (auto& [strong_id, point] : points) {
    if (!taken.contains(labels(point)) && (point.superseded || !replaced.contains(strong_id))) continue;
    point.decoder += fmt::format("-{:.6}", strong_id);
    point.superseded = true;
  }
  for (const SweepPoint& point : current) {
    SweepPoint& kept = points[point.strong_id];
    kept.tally = std::exchange(kept, point).tally;
  }
}

bool Tallies::keep_further(const Tallies& other) {
  bool had_more = false;
  for (const auto& [strong_id, theirs] : other.points) {
    const auto [point, is_new] = points.try_emplace(strong_id, theirs);
    if (!is_new && point->second.tally.shots >= theirs.tally.shots) continue;
    point->second.tally = theirs.tally;
    had_more = true;
  }
  return had_more;
}

void Tallies::make_room_for(const Tallies& other) {
  for (const auto& [strong_id, theirs] : other.points) {
    if (const auto [point, is_new] = points.try_emplace(strong_id, theirs); is_new) point->second.tally = {};
  }
}

void Tallies::add_open_runs(const Tallies& other) {
  for (const OpenStream& stream : other.open_streams) {
    if (open_runs.contains(stream.run)) continue;
    open_streams.push_back(stream);
    const auto [point, is_new] = points.try_emplace(stream.strong_id, other.points.at(stream.strong_id));
    if (is_new) point->second.tally = {};
  }
  open_runs.insert(other.open_runs.begin(), other.open_runs.end());
}

void Tallies::count(OpenStream& stream, const Tally& tally) {
  if (tally.shots <= stream.counted.shots) return;
  points.at(stream.strong_id).tally += tally.since(stream.counted);
  stream.counted = tally;
}

void Tallies::forget(const std::vector<bool>& gone) {
  std::vector<OpenStream> kept;
  std::set<std::string> tags;
  for (size_t i = 0; i < open_streams.size(); ++i) {
    if (!gone.at(i)) tags.insert(kept.emplace_back(std::move(open_streams[i])).run);
  }
  open_streams = std::move(kept);
  std::erase_if(open_runs, [&](const auto& run) { return !tags.contains(run.first); });
}

nlohmann::json stored_form(const Tallies& tallies) { return tallies; }

Tallies tallies_from(nlohmann::json stored) {
  if (stored.at("version") == 1) migrate_from_version_1(stored);
  for (nlohmann::json& point : stored.at("points")) point.emplace("experiment", "");
  stored.emplace("added", nlohmann::json::object());
  stored.emplace("stats", StatsMark{});
  auto tallies = stored.get<Tallies>();
  std::set<std::string> open_points;
  for (const OpenStream& stream : tallies.open_streams) {
    // These throw if the stream names a run or a point that isn't there.
    stored.at("open_runs").at(stream.run);
    stored.at("points").at(stream.strong_id);
    open_points.insert(stream.strong_id);
  }
  std::erase_if(tallies.points, [&](const auto& point) {
    return point.second.tally.shots == 0 && !open_points.contains(point.first);
  });
  return tallies;
}

}  // namespace seamgrid
