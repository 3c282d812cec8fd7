#include "job/lead/split_dealer.h"

#include <cmath>

#include "job/policy.h"

namespace seamgrid {
namespace {

/// The run that all others wait for is dealt again once it has taken this many times the usual.
constexpr double kPatience = 3;
constexpr double kMostRunsPerCore = 16;

}  // namespace

double SplitDealer::Point::load() const {
  const double seconds = prefix.tally().run_seconds;
  return seconds == 0
             ? 1
             : std::clamp(seconds / to_seconds(2 * JobPolicy::kVisitEvery), 1 / kMostRunsPerCore, 1.0);
}

std::optional<uint64_t> SplitDealer::Point::next_for(NodeId node, Time now) const {
  const uint64_t first = prefix.tally().finished;
  const auto [begin, end] = held.equal_range(first);
  const double wait = (to_seconds(JobPolicy::kLeaseLifetime) + kPatience * prefix.tally().run_seconds) *
                      static_cast<double>(held.count(first));
  const auto is_late = [&](const auto& each) {
    return each.second.node != node && to_seconds(now - each.second.since) > wait;
  };
  if (wants(first) && std::all_of(begin, end, is_late)) return first;
  for (uint64_t number = first + 1; number <= std::max(dealt, first + 1); ++number) {
    if (!held.contains(number) && wants(number)) return number;
  }
  return std::nullopt;
}

void SplitDealer::add_run(RunTag run, const std::vector<PlannedRun::Point>& points) {
  for (uint32_t i = 0; i < points.size(); ++i) {
    if (const PlannedRun::Point& point = points[i]; point.split)
      points_.try_emplace({run, i}, Point{*point.split, point.user});
  }
}

void SplitDealer::remove_run(RunTag run) {
  std::erase_if(points_, [&](const auto& point) { return point.first.first == run; });
  if (points_.empty()) last_runs_.clear();
}

bool SplitDealer::is_done(RunTag run) const {
  return std::all_of(
      points_.lower_bound({run, 0}), points_.upper_bound({run, UINT32_MAX}),
      [](const auto& each) { return each.second.prefix.is_done() || !each.second.failure.empty(); });
}

RangeCount SplitDealer::count(RunTag run, uint32_t index) const {
  const Point& point = points_.at({run, index});
  return {.failure = point.failure, .split = point.prefix.tally()};
}

double SplitDealer::seconds_left(RunTag run, uint32_t index) const {
  const Point& point = points_.at({run, index});
  const SplitTally& tally = point.prefix.tally();
  if (!point.wants(tally.finished)) return 0;
  if (!tally.is_sized || point.held.empty() || tally.run_seconds == 0) return INFINITY;
  return point.prefix.runs_left() * tally.run_seconds /
         (point.load() * static_cast<double>(point.held.size()));
}

void SplitDealer::adopt(RunTag run, uint32_t index, const RangeCount& saved) {
  Point& point = points_.at({run, index});
  if (point.failure.empty()) point.failure = saved.failure;
  if (saved.split) point.prefix.adopt(*saved.split);
}

std::vector<RangeLease> SplitDealer::deal(LeaseTaker& taker, const std::map<std::string, uint32_t>& weights,
                                          Time now) {
  std::vector<RangeLease> leases;
  double free = taker.cores;
  std::map<std::string, double> here;  // Cores, by user.
  std::map<std::string, double> anywhere;
  const auto tell = [&](const PointKey& key, const Point& point, uint64_t number, Holding& holding) {
    holding.told_at = now;
    leases.push_back(
        {.run = key.first, .point = key.second, .first = number, .split_size = point.prefix.tally().size});
    free -= point.load();
    here[point.user] += point.load();
  };
  for (auto& [key, point] : points_) {
    std::erase_if(point.held, [&, &key = key, &point = point](const auto& each) {
      const auto& [number, holding] = each;
      return !point.wants(number) || now > holding.told_at + JobPolicy::kLeaseLifetime ||
             (holding.node == taker.node && !taker.runs.contains(key.first));
    });
    for (auto& [number, holding] : point.held) {
      anywhere[point.user] += point.load();
      if (holding.node == taker.node) tell(key, point, number, holding);
    }
  }
  const auto is_within_limit = [&](const Point& point) {
    const auto limit = taker.most_cores.find(point.user);
    if (limit == taker.most_cores.end() || here[point.user] + point.load() <= limit->second) return true;
    const LastRun& last = last_runs_[{taker.node, point.user}];
    return here[point.user] == 0 && last.seconds < limit->second * to_seconds(now - last.since);
  };
  const auto share_of = [&](const Point& point) {
    const auto weight = weights.find(point.user);
    return std::tuple(anywhere[point.user] / (weight != weights.end() ? weight->second : 1),
                      point.load() * static_cast<double>(point.held.size()), point.prefix.tally().seconds);
  };
  while (free > 0) {
    auto best = points_.end();
    for (auto at = points_.begin(); at != points_.end(); ++at) {
      const Point& point = at->second;
      if (taker.runs.contains(at->first.first) &&
          (best == points_.end() || share_of(point) < share_of(best->second)) && is_within_limit(point) &&
          point.next_for(taker.node, now))
        best = at;
    }
    if (best == points_.end()) break;
    Point& point = best->second;
    const uint64_t number = point.next_for(taker.node, now).value();
    point.dealt = std::max(point.dealt, number + 1);
    anywhere[point.user] += point.load();
    tell(best->first, point, number, point.held.emplace(number, Holding{taker.node, now})->second);
  }
  for (auto& [user, cores] : taker.most_cores) cores = std::max(0.0, cores - here[user]);
  return leases;
}

void SplitDealer::on_result(NodeId from, const RangeResult& result) {
  const RangeLease& lease = result.lease;
  const auto found = points_.find({lease.run, lease.point});
  if (found == points_.end()) return;
  Point& point = found->second;
  if (point.failure.empty()) point.failure = result.count.failure;
  if (!result.split) return;
  point.prefix.add({lease.first, lease.split_size}, *result.split);
  point.dealt = std::max(point.dealt, lease.first + 1);  // It may be an earlier lead's.
  for (auto [at, end] = point.held.equal_range(lease.first); at != end; ++at) {
    if (at->second.node == from) last_runs_[{from, point.user}] = {at->second.since, result.split->seconds};
  }
}

}  // namespace seamgrid
