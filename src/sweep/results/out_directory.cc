#include "sweep/results/out_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <thread>

#include "base/error.h"
#include "base/file_lock.h"
#include "base/hash.h"
#include "base/log.h"
#include "sweep/results/drafts.h"
#include "sweep/results/stats_file.h"

namespace seamgrid {
namespace {

namespace fs = std::filesystem;

constexpr const char* kOpening = ".opening.json";
constexpr const char* kUnread = "unread-stats.csv";
constexpr const char* kReport = "report.json";
constexpr const char* kLock = ".sweep-lock";
/// Other programs mostly have stats.csv open for a moment, in which their last row may look damaged.
constexpr int kRewriteTries = 10;
constexpr std::chrono::milliseconds kRewritePause{20};
/// A night's rows of 10,000 points would take 290 MB, and 16 s to read.
constexpr size_t kMostUnmergedBytes = size_t{16} << 20;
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

/// Rows are often passed on without their directory, so they repeat what its run.json knows of their files.
void note_lengths(const nlohmann::json& runs, Tallies& tallies) {
  if (!runs.contains("runs")) return;
  for (const auto& run : runs["runs"]) {
    if (!run.contains("entries")) continue;
    for (const auto& entry : run["entries"]) {
      const auto point = tallies.points.find(entry.value("strong_id", ""));
      if (point == tallies.points.end() || !point->second.metadata.contains("noise_id")) continue;
      point->second.measured_length =
          fmt::format("{}:{}", entry.value("repeats", uint64_t{0}), entry.value("steps", uint64_t{0}));
      if (const uint32_t newest = run.value("versions", nlohmann::json::object()).value("newest_rule", 0U))
        point->second.measured_length += fmt::format(":v{}", newest);
    }
  }
}

}  // namespace

OutDirectory::OutDirectory(const Path& path) {
  std::error_code failure;
  fs::create_directories(path, failure);
  if (failure) throw Error("can't make the directory {}: {}", path.string(), failure.message());
  directory_ = open_file(path, O_RDONLY | O_DIRECTORY);
  const auto has = [&](const char* name) { return fs::exists(path / name); };
  for (const char* result : {kStatsFile, kReport}) {
    if (has(result) && !has(kTalliesFile)) {
      throw Error("{} has a {} but no {}, so it can't be extended; choose another --out", path.string(),
                  result, kTalliesFile);
    }
  }
  if (has(kTalliesFile) && !has(kRunsFile)) {
    throw Error("{} has lost its {}, so a new run could repeat the noise of an old one; choose another --out",
                path.string(), kRunsFile);
  }
  if (has(kRunsFile) && !has(kTalliesFile) && !runs().is_array())
    throw Error("{} has a {} of another program; choose another --out", path.string(), kRunsFile);
  lock();
  remove_drafts(path);
}

OutDirectory::~OutDirectory() { unlinkat(directory_.get(), lock_name_.c_str(), 0); }

void OutDirectory::lock() {
  const auto take = [&](const Fd& file, int how) {
    const Locking locking = take_lock(file, how | LOCK_NB, path());
    if (locking == Locking::kBusy)
      throw Error("another sweep is writing to {}; stop it, or choose another --out", path().string());
    return locking == Locking::kHeld;
  };
  const bool is_held_here = take(directory_, LOCK_EX);
  // Only a file's lock reaches other machines. One that a colleague's killed run has left can only be shared,
  // which keeps that colleague out. Whoever else shares it goes on to the same next file as we do.
  for (lock_name_ = kLock;;) {
    const Path file = path() / lock_name_;
    const bool is_anothers = access(file.c_str(), W_OK) != 0 && errno == EACCES && fs::exists(file);
    Fd lock = open_file(file, is_anothers ? O_RDONLY : O_RDWR | O_CREAT, 0666);
    is_locked_ = take(lock, is_anothers ? LOCK_SH : LOCK_EX);
    if (!is_at(lock, file)) continue;
    locks_.push_back(std::move(lock));
    if (is_anothers) {
      lock_name_ += "+";
      continue;
    }
    if (!is_locked_) {
      log_warning("{} can't be locked, so take care that no other sweep{} uses it meanwhile", path().string(),
                  is_held_here ? " on another machine" : "");
    }
    return;
  }
}

Path OutDirectory::path() const {
  return fs::read_symlink(fmt::format("/proc/self/fd/{}", directory_.get()));
}

uint64_t OutDirectory::inode() const {
  struct stat status {};
  if (fstat(directory_.get(), &status) != 0) throw_errno("can't examine the output directory");
  return status.st_ino;
}

uint64_t OutDirectory::lock_id() const {
  struct stat status {};
  if (!is_locked_ || fstat(directory_.get(), &status) != 0) return 0;
  const Bytes boot = read_file("/proc/sys/kernel/random/boot_id");
  return checksum(bytes_of(fmt::format("{} {} {}", text_of(boot), status.st_dev, status.st_ino)));
}

nlohmann::ordered_json OutDirectory::read_runs() const {
  return read_results_json(path() / kRunsFile, kResultsVersion);
}

void OutDirectory::write_tallies_file(const std::string& name, const Tallies& tallies) const {
  nlohmann::json json = stored_form(tallies);
  const auto is_new = [](const auto& point) {
    return point.second.is_estimated() || !point.second.tally.versus.empty();
  };
  json["version"] = std::ranges::any_of(tallies.points, is_new) ? kEstimatesVersion : kTalliesVersion;
  write(name, json.dump() + '\n');
}

Tallies OutDirectory::read_tallies() {
  const StoredTallies stored(path() / kTalliesFile);
  if (stored.is_unlabelled()) unlabelled_ = stored;
  const Path file = path() / kStatsFile;
  mend_stats_file(file);
  Tallies tallies = stored.tallies();
  tallies.add_up(stored.listing(fs::exists(file) ? read_stats_file(file) : "").others);
  tallies.add_open_runs(StoredTallies(path() / kOpening).tallies());
  return tallies;
}

std::map<std::string, Tally> OutDirectory::rows_with(const RunIdentity& run) const {
  std::map<std::string, Tally> sums;
  for (const StatsRow& row : parse_stats(read_listing(path()).whole).rows) {
    if (std::ranges::count(row.labels, run.label(), &ShotLabel::run) != 0) sums[row.strong_id] += row.tally;
  }
  return sums;
}

void OutDirectory::write_tallies(const Tallies& tallies) {
  if (!fs::exists(path() / kRunsFile))
    write(kRunsFile, fmt::format(R"({{"version": {}, "runs": []}})", kResultsVersion));
  if (unlabelled_)
    update_stats([&](std::string_view text) { return unlabelled_->listing(text); }, Rows::kMerge);
  unlabelled_.reset();
  write_tallies_file(kTalliesFile, tallies);
  fs::remove(path() / kOpening);
}

void OutDirectory::write_stats(Tallies& tallies, Rows rows) {
  write_tallies(tallies);  // First, so that no row has more than they do.
  note_lengths(nlohmann::json::parse(read_file(path() / kRunsFile), nullptr, /*allow_exceptions=*/false),
               tallies);
  const auto plan = [&](std::string_view text) { return listing_of(parse_stats(text), tallies); };
  tallies.add_up(update_stats(plan, rows).others);
  for (auto& [strong_id, own] : tallies.own) note_listed(own);
  write_tallies_file(kTalliesFile, tallies);
}

Listing OutDirectory::update_stats(const std::function<Listing(std::string_view)>& plan, Rows rows) const {
  const Path file = path() / kStatsFile;
  mend_stats_file(file);
  if (!fs::exists(file)) write(kStatsFile, fmt::format("{}\n", kStatsHeader));
  if (fs::hard_link_count(file) > 1 || access(file.c_str(), W_OK) != 0)
    write(kStatsFile, read_stats_file(file));  // It is a snapshot's too, or a colleague's.
  for (int tries_left = kRewriteTries;; --tries_left) {
    const std::string text = read_stats_file(file);
    Listing listing = plan(text);
    if (listing.gains) {
      append_to_stats_file(file, *listing.gains);
      try {
        if (rows == Rows::kMerge || text.size() > listing.whole.size() + kMostUnmergedBytes)
          rewrite_stats_file(file, text + *listing.gains, listing.whole);
      } catch (const Error& error) {
        log_debug("the rows are saved, but not merged: {}", error.what());
      }
      return listing;
    }
    const Path aside = path() / free_name(kUnread);
    if (!listing.left_out.empty()) replace_result(aside, text);
    if (!rewrite_stats_file(file, text, listing.whole)) {
      fs::remove(aside);
      if (tries_left > 1) {
        std::this_thread::sleep_for(kRewritePause);
        continue;
      }
      // With a link the name is never free, or a program could make a new file that we then replace.
      if (link(file.c_str(), aside.c_str()) != 0) fs::rename(file, aside);
      write(kStatsFile, listing.whole);
      log_warning("{} had to be written anew. If another program had it open, its later rows go to {}",
                  file.string(), aside.filename().string());
    }
    if (!listing.left_out.empty()) {
      log_warning("{} {}. That is left out, and the file as it was is kept as {}", file.string(),
                  listing.left_out, aside.filename().string());
    }
    return listing;
  }
}

void OutDirectory::note_open_runs(Tallies tallies) const {
  const Tallies stored = StoredTallies(path() / kTalliesFile).tallies();
  std::vector<bool> known(tallies.open_streams.size());
  for (size_t i = 0; i < known.size(); ++i) known[i] = stored.open_runs.contains(tallies.open_streams[i].run);
  tallies.forget(known);
  if (!tallies.open_streams.empty()) return write_tallies_file(kOpening, tallies);
  fs::remove(path() / kOpening);
}

nlohmann::ordered_json OutDirectory::runs() const { return read_runs()["runs"]; }

uint32_t OutDirectory::next_run(const Tallies& tallies) const {
  uint32_t last = tallies.last_run;
  for (const auto& [strong_id, own] : tallies.own) {
    for (const auto& [label, shots] : own) last = std::max(last, RunIdentity::number_in(label));
  }
  const uint32_t next = runs().size() + 1;
  if (next <= last) {
    throw Error(
        "{} is older than the {} beside it, which has a run {}, so a new run could repeat the noise of an "
        "old one; restore the newer file, or choose another --out",
        (path() / kRunsFile).string(), kTalliesFile, last);
  }
  return next;
}

void OutDirectory::add_run(nlohmann::ordered_json record, std::string_view workload) const {
  nlohmann::ordered_json json = read_runs();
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
  write(kRunsFile, json.dump(2, ' ', false, nlohmann::json::error_handler_t::replace) + '\n');
  keep_report_before(number);
}

void OutDirectory::keep_report_before(uint32_t run) const {
  if (!fs::exists(path() / kReport)) return;
  const auto report = nlohmann::json::parse(read_file(path() / kReport), nullptr, /*allow_exceptions=*/false);
  const uint32_t its =
      report.contains("run") && report["run"].is_number() ? report["run"].get<uint32_t>() : run - 1;
  if (its < run) fs::rename(path() / kReport, path() / free_name(fmt::format("report-{}.json", its)));
}

void OutDirectory::write_report(const nlohmann::ordered_json& report) const {
  if (report.contains("run")) keep_report_before(report["run"]);  // A kill may have cut `add_run` short.
  write(kReport, report.dump(1, ' ', false, nlohmann::json::error_handler_t::replace) + '\n');
}

void OutDirectory::write(const std::string& name, std::string_view text) const {
  replace_result(path() / name, text);
}

std::string OutDirectory::free_name(std::string name) const {
  const std::string wanted = name;
  for (uint64_t copy = 1; fs::exists(path() / name); ++copy)
    name.assign(wanted).insert(wanted.rfind('/') + 1,
                               copy == 1 ? "copy-of-" : fmt::format("copy-{}-of-", copy));
  return name;
}

}  // namespace seamgrid
