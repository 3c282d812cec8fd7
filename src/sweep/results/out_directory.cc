#include "sweep/results/out_directory.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>

#include "base/error.h"

namespace seamgrid {
namespace {

namespace fs = std::filesystem;

constexpr const char* kTallies = "tallies.json";
constexpr const char* kRuns = "run.json";
constexpr const char* kStats = "stats.csv";
constexpr const char* kReport = "report.json";
constexpr const char* kLock = ".sweep-lock";

/// Linux grants no lease for reading while anyone has the file open for writing.
bool is_open_for_writing(const Path& path) {
  const Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  fcntl(file.get(), F_SETSIG, SIGURG);  // The default for a broken lease, SIGIO, would end this process.
  return fcntl(file.get(), F_SETLEASE, F_RDLCK) != 0 && errno == EAGAIN;
}

bool is_at(const Fd& file, const Path& path) {
  struct stat held {};
  struct stat named {};
  return fstat(file.get(), &held) == 0 && stat(path.c_str(), &named) == 0 && held.st_ino == named.st_ino;
}

}  // namespace

OutDirectory::OutDirectory(const Path& path) {
  std::error_code failure;
  fs::create_directories(path, failure);
  if (failure) throw Error("can't make the directory {}: {}", path.string(), failure.message());
  directory_ = open_file(path, O_RDONLY | O_DIRECTORY);
  const auto has = [&](const char* name) { return fs::exists(path / name); };
  for (const char* result : {kStats, kReport}) {
    if (has(result) && !has(kTallies)) {
      throw Error("{} has a {} but no {}, so it can't be extended; choose another --out", path.string(),
                  result, kTallies);
    }
  }
  if (has(kTallies) && !has(kRuns)) {
    throw Error("{} has lost its {}, so a new run could repeat the noise of an old one; choose another --out",
                path.string(), kRuns);
  }
  lock();
}

OutDirectory::~OutDirectory() { unlinkat(directory_.get(), kLock, 0); }

void OutDirectory::lock() {
  const auto take = [&](const Fd& file) {
    if (flock(file.get(), LOCK_EX | LOCK_NB) == 0) return;
    if (errno != EWOULDBLOCK) throw_errno("can't lock " + path().string());
    throw Error("another sweep is writing to {}; stop it, or choose another --out", path().string());
  };
  take(directory_);
  // On NFS, only a lock on a file reaches other machines. A colleague's killed run may have left that file.
  const Path file = path() / kLock;
  do {
    const bool is_anothers = access(file.c_str(), W_OK) != 0 && errno == EACCES;
    lock_ = open_file(file, is_anothers ? O_RDONLY : O_RDWR | O_CREAT, 0666);
    take(lock_);
  } while (!is_at(lock_, file));  // Its last holder has removed it meanwhile.
}

Path OutDirectory::path() const {
  return fs::read_symlink(fmt::format("/proc/self/fd/{}", directory_.get()));
}

uint64_t OutDirectory::inode() const {
  struct stat status {};
  if (fstat(directory_.get(), &status) != 0) throw_errno("can't examine the output directory");
  return status.st_ino;
}

nlohmann::ordered_json OutDirectory::read_json(const std::string& name) const {
  const Path file = path() / name;
  if (!fs::exists(file)) return nullptr;
  try {
    auto json = nlohmann::ordered_json::parse(read_file(file));
    if (const int version = json.at("version"); version < 1 || version > kResultsVersion) {
      throw Error("{} has format version {}, and this program reads up to version {}", file.string(), version,
                  kResultsVersion);
    }
    return json;
  } catch (const nlohmann::json::exception& error) {
    throw Error("{} is damaged: {}. Restore it, or choose another --out", file.string(), error.what());
  }
}

Tallies OutDirectory::read_tallies() {
  Tallies tallies;
  try {
    if (const nlohmann::json json = read_json(kTallies); !json.is_null()) tallies = tallies_from(json);
  } catch (const nlohmann::json::exception& error) {
    throw Error("{} is damaged: {}", (path() / kTallies).string(), error.what());
  }
  for (const auto& [strong_id, point] : tallies.points) listed_[strong_id] = point.tally;
  const std::map<std::string, Tally> stored = listed_;
  read_stats(tallies);
  // In a copy of a running sweep, stats.csv may be the newer file. Its extra shots are then those that the
  // streams' cursors hold too, so nothing more is taken from those.
  for (OpenStream& stream : tallies.open_streams) {
    if (listed_.at(stream.strong_id) != stored.at(stream.strong_id)) stream.counted.shots = UINT64_MAX;
  }
  return tallies;
}

StatsRows OutDirectory::read_stats(Tallies& tallies) {
  const Path file = path() / kStats;
  if (!fs::exists(file)) return {};
  std::optional<StatsRows> rows = parse_stats(text_of(read_file(file)), tallies.points);
  if (!rows) {
    const std::string aside = free_name(fmt::format("unread-{}", kStats));
    fs::rename(file, path() / aside);
    spdlog::warn("{} is no longer in sinter's format; it is kept as {}, and written anew", file.string(),
                 aside);
    return {};
  }
  for (const auto& [strong_id, sum] : rows->ours) {
    Tally& listed = listed_[strong_id];
    if (sum.shots > listed.shots) tallies.points.at(strong_id).tally += sum.since(std::exchange(listed, sum));
  }
  return std::move(*rows);
}

void OutDirectory::write_tallies(Tallies& tallies) {
  if (!fs::exists(path() / kRuns))
    write(kRuns, fmt::format(R"({{"version": {}, "runs": []}})", kResultsVersion));
  // Whatever a running `sinter collect` wrote to a file that we had replaced would be lost, so then we
  // append.
  const bool append = is_open_for_writing(path() / kStats);
  StatsRows rows = read_stats(tallies);
  nlohmann::json json = stored_form(tallies);
  json["version"] = kResultsVersion;
  write(kTallies, json.dump() + '\n');

  const Path file = path() / kStats;
  const bool only_gains = append && fs::exists(file) && !fs::is_empty(file);
  std::string ours;
  for (const auto& [strong_id, point] : tallies.points) {
    listed_[strong_id] = point.tally;
    ours += stats_row(point, only_gains ? point.tally.since(rows.ours[strong_id]) : point.tally);
  }
  if (only_gains) return write_all(open_file(file, O_WRONLY | O_APPEND), bytes_of(ours), file);
  write(kStats, fmt::format("{}\n{}{}", kStatsHeader, ours, rows.others));
}

nlohmann::ordered_json OutDirectory::runs() const { return read_json(kRuns)["runs"]; }

uint32_t OutDirectory::next_run() const { return runs().size() + 1; }

void OutDirectory::add_run(nlohmann::ordered_json record, std::string_view workload) const {
  nlohmann::ordered_json json = read_json(kRuns);
  json["version"] = kResultsVersion;
  const uint32_t number = json["runs"].size() + 1;
  const std::string copy = free_name(number == 1 ? "workload.toml" : fmt::format("workload-{}.toml", number));
  record["run"] = number;
  record["workload"] = copy;
  json["runs"].push_back(std::move(record));
  write(copy, workload);
  write(kRuns, json.dump(2) + '\n');
  if (fs::exists(path() / kReport))
    fs::rename(path() / kReport, path() / free_name(fmt::format("report-{}.json", number - 1)));
}

void OutDirectory::write_report(const nlohmann::ordered_json& report) const {
  write(kReport, report.dump(1, ' ', false, nlohmann::json::error_handler_t::replace) + '\n');
}

void OutDirectory::write(const std::string& name, std::string_view text) const {
  replace_file(path() / name, bytes_of(text), 0666);
}

std::string OutDirectory::free_name(std::string name) const {
  while (fs::exists(path() / name)) name.insert(0, "copy-of-");
  return name;
}

}  // namespace seamgrid
