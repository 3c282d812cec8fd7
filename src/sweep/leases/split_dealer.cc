#include "sweep/leases/split_dealer.h"

#include <cmath>

#include "sweep/leases/policy.h"

namespace seamgrid {
namespace {

/// The run that all others wait for is dealt again once it has taken this many times the usual.
constexpr double kPatience = 3;
constexpr double kMostRunsPerCore = 16;
/// Cores are shared out in so many parts.
constexpr uint32_t kSlicesPerCore = 64;

/// One user's work without a clock on one machine, in cores.
struct Account {
  double weight = 1;
  double limit = INFINITY;
  double held = 0;  ///< The load of her runs of splitting.
  double splitting = 0;
  double counting = 0;
  bool may_split = false;  ///< More than she does.
  bool may_count = false;

  double total() const { return splitting + counting; }
  /// The next slice goes to the least.
  double rank() const { return (may_split || may_count) && total() < limit ? total() / weight : INFINITY; }
};

}  // namespace

double SplitDealer::Point::load() const {
  const double seconds = prefix.tally().run_seconds;
  return seconds == 0
             ? 1
             : std::clamp(seconds / to_seconds(2 * LeasePolicy::kVisitEvery), 1 / kMostRunsPerCore, 1.0);
}

std::optional<uint64_t> SplitDealer::Point::next_for(NodeId node) const {
  const uint64_t first = prefix.tally().finished;
  const auto [begin, end] = held.equal_range(first);
  const double wait = (to_seconds(LeasePolicy::kLeaseLifetime) + kPatience * prefix.tally().run_seconds) *
                      static_cast<double>(held.count(first));
  const auto is_late = [&](const auto& each) {
    return each.second.node != node && each.second.served > wait;
  };
  if (wants(first) && std::all_of(begin, end, is_late)) return first;
  for (uint64_t number = first + 1; number <= std::max(dealt, first + 1); ++number) {
    if (!held.contains(number) && wants(number)) return number;
  }
  return std::nullopt;
}

void SplitDealer::add_run(RunTag run, const std::vector<PlannedPoint>& points) {
  for (uint32_t i = 0; i < points.size(); ++i) {
    const PlannedPoint& point = points[i];
    if (!point.split) continue;
    points_.try_emplace({run, i}, Point{*point.split, point.user,
                                        point.successor ? std::optional(point.outdated) : std::nullopt});
  }
}

void SplitDealer::remove_run(RunTag run) {
  std::erase_if(points_, [&](const auto& point) { return point.first.first == run; });
}

bool SplitDealer::is_done(RunTag run) const {
  return std::all_of(
      points_.lower_bound({run, 0}), points_.upper_bound({run, UINT32_MAX}),
      [](const auto& each) { return each.second.prefix.is_done() || !each.second.failure.empty(); });
}

RangeCount SplitDealer::count(RunTag run, uint32_t index) const {
  const Point& point = points_.at({run, index});
  if (!point.outdated) return {.failure = point.failure, .split = point.prefix.tally()};
  return {.failure = point.failure, .split = point.outdated, .of_successor = point.prefix.tally()};
}

double SplitDealer::seconds_left(RunTag run, uint32_t index) const {
  const Point& point = points_.at({run, index});
  const SplitTally& tally = point.prefix.tally();
  if (!point.wants(tally.finished)) return 0;
  double cores = 0;
  for (const auto& [number, holding] : point.held) cores += point.load() * holding.pace;
  if (!tally.is_sized || cores == 0 || tally.run_seconds == 0) return INFINITY;
  return point.prefix.runs_left() * tally.run_seconds / cores;
}

void SplitDealer::adopt(RunTag run, uint32_t index, const RangeCount& saved) {
  Point& point = points_.at({run, index});
  if (point.failure.empty()) point.failure = saved.failure;
  if (const auto& tally = point.outdated ? saved.of_successor : saved.split) point.prefix.adopt(*tally);
  if (point.outdated && saved.split && saved.split->finished > point.outdated->finished)
    point.outdated = saved.split;
}

double SplitDealer::add_holding(const LeaseTaker& taker, const std::string& user, Time now) {
  const auto share_of = [](const Point& point) {
    return std::pair(point.load() * static_cast<double>(point.held.size()), point.prefix.tally().seconds);
  };
  Point* best = nullptr;
  for (auto& [key, point] : points_) {
    if (point.user == user && taker.runs.contains(key.first) &&
        (best == nullptr || share_of(point) < share_of(*best)) && point.next_for(taker.node))
      best = &point;
  }
  if (best == nullptr) return 0;
  const uint64_t number = best->next_for(taker.node).value();
  best->dealt = std::max(best->dealt, number + 1);
  best->held.emplace(number, Holding{taker.node, now});
  return best->load();
}

std::vector<RangeLease> SplitDealer::deal(LeaseTaker& taker, const std::map<std::string, uint32_t>& weights,
                                          Time now, const std::set<std::string>& counting) {
  std::map<std::string, Account> accounts;
  for (auto& [key, point] : points_) {
    std::erase_if(point.held, [&, &key = key, &point = point](const auto& each) {
      const auto& [number, holding] = each;
      return !point.wants(number) || now > holding.told_at + LeasePolicy::kLeaseLifetime ||
             (holding.node == taker.node && !taker.runs.contains(key.first));
    });
    Account& account = accounts[point.user];
    account.may_split = true;
    for (const auto& [number, holding] : point.held)
      account.held += holding.node == taker.node ? point.load() : 0;
  }
  if (accounts.empty()) return {};
  for (const std::string& user : counting) accounts[user].may_count = true;
  for (auto& [user, account] : accounts) {
    if (weights.contains(user)) account.weight = weights.at(user);
    if (taker.most_cores.contains(user)) account.limit = taker.most_cores.at(user);
  }

  for (uint32_t slices = taker.cores * kSlicesPerCore; slices != 0;) {
    auto& [user, account] =
        *std::ranges::min_element(accounts, {}, [](const auto& each) { return each.second.rank(); });
    if (std::isinf(account.rank())) break;
    const bool splits = account.may_split && (!account.may_count || account.splitting <= account.counting);
    if (splits && account.splitting >= account.held) {
      const double load = add_holding(taker, user, now);
      account.held += load;
      account.may_split = load != 0;
      continue;
    }
    (splits ? account.splitting : account.counting) +=
        std::min(1.0 / kSlicesPerCore, account.limit - account.total());
    --slices;
  }

  double given = 0;
  for (const auto& [user, account] : accounts) given += account.total();
  std::vector<RangeLease> leases;
  for (auto& [key, point] : points_) {
    const Account& account = accounts.at(point.user);
    for (auto& [number, holding] : point.held) {
      if (holding.node != taker.node) continue;
      holding.served += holding.pace * to_seconds(now - std::exchange(holding.told_at, now));
      holding.pace = std::min(account.splitting / account.held, 1.0);
      leases.push_back({.run = key.first,
                        .point = key.second,
                        .first = number,
                        .split_size = point.prefix.tally().size,
                        .split_cores = taker.is_in_process ? INFINITY : account.splitting,
                        .is_share = account.total() < account.limit && account.total() < given});
    }
  }
  for (const std::string& user : counting) {
    if (!leases.empty()) taker.most_cores[user] = accounts.at(user).counting;
  }
  return leases;
}

void SplitDealer::on_result(const RangeResult& result) {
  const RangeLease& lease = result.lease;
  const auto found = points_.find({lease.run, lease.point});
  if (found == points_.end()) return;
  Point& point = found->second;
  if (point.failure.empty()) point.failure = result.count.failure;
  if (!result.split) return;
  point.prefix.add({lease.first, lease.split_size}, *result.split);
  point.dealt = std::max(point.dealt, lease.first + 1);  // It may be an earlier lead's.
}

}  // namespace seamgrid
