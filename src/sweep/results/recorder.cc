#include "sweep/results/recorder.h"

#include <spdlog/spdlog.h>

#include <set>

namespace seamgrid {

Recorder::Recorder(OutDirectory& out, Tallies tallies, const std::vector<PreparedEntry>& entries)
    : out_(out), tallies_(std::move(tallies)) {
  std::vector<SweepPoint> points;
  for (const PreparedEntry& entry : entries) {
    if (entries_.emplace(entry.point.strong_id, &entry).second) points.push_back(entry.point);
    uint64_t& most = most_shots_[entry.point.strong_id];
    most = std::max(most, entry.entry.stop_rules.max_shots.value_or(UINT64_MAX));
  }
  tallies_.add_points(points);
  trim_failed_shots();
}

void Recorder::trim_failed_shots() {
  std::set<std::string> have_shots;
  for (const OpenStream& stream : tallies_.open_streams) {
    if (stream.counted.shots > 0) have_shots.insert(stream.run);
  }
  // A run that never started has the number, and so the files' names, of the next one that did.
  std::set<std::string> started;
  for (const auto& [tag, run] : tallies_.open_runs) {
    const auto is_its = [&tag = tag](const auto& record) { return record.value("tag", "") == tag; };
    if (run.failures.per_point == 0) continue;
    if (have_shots.contains(tag) || std::ranges::any_of(out_.runs(), is_its)) started.insert(tag);
  }
  for (const OpenStream& stream : tallies_.open_streams) {
    OpenRun& run = tallies_.open_runs.at(stream.run);
    if (started.contains(stream.run))
      run.failed_shots[stream.strong_id].trim(failed_shots_path(run, stream.strong_id));
  }
}

void Recorder::count(OpenStream& stream, const StreamCount& count) {
  if (count.shots <= stream.counted.shots) return;
  OpenRun& run = tallies_.open_runs.at(stream.run);
  const auto has_room = [&] {
    return run.failed_shots[stream.strong_id].shots + unsaved_[{stream.run, stream.strong_id}].size() <
           run.failures.per_point;
  };
  if (count.first_failed > stream.counted.errors && has_room()) {
    spdlog::warn(
        "{} failed shots of run {} for the point {:.16} are counted, but the run ended before it saved them",
        count.first_failed - stream.counted.errors, run.identity.number, stream.strong_id);
  }
  const uint64_t end = std::min(count.errors, count.first_failed + count.failed_shots.size());
  for (uint64_t error = std::max(stream.counted.errors, count.first_failed); error < end && has_room();
       ++error) {
    unsaved_[{stream.run, stream.strong_id}].push_back(
        {run.identity.noise_key(stream.strong_id, stream.place),
         count.failed_shots[error - count.first_failed]});
  }
  tallies_.count(stream, count);
  has_news_ = true;
}

bool Recorder::would_overshoot(const OpenStream& stream, const StreamCount& count) const {
  const auto most = most_shots_.find(stream.strong_id);
  return most != most_shots_.end() &&
         tallies_.points.at(stream.strong_id).tally.shots + count.since(stream.counted).shots > most->second;
}

void Recorder::start() {
  has_news_ = true;
  started_ = std::chrono::steady_clock::now();
  save();
}

void Recorder::save() {
  save([&] { out_.write_stats(tallies_, OutDirectory::Rows::kMerge); });
}

void Recorder::save_progress() {
  save([&] {
    const auto now = std::chrono::steady_clock::now();
    if (now < next_rows_) return out_.write_tallies(tallies_);
    out_.write_stats(tallies_, OutDirectory::Rows::kAppend);
    next_rows_ = now + (now - started_) / 10;
  });
}

void Recorder::save(const std::function<void()>& write) {
  if (!has_news_) return out_.note_open_runs(tallies_);
  std::exception_ptr failure;
  std::map<PointOfRun, FailedShotsFile> appended = append_failed_shots(failure);
  const auto swap_records = [&] {
    for (auto& [key, file] : appended)
      std::swap(tallies_.open_runs.at(key.first).failed_shots[key.second], file);
  };
  swap_records();
  try {
    write();
  } catch (const std::exception&) {
    if (appended.empty()) throw;
    // The tallies matter more, so the new failed shots give up their room.
    swap_records();
    trim_failed_shots();
    write();
    throw;
  }
  for (const auto& [key, file] : appended) unsaved_.erase(key);
  if (failure) std::rethrow_exception(failure);
}

std::map<Recorder::PointOfRun, FailedShotsFile> Recorder::append_failed_shots(std::exception_ptr& failure) {
  std::map<PointOfRun, FailedShotsFile> appended;
  for (auto& [key, shots] : unsaved_) {
    if (shots.empty()) continue;
    const auto& [tag, strong_id] = key;
    OpenRun& run = tallies_.open_runs.at(tag);
    const auto entry = entries_.find(strong_id);
    if (entry == entries_.end() || run.generator != kGeneratorVersion) {
      spdlog::warn(
          "the last {} failed shots of run {} for the point {:.16} are counted, but this workload or "
          "version can't draw them again",
          shots.size(), run.identity.number, strong_id);
      shots.clear();
      continue;
    }
    try {
      FailedShotsFile file = run.failed_shots[strong_id];
      file.append(failed_shots_path(run, strong_id), run.failures.sample_format(), *entry->second->device,
                  entry->second->shot_length, shots);
      appended[key] = file;
    } catch (const std::exception&) {
      failure = std::current_exception();
    }
  }
  return appended;
}

Path Recorder::failed_shots_path(const OpenRun& run, const std::string& strong_id) const {
  return run.failures.path_in(out_.path(), strong_id, run.identity.number);
}

}  // namespace seamgrid
