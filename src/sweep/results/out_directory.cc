#include "sweep/results/out_directory.h"

#include <fcntl.h>
#include <sys/file.h>

#include "base/error.h"

namespace seamgrid {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Tally, shots, errors, discards, seconds)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SweepPoint, strong_id, rule, metadata, tally)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StreamName, user, name)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(OpenStream, cluster, name, strong_id, counted)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Tallies, points, open_streams)

namespace {

constexpr int kFormatVersion = 1;
constexpr const char* kTallies = "tallies.json";
constexpr const char* kRuns = "run.json";
constexpr const char* kStats = "stats.csv";
constexpr const char* kReport = "report.json";

std::string csv_quoted(std::string_view text) {
  std::string quoted = "\"";
  for (const char c : text) quoted.append(c == '"' ? 2 : 1, c);
  return quoted + '"';
}

}  // namespace

void Tallies::count(OpenStream& stream, const Tally& tally) {
  const Tally& before = stream.counted;
  if (tally.shots <= before.shots) return;
  points.at(stream.strong_id).tally += {tally.shots - before.shots, tally.errors - before.errors,
                                        tally.discards - before.discards, tally.seconds - before.seconds};
  stream.counted = tally;
}

OutDirectory::OutDirectory(Path path) : path_(std::move(path)) {
  std::error_code failure;
  std::filesystem::create_directories(path_, failure);
  if (failure) throw Error("can't make the directory {}: {}", path_.string(), failure.message());
  lock_ = open_file(path_, O_RDONLY | O_DIRECTORY);
  if (flock(lock_.get(), LOCK_EX | LOCK_NB) != 0) {
    throw Error("another sweep is writing to {}; stop it, or choose another --out", path_.string());
  }
  const auto has = [&](const char* name) { return std::filesystem::exists(path_ / name); };
  for (const char* result : {kStats, kReport}) {
    if (has(result) && !has(kTallies)) {
      throw Error("{} has a {} but no {}, so it can't be extended; choose another --out", path_.string(),
                  result, kTallies);
    }
  }
  if (has(kTallies) && !has(kRuns)) {
    throw Error("{} has lost its {}, so a new run could repeat the noise of an old one; choose another --out",
                path_.string(), kRuns);
  }
}

nlohmann::ordered_json OutDirectory::read_json(const std::string& name) const {
  const Path file = path_ / name;
  if (!std::filesystem::exists(file)) return nullptr;
  try {
    auto json = nlohmann::ordered_json::parse(read_file(file));
    if (json.at("version") != kFormatVersion) {
      throw Error("{} has format version {}, and this program reads version {}", file.string(),
                  json.at("version").dump(), kFormatVersion);
    }
    return json;
  } catch (const nlohmann::json::exception& error) {
    throw Error("{} is damaged: {}. Restore it, or choose another --out", file.string(), error.what());
  }
}

Tallies OutDirectory::read_tallies() const {
  const nlohmann::json json = read_json(kTallies);
  try {
    return json.is_null() ? Tallies{} : json.get<Tallies>();
  } catch (const nlohmann::json::exception& error) {
    throw Error("{} is damaged: {}", (path_ / kTallies).string(), error.what());
  }
}

void OutDirectory::write_tallies(const Tallies& tallies) const {
  nlohmann::json json = tallies;
  json["version"] = kFormatVersion;
  write(kTallies, json.dump() + '\n');
  write(kStats, stats_csv(tallies));
}

uint32_t OutDirectory::add_run(nlohmann::ordered_json record, std::string_view workload) const {
  nlohmann::ordered_json json = read_json(kRuns);
  json["version"] = kFormatVersion;
  const uint32_t number = json["runs"].size() + 1;
  std::string copy = number == 1 ? "workload.toml" : fmt::format("workload-{}.toml", number);
  // The user's own workloads may lie here too.
  while (std::filesystem::exists(path_ / copy)) copy.insert(0, "copy-of-");
  record["run"] = number;
  record["workload"] = copy;
  json["runs"].push_back(std::move(record));
  write(copy, workload);
  write(kRuns, json.dump(2) + '\n');
  std::filesystem::remove(path_ / kReport);
  return number;
}

void OutDirectory::write_report(const nlohmann::ordered_json& report) const {
  write(kReport, report.dump(1) + '\n');
}

void OutDirectory::write(const std::string& name, std::string_view text) const {
  replace_file(path_ / name, bytes_of(text));
}

std::string stats_csv(const Tallies& tallies) {
  std::string csv = "shots,errors,discards,seconds,decoder,strong_id,json_metadata,custom_counts\n";
  for (const auto& [strong_id, point] : tallies.points) {
    const Tally& tally = point.tally;
    if (tally.shots == 0) continue;
    csv += fmt::format("{},{},{},{:.3f},seamgrid-{},{},{},\n", tally.shots, tally.errors, tally.discards,
                       tally.seconds, point.rule, strong_id, csv_quoted(point.metadata.dump()));
  }
  return csv;
}

}  // namespace seamgrid
