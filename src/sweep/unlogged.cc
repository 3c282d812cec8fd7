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

std::string progress_text(const RangeProgress& progress) {
  return fmt::format("{}, {} left | {} shots, {} a second | {} of {} points done | wrong {}",
                     short_time(progress.seconds),
                     std::isinf(progress.seconds_left) ? "unknown time" : short_time(progress.seconds_left),
                     short_count(progress.shots()), short_count(progress.shots() / progress.seconds),
                     progress.points_done, progress.counts.size(), progress.wrong);
}

std::string progress_text(const SplitProgress& progress) {
  const double widest = std::ranges::max(progress.tallies, {}, &SplitTally::relative_error).relative_error();
  return fmt::format("{} | {} runs of splitting | {} of {} estimates done{}", short_time(progress.seconds),
                     short_count(progress.runs), progress.points_done, progress.tallies.size(),
                     std::isinf(widest) ? "" : fmt::format(" | the widest is at {:.0f}%", 100 * widest));
}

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
    const std::string name = fmt::format("the point {:.16}", point.strong_id);
    const auto [index, is_new] =
        index_of.try_emplace(point.strong_id, is_split(prepared) ? split_points_.size() : points_.size());
    if (is_split(prepared)) {
      if (is_new) {
        split_points_.push_back(
            {name, shots_of(prepared, identity), 1, tallies.points.at(point.strong_id).split});
        split_ids_.push_back(point.strong_id);
      }
      double& least = split_points_[index->second].max_relative_error;
      least = std::min(least, entry.max_relative_error);
      continue;
    }
    if (is_new) {
      points_.push_back({.name = name,
                         .source = shots_of(prepared, identity),
                         .earlier = tallies.points.at(point.strong_id).tally});
      tallies.open_runs.try_emplace(identity.tag, run);
      tallies.open_streams.push_back({identity.tag, {entry.user, name}, point.strong_id, 0});
    }
    points_[index->second].stop_rules.push_back(entry.stop_rules);
  }
}

void UnloggedCount::start(RangeRun::Options options) {
  if (!split_points_.empty()) split_run_.emplace(split_points_, options);
  if (!points_.empty()) run_.emplace(points_, std::move(options));
}

double UnloggedCount::cpu_seconds() const {
  return (run_ ? run_->progress().cpu_seconds : 0) + (split_run_ ? split_run_->progress().cpu_seconds : 0);
}

void UnloggedCount::count() {
  if (split_run_) {
    const std::vector<SplitTally> splits = split_run_->progress().tallies;
    for (size_t i = 0; i < splits.size(); ++i) recorder_.estimate(split_ids_[i], splits[i]);
  }
  if (!run_) return;
  const std::vector<StreamCount> counts = run_->progress().counts;
  for (size_t i = 0; i < counts.size(); ++i)
    recorder_.count(recorder_.tallies().open_streams.at(first_stream_ + i), counts[i]);
}

size_t UnloggedCount::finish(StatusLine& status) {
  if (!run_ && !split_run_) return 0;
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
  const auto wait_for = [&](auto& run) {
    for (double next_save = 0; run && !run->wait(std::chrono::seconds(1));) {
      const auto progress = run->progress();
      status.show(progress_text(progress));
      if (progress.seconds < next_save) continue;
      next_save = progress.seconds + std::min(progress.seconds / 60, kLongestUnsavedSeconds - 1);
      save();
    }
  };
  wait_for(run_);
  wait_for(split_run_);
  save();
  return failure.empty() ? points_.size() : 0;
}

void UnloggedCount::report(bool interrupted, nlohmann::ordered_json& report) const {
  if (run_) report_unlogged(run_->progress(), report);
  if (split_run_) report_splitting(split_run_->progress(), report);
  if (interrupted && (run_ || split_run_)) report["interrupted"] = true;
}

void report_splitting(const SplitProgress& outcome, nlohmann::ordered_json& report) {
  report["splitting"] = {{"points", outcome.tallies.size()},
                         {"seconds", outcome.seconds},
                         {"runs", outcome.runs},
                         {"decoded", outcome.decoded},
                         {"cpu_seconds", outcome.cpu_seconds}};
  for (const std::string& failure : outcome.failures) report.at("failures").push_back(failure);
}

void report_unlogged(const RangeProgress& outcome, nlohmann::ordered_json& report) {
  const double seconds = std::max(outcome.seconds, 1e-6);
  report["unlogged"] = {{"points", outcome.counts.size()},
                        {"seconds", outcome.seconds},
                        {"shots", outcome.shots()},
                        {"shots_per_s", outcome.shots() / seconds},
                        {"rounds", outcome.rounds},
                        {"defects", outcome.defects},
                        {"wrong", outcome.wrong},
                        {"cpu_seconds", outcome.cpu_seconds},
                        {"reference_rounds", outcome.compared_with_reference},
                        {"reference_cpu_seconds", outcome.reference_cpu_seconds}};
  report["wrong"] = report.at("wrong").get<Round>() + outcome.wrong;
  for (const std::string& failure : outcome.failures) report.at("failures").push_back(failure);
}

}  // namespace seamgrid
