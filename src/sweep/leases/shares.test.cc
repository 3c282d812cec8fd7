// Estimates affect only speed: however wrong they are, work ends, and users get their shares.

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "base/setting.testing.h"
#include "sweep/leases/policy.h"
#include "sweep/leases/range_dealer.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kCores = 4;
constexpr double kExpectedShotSeconds = 1e-4;

/// A lead and one generator. Each user has one run.
class SharedMachine {
 public:
  enum class Kind : uint8_t { kCounts, kTinyPoints, kSplits };

  /// A shot, or a run of splitting, truly takes `seconds`.
  void add_user(RunTag run, Kind kind, double seconds, uint32_t weight) {
    PlannedPoint point{.stop_rules = {kind == Kind::kTinyPoints ? StopRules{.max_shots = 3} : StopRules()},
                       .shots = ShotSource{.key = NoiseKey("")},
                       .shot_work = kExpectedShotSeconds * LeasePolicy::kWorkPerSecond,
                       .user = std::to_string(run)};
    if (kind == Kind::kSplits) point.split = SplitPrefix({}, 0);
    dealer.add_run(run, std::vector(kind == Kind::kTinyPoints ? 1500 : 1, point));
    weights_[point.user] = weight;
    costs_[run] = seconds;
    runs_.insert(run);
  }

  /// Returns the mean cores that each run got.
  std::map<RunTag, double> run_for(Duration time) {
    std::map<RunTag, double> used;
    for (const Time end = now_ + time; now_ < end; now_ += LeasePolicy::kVisitEvery) {
      std::map<RunTag, std::vector<RangeLease>> splits;
      for (const RangeLease& lease : dealer.deal({0, kCores, runs_}, weights_, now_)) {
        if (lease.split_size != 0) splits[lease.run].push_back(lease);
        if (lease.split_size == 0) ranges_.emplace_back(lease, 0);
      }
      double free = kCores * kStep;
      for (const auto& [run, leases] : splits) {
        const double seconds = split(leases);
        used[run] += seconds;
        free -= seconds;
      }
      EXPECT_GE(free, -1e-9);
      count(free, used);
    }
    for (auto& [run, seconds] : used) seconds /= to_seconds(time);
    return used;
  }

  RangeDealer dealer;

 private:
  static constexpr double kStep = std::chrono::duration<double>(LeasePolicy::kVisitEvery).count();

  double split(const std::vector<RangeLease>& leases) {
    double used = 0;
    for (const RangeLease& lease : leases) {
      const double cost = costs_.at(lease.run);
      double& spent = split_seconds_[{lease.run, lease.first}];
      const double more = std::min({kStep, cost - spent, lease.split_cores.value() * kStep - used});
      used += more;
      spent += more;
      if (spent >= cost - 1e-9)
        dealer.on_result(0, {lease, {}, SplitOutcome{.per_shot = 1e-9, .seconds = cost}});
    }
    return used;
  }

  void count(double free, std::map<RunTag, double>& used) {
    for (auto [lease, spent] : std::exchange(ranges_, {})) {
      const double cost = costs_.at(lease.run) * static_cast<double>(lease.shots);
      const double more = std::min({kStep, cost - spent, free});
      free -= more;
      used[lease.run] += more;
      if (spent + more < cost - 1e-9) {
        ranges_.emplace_back(lease, spent + more);
      } else {
        dealer.on_result(0, {lease, {{.shots = lease.shots, .seconds = cost}, {.cpu_seconds = cost}}});
      }
    }
  }

  Time now_ = Time() + 1h;
  std::set<RunTag> runs_;
  std::map<std::string, uint32_t> weights_;
  std::map<RunTag, double> costs_;
  std::deque<std::pair<RangeLease, double>> ranges_;
  std::map<std::pair<RunTag, uint64_t>, double> split_seconds_;
};

using Kind = SharedMachine::Kind;

TEST(WrongEstimates, LeaveEachUserMostOfTheirShare) {
  for (uint64_t seed = 0; seed < setting("SEAMGRID_SEEDS", 30); ++seed) {
    std::mt19937_64 dice(seed);
    SharedMachine machine;
    std::map<RunTag, double> weights;
    double all_weights = 0;
    for (RunTag run = 1; run <= 3; ++run) {
      const auto kind = Kind(dice() % 3);
      const double factor = std::pow(100, static_cast<int>(dice() % 3) - 1);
      const uint32_t weight = dice() % 2 == 0 ? 1 : 9;
      machine.add_user(run, kind, factor * (kind == Kind::kSplits ? 10 : kExpectedShotSeconds), weight);
      machine.run_for(3s);
      all_weights += weight;
      if (kind != Kind::kTinyPoints) weights[run] = weight;
    }
    std::map<RunTag, double> cores = machine.run_for(15s);
    for (const auto& [run, weight] : weights) {
      EXPECT_GT(cores[run], 0.7 * kCores * weight / all_weights) << "seed " << seed << ", user " << run;
      for (const auto& [index, point] : machine.dealer.points_of(run))
        EXPECT_GT(point->count().tally.seconds, 15 * cores[run] / 2) << "seed " << seed << ", user " << run;
    }
  }
}

TEST(WrongEstimates, LetSmallWorkEndBesideRunsOfAnHour) {
  SharedMachine machine;
  machine.add_user(1, Kind::kSplits, 3600, 1);
  machine.run_for(3s);
  machine.add_user(2, Kind::kTinyPoints, 100 * kExpectedShotSeconds, 1);
  machine.add_user(3, Kind::kSplits, 0.01, 1);
  machine.run_for(60s);
  for (const auto& [index, point] : machine.dealer.points_of(2)) ASSERT_TRUE(point->is_done()) << index;
  EXPECT_GT(machine.dealer.splits().count(3, 0).split.value().finished, 1000U);
}

}  // namespace
}  // namespace seamgrid
