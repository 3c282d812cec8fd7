#include "control/job_store.h"

#include <spdlog/spdlog.h>

#include <random>
#include <ranges>

#include "base/parallel.h"
#include "base/random.h"
#include "catalog/record.h"

namespace seamgrid {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr Duration kStep = 250ms;
/// The files are looked over this often, and whenever a record changes.
constexpr Duration kReviewEvery = 10s;
/// An upload that no record has come to name by then was given up.
constexpr auto kUploadLifetime = 1h;
constexpr size_t kFetchesAtOnce = 4;
constexpr const char* kProgress = "progress";

std::array<const JobFile*, 4> files_of(const JobRun& run) {
  return {&run.plan, &run.curves, &run.result, &run.devices};
}

JobsProgress read_progress(const JobFiles& files) {
  JobsProgress progress;
  for (const RunTag run : files.runs()) {
    const Path path = files.folder_of(run) / kProgress;
    try {
      if (fs::exists(path)) progress[run] = read_record<JobProgress>(text_of(read_file(path)));
    } catch (const Error& error) {
      spdlog::warn("ignoring {}: {}", path.string(), error.what());
    }
  }
  return progress;
}

}  // namespace

JobStore::JobStore(const ClusterFile& cluster, NodeId self, const Path& data_dir, const CatalogCopy& catalog,
                   const ControlClient& peers, Threads& threads, std::function<std::set<NodeId>()> down)
    : default_limits_(cluster.limits.user),
      self_(self),
      files_(data_dir),
      catalog_(catalog),
      peers_(peers),
      down_(std::move(down)),
      progress_(read_progress(files_)),
      loop_(threads.repeat([this] { return step(); })) {}

void JobStore::put(const Caller& caller, const PutJobPiece& put) {
  if (put.bytes.size() > JobFile::kPieceBytes) throw Error("a piece of a job's file is too large");
  if (caller.role == Caller::Role::kUser) {
    const auto [is_named, allowed] = catalog_.read([&](const IndexedCatalog& catalog) {
      return std::pair(job_with_run(catalog->jobs, put.run) != nullptr,
                       catalog->limits_of(caller.user, default_limits_).model_bytes);
    });
    if (is_named) throw Error("that run has been submitted already");
    const std::lock_guard lock(mutex_);
    // A file takes a block and a folder, however small it is.
    const uint64_t cost = std::max<uint64_t>(put.bytes.size(), 64 << 10);
    uint64_t held = cost;
    for (const Upload& upload : uploads_ | std::views::values)
      held += upload.user == caller.user ? upload.bytes : 0;
    if (held > allowed) {
      throw Error(
          "the job's models are over user {}'s limit of {} MiB, which unfinished uploads count against for "
          "an "
          "hour; `seamgrid user limit --model_mib` raises it",
          caller.user, allowed >> 20);
    }
    uploads_.try_emplace(put.run, Upload{caller.user}).first->second.bytes += cost;
  }
  try {
    files_.save(put.run, put.bytes.view());
  } catch (const std::exception& error) {
    throw Unavailable("{}", error.what());  // Another node may have room.
  }
}

void JobStore::add_progress(const JobsProgress& progress) {
  if (progress.empty()) return;
  const std::lock_guard lock(mutex_);
  for (const auto& [run, counted] : progress) {
    JobProgress& kept = progress_[run];
    kept.merge(std::exchange(kept, counted));
    // Streams' counts are in their cursors, and a sync would only delay the journal's.
    const auto is_unlogged = [](const PointProgress& point) { return point.unlogged.size() != 0; };
    if (std::ranges::any_of(kept.points, is_unlogged)) unsaved_.insert(run);
  }
  ++progress_version_;
}

JobsProgress JobStore::progress() const {
  const std::lock_guard lock(mutex_);
  return progress_;
}

Duration JobStore::step() try {
  catalog_.read([&](const IndexedCatalog& catalog) {
    if (std::exchange(revision_, catalog->revision) == catalog->revision || catalog->jobs == jobs_) return;
    jobs_ = catalog->jobs;
    next_review_ = {};
  });
  if (revision_ == 0) return kStep;
  save_progress(jobs_);
  if (Clock::now() >= next_review_) {
    remove_unnamed(jobs_);
    if (fetch_missing(jobs_)) next_review_ = Clock::now() + kReviewEvery;
  }
  return kStep;
} catch (const std::exception& error) {
  spdlog::warn("can't look after the jobs' files: {}", error.what());
  return kReviewEvery;
}

bool JobStore::fetch_missing(const JobRecords& jobs) const {
  struct Missing {
    RunTag run;
    std::string id;
    int urgency;  ///< Small files come first, and then the devices of runs that have left the queue.
  };
  std::vector<Missing> missing;
  for (const JobRecord& job : jobs | std::views::values) {
    for (const JobRun& run : job.runs) {
      for (const JobFile* file : files_of(run)) {
        for (const std::string& id : file->pieces) {
          if (!files_.has(run.tag, id))
            missing.push_back({run.tag, id, file != &run.devices ? 0 : run.is_active() ? 1 : 2});
        }
      }
    }
  }
  if (missing.empty()) return true;
  // Nodes that fetch in different orders soon have something for each other.
  std::ranges::shuffle(missing, std::mt19937_64(random_id()));
  std::ranges::stable_sort(missing, {}, &Missing::urgency);
  std::map<NodeId, Member> others = catalog_.head().members;
  others.erase(self_);
  for (const NodeId node : down_()) others.erase(node);
  const Time deadline = Clock::now() + 2s;  // The rest can wait for the progress to be saved.
  parallel_for(missing.size(), kFetchesAtOnce, [&](size_t i) {
    try {
      if (Clock::now() < deadline)
        files_.save(missing[i].run, fetch_job_piece(peers_, others, missing[i].run, missing[i].id).view());
    } catch (const Unavailable& error) {
      spdlog::debug("{}", error.what());
    }
  });
  return false;
}

void JobStore::remove_unnamed(const JobRecords& jobs) {
  for (const RunTag tag : files_.runs()) {
    const Path folder = files_.folder_of(tag);
    const JobRecord* const job = job_with_run(jobs, tag);
    if (job == nullptr && !named_.contains(tag) &&
        fs::file_time_type::clock::now() < fs::last_write_time(folder) + kUploadLifetime)
      continue;
    {
      const std::lock_guard lock(mutex_);
      uploads_.erase(tag);
    }
    if (job == nullptr) {
      fs::remove_all(folder);
      named_.erase(tag);
      continue;
    }
    named_.insert(tag);
    const JobRun& run = *job->run(tag);
    if (!run.has_ended()) continue;  // Its result may be on its way.
    std::set<Path> kept;
    for (const JobFile* file : files_of(run)) kept.insert(file->pieces.begin(), file->pieces.end());
    for (const Path& path : std::vector<Path>(fs::directory_iterator(folder), {})) {
      if (!kept.contains(path.filename())) fs::remove(path);
    }
  }
}

void JobStore::save_progress(const JobRecords& jobs) {
  std::map<RunTag, std::string> records;
  {
    const std::lock_guard lock(mutex_);
    std::erase_if(progress_, [&](const auto& entry) {
      const JobRecord* const job = job_with_run(jobs, entry.first);
      return job == nullptr || job->run(entry.first)->has_ended();
    });
    for (const RunTag run : std::exchange(unsaved_, {})) {
      if (progress_.contains(run)) records[run] = write_record(progress_.at(run));
    }
  }
  for (const auto& [run, record] : records) {
    make_directories(files_.folder_of(run));
    replace_file(files_.folder_of(run) / kProgress, bytes_of(record));
  }
}

}  // namespace seamgrid
