#include "sweep/results/progress_text.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "sweep/results/display.h"

namespace seamgrid {
namespace {

constexpr double kUnknown = INFINITY;

/// How many times what has been done so far is still to do.
double times_more(std::optional<uint64_t> goal, uint64_t earlier, uint64_t so_far) {
  if (!goal || so_far == 0) return kUnknown;
  return static_cast<double>(*goal - std::min(*goal, earlier + so_far)) / static_cast<double>(so_far);
}

/// Roughly in proportion to the CPU time that it took.
double work_of(const Deliveries& done) { return static_cast<double>(done.defects + done.delivered); }

}  // namespace

ProgressText::ProgressText(const std::vector<NamedPlan>& plans, std::optional<double> seconds)
    : plans_(plans), seconds_(seconds) {
  for (const NamedPlan& named : plans) earlier_errors_[named.plan.point.get()] = named.plan.point->errors;
}

std::string ProgressText::operator()(const RunProgress& progress) {
  Offers offers;
  Deliveries now;
  for (size_t i = 0; i < plans_.size(); ++i) {
    const StreamState stream = progress.streams[i].in(plans_[i].plan.users_rounds());
    offers += stream.offers;
    now += stream.deliveries;
  }
  const auto undelivered = [&](Round rounds) {
    return short_count(rounds - std::min(rounds, now.delivered));
  };
  if (progress.draining) {
    return fmt::format("Finishing: {} saved rounds to decode, {} streams to delete",
                       undelivered(offers.acknowledged),
                       std::ranges::count_if(progress.streams, &StreamState::on_cluster));
  }

  const double interval = std::max(progress.seconds - std::exchange(last_seconds_, progress.seconds), 1e-3);
  const Deliveries before = std::exchange(last_, now);
  const double left = seconds_left(progress);
  return fmt::format(
      "{}, {} left | {} rounds/s, {} defects/s | lag p99 {:.1f} ms, backlog {} | refused {}, wrong {}",
      short_time(progress.seconds), std::isinf(left) ? "unknown time" : short_time(left),
      short_count((now.delivered - before.delivered) / interval),
      short_count((now.defects - before.defects) / interval), to_seconds(progress.lag_p99) * 1e3,
      undelivered(offers.due), short_count(offers.refused), now.wrong);
}

double ProgressText::seconds_left(const RunProgress& progress) const {
  std::map<const PointCounts*, uint64_t> new_errors;
  for (size_t i = 0; i < plans_.size(); ++i)
    new_errors[plans_[i].plan.point.get()] += progress.streams[i].deliveries.tally.errors;
  // Streams without a clock share the cluster: what one leaves when it ends goes to the others. So their work
  // is added up, and taken to go on at their joint speed.
  double longest = 0;
  double shared_done = 0;
  double shared_left = 0;
  double first_start = progress.seconds;
  for (size_t i = 0; i < plans_.size(); ++i) {
    const StreamEntry& entry = plans_[i].plan.entry;
    const Deliveries& done = progress.streams[i].deliveries;
    if (!entry.rate) {
      shared_done += work_of(done);
      first_start = std::min(first_start, entry.start_s);
    }
    if (progress.streams[i].offers.finished) continue;
    const PointCounts* point = plans_[i].plan.point.get();
    const double more =
        std::min(times_more(entry.stop_rules.max_shots, 0, done.tally.shots),
                 times_more(entry.stop_rules.max_errors, earlier_errors_.at(point), new_errors[point]));
    const double by_rules = std::isinf(more) ? kUnknown : more * (progress.seconds - entry.start_s);
    const double by_clock = entry.stop_s.value_or(kUnknown) - progress.seconds;
    if (!entry.rate && by_rules < by_clock) {
      shared_left += more * work_of(done);
    } else {
      longest = std::max(longest, std::min(by_rules, by_clock));
    }
  }
  if (shared_left > 0)
    longest = std::max(longest, shared_left / shared_done * (progress.seconds - first_start));
  return std::min(longest, seconds_.value_or(kUnknown) - progress.seconds);
}

}  // namespace seamgrid
