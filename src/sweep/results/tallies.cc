#include "sweep/results/tallies.h"

#include <algorithm>
#include <charconv>
#include <set>

namespace seamgrid {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GapCount, shots, errors)

void to_json(nlohmann::json& json, const Tally& tally) {
  json = {{"shots", tally.shots},
          {"errors", tally.errors},
          {"discards", tally.discards},
          {"seconds", tally.seconds},
          {"observable_errors", tally.observable_errors},
          {"by_gap", tally.by_gap}};
  if (!tally.versus.empty()) json["versus"] = tally.versus;
  if (!tally.versus_items.empty()) json["versus_items"] = tally.versus_items;
}

void from_json(const nlohmann::json& json, Tally& tally) {
  tally = {json.at("shots"),
           json.at("errors"),
           json.at("discards"),
           json.at("seconds"),
           json.at("observable_errors"),
           json.at("by_gap")};
  if (json.contains("versus")) json.at("versus").get_to(tally.versus);
  if (json.contains("versus_items")) json.at("versus_items").get_to(tally.versus_items);
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SweepPoint, strong_id, rule, metadata, tally, decoder, superseded,
                                   experiment)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SplitTally, finished, size, is_sized, trials, runs, sum, norm, decoded,
                                   seconds, run_seconds, method)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StreamName, user, name)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RunIdentity, seed, number, tag, cluster, directory, lock)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FailureSaving, per_point, format)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FailedShotsFile, shots, bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ShotSpan, round, shot, shots, skipped)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(OwedShots, strong_id, place, errors, spans, if_length)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(OpenRun, identity, generator, failures, failed_shots, owed)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(OpenStream, run, name, strong_id, place, counted)

void to_json(nlohmann::json& json, const RunShots& shots) {
  json["counted"] = shots.counted;
  if (shots.listed != shots.counted) json["listed"] = shots.listed;
}

void from_json(const nlohmann::json& json, RunShots& shots) {
  json.at("counted").get_to(shots.counted);
  shots.listed = json.value("listed", shots.counted);
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Tallies, points, open_runs, open_streams, own)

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

void name_rivals(const SweepPoint& point, OwnShots& own) {
  for (auto& [run, shots] : own) {
    for (Tally* tally : {&shots.counted, &shots.listed}) *tally = point.with_rivals_named(*tally);
  }
}

}  // namespace

NoiseKey RunIdentity::noise_key(const std::string& strong_id, uint64_t place) const {
  if (place >= kWithinFirstPlace) return noise_key(strong_id, 0).from(place - kWithinFirstPlace);
  return NoiseKey(fmt::format("{} {} {} {}", seed, number, strong_id, place));
}

std::string RunIdentity::label() const { return fmt::format("{}.{}", seed, number); }

uint32_t RunIdentity::number_in(std::string_view label) {
  uint32_t number = 0;
  label.remove_prefix(label.rfind('.') + 1);
  std::from_chars(label.data(), label.data() + label.size(), number);
  return number;
}

Tally sum_of(const OwnShots& own) {
  Tally sum;
  for (const auto& [run, shots] : own) sum += shots.counted;
  return sum;
}

void note_listed(OwnShots& own) {
  for (auto& [run, shots] : own) shots.listed = shots.counted;
}

const OwnShots& Tallies::own_of(const std::string& strong_id) const {
  static const OwnShots none;
  const auto found = own.find(strong_id);
  return found == own.end() ? none : found->second;
}

void Tallies::add_up(const std::map<std::string, Tally>& others) {
  unclaimed = others;
  for (auto& [strong_id, point] : points) {
    point.tally = sum_of(own_of(strong_id));
    if (const auto theirs = unclaimed.extract(strong_id)) point.tally += theirs.mapped();
  }
}

bool Tallies::take_count(const RunIdentity& run, const Tallies& job) {
  bool has_more = std::ranges::any_of(own, [&](const auto& point) {
    return !job.points.contains(point.first) && sum_of(point.second).shots > 0;
  });
  for (auto [strong_id, counted] : job.points) {
    OwnShots& runs = own[strong_id];
    counted.tally = counted.with_rivals_named(counted.tally);
    name_rivals(counted, runs);
    const Tally had = sum_of(runs);
    SweepPoint& point = points[strong_id];
    if (point.split.finished > counted.split.finished) {
      has_more = true;
      continue;
    }
    const Tally others = std::exchange(point, counted).tally.since(had);
    if (had.shots > counted.tally.shots) {
      has_more = true;
    } else if (had.shots < counted.tally.shots) {
      runs[run.label()].counted = {};
      if (!counted.tally.includes(sum_of(runs))) {  // A restore has changed an earlier run's result.
        for (auto& [label, shots] : runs) shots.counted = {};
      }
      runs[run.label()].counted = counted.tally.since(sum_of(runs));
    }
    (point.tally = sum_of(runs)) += others;
  }
  return has_more;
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
  const auto labels = [](const SweepPoint& point) { return point.rule + point.metadata.dump(); };
  std::set<std::string> taken;
  std::set<std::string> replaced;
  for (const SweepPoint& point : current) {
    replaced.insert(point.former_ids.begin(), point.former_ids.end());
    if (const auto former = points.find(point.replaces); former != points.end())
      replaced.insert({former->first, former->second.without_length().strong_id});
    taken.insert(labels(point));
    // Without stated rounds, a point whose `noise_id` has no length may be of another circuit.
    if (!point.metadata.value("rounds", nlohmann::json()).is_null())
      taken.insert(labels(point.without_length()));
  }
  for (auto& [strong_id, point] : points) {
    if (point.superseded || !(taken.contains(labels(point)) || replaced.contains(strong_id))) continue;
    point.decoder += fmt::format("-{:.6}", strong_id);
    point.superseded = true;
  }
  for (const SweepPoint& point : current) {
    SweepPoint& kept = points[point.strong_id];
    SweepPoint earlier = std::exchange(kept, point);
    kept.tally = std::move(earlier.tally);
    kept.split = std::move(earlier.split);
    if (const auto theirs = unclaimed.extract(point.strong_id)) kept.tally += theirs.mapped();
    kept.tally = kept.with_rivals_named(kept.tally);
    if (const auto runs = own.find(point.strong_id); runs != own.end()) name_rivals(kept, runs->second);
  }
}

bool Tallies::keep_further(const Tallies& other) {
  bool had_more = false;
  for (const auto& [strong_id, theirs] : other.points) {
    const auto [point, is_new] = points.try_emplace(strong_id, theirs);
    if (!is_new && point->second.tally.shots >= theirs.tally.shots &&
        point->second.split.finished >= theirs.split.finished)
      continue;
    point->second.split = theirs.split;
    point->second.tally = theirs.tally;
    had_more = true;
  }
  return had_more;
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
  const Tally gain = tally.since(stream.counted);
  points.at(stream.strong_id).tally += gain;
  own[stream.strong_id][open_runs.at(stream.run).identity.label()].counted += gain;
  stream.counted = tally;
}

void Tallies::forget(const std::vector<bool>& gone) {
  std::vector<OpenStream> kept;
  std::set<std::string> tags;
  for (size_t i = 0; i < open_streams.size(); ++i) {
    if (!gone.at(i)) tags.insert(kept.emplace_back(std::move(open_streams[i])).run);
  }
  open_streams = std::move(kept);
  std::erase_if(open_runs,
                [&](const auto& run) { return !tags.contains(run.first) && run.second.owed.empty(); });
}

nlohmann::json stored_form(const Tallies& tallies) {
  nlohmann::json stored = tallies;
  if (tallies.last_run != 0) stored["last_run"] = tallies.last_run;
  for (const auto& [strong_id, point] : tallies.points) {
    if (point.is_estimated()) stored["points"][strong_id]["split"] = point.split;
  }
  return stored;
}

Tallies tallies_from(nlohmann::json stored) {
  if (stored.at("version") == 1) migrate_from_version_1(stored);
  for (nlohmann::json& point : stored.at("points")) {
    point.emplace("experiment", "");
    if (point.contains("split")) point["split"].emplace("method", 1);
  }
  for (nlohmann::json& run : stored.at("open_runs")) run.emplace("owed", nlohmann::json::array());
  if (stored.at("version") < kTalliesVersion) stored["own"] = nlohmann::json::object();
  auto tallies = stored.get<Tallies>();
  tallies.last_run = stored.value("last_run", 0U);
  for (auto& [strong_id, point] : tallies.points)
    point.split = stored["points"][strong_id].value("split", SplitTally());
  std::set<std::string> open_points;
  for (const OpenStream& stream : tallies.open_streams) {
    // These throw if the stream names a run or a point that isn't there.
    stored.at("open_runs").at(stream.run);
    stored.at("points").at(stream.strong_id);
    open_points.insert(stream.strong_id);
  }
  std::erase_if(tallies.points, [&](const auto& point) {
    return point.second.tally.shots == 0 && point.second.split.finished == 0 &&
           !open_points.contains(point.first);
  });
  return tallies;
}

std::map<std::string, Tally> added_in(const nlohmann::json& stored) {
  return stored.value("added", std::map<std::string, Tally>());
}

}  // namespace seamgrid
