#include "sweep/leases/range_dealer.h"

#include <cmath>

#include "sweep/leases/policy.h"

namespace seamgrid {

LeasedPoint::LeasedPoint(RunTag run, uint32_t index, const PlannedPoint& point)
    : run_(run),
      index_(index),
      shot_work_(point.shot_work),
      kept_failed_shots_(point.kept_failed_shots),
      start_(*point.shots, point.stop_rules, point.earlier, 0),
      prefix_(start_) {}

double LeasedPoint::seconds_per_shot() const {
  const Tally& tally = prefix_.count();
  return tally.seconds > 0 && tally.shots != 0 ? tally.seconds / static_cast<double>(tally.shots)
                                               : shot_work_ / LeasePolicy::kWorkPerSecond;
}

uint64_t LeasedPoint::dealt() const {
  return ranges_.empty() ? prefix_.count().shots : ranges_.rbegin()->first + ranges_.rbegin()->second.shots;
}

LeasedPoint::Ranges::const_iterator LeasedPoint::overdue(Time now) const {
  return std::ranges::find_if(ranges_, [&](const auto& range) {
    return range.first < prefix_.end() && !range.second.result && range.second.deal_again_at <= now;
  });
}

bool LeasedPoint::wants_lease(Time now) const {
  if (is_done()) return false;
  // Little is dealt past where the errors so far say that the count will end.
  constexpr double kMargin = 1.25;
  const auto ahead = static_cast<double>(dealt() - prefix_.count().shots);
  return (!is_closed_ && dealt() < prefix_.end() && ahead <= kMargin * prefix_.shots_left()) ||
         overdue(now) != ranges_.end();
}

RangeLease LeasedPoint::deal(Time now, bool in_process) {
  const auto again = overdue(now);
  const bool is_again = again != ranges_.end();
  const uint64_t first = is_again ? again->first : dealt();
  Range& range = ranges_[first];
  // Where dealing costs nothing, leases grow with the count. So all threads share even a short point, and do
  // little past its `max_errors`.
  const double grown = in_process ? prefix_.count().seconds / static_cast<double>(ranges_.size())
                       : prefix_.count().shots == 0 ? 0
                                                    : INFINITY;
  const double seconds = std::clamp(grown, LeasePolicy::kLeaseSeconds / LeasePolicy::kDistrustOfEstimate,
                                    LeasePolicy::kLeaseSeconds);
  if (!is_again) range.shots = std::clamp(seconds / seconds_per_shot(), 1.0, 1e12);
  range.deal_again_at = end_of_lease(now, in_process);
  return {run_,
          index_,
          first,
          std::min(range.shots, prefix_.end() - first),
          prefix_.errors_left(),
          is_again,
          0,
          static_cast<uint32_t>(kept_failed_shots_ - failed_shots_.size())};
}

void LeasedPoint::on_result(const RangeResult& result) {
  effort_ += result.count.effort;
  if (failure_.empty()) failure_ = result.count.failure;
  const auto found = ranges_.find(result.lease.first);
  const uint64_t shots = result.count.tally.shots;
  if (found == ranges_.end() || shots == 0 || shots > found->second.shots) return;
  found->second.result = result;
  count_prefix();
}

void LeasedPoint::count_prefix() {
  while (!is_done() && !ranges_.empty() && ranges_.begin()->second.result) {
    auto& [first, range] = *ranges_.begin();
    const auto [lease, count, split] = *std::exchange(range.result, std::nullopt);
    const Tally& tally = count.tally;
    // Only now is it known how many errors were left for it. If it ran past them, it is decoded again.
    const std::optional<uint64_t> left = prefix_.errors_left();
    const bool overshoots =
        left && tally.errors >= *left && (tally.errors > *left || lease.max_errors != left);
    if (overshoots || tally.shots > prefix_.end() - first) {
      range.deal_again_at = Time::min();
      return;
    }
    prefix_.add_counted(tally);
    keep(count.failed_shots);
    if (tally.shots < range.shots) ranges_[first + tally.shots] = {range.shots - tally.shots, Time::min()};
    ranges_.erase(ranges_.begin());
  }
}

void LeasedPoint::keep(const std::vector<uint64_t>& failed_shots) {
  std::copy_n(failed_shots.begin(), std::min(failed_shots.size(), kept_failed_shots_ - failed_shots_.size()),
              std::back_inserter(failed_shots_));
}

void LeasedPoint::close() {
  if (std::exchange(is_closed_, true)) return;
  const size_t least = prefix_.count().shots == 0 ? 1 : 0;
  while (ranges_.size() > least && !ranges_.rbegin()->second.result) ranges_.erase(std::prev(ranges_.end()));
}

void LeasedPoint::adopt(const RangeCount& saved) {
  if (failure_.empty()) failure_ = saved.failure;
  if (saved.tally.shots <= prefix_.count().shots) return;
  prefix_ = start_;
  prefix_.add_counted(saved.tally);
  failed_shots_.clear();
  keep(saved.failed_shots);
  const Round wrong = std::max(effort_.wrong, saved.effort.wrong);
  effort_ = saved.effort;
  effort_.wrong = wrong;
  ranges_.clear();
}

void RangeDealer::add_run(RunTag run, const std::vector<PlannedPoint>& points) {
  splits_.add_run(run, points);
  for (uint32_t i = 0; i < points.size(); ++i) {
    if (const PlannedPoint& point = points[i]; point.shots && !point.split)
      points_.try_emplace({run, i}, Point{LeasedPoint(run, i, point), point.user});
  }
}

void RangeDealer::remove_run(RunTag run) {
  splits_.remove_run(run);
  std::erase_if(points_, [&](const auto& point) { return point.first.first == run; });
}

std::map<uint32_t, LeasedPoint*> RangeDealer::points_of(RunTag run) {
  std::map<uint32_t, LeasedPoint*> found;
  for (auto at = points_.lower_bound({run, 0}); at != points_.end() && at->first.first == run; ++at)
    found[at->first.second] = &at->second.leased;
  return found;
}

void RangeDealer::age_shares(Time now) {
  const double kept =
      std::exp2(-to_seconds(now - std::exchange(aged_at_, now)) / to_seconds(LeasePolicy::kShareHalfLife));
  for (auto& [key, point] : points_) point.had *= kept;
  for (auto& [user, had] : had_by_user_) had *= kept;
}

void RangeDealer::give_credit(Node& node, const Taker& taker, Time now) {
  constexpr Duration kLongestSaving = 2 * LeasePolicy::kVisitEvery;
  const double seconds = to_seconds(now - std::exchange(node.credited_at, now));
  std::map<std::string, double> credit;
  for (const auto& [user, cores] : taker.most_cores)
    credit[user] = std::min(node.credit[user] + cores * seconds, cores * to_seconds(kLongestSaving));
  node.credit = std::move(credit);
}

std::vector<RangeLease> RangeDealer::deal(Taker taker, const std::map<std::string, uint32_t>& weights,
                                          Time now) {
  std::set<std::string> counting;
  for (const auto& [key, point] : points_) {
    if (!taker.is_in_process && taker.runs.contains(key.first) && !point.leased.is_done())
      counting.insert(point.user);
  }
  std::vector<RangeLease> leases = splits_.deal(taker, weights, now, counting);
  if (!taker.is_in_process) age_shares(now);
  const uint32_t most = taker.cores * (taker.is_in_process ? LeasePolicy::kLeasesPerCoreInProcess
                                                           : LeasePolicy::kLeasesPerCore);
  Node& node = nodes_.try_emplace(taker.node, Node{2 * taker.cores}).first->second;
  give_credit(node, taker, now);
  const auto has_credit = [&](const std::string& user) {
    return !node.credit.contains(user) || node.credit.at(user) > 0;
  };
  const bool was_late =
      std::erase_if(node.held, [&](const auto& lease) { return lease.second.late_at <= now; }) != 0;
  // Workers drop the leases of a run that has ended, and may not answer.
  if (taker.is_in_process)
    std::erase_if(node.held,
                  [&](const auto& lease) { return !taker.runs.contains(lease.first.first.first); });
  node.window = std::clamp(was_late ? node.window / 2 : node.window, 1U, most);
  if (was_late)
    return leases;  // Or it would get those very leases again, and their counts would wait for it alone.

  std::map<std::string, std::vector<Point*>> wanting;
  for (auto& [key, point] : points_) {
    if (taker.runs.contains(key.first) && has_credit(point.user) && point.leased.wants_lease(now))
      wanting[point.user].push_back(&point);
  }
  while (node.held.size() < node.window && !wanting.empty()) {
    const auto user = std::ranges::min_element(wanting, {}, [&](const auto& entry) {
      const auto weight = weights.find(entry.first);
      return had_by_user_[entry.first] / (weight != weights.end() ? weight->second : 1);
    });
    Point* const point = std::ranges::min(user->second, {},
                                          [](const Point* each) { return each->had / each->leased.worth(); });
    const RangeLease& lease = leases.emplace_back(point->leased.deal(now, taker.is_in_process));
    const double seconds = static_cast<double>(lease.shots) * point->leased.seconds_per_shot();
    node.held[{{lease.run, lease.point}, lease.first}] = {end_of_lease(now, taker.is_in_process), seconds};
    if (node.credit.contains(point->user)) node.credit.at(point->user) -= seconds;
    // However short it is, it takes one of the node's places.
    const double charge = std::max(seconds, LeasePolicy::kLeaseSeconds);
    point->had += charge;
    had_by_user_[point->user] += charge;
    if (!point->leased.wants_lease(now)) std::erase(user->second, point);
    if (user->second.empty() || !has_credit(point->user)) wanting.erase(user);
  }
  return leases;
}

void RangeDealer::on_result(NodeId from, const RangeResult& result) {
  if (result.lease.split_size != 0) return splits_.on_result(result);
  const PointKey key{result.lease.run, result.lease.point};
  const auto point = points_.find(key);
  if (point != points_.end()) point->second.leased.on_result(result);
  // A lease that a machine couldn't decode stays with it until it is late, as if it had never answered.
  if (!nodes_.contains(from) || (result.count.tally.shots == 0 && result.count.failure.empty())) return;
  Node& node = nodes_.at(from);
  const auto held = node.held.extract({key, result.lease.first});
  if (!held) return;
  ++node.window;
  if (point != points_.end() && node.credit.contains(point->second.user))
    node.credit.at(point->second.user) += held.mapped().seconds - result.count.effort.cpu_seconds;
}

}  // namespace seamgrid
