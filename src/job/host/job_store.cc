#include "job/host/job_store.h"

#include <ranges>

#include "base/log.h"
#include "catalog/record.h"

namespace seamgrid {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr Duration kStep = 250ms;
/// The folders are looked over this often, and whenever a record changes.
constexpr Duration kCleanEvery = 10s;
/// An upload that no record has come to name by then was given up.
constexpr Duration kUploadLifetime = 1h;
/// Of the room that all else leaves on a disk, one user's jobs may take this part.
constexpr uint64_t kDiskShares = 4;
constexpr const char* kProgress = "progress";
constexpr const char* kMemory = "memory";

JobMemory read_memory(const JobFiles& files, ResultTotals& totals) try {
  const Path path = files.directory() / kMemory;
  JobMemory memory = fs::exists(path) ? read_record<JobMemory>(text_of(read_file(path))) : JobMemory{};
  for (JobRecord& job : memory.unlisted) {
    JobRecords alone{{job.id, job}};
    note_counts(alone, totals.of(alone));
    job = alone.begin()->second;
  }
  return memory;
} catch (const Error& error) {
  log_warning("ignoring the node's own list of jobs: {}", error.what());
  return {};
}

JobsProgress read_progress(const JobFiles& files) {
  JobsProgress progress;
  for (const RunTag run : files.runs()) {
    const Path path = files.folder_of(run) / kProgress;
    try {
      if (fs::exists(path)) progress[run] = read_record<JobProgress>(text_of(read_file(path)));
    } catch (const Error& error) {
      log_warning("ignoring {}: {}", path.string(), error.what());
    }
  }
  return progress;
}

}  // namespace

JobStore::JobStore(const ClusterFile& cluster, NodeId self, const Path& data_dir, const CatalogCopy& catalog,
                   const ControlClient& peers, Threads& threads, std::function<std::set<NodeId>()> down,
                   std::function<bool()> follows_catalog)
    : default_limits_(cluster.limits.user),
      files_(data_dir),
      catalog_(catalog),
      peers_(peers),
      follows_catalog_(std::move(follows_catalog)),
      pieces_(self, device_keepers(cluster), files_, peers, std::move(down)),
      memory_(read_memory(files_, totals_)),
      progress_(read_progress(files_)),
      loop_(threads.repeat([this] { return step(); })),
      saver_(threads.repeat([this] { return save_progress(); })) {}

Blob JobStore::bytes_for(const PutJobPiece& put) const {
  if (!put.source) return put.bytes;
  std::map<NodeId, Member> holders = catalog_.head().members;
  std::erase_if(holders, [&](const auto& member) { return member.first != put.source->first; });
  return fetch_job_piece(peers_, holders, put.run, put.source->second);
}

void JobStore::put(const Caller& caller, const PutJobPiece& put) {
  const Blob piece = bytes_for(put);
  if (piece.size() > JobFile::kLargestModelPiece) throw Error("a piece of a job's file is too large");
  const auto [is_named, allowed, submitted] = catalog_.read([&](const IndexedCatalog& catalog) {
    return std::tuple(job_with_run(catalog->jobs, put.run) != nullptr,
                      catalog->limits_of(caller.user, default_limits_).model_bytes,
                      submitted_bytes(catalog->jobs, caller.user));
  });
  const bool is_user = caller.role == Caller::Role::kUser;
  if (is_named && is_user) throw Error("that run has been submitted already");
  if (!is_named) {  // A result was allowed for when its run was added.
    const uint64_t room = files_.room();
    if (room == 0) throw Unavailable("its disk is too full for another job");
    const std::lock_guard lock(mutex_);
    // A file takes a block and a folder, however small it is.
    const uint64_t cost = std::max<uint64_t>(piece.size(), 64 << 10);
    uint64_t held = 0;
    for (const Upload& upload : uploads_ | std::views::values)
      held += upload.user == caller.user ? upload.bytes : 0;
    if (is_user && held + cost > allowed) {
      throw Error(
          "the job's models are over user {}'s limit of {} MiB, which unfinished uploads count against for "
          "an hour; `seamgrid user limit --model_mib` raises it",
          caller.user, allowed >> 20);
    }
    if (const uint64_t share = (room + submitted + held) / kDiskShares; submitted + held + cost > share) {
      throw Error(
          "the models and results of user {}'s jobs and uploads would take over {} MiB, a quarter of the "
          "room "
          "on a node's disk; wait for or delete some, or free the disk",
          caller.user, share >> 20);
    }
    uploads_.try_emplace(put.run, Upload{caller.user}).first->second.bytes += cost;
  }
  try {
    files_.save(put.run, piece.view());
  } catch (const std::exception& error) {
    throw Unavailable("{}", error.what());  // Another node may have room.
  }
}

void JobStore::add_to(NodeStatus& status) {
  NodeReport& report = status.report;
  JobPieces::Lack lack = pieces_.lack(status.catalog);
  report.job_pieces_awaited = lack.awaited;
  report.jobs_problem = std::move(lack.problem);
  report.lacked_results.assign(lack.results.begin(), lack.results.end());
  const std::lock_guard lock(memory_mutex_);
  follow_catalog();
  report.counted = counted();
  report.unlisted_jobs = memory_.offer(
      status.catalog.jobs, [&](RunTag run, const std::string& id) { return files_.has(run, id); });
  if (report.jobs_problem.empty() && would_add_to(status.catalog.jobs, report.unlisted_jobs))
    report.jobs_problem = "it has runs of jobs that the catalog lacks; `seamgrid recover` brings them back";
  for (const auto& [id, runs] : rival_runs(status.catalog.jobs, report.unlisted_jobs)) {
    if (!report.jobs_problem.empty()) break;
    report.jobs_problem = fmt::format(
        "job {} was extended in two histories, and this node keeps the other's runs until the job is deleted",
        id);
  }
}

void JobStore::add_progress(RunTag run, const ProgressNews& news) {
  const std::lock_guard lock(mutex_);
  news.apply_to(progress_[run]);
  unsaved_.insert(run);
}

JobsProgress JobStore::progress() const {
  const std::lock_guard lock(mutex_);
  return progress_;
}

CountsByRun JobStore::counted() {
  const CountsByRun totals = totals_.of(memory_.seen.jobs);
  std::unique_lock lock(mutex_);
  std::set<RunTag> splitting;
  for (const auto& [run, saved] : progress_) {
    if (std::ranges::any_of(saved.points, &PointProgress::split_runs)) splitting.insert(run);
  }
  lock.unlock();  // Files may be read.
  const EarlierSplitRuns begun = totals_.earlier_split_runs(memory_.seen.jobs, splitting);
  lock.lock();
  return memory_.counted(progress_, totals, begun);
}

void JobStore::follow_catalog() {
  std::optional<Catalog> news = catalog_.read([&](const IndexedCatalog& catalog) -> std::optional<Catalog> {
    if (std::exchange(revision_, catalog->revision) == catalog->revision) return std::nullopt;
    Catalog part{.revision = catalog->revision, .members = catalog->members, .jobs = catalog->jobs};
    ClusterMetadata::of(*catalog).put_in(part);
    return part;
  });
  if (!news) return;
  const Catalog& seen = memory_.seen;
  has_news_ |= news->jobs != seen.jobs || news->members != seen.members || news->founding != seen.founding ||
               news->lineage.terms != seen.lineage.terms;
  std::ranges::copy(memory_.follow(*std::move(news), counted()), std::back_inserter(deleted_));
}

Duration JobStore::step() try {
  std::unique_lock lock(memory_mutex_);
  follow_catalog();
  if (revision_ == 0) return kStep;
  const bool has_news = std::exchange(has_news_, false);
  if (has_news) known_ = memory_;
  const std::vector<RunTag> deleted = std::exchange(deleted_, {});
  lock.unlock();
  const bool follows = follows_catalog_();
  if (follows) followed_for_ += kStep;
  if (has_news) std::tie(is_memory_saved_, next_cleaning_) = std::pair(false, Time());

  for (const RunTag run : deleted) fs::remove_all(files_.folder_of(run));
  if (Clock::now() >= next_cleaning_) clean(known_);
  pieces_.step(known_.seen, has_news, follows);
  if (!is_memory_saved_ && fs::exists(files_.directory())) {
    replace_file(files_.directory() / kMemory, bytes_of(write_record(known_)));
    is_memory_saved_ = true;
  }
  return kStep;
} catch (const std::exception& error) {
  log_warning("can't look after the jobs' files: {}", error.what());
  return kCleanEvery;
}

void JobStore::clean(const JobMemory& memory) {
  next_cleaning_ = Clock::now() + kCleanEvery;
  std::map<RunTag, Duration> unnamed;
  for (const RunTag tag : files_.runs()) {
    if (memory.is_unlisted(tag)) continue;
    if (const JobRecord* const job = job_with_run(memory.seen.jobs, tag)) {
      if (job->run(tag)->has_ended())
        files_.tidy(*job->run(tag));  // Until then, its result may be on its way.
      continue;
    }
    const Duration since = unnamed_since_.try_emplace(tag, followed_for_).first->second;
    if (followed_for_ < since + kUploadLifetime) {
      unnamed[tag] = since;
    } else {
      fs::remove_all(files_.folder_of(tag));
    }
  }
  unnamed_since_ = std::move(unnamed);
  const std::lock_guard lock(mutex_);
  std::erase_if(uploads_, [&](const auto& upload) { return !unnamed_since_.contains(upload.first); });
}

Duration JobStore::save_progress() try {
  std::map<RunTag, std::string> records;
  {
    const std::lock_guard memory_lock(memory_mutex_);
    // Only those that came before the look at the catalog, which may have changed again since.
    const CountsByRun runs = counted();
    follow_catalog();
    const std::lock_guard lock(mutex_);
    for (const RunTag run : runs | std::views::keys) {
      const JobRecord* const job = job_with_run(memory_.seen.jobs, run);
      if (revision_ != 0 && (job == nullptr || job->run(run)->has_ended()) && !memory_.is_unlisted(run))
        progress_.erase(run);
    }
    for (const RunTag run : std::exchange(unsaved_, {})) {
      if (progress_.contains(run)) records[run] = write_record(progress_.at(run));
    }
  }
  for (const auto& [run, record] : records) {
    make_directories(files_.folder_of(run));
    replace_file(files_.folder_of(run) / kProgress, bytes_of(record));
  }
  return kStep;
} catch (const std::exception& error) {
  log_warning("can't save the jobs' counts: {}", error.what());
  return kCleanEvery;
}

}  // namespace seamgrid
