#include "sweep/results/recorder.h"

#include <set>

#include "base/log.h"
#include "sweep/ranges/failure_search.h"
#include "sweep/ranges/range_decoder.h"

namespace seamgrid {
namespace {

void warn_of_missing(uint64_t shots, const RunIdentity& run, const std::string& strong_id) {
  log_warning(
      "{} failed shots of run {} for the point {:.16} are counted, but weren't saved, and this run can't "
      "draw them again",
      shots, run.number, strong_id);
}

/// Those after what `stream` has counted, and before the failed shots of `count`.
OwedShots unlisted_errors(const OpenStream& stream, const StreamCount& count) {
  OwedShots owed{stream.strong_id, stream.place, count.first_failed - stream.counted.errors};
  uint64_t lacking = count.shots - stream.counted.shots;
  for (auto span = count.spans.end(); span != count.spans.begin(); lacking -= span->shots) {
    if ((--span)->shots < lacking) continue;
    owed.spans.assign(span, count.spans.end());
    owed.spans[0].skipped = span->shots - lacking;
    return owed;
  }
  // A cursor of 0.3.0 has no spans. But any seal lowers the mean length of the shots before a failed one.
  if (const Position first = count.failed_shots.empty() ? Position() : count.failed_shots[0];
      first.shot != 0) {
    owed.spans = {{.shots = first.shot, .skipped = stream.counted.shots}};
    owed.if_length = first.round / first.shot;
  }
  return owed;
}

}  // namespace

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
  size_t debts = 0;
  for (const auto& [tag, run] : tallies_.open_runs) {
    for (const OwedShots& owed : run.owed) find_again(tag, owed);
    debts += run.owed.size();
  }
  has_news_ = debts > put_off_.size();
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
  if (count.first_failed > stream.counted.errors) {  // A cursor holds only the latest.
    find_again(stream.run, unlisted_errors(stream, count));
  }
  OwedShots listed{stream.strong_id, stream.place};
  const uint64_t end = std::min(count.errors, count.first_failed + count.failed_shots.size());
  for (uint64_t error = std::max(stream.counted.errors, count.first_failed); error < end; ++error) {
    const Position& start = count.failed_shots[error - count.first_failed];
    listed.spans.push_back({start.round, start.shot, 1});
    ++listed.errors;
  }
  find_again(stream.run, listed);
  tallies_.count(stream, count);
  has_news_ = true;
}

uint64_t Recorder::room(const PointOfRun& key) {
  OpenRun& run = tallies_.open_runs.at(key.first);
  const uint64_t wanted = run.failures.per_point;
  return wanted - std::min(wanted, run.failed_shots[key.second].shots + unsaved_[key].size());
}

const PreparedEntry* Recorder::entry_of(const PointOfRun& key) const {
  const auto entry = entries_.find(key.second);
  const bool is_drawn_alike = tallies_.open_runs.at(key.first).generator == kGeneratorVersion;
  return entry != entries_.end() && is_drawn_alike ? entry->second : nullptr;
}

void Recorder::find_again(const std::string& tag, const OwedShots& owed) {
  const PointOfRun key{tag, owed.strong_id};
  const OpenRun& run = tallies_.open_runs.at(tag);
  const uint64_t wanted = std::min(owed.errors, room(key));
  if (wanted == 0) return;
  if (run.generator != kGeneratorVersion || owed.spans.empty())
    return warn_of_missing(owed.errors, run.identity, owed.strong_id);
  const PreparedEntry* const entry = entry_of(key);
  if (entry == nullptr) {
    put_off_.emplace_back(tag, owed);
    if (!warned_of_.insert(key).second) return;
    return log_warning(
        "failed shots of run {} for the point {:.16} are counted, but weren't saved; the next run with that "
        "point saves them",
        run.identity.number, owed.strong_id);
  }
  if (owed.if_length != 0 && owed.if_length != entry->shot_length)
    return warn_of_missing(owed.errors, run.identity, owed.strong_id);
  const ShotSource source{.device = entry->device,
                          .rule = entry->entry.rule,
                          .shot_length = entry->shot_length,
                          .key = run.identity.noise_key(owed.strong_id, owed.place),
                          .postselection = entry->entry.postselection};
  const bool all_failed =
      owed.spans.size() == owed.errors &&
      std::ranges::all_of(owed.spans, [](const ShotSpan& span) { return span.shots == 1; });
  uint64_t found = 0;
  for (const ShotSpan& span : owed.spans) {
    for (const Position& start : all_failed ? std::vector{Position{span.round, span.shot, 0}}
                                            : first_failed_shots(source, span, wanted - found)) {
      unsaved_[key].push_back({owed.place, start});
      if (++found == wanted) return;
    }
  }
  warn_of_missing(owed.errors - found, run.identity, owed.strong_id);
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
  const Appended appended = append_failed_shots(failure);
  const std::map<std::string, OpenRun> before = tallies_.open_runs;
  for (const auto& [key, file] : appended) tallies_.open_runs.at(key.first).failed_shots[key.second] = file;
  note_owed(appended);
  try {
    write();
  } catch (const std::exception&) {
    failure = std::current_exception();
    if (!is_saved(appended)) {
      // The tallies matter more, so the new failed shots give up their room.
      for (const auto& [tag, run] : before) tallies_.open_runs.at(tag) = run;
      note_owed({});
      trim_failed_shots();
      write();
      throw;
    }
  }
  for (const auto& [key, file] : appended) unsaved_.erase(key);
  if (failure) std::rethrow_exception(failure);
}

bool Recorder::is_saved(const Appended& appended) const try {
  if (appended.empty()) return true;
  const auto& [key, file] = *appended.begin();  // The tallies are saved whole.
  Tallies saved = StoredTallies(out_.path() / kTalliesFile).tallies();
  return saved.open_runs[key.first].failed_shots[key.second].shots == file.shots;
} catch (const std::exception&) {
  return true;  // They may be, so nothing may be cut.
}

void Recorder::note_owed(const Appended& appended) {
  for (auto& [tag, run] : tallies_.open_runs) run.owed.clear();
  for (const auto& [tag, owed] : put_off_) tallies_.open_runs.at(tag).owed.push_back(owed);
  for (const auto& [key, shots] : unsaved_) {
    if (shots.empty() || appended.contains(key)) continue;
    const PreparedEntry& entry = *entry_of(key);
    // Such shots are few, and slow to search.
    const bool is_long = work_of_shot(entry.device->model, entry.shot_length) > kMostShotWork;
    std::map<uint64_t, OwedShots> by_place;
    for (const auto& [place, start] : shots) {
      OwedShots& owed = by_place.try_emplace(place, OwedShots{key.second, place}).first->second;
      const ShotSpan shot{start.round, start.shot, 1};
      if (++owed.errors == 1 || is_long || !owed.spans.back().extend(shot, entry.shot_length))
        owed.spans.push_back(shot);
    }
    for (const auto& [place, owed] : by_place) tallies_.open_runs.at(key.first).owed.push_back(owed);
  }
}

Recorder::Appended Recorder::append_failed_shots(std::exception_ptr& failure) {
  Appended appended;
  for (auto& [key, unsaved] : unsaved_) {
    if (unsaved.empty()) continue;
    const auto& [tag, strong_id] = key;
    OpenRun& run = tallies_.open_runs.at(tag);
    const PreparedEntry* const entry = entry_of(key);
    std::vector<FailedShot> shots;
    for (const auto& [place, start] : unsaved)
      shots.push_back({run.identity.noise_key(strong_id, place), start});
    try {
      FailedShotsFile file = run.failed_shots[strong_id];
      file.append(failed_shots_path(run, strong_id), run.failures.sample_format(), *entry->device,
                  entry->shot_length, shots);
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
