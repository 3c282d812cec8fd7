#include "sweep/results/recorder.h"

#include <spdlog/spdlog.h>

namespace seamgrid {

Recorder::Recorder(OutDirectory& out, Tallies tallies, const std::vector<PreparedEntry>& entries)
    : out_(out), tallies_(std::move(tallies)) {
  std::vector<SweepPoint> points;
  for (const PreparedEntry& entry : entries) {
    if (entries_.emplace(entry.point.strong_id, &entry).second) points.push_back(entry.point);
  }
  tallies_.add_points(points);
  for (const OpenStream& stream : tallies_.open_streams) {
    OpenRun& run = tallies_.open_runs.at(stream.run);
    if (run.failures.per_point > 0)
      run.failed_shots[stream.strong_id].trim(failed_shots_path(run, stream.strong_id));
  }
}

void Recorder::count(OpenStream& stream, const StreamCount& count) {
  if (count.shots <= stream.counted.shots) return;
  OpenRun& run = tallies_.open_runs.at(stream.run);
  const uint64_t end = std::min(count.errors, count.first_failed + count.failed_shots.size());
  for (uint64_t error = std::max(stream.counted.errors, count.first_failed); error < end; ++error) {
    std::vector<FailedShot>& unsaved = unsaved_[{stream.run, stream.strong_id}];
    if (run.failed_shots[stream.strong_id].shots + unsaved.size() >= run.failures.per_point) break;
    unsaved.push_back({run.identity.noise_key(stream.strong_id, stream.place),
                       count.failed_shots[error - count.first_failed]});
  }
  tallies_.count(stream, count);
}

void Recorder::save() {
  try {
    save_failed_shots();
  } catch (const std::exception&) {
    out_.write_tallies(tallies_);  // They matter more, and may still fit.
    throw;
  }
  out_.write_tallies(tallies_);
}

void Recorder::save_failed_shots() {
  for (auto next = unsaved_.begin(); next != unsaved_.end(); next = unsaved_.erase(next)) {
    const auto& [tag, strong_id] = next->first;
    const std::vector<FailedShot>& shots = next->second;
    if (shots.empty()) continue;
    OpenRun& run = tallies_.open_runs.at(tag);
    const auto entry = entries_.find(strong_id);
    if (entry == entries_.end() || run.generator != kGeneratorVersion) {
      spdlog::warn(
          "the last {} failed shots of run {} for the point {:.16} are counted, but this workload or "
          "version can't draw them again",
          shots.size(), run.identity.number, strong_id);
      continue;
    }
    run.failed_shots[strong_id].append(failed_shots_path(run, strong_id), run.failures.sample_format(),
                                       *entry->second->device, entry->second->shot_length, shots);
  }
}

Path Recorder::failed_shots_path(const OpenRun& run, const std::string& strong_id) const {
  return out_.path() / "failed_shots" /
         fmt::format("{:.16}-run{}.{}", strong_id, run.identity.number, run.failures.format);
}

}  // namespace seamgrid
