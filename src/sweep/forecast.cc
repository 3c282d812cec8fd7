#include "sweep/forecast.h"

#include <sys/utsname.h>

#include <cmath>

#include "base/error.h"
#include "base/parallel.h"
#include "sweep/check/reference_sampler.h"
#include "sweep/results/display.h"
#include "sweep/splitting/policy.h"
#include "sweep/splitting/splitter.h"
#include "sweep/unlogged.h"

namespace seamgrid {
namespace {

using splitting::Policy;

// CPU time.
constexpr double kCountingSeconds = 0.1;
constexpr double kLeastCountingSeconds = 0.005;
constexpr double kSplittingSeconds = 10;
/// Of each core, for all entries together.
constexpr double kAllSeconds = 30;
constexpr double kNeverSeconds = 100 * 365 * 86400.0;

constexpr uint64_t kTellingErrors = 10;
constexpr uint64_t kAmpleErrors = 50;
/// What trials mostly choose.
constexpr double kUsualSize = 4;

double cpu_now() { return cpu_seconds_of(CLOCK_THREAD_CPUTIME_ID); }

std::string host_name() {
  utsname names{};
  uname(&names);
  return names.nodename;
}

Tally count_for(double seconds, const ShotSource& source, const KernelModel& tables) {
  RangeDecoder decoder(source, tables);
  decoder.decode({0, 1});  // It makes its scratch.
  Tally tally;
  for (const double start = cpu_now(); tally.seconds < seconds; tally.seconds = cpu_now() - start) {
    if (tally.errors >= kAmpleErrors && tally.seconds >= kLeastCountingSeconds) break;
    const ShotRange range{tally.shots, 1 + tally.shots / 2};
    tally.errors += decoder.decode(range).failed.size();
    tally.shots += range.shots;
  }
  return tally;
}

/// Nothing if `budget` is too short to tell.
std::optional<double> cpu_seconds_for(const PreparedEntry& prepared, double budget, const ModelCache& cache) {
  const StreamEntry& entry = prepared.entry;
  const auto [max_shots, max_errors] = entry.stop_rules;
  const ShotSource source = shots_of(prepared, {});
  const KernelModel tables(source.device->model);
  const Splitter splitter(source, tables);
  const auto gives_up = [end = cpu_now() + budget] { return cpu_now() > end; };
  // A larger budget may tell more, and another machine takes another time.
  const std::string key = fmt::format("{} {} {}", prepared.point.strong_id, std::ceil(budget), host_name());
  if (entry.estimator == Estimator::kSplitting) {
    const std::optional<double> run_seconds = cache.remembered("run seconds " + key, [&] {
      splitter.run({0}, gives_up);  // It finds the heats too.
      const std::optional<SplitOutcome> run = splitter.run({1}, gives_up);
      return run ? std::optional(run->seconds) : std::nullopt;
    });
    const double runs =
        std::max<double>(Policy::kLeastRuns, Policy::kWantedVariance / std::pow(entry.max_relative_error, 2));
    return run_seconds ? std::optional(*run_seconds * (Policy::kTrials + kUsualSize * runs)) : std::nullopt;
  }
  const Tally tally = count_for(std::min(kCountingSeconds, budget), source, tables);
  const auto shots = static_cast<double>(tally.shots);
  const double by_shots = max_shots ? tally.seconds * static_cast<double>(*max_shots) / shots : INFINITY;
  if (!max_errors) return by_shots;
  double per_shot = static_cast<double>(tally.errors) / shots;
  if (tally.errors < kTellingErrors && by_shots > kSplittingSeconds) {
    try {
      const std::optional<double> split = cache.remembered("chance " + key, [&] {
        const auto run = entry.postselection.empty() ? splitter.run({0}, gives_up) : std::nullopt;
        if (run) return std::optional(run->per_shot);
        return tally.errors == 0 ? splitter.rough_chance() : std::nullopt;
      });
      if (!split && tally.errors == 0) return max_shots ? std::optional(by_shots) : std::nullopt;
      per_shot = split.value_or(per_shot);
    } catch (const Error&) {
      return by_shots;  // No shots fail.
    }
  }
  return std::min(by_shots, tally.seconds / shots * static_cast<double>(*max_errors) / per_shot);
}

std::string name_of(const SweepPoint& point) {
  std::string name;
  for (const auto& [key, value] : point.metadata.items()) {
    // NOLINTNEXTLINE(readability-container-size-empty): no JSON string is `empty`.
    if (!value.is_null() && value != "" && !key.ends_with("_id"))
      name += fmt::format("{}={}, ", key, value.is_string() ? value.get<std::string>() : value.dump());
  }
  return name + point.rule;
}

}  // namespace

std::string forecast(const std::vector<PreparedEntry>& entries, std::optional<double> seconds,
                     const ModelCache& cache) {
  std::vector<const PreparedEntry*> with_rules;
  for (const PreparedEntry& each : entries) {
    const StreamEntry& entry = each.entry;
    if (entry.stop_rules.max_shots || entry.stop_rules.max_errors || entry.max_relative_error != 0)
      with_rules.push_back(&each);
  }
  if (with_rules.empty()) return "";
  const size_t cores = usable_cores();
  const double budget = std::min(kSplittingSeconds, kAllSeconds * cores / with_rules.size());
  std::vector<std::optional<double>> times(with_rules.size());
  std::vector<std::string> causes(times.size());
  parallel_for(times.size(), cores, [&](size_t i) {
    try {
      times[i] = cpu_seconds_for(*with_rules[i], budget, cache);
    } catch (const Error& error) {
      times[i] = INFINITY;
      causes[i] = fmt::format(": {}", error.what());
    }
  });
  std::string text = fmt::format("{:>16}  point\n", "on one core");
  double sum = 0;
  size_t endless = 0;
  for (size_t i = 0; i < times.size(); ++i) {
    const double time = times[i].value_or(0);
    const bool is_endless = time > kNeverSeconds;
    endless += is_endless;
    sum += is_endless ? 0 : time;
    text += fmt::format("{:>16}  {}{}\n",
                        !times[i]    ? "too long to tell"
                        : is_endless ? "never"
                                     : short_time(time),
                        name_of(with_rules[i]->point), causes[i]);
  }
  text += fmt::format("Those with a time should take about {} on these {}.", short_time(sum / cores),
                      counted(cores, "core"));
  if (endless != 0 && !seconds) {
    text += fmt::format(
        " {} would not end in a century: add `max_shots` or `seconds`, or try `estimator = \"splitting\"`.",
        counted(endless, "point"));
  }
  return text + '\n';
}

}  // namespace seamgrid
