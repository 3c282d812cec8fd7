#include "sweep/unlogged.h"

#include <cmath>
#include <set>

#include "base/error.h"
#include "base/log.h"
#include "sweep/results/display.h"
#include "sweep/splitting/fault_space.h"

namespace seamgrid {
namespace {

constexpr double kLongestUnsavedSeconds = 10;

std::string name_of(const PlannedPoint& point) { return fmt::format("the point {:.16}", point.strong_id); }

bool is_split(const PreparedEntry& prepared) { return prepared.entry.estimator == Estimator::kSplitting; }

/// Whether each stream of its point draws noise of its own.
bool has_own_noise(const PreparedEntry& prepared) {
  return prepared.entry.logged || prepared.entry.rate || prepared.shot_length == kEndless ||
         work_of_shot(prepared.device->model, prepared.shot_length) > kMostShotWork;
}

/// Leaves a stream only its share of the rule that lasts longest. Whichever rule ends the point, only its
/// last stream then has more or fewer shots, and their noise has no holes.
void pass_on_other_rules(StreamPlan& from, StreamPlan& to) {
  const uint64_t kept = from.entry.stop_rules.max_shots.value();
  SG_CHECK(from.other_rules.size() == to.other_rules.size());
  for (size_t i = 0; i < from.other_rules.size(); ++i) {
    std::optional<uint64_t>& shots = to.other_rules[i].max_shots;
    if (!shots) continue;
    *shots += from.other_rules[i].max_shots.value();
    *shots -= std::min(*shots, kept);
  }
  from.other_rules.clear();
}

}  // namespace

bool needs_log(const PreparedEntry& prepared) {
  const StreamEntry& entry = prepared.entry;
  return has_own_noise(prepared) || entry.start_s != 0 || entry.stop_s || entry.consumer_stall;
}

bool suits_no_stream(const StreamEntry& entry) {
  return entry.estimator != Estimator::kCounting || !entry.postselection.empty() ||
         !entry.compare_with.empty();
}

EntriesByPath choose_paths(const std::vector<PreparedEntry>& entries, bool has_cluster) {
  std::set<std::string> logged;
  for (const PreparedEntry& entry : entries) {
    if (is_split(entry) && needs_log(entry)) {
      throw Error(
          "splitting needs shots that end, with at most {} defects and rounds; give them fewer rounds",
          short_count(kMostShotWork));
    }
    if (is_split(entry)) splitting::check_shot_size(entry.device->model, entry.shot_length);
    if (suits_no_stream(entry.entry) && needs_log(entry)) {
      throw Error(
          "streams can't postselect or compare rules; leave out `rate`, `logged` and the times, and give "
          "shots at most {} "
          "defects and rounds",
          short_count(kMostShotWork));
    }
    if ((has_cluster && !suits_no_stream(entry.entry)) || needs_log(entry))
      logged.insert(entry.point.strong_id);
  }
  EntriesByPath paths;
  for (const PreparedEntry& entry : entries)
    (logged.contains(entry.point.strong_id) ? paths.logged : paths.unlogged).push_back(entry);
  return paths;
}

ShotSource shots_of(const PreparedEntry& prepared, const RunIdentity& run) {
  const auto& [entry, device, shot_length, point] = prepared;
  return {device,
          entry.rule,
          shot_length,
          run.noise_key(point.strong_id, 0),
          entry.gaps ? std::make_shared<SharedGapGraph>() : nullptr,
          entry.postselection,
          entry.compare_with};
}

std::vector<std::string> points_to_deal(const std::vector<PreparedEntry>& logged) {
  std::map<std::string, size_t> streams;
  for (const PreparedEntry& each : logged) streams[each.point.strong_id] += each.entry.count;
  for (const PreparedEntry& each : logged) {
    if (has_own_noise(each)) streams.erase(each.point.strong_id);
  }
  std::vector<std::string> points;
  for (const auto& [strong_id, count] : streams) {
    if (count > 1) points.push_back(strong_id);
  }
  return points;
}

void deal_unlogged_shots(const std::vector<std::string>& points, const RunIdentity& run,
                         std::vector<NamedPlan>& plans, Tallies& tallies) {
  constexpr Round kUnbounded = Round{1} << 62;  // Streams after such a one keep their own noise.
  std::map<std::string, Round> dealt;
  for (const std::string& strong_id : points) dealt[strong_id] = 0;
  std::map<std::string, StreamPlan*> previous;
  for (auto& [name, plan, strong_id] : plans) {
    if (!dealt.contains(strong_id) || !plan.entry.stop_rules.max_shots) continue;
    if (StreamPlan* const before = std::exchange(previous[strong_id], &plan))
      pass_on_other_rules(*before, plan);
  }
  const std::span streams = std::span(tallies.open_streams).last(plans.size());
  for (size_t i = 0; i < plans.size(); ++i) {
    auto& [name, plan, strong_id] = plans[i];
    Round& first = dealt.try_emplace(strong_id, kUnbounded).first->second;
    if (first >= kUnbounded) continue;
    streams[i].place = first == 0 ? 0 : RunIdentity::kWithinFirstPlace + first;
    plan.key = run.noise_key(strong_id, streams[i].place);
    first += std::min(plan.rounds_of(plan.most_shots()), kUnbounded);
  }
}

std::string describe(const Workload& workload, const EntriesByPath& entries, std::string_view where) {
  if (entries.unlogged.empty()) return describe(workload, entries.logged);
  std::set<std::string> points;
  std::set<std::string> split;
  for (const PreparedEntry& entry : entries.unlogged)
    (is_split(entry) ? split : points).insert(entry.point.strong_id);
  std::string text;
  if (!points.empty())
    text = fmt::format("{} without a clock, counted {}", counted(points.size(), "point"), where);
  if (!split.empty()) {
    text += fmt::format("{}{} estimated by splitting {}", text.empty() ? "" : ", and ",
                        counted(split.size(), "point"), where);
  }
  if (!entries.logged.empty()) return fmt::format("{} Also {}.", describe(workload, entries.logged), text);
  return fmt::format("{}: {}, {}.", workload.name, text, duration_text(workload));
}

UnloggedCount::UnloggedCount(const std::vector<PreparedEntry>& entries, const OpenRun& run,
                             Recorder& recorder)
    : recorder_(recorder), first_stream_(recorder.tallies().open_streams.size()) {
  const RunIdentity& identity = run.identity;
  Tallies& tallies = recorder.tallies();
  std::map<std::string, size_t> index_of;
  for (const PreparedEntry& prepared : entries) {
    const auto& [entry, device, shot_length, point] = prepared;
    const auto [index, is_new] = index_of.try_emplace(point.strong_id, points_.size());
    const SweepPoint& earlier = tallies.points.at(point.strong_id);
    if (is_new) {
      points_.push_back({.strong_id = point.strong_id,
                         .earlier = earlier.tally,
                         .shots = shots_of(prepared, identity),
                         .shot_work = work_of_shot(device->model, shot_length),
                         .kept_failed_shots = run.failures.per_point});
    }
    PlannedPoint& planned = points_[index->second];
    planned.stop_rules.push_back(entry.stop_rules);
    if (is_split(prepared)) {
      if (is_new) planned.split.emplace(earlier.split, 1);
      planned.split.value().go_on_until(entry.max_relative_error);
    } else if (is_new) {
      tallies.open_runs.try_emplace(identity.tag, run);
      tallies.open_streams.push_back({identity.tag, {entry.user, name_of(planned)}, point.strong_id, 0});
    }
  }
}

void UnloggedCount::start(LocalCount::Options options) {
  if (!points_.empty()) count_.emplace(points_, std::move(options));
}

void UnloggedCount::count() {
  if (!count_) return;
  const std::vector<RangeCount> counts = count_->progress().counts;
  for (size_t i = 0, stream = first_stream_; i < counts.size(); ++i) {
    if (const std::optional<SplitTally>& split = counts[i].split) {
      recorder_.estimate(points_[i].strong_id, *split);
      continue;
    }
    StreamCount count{counts[i].tally};
    for (const uint64_t shot : counts[i].failed_shots)
      count.failed_shots.push_back(points_[i].shots.value().start_of(shot));
    recorder_.count(recorder_.tallies().open_streams.at(stream++), count);
  }
}

std::pair<UnloggedTotals, UnloggedTotals> UnloggedCount::totals(const LocalCount::Progress& progress) const {
  UnloggedTotals counted{.seconds = progress.seconds};
  UnloggedTotals split = counted;
  for (size_t i = 0; i < points_.size(); ++i) {
    const auto& [point, count] = std::tie(points_[i], progress.counts[i]);
    (point.split ? split : counted).add(point, count);
    if (point.split) split.add_runs(point.split->tally(), count.split.value());
  }
  return {counted, split};
}

std::string UnloggedCount::progress_text(const LocalCount::Progress& progress) const {
  const auto [counted, split] = totals(progress);
  if (counted.points != 0) {
    return fmt::format("{}, {} left | {} shots, {} a second | {} of {} points done | wrong {}",
                       short_time(progress.seconds),
                       std::isinf(progress.seconds_left) ? "unknown time" : short_time(progress.seconds_left),
                       short_count(counted.shots), short_count(counted.shots / progress.seconds),
                       progress.points_done, points_.size(), counted.effort.wrong);
  }
  double widest = 0;
  for (const RangeCount& count : progress.counts)
    widest = std::max(widest, count.split.value().relative_error());
  return fmt::format("{} | {} runs of splitting | {} of {} estimates done{}", short_time(progress.seconds),
                     short_count(split.split_runs), progress.points_done, points_.size(),
                     std::isinf(widest) ? "" : fmt::format(" | the widest is at {:.0f}%", 100 * widest));
}

size_t UnloggedCount::finish(StatusLine& status) {
  if (!count_) return 0;
  std::string failure;
  const auto save = [&] {
    try {
      count();
      recorder_.save_progress();
      failure.clear();
    } catch (const std::exception& error) {
      if (std::exchange(failure, error.what()) != error.what())
        log_warning("the results can't be saved for now: {}", error.what());
    }
  };
  for (double next_save = 0; !count_->wait(std::chrono::seconds(1));) {
    const LocalCount::Progress progress = count_->progress();
    status.show(progress_text(progress));
    if (progress.seconds < next_save) continue;
    next_save = progress.seconds + std::min(progress.seconds / 60, kLongestUnsavedSeconds - 1);
    save();
  }
  save();
  return failure.empty() ? totals(count_->progress()).first.points : 0;
}

void UnloggedCount::report(bool interrupted, nlohmann::ordered_json& report) const {
  if (!count_) return;
  const auto [counted, split] = totals(count_->progress());
  report_unlogged(counted, split, report);
  if (interrupted) report["interrupted"] = true;
}

void UnloggedTotals::add(const PlannedPoint& point, const RangeCount& count) {
  ++points;
  shots += count.tally.shots;
  effort += count.effort;
  if (!count.failure.empty()) failures.push_back(name_of(point) + ": " + count.failure);
}

void UnloggedTotals::add_runs(const SplitTally& earlier, const SplitTally& now) {
  split_runs += now.finished - earlier.finished;
  split_decoded += now.decoded - earlier.decoded;
  effort.cpu_seconds += now.seconds - earlier.seconds;
}

void report_unlogged(const UnloggedTotals& counted, const UnloggedTotals& split,
                     nlohmann::ordered_json& report) {
  const RangeEffort& effort = counted.effort;
  if (counted.points != 0) {
    report["unlogged"] = {{"points", counted.points},
                          {"seconds", counted.seconds},
                          {"shots", counted.shots},
                          {"shots_per_s", counted.shots / std::max(counted.seconds, 1e-6)},
                          {"rounds", effort.rounds},
                          {"defects", effort.defects},
                          {"wrong", effort.wrong},
                          {"cpu_seconds", effort.cpu_seconds},
                          {"reference_rounds", effort.compared_with_reference},
                          {"reference_cpu_seconds", effort.reference_cpu_seconds}};
    report["wrong"] = report.at("wrong").get<Round>() + effort.wrong;
  }
  if (split.points != 0) {
    report["splitting"] = {{"points", split.points},
                           {"seconds", split.seconds},
                           {"runs", split.split_runs},
                           {"decoded", split.split_decoded},
                           {"cpu_seconds", split.effort.cpu_seconds}};
  }
  for (const UnloggedTotals* const totals : {&counted, &split}) {
    for (const std::string& failure : totals->failures) report.at("failures").push_back(failure);
  }
}

}  // namespace seamgrid
