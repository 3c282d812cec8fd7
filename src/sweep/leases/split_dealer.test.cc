#include "sweep/leases/split_dealer.h"

#include <gtest/gtest.h>

#include <random>

#include "sweep/leases/policy.h"
#include "sweep/run/core_budget.h"

namespace seamgrid {
namespace {

constexpr RunTag kRun = 7;

SplitOutcome outcome_of(SplitOrder order) {
  return {1e-12 * static_cast<double>(1 + RoundRandom::mix(order.number, order.size) % 20), 1, 2};
}

SplitDealer dealer_of(double max_relative_error) {
  SplitDealer dealer;
  dealer.add_run(kRun, {{.user = "ada", .split = SplitPrefix({}, max_relative_error)}});
  return dealer;
}

RangeResult result_of(const RangeLease& lease) {
  return {lease, {}, outcome_of({lease.first, lease.split_size})};
}

TEST(SplitDealer, GivesOneEstimateThroughLossesNewLeadsAndAMachineThatNeverEndsARun) {
  SplitPrefix alone({}, 0.05);
  while (!alone.is_done()) {
    const SplitOrder order = alone.order(alone.tally().finished).value();
    alone.add(order, outcome_of(order));
  }
  for (uint32_t seed = 0; seed < 20; ++seed) {
    std::mt19937 random(seed);
    SplitDealer dealer = dealer_of(0.05);
    std::vector<RangeCount> saved(1);
    std::vector<RangeLease> old;
    Time now;
    for (int visit = 0; visit < 100000 && !dealer.is_done(kRun); ++visit, now += LeasePolicy::kVisitEvery) {
      LeaseTaker taker{static_cast<NodeId>(visit % (visit < 10 ? 4 : 3)), 2, {kRun}};
      for (const RangeLease& lease : dealer.deal(taker, {}, now)) {
        old.push_back(lease);
        if (taker.node != 0 && random() % 3 == 0) dealer.on_result(result_of(lease));
      }
      if (seed % 2 == 0) continue;
      if (random() % 10 == 0) dealer.on_result(result_of(old[random() % old.size()]));
      if (random() % 20 == 0) saved.push_back(dealer.count(kRun, 0));
      if (random() % 100 == 0) dealer = dealer_of(0.05);
      dealer.adopt(kRun, 0, saved[random() % saved.size()]);
    }
    const SplitTally tally = dealer.count(kRun, 0).split.value();
    EXPECT_EQ(tally.fields(), alone.tally().fields()) << seed;
  }
}

/// Each run takes a whole core whenever its budget lets it, as in `LeaseWorkers`.
TEST(SplitDealer, KeepsAUserWithinALimitOnCores) {
  constexpr Duration kStep = LeasePolicy::kVisitEvery / 25;
  for (const double limit : {0.5, 2.0}) {
    SplitDealer dealer = dealer_of(0);
    CoreBudget budget;
    std::map<uint64_t, Duration> ran;
    for (Time now; now < Time() + from_seconds(400);) {
      LeaseTaker taker{1, 8, {kRun}, {{"ada", limit}}};
      const std::vector<RangeLease> leases = dealer.deal(taker, {}, now);
      for (const RangeLease& lease : leases) {
        budget.set_cores(lease.split_cores.value());
        if (ran[lease.first] >= from_seconds(2)) dealer.on_result(result_of(lease));
      }
      for (const Time visit = now + LeasePolicy::kVisitEvery; now < visit; now += kStep) {
        if (!budget.charge(0, now)) continue;
        for (const RangeLease& lease : leases) {
          ran[lease.first] += kStep;
          budget.charge(to_seconds(kStep), now);
        }
      }
    }
    EXPECT_LE(budget.cpu_seconds() / 400 / limit, 1.01);
    EXPECT_NEAR(dealer.count(kRun, 0).split.value().seconds / 400 / limit, 0.93, 0.08);
  }
}

TEST(SplitDealer, TellsAShareBesideOthersFromALimit) {
  const auto is_share = [](const std::set<std::string>& counting, double limit) {
    LeaseTaker taker{1, 2, {kRun}, {{"ada", limit}}};
    return dealer_of(0).deal(taker, {{"bob", 9}}, Time(), counting).at(0).is_share;
  };
  EXPECT_TRUE(is_share({"bob"}, 8));
  EXPECT_FALSE(is_share({"bob"}, 0.1));
  EXPECT_FALSE(is_share({"ada"}, 8));
}

TEST(SplitDealer, KeepsTheRunsOfAnEarlierMethodApart) {
  SplitDealer dealer;
  dealer.add_run(kRun, {{.user = "ada", .split = SplitPrefix({}, 0), .successor = SweepPoint()}});
  dealer.adopt(kRun, 0, {.split = SplitTally{.finished = 500}});
  LeaseTaker taker{.node = 1, .runs = {kRun}};
  RangeResult result = result_of(dealer.deal(taker, {}, Time()).at(0));
  result.split->method = kSplitMethod;
  dealer.on_result(result);
  const RangeCount count = dealer.count(kRun, 0);
  EXPECT_EQ(count.split.value().finished, 500);
  EXPECT_EQ(count.of_successor.value().finished, 1);
  EXPECT_EQ(count.of_successor.value().method, kSplitMethod);
}

}  // namespace
}  // namespace seamgrid
