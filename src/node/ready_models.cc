#include "node/ready_models.h"

#include "base/error.h"
#include "base/log.h"
#include "pool/pool_model.h"
#include "rounds/window_size.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

constexpr size_t kWorkers = 4;
constexpr size_t kMostJobs = 16;
constexpr Duration kKeepUnused = 30s;
constexpr size_t kMostUnusedBytes = size_t{512} << 20;
/// Each takes memory mappings, of which a process may have only so many.
constexpr size_t kMostUnusedModels = 256;

ReadyModel with_window_size(std::shared_ptr<const PoolModel> prepared) {
  const Model& model = prepared->model();
  const Round rounds = window_rounds(model);
  const uint64_t bytes = reserved_window_bytes(model);
  return {model, std::move(prepared), rounds, bytes};
}

}  // namespace

ReadyModels::ReadyModels(Loop& loop, Threads& threads, Decoders& pool, std::unique_ptr<Files> files)
    : loop_(loop),
      pool_(pool),
      files_(loop, std::move(files)),
      reader_(threads.make_pool(1)),
      workers_(threads.make_pool(kWorkers)) {}

std::shared_ptr<const ReadyModel> ReadyModels::find(const std::string& id) {
  const auto found = entries_.find(id);
  if (found == entries_.end()) return nullptr;
  found->second.last_used = loop_.now();
  return found->second.model;
}

void ReadyModels::get(const std::string& id, Source source, Done done) {
  check_model_id(id);
  if (auto model = find(id)) {
    return loop_.post([done = std::move(done), model = std::move(model)] { done({model, {}}); });
  }
  std::vector<Waiter>& waiters = entries_[id].waiters;
  waiters.push_back({std::move(source), std::move(done)});
  if (waiters.size() == 1) start_job(id);
}

void ReadyModels::read(const std::string& id, std::function<void(const std::optional<Blob>&)> done) {
  if (const auto ready = find(id)) {
    return loop_.post([done = std::move(done), bytes = ready->model.bytes()] { done(bytes); });
  }
  reader_->run([this, id, done = std::move(done)]() mutable {
    const std::optional<Model> model = files_.load(id);
    loop_.post(
        [done = std::move(done), model] { done(model ? std::optional(model->bytes()) : std::nullopt); });
  });
}

bool ReadyModels::busy() const { return jobs_ >= kMostJobs; }

void ReadyModels::start_job(const std::string& id) {
  jobs_++;
  work_on(id, std::nullopt);
}

void ReadyModels::work_on(const std::string& id, std::optional<Blob> bytes) {
  workers_->run([this, id, bytes = std::move(bytes)] {
    loop_.post(
        [this, id, result = make_ready(id, bytes)] { result ? finish_job(id, *result) : ask_source(id); });
  });
}

void ReadyModels::ask_source(const std::string& id) {
  const Source source = entries_.at(id).waiters.front().source;
  if (!source) return finish_job(id, {});
  source(
      [this, id](std::optional<Blob> bytes) { bytes ? work_on(id, std::move(bytes)) : finish_job(id, {}); });
}

std::optional<ReadyModels::Result> ReadyModels::make_ready(const std::string& id,
                                                           const std::optional<Blob>& bytes) {
  try {
    std::optional<Model> model;
    if (bytes) {
      try {
        model = checked_model(id, *bytes);
      } catch (const Error& error) {
        return Result{nullptr, error.what()};
      }
      files_.save(id, *model);
    } else {
      model = files_.load(id);
    }
    if (!model) return std::nullopt;
    return Result{std::make_shared<const ReadyModel>(with_window_size(pool_.prepare(*model))), {}};
  } catch (const std::exception& error) {
    log_error("can't make model {} ready: {}", id, error.what());
    return Result{};
  }
}

void ReadyModels::finish_job(const std::string& id, const Result& result) {
  jobs_--;
  Entry& entry = entries_.at(id);
  entry.model = result.model;
  entry.last_used = loop_.now();
  // A failure is the answer only for those who brought nothing new: another's source may yet have the model.
  std::vector<Waiter> answered = std::exchange(entry.waiters, {});
  if (!result.model) {
    const auto hopeful = std::stable_partition(answered.begin() + 1, answered.end(),
                                               [](const Waiter& waiter) { return !waiter.source; });
    entry.waiters.assign(hopeful, answered.end());
    answered.erase(hopeful, answered.end());
    entry.waiters.empty() ? void(entries_.erase(id)) : start_job(id);
  }
  for (const Waiter& waiter : answered) waiter.done(result);
  bound_unused_memory();
}

void ReadyModels::bound_unused_memory() {
  std::multimap<Time, decltype(entries_)::iterator, std::greater<>> newest_first;
  for (auto at = entries_.begin(); at != entries_.end(); ++at) {
    if (at->second.model.use_count() == 1) newest_first.emplace(at->second.last_used, at);
  }
  for (size_t bytes = 0, count = 0; const auto& [last_used, at] : newest_first) {
    bytes += at->second.model->model.bytes().size();
    if (bytes > kMostUnusedBytes || ++count > kMostUnusedModels) entries_.erase(at);
  }
}

void ReadyModels::clean(std::set<std::string> needed_on_disk, bool removes_others, Time now,
                        std::function<void(const std::set<std::string>& ids)> on_lost) {
  std::map<std::string, Model> in_memory;
  for (auto& [id, entry] : entries_) {
    if (entry.model.use_count() != 1) entry.last_used = now;
    if (entry.model) in_memory.emplace(id, entry.model->model);
    needed_on_disk.insert(id);
  }
  std::erase_if(entries_, [&](const auto& item) { return now - item.second.last_used > kKeepUnused; });
  workers_->run([this, needed = std::move(needed_on_disk), in_memory = std::move(in_memory), removes_others,
                 now, on_lost = std::move(on_lost)] {
    try {
      files_.scrub(needed);
      std::set<std::string> lost;
      for (const std::string& id : files_.missing(needed)) {
        const auto kept = in_memory.find(id);
        kept != in_memory.end() ? files_.restore(id, kept->second) : void(lost.insert(id));
      }
      if (!lost.empty()) loop_.post(std::bind_front(on_lost, std::move(lost)));
      if (removes_others) files_.remove_unused(needed, now - kKeepUnused);
    } catch (const std::exception& error) {
      log_warning("can't look after the models' files: {}", error.what());
    }
  });
}

}  // namespace seamgrid
