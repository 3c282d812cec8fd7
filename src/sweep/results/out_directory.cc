#include "sweep/results/out_directory.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/error.h"
#include "sweep/results/display.h"
#include "sweep/results/drafts.h"
#include "sweep/results/stats_file.h"

namespace seamgrid {
namespace {

namespace fs = std::filesystem;

constexpr const char* kTallies = "tallies.json";
constexpr const char* kOpening = ".opening.json";
constexpr const char* kRuns = "run.json";
constexpr const char* kStats = "stats.csv";
constexpr const char* kUnread = "unread-stats.csv";
constexpr const char* kReport = "report.json";
constexpr const char* kLock = ".sweep-lock";
/// What `seamgrid.analysis` writes or removes after a run. Before the first, any such file is the user's.
constexpr std::array kFigures{"error_rates.png",
                              "timeline.png",
                              "analysis/analysis.json",
                              "analysis/against_noise.png",
                              "analysis/against_noise.pdf",
                              "analysis/against_distance.png",
                              "analysis/against_distance.pdf",
                              "analysis/against_discards.png",
                              "analysis/against_discards.pdf"};

uint64_t inode_of(const Path& path) {
  struct stat status {};
  return stat(path.c_str(), &status) == 0 ? status.st_ino : 0;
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
  if (has(kRuns) && !has(kTallies) && !runs().is_array())
    throw Error("{} has a {} of another program; choose another --out", path.string(), kRuns);
  lock();
  remove_drafts(path);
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

Tallies OutDirectory::read_tallies_file(const std::string& name) const try {
  const nlohmann::json json = read_json(name);
  return json.is_null() ? Tallies() : tallies_from(json);
} catch (const nlohmann::json::exception& error) {
  throw Error("{} is damaged: {}", (path() / name).string(), error.what());
}

void OutDirectory::write_tallies_file(const std::string& name, const Tallies& tallies) const {
  nlohmann::json json = stored_form(tallies);
  json["version"] = kResultsVersion;
  write(name, json.dump() + '\n');
}

Tallies OutDirectory::read_tallies(const Tallies& job) {
  Tallies tallies = read_tallies_file(kTallies);
  tallies.add_open_runs(read_tallies_file(kOpening));
  tallies.make_room_for(job);
  std::string text;
  StatsRows rows = read_stats(tallies, text);
  std::set<std::string> unclear;
  for (auto& [strong_id, point] : tallies.points) {
    const std::vector<Tally>& sums = rows.running[strong_id];
    Tally fetched = job.points.contains(strong_id) ? job.points.at(strong_id).tally : Tally();
    if (tallies.added.contains(strong_id)) fetched += tallies.added.at(strong_id);
    Tally& ours = listed_[strong_id] = listed_part(sums, point, tallies);
    if (fetched.shots <= point.tally.shots || rows.ours[strong_id].shots <= ours.shots) continue;
    // The job has gone on, and the file may be from a later fetch than the tallies.
    if (const std::optional<Tally> written = start_written_of(sums, fetched)) {
      ours = *written;
    } else if (ours.shots == 0 || !has_rows_of(sums, ours, tallies.stats.shots[strong_id]) ||
               rows.fetched[strong_id] > ours.shots || has_rows_of(sums, fetched, 0)) {
      unclear.insert(strong_id);
    }
  }
  add_others_shots(rows, text, tallies, std::move(unclear));
  return tallies;
}

Tally OutDirectory::listed_part(const std::vector<Tally>& sums, SweepPoint& point, Tallies& tallies) const {
  if (sums.empty()) return {};
  const Tally& all = sums.back();
  const uint64_t before = tallies.stats.shots[point.strong_id];
  if (has_rows_of(sums, point.tally, before)) return point.tally;
  // If the last save was cut short, the rows have what they had before, and then others'.
  const bool is_same_file = tallies.stats.inode == inode_of(path() / kStats);
  const auto earlier = std::ranges::find(sums, before, &Tally::shots);
  if (earlier != sums.end() && before != point.tally.shots && (is_same_file || all.shots == before))
    return *earlier;
  if (is_same_file) return before == 0 && all.shots < point.tally.shots ? Tally() : point.tally;
  // In a copy of a running sweep, either file may be the newer. Extra shots in stats.csv are those that the
  // streams' cursors hold too, so nothing more is taken from those.
  const bool is_newer = sums.size() == 1 && may_be_sum_with(sums, point.tally);
  const bool is_older = sums.size() == 1 && all.shots < point.tally.shots;
  Tally listed = point.tally;
  for (OpenStream& stream : tallies.open_streams) {
    if (stream.strong_id != point.strong_id) continue;
    if (is_newer || is_older) listed = all;
    if (!is_newer) continue;
    stream.counted.shots = UINT64_MAX;
    point.tally += all.since(point.tally);
  }
  return listed;
}

void OutDirectory::set_stats_aside(std::string_view why) const {
  const std::string aside = free_name(kUnread);
  fs::rename(path() / kStats, path() / aside);
  spdlog::warn("{} {}; it is kept as {}, and written anew", (path() / kStats).string(), why, aside);
}

StatsRows OutDirectory::read_stats(const Tallies& tallies, std::string& text) const {
  const Path file = path() / kStats;
  mend_stats_file(file);
  if (!fs::exists(file)) return {};
  text = read_stats_file(file);
  if (std::optional<StatsRows> rows = parse_stats(text, tallies.points)) return std::move(*rows);
  set_stats_aside("has other columns than sinter's, or a row that can't be read");
  write(kStats, text = readable_stats(text, tallies.points));
  return parse_stats(text, tallies.points).value_or(StatsRows());
}

void OutDirectory::add_others_shots(const StatsRows& rows, std::string_view text, Tallies& tallies,
                                    std::set<std::string> unclear) {
  for (const auto& [strong_id, sums] : rows.running) {
    if (sums.empty()) continue;
    Tally& listed = listed_[strong_id];
    const uint64_t before = tallies.stats.shots[strong_id];
    if (const auto tried = unsure_.extract(strong_id); tried && has_rows_of(sums, tried.mapped(), before))
      listed = tried.mapped();
    if (!has_rows_of(sums, listed, before) && !may_be_sum_with(sums, listed)) unclear.insert(strong_id);
  }
  if (!unclear.empty()) {
    const std::string aside = free_name(kUnread);
    write(aside, text);
    has_unclear_rows_ = true;
    spdlog::warn(
        "{} has been replaced or edited, so that for {}, such as {:.16}, others' shots can't be told from "
        "this directory's. Those rows are left out, and the file is kept as {}. Append any that are new",
        (path() / kStats).string(), counted(unclear.size(), "point"), *unclear.begin(), aside);
  }
  for (const auto& [strong_id, sum] : rows.ours) {
    Tally& listed = listed_[strong_id];
    if (unclear.contains(strong_id)) listed = sum;
    if (sum.shots <= listed.shots) continue;
    const Tally theirs = sum.since(std::exchange(listed, sum));
    tallies.points.at(strong_id).tally += theirs;
    tallies.added[strong_id] += theirs;
  }
}

void OutDirectory::write_tallies(Tallies& tallies, bool is_fetch) {
  if (!fs::exists(path() / kRuns))
    write(kRuns, fmt::format(R"({{"version": {}, "runs": []}})", kResultsVersion));
  const Path file = path() / kStats;
  const std::string header = fmt::format("{}\n", kStatsHeader);
  std::string text;
  StatsRows rows = read_stats(tallies, text);
  if (!fs::exists(file)) {
    if (!fs::exists(path() / kTallies)) write_tallies_file(kTallies, tallies);
    write(kStats, text = header);
  }
  if (fs::hard_link_count(file) > 1) write(kStats, text);  // A snapshot that shares it must stay as it is.
  add_others_shots(rows, text, tallies);
  tallies.stats = {inode_of(file)};
  std::string totals;
  std::string gains = text.empty() ? header : "";
  for (const auto& [strong_id, point] : tallies.points) {
    const Tally& listed = listed_[strong_id] = rows.ours[strong_id];
    tallies.stats.shots[strong_id] = listed.shots;
    totals += stats_row(point, point.tally);
    SweepPoint as_listed = point;  // Readers refuse rows that have one id and two decoders.
    if (const auto name = rows.decoders.find(strong_id); name != rows.decoders.end())
      as_listed.decoder = name->second;
    gains += stats_row(as_listed, point.tally.since(listed), is_fetch);
  }
  write_tallies_file(kTallies, tallies);
  fs::remove(path() / kOpening);

  // From here the file has either sum, until the write is known to be done.
  unsure_.clear();
  for (const auto& [strong_id, point] : tallies.points) unsure_[strong_id] = point.tally;
  const std::string whole = header + totals + rows.others;
  const bool is_rewritten = rewrite_stats_file(file, text, whole);
  if (!is_rewritten && has_unclear_rows_) {
    set_stats_aside("may be open in another program");
    write(kStats, whole);
  } else if (!is_rewritten) {
    for (auto& [strong_id, sum] : unsure_) {
      const Tally gain = sum.since(listed_[strong_id]);
      sum = listed_[strong_id];
      if (gain.shots > 0) sum += gain;
    }
    append_to_stats_file(file, gains);
  }
  has_unclear_rows_ = false;
  listed_ = std::exchange(unsure_, {});
}

bool OutDirectory::replace_tallies(Tallies counted, const Tallies& job) {
  const Tallies stored = read_tallies(job);
  counted.make_room_for(job);
  for (const auto& [strong_id, theirs] : counted.added = stored.added) {
    const auto [point, is_new] = counted.points.try_emplace(strong_id, stored.points.at(strong_id));
    if (!is_new) point->second.tally += theirs;
  }
  for (auto& [strong_id, point] : counted.points) {
    // No row can be appended for seconds alone, and the rows are known by their seconds.
    const auto was = stored.points.find(strong_id);
    if (was != stored.points.end() && was->second.tally.shots == point.tally.shots)
      point.tally.seconds = was->second.tally.seconds;
  }
  const bool had_more = counted.keep_further(stored);
  write_tallies(counted, /*is_fetch=*/true);
  write_tallies(counted, /*is_fetch=*/true);  // Only the next save records that one wasn't cut short.
  return had_more;
}

void OutDirectory::note_open_runs(Tallies tallies) const {
  const Tallies stored = read_tallies_file(kTallies);
  std::vector<bool> known(tallies.open_streams.size());
  for (size_t i = 0; i < known.size(); ++i) known[i] = stored.open_runs.contains(tallies.open_streams[i].run);
  tallies.forget(known);
  if (!tallies.open_streams.empty()) return write_tallies_file(kOpening, tallies);
  fs::remove(path() / kOpening);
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
  for (const Path figure : kFigures) {
    if (number == 1 && fs::exists(path() / figure)) fs::rename(path() / figure, path() / free_name(figure));
  }
  write(kRuns, json.dump(2, ' ', false, nlohmann::json::error_handler_t::replace) + '\n');
  if (fs::exists(path() / kReport))
    fs::rename(path() / kReport, path() / free_name(fmt::format("report-{}.json", number - 1)));
}

void OutDirectory::write_report(const nlohmann::ordered_json& report) const {
  write(kReport, report.dump(1, ' ', false, nlohmann::json::error_handler_t::replace) + '\n');
}

void OutDirectory::write(const std::string& name, std::string_view text) const {
  replace_result(path() / name, text);
}

std::string OutDirectory::free_name(std::string name) const {
  while (fs::exists(path() / name)) name.insert(name.rfind('/') + 1, "copy-of-");
  return name;
}

}  // namespace seamgrid
