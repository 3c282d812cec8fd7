#include "sweep/leases/range_dealer.h"

#include <gtest/gtest.h>

#include <random>

#include "sweep/leases/local_count.h"
#include "sweep/leases/policy.h"
#include "sweep/run/fake_cluster.testing.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

constexpr RunTag kRun = 7;
constexpr double kShotsPerLease = 200;

bool fails(uint64_t shot) { return RoundRandom::mix(shot + 1) % 50 == 0; }

/// What a generator would answer, if `fails` said which shots do.
RangeResult decoded(const RangeLease& lease) {
  Tally tally;
  while (tally.shots < lease.shots && tally.errors != lease.max_errors)
    tally.errors += fails(lease.first + tally.shots++) ? 1 : 0;
  tally.seconds = static_cast<double>(tally.shots) * LeasePolicy::kLeaseSeconds / kShotsPerLease;
  return {lease, {tally}};
}

/// One shot after another, as sinter would.
Tally expected(const std::vector<StopRules>& rules) {
  Tally tally;
  const auto is_unmet = [&](const StopRules& rule) {
    return tally.shots < rule.max_shots.value_or(UINT64_MAX) &&
           tally.errors < rule.max_errors.value_or(UINT64_MAX);
  };
  while (std::ranges::any_of(rules, is_unmet)) tally.errors += fails(tally.shots++) ? 1 : 0;
  return tally;
}

PlannedPoint point_with(std::vector<StopRules> rules, std::string user = "ada") {
  return {.stop_rules = std::move(rules),
          .shots = ShotSource{.key = NoiseKey("")},
          .shot_work = LeasePolicy::kLeaseSeconds * LeasePolicy::kWorkPerSecond / kShotsPerLease,
          .user = std::move(user)};
}

/// Leases come back late, twice or never, and leads come and go, each starting from some saved count.
/// `tamper` sees each count that is saved.
Tally count_through_faults(
    const std::vector<StopRules>& rules, uint64_t seed,
    const std::function<void(RangeCount&)>& tamper = [](RangeCount&) {}) {
  std::mt19937_64 random(seed);
  LeasedPoint point(kRun, 0, point_with(rules));
  std::vector<RangeLease> under_way;
  std::vector<RangeCount> saved{{}};
  for (Time now = Time() + 1h; !point.is_done(); now += 100ms) {
    if (under_way.size() < 20 && point.wants_lease(now)) under_way.push_back(point.deal(now));
    if (!under_way.empty() && random() % 3 != 0) {
      const auto lease = under_way.begin() + random() % under_way.size();
      const uint64_t fate = random() % 10;
      if (fate != 0) point.on_result(decoded(*lease));
      if (fate != 1) under_way.erase(lease);
    }
    if (random() % 10 == 0) tamper(saved.emplace_back(point.count()));
    const bool is_new_lead = random() % 200 == 0;
    if (is_new_lead) point = LeasedPoint(kRun, 0, point_with(rules));
    if (is_new_lead || random() % 20 == 0)
      point.adopt(saved[saved.size() - 1 - random() % std::min<size_t>(saved.size(), 3)]);
  }
  return point.count().tally;
}

TEST(LeasedPoint, CountsEachShotOnceAndStopsAtTheVeryShotWhateverHappens) {
  const std::vector<std::vector<StopRules>> cases{
      {{30'001, {}}},          {{{}, 500}}, {{{}, 1}}, {{25'000, 500}}, {{40'000, 100}, {9'000, 900}},
      {{{}, 300}, {5'000, 20}}};
  for (uint64_t seed = 0; seed < 300; ++seed) {
    const std::vector<StopRules>& rules = cases[seed % cases.size()];
    const Tally counted = count_through_faults(rules, seed);
    ASSERT_EQ(std::pair(counted.shots, counted.errors),
              std::pair(expected(rules).shots, expected(rules).errors))
        << "seed " << seed;
  }
}

TEST(LeasedPoint, ThatTestFindsAPlantedDoubleCount) {
  const std::vector<StopRules> rules{{300'000, {}}};
  const Tally counted = count_through_faults(rules, 1, [](RangeCount& count) {
    if (count.tally.shots > 1000 && count.tally.shots < 200'000)
      count.tally += decoded({.shots = 1000}).count.tally;
  });
  EXPECT_NE(counted.errors, expected(rules).errors);
}

TEST(RangeDealer, SharesCoresAmongUsersByWeightAndNotByTheirPoints) {
  RangeDealer dealer;
  dealer.add_run(kRun, {point_with({{}}, "ada"), point_with({{}}, "ada"), point_with({{}}, "ada"),
                        point_with({{}}, "grace")});
  Time now = Time() + 1h;
  for (int visit = 0; visit < 400; ++visit, now += LeasePolicy::kVisitEvery) {
    for (const RangeLease& lease : dealer.deal({.node = 1, .cores = 4, .runs = {kRun}}, {{"grace", 2}}, now))
      dealer.on_result(1, decoded(lease));
  }
  const auto shots = [&](uint32_t point) {
    return static_cast<double>(dealer.points_of(kRun)[point]->count().tally.shots);
  };
  EXPECT_NEAR(shots(3) / (shots(0) + shots(1) + shots(2)), 2, 0.1);
  EXPECT_NEAR(shots(0) / shots(2), 1, 0.05);
}

TEST(RangeDealer, KeepsAUserWithinTheirCoresAndGivesTheRestToOthers) {
  RangeDealer dealer;
  dealer.add_run(kRun, {point_with({{}}, "ada"), point_with({{}}, "grace")});
  std::array<double, 2> cpu_seconds{};
  for (Time now = Time() + 1h; now < Time() + 1h + 100s; now += LeasePolicy::kVisitEvery) {
    for (const RangeLease& lease :
         dealer.deal({.node = 1, .cores = 4, .runs = {kRun}, .most_cores = {{"ada", 0.5}}}, {}, now)) {
      RangeResult result = decoded(lease);
      result.count.effort.cpu_seconds = 2 * result.count.tally.seconds;  // More than was expected.
      cpu_seconds.at(lease.point) += result.count.effort.cpu_seconds;
      dealer.on_result(1, result);
    }
  }
  EXPECT_NEAR(cpu_seconds[0], 50, 1);
  EXPECT_GT(cpu_seconds[1], 350);
}

TEST(RangeDealer, GivesFewLeasesToAMachineThatReturnsNone) {
  RangeDealer dealer;
  dealer.add_run(kRun, {point_with({{}})});
  size_t last = 0;
  for (int visit = 0; visit < 10; ++visit) {
    const auto deal = [&] {
      return dealer
          .deal({.node = 1, .cores = 8, .runs = {kRun}}, {},
                Time() + 1h + visit * LeasePolicy::kLeaseLifetime)
          .size();
    };
    EXPECT_TRUE(visit == 0 || deal() == 0) << "other machines get the first chance at its overdue leases";
    last = deal();
  }
  EXPECT_EQ(last, 1);
}

TEST(RangeDealer, AMachineThatReturnsLeasesUndecodedHoldsUpNoCount) {
  const std::vector<StopRules> rules{{.max_shots = 20'000}};
  RangeDealer dealer;
  dealer.add_run(kRun, {point_with(rules)});
  const LeasedPoint& point = *dealer.points_of(kRun).at(0);
  for (Time now = Time() + 1h; now < Time() + 1h + 1min; now += LeasePolicy::kVisitEvery) {
    for (const NodeId node : {0, 1, 2}) {
      for (const RangeLease& lease : dealer.deal({node, 2, {kRun}}, {}, now))
        dealer.on_result(node, node == 0 ? RangeResult{lease} : decoded(lease));
    }
  }
  EXPECT_TRUE(point.is_done());
  EXPECT_EQ(point.count().tally.errors, expected(rules).errors);
}

TEST(LeasedPoint, AtTheEndOfItsTimeALostLeaseTakesNoOthersWithIt) {
  LeasedPoint point(kRun, 0, point_with({{}}));
  const Time now = Time() + 1h;
  const RangeLease lost = point.deal(now);
  for (int i = 0; i < 5; ++i) point.on_result(decoded(point.deal(now)));
  const RangeLease late = point.deal(now);
  point.close();
  point.on_result(decoded(late));
  EXPECT_TRUE(point.awaits_leases());
  EXPECT_FALSE(point.wants_lease(now));
  const Time later = now + LeasePolicy::kLeaseLifetime;
  ASSERT_TRUE(point.wants_lease(later));
  EXPECT_EQ(point.deal(later).first, lost.first);
  point.on_result(decoded(lost));
  EXPECT_EQ(point.count().tally.shots, late.first);
  EXPECT_FALSE(point.awaits_leases() || point.wants_lease(later + 1h));
}

TEST(CountLease, AddsUpToWhatOneMachineCounts) {
  const StreamPlan plan = small_plan(10, std::nullopt);
  const ShotSource source{plan.device, kDefaultRule, plan.shot_length, plan.key};
  LocalCount local({{.stop_rules = {{{}, 40}}, .shots = source, .shot_work = 1000}}, {});
  ASSERT_TRUE(local.wait(5min));
  const Tally whole = local.progress().counts.at(0).tally;

  const KernelModel tables(plan.device->model);
  RangeDecoder decoder(source, tables);
  const auto count = [&](const RangeLease& lease) { return count_lease(lease, source, 1000, decoder); };
  RangeCount sum = count({.first = 0, .shots = whole.shots / 2});
  sum.tally +=
      count({.first = whole.shots / 2, .shots = 10 * whole.shots, .max_errors = 40 - sum.tally.errors}).tally;
  EXPECT_EQ(sum.tally.shots, whole.shots);
  EXPECT_EQ(sum.tally.errors, 40);
  EXPECT_GT(sum.effort.compared_with_reference, 0);
  EXPECT_EQ(sum.effort.wrong, 0);
}

TEST(CountLease, ReturnsWhatItHasOnceItsTimeOrItsRunIsOver) {
  const StreamPlan plan = small_plan(10, std::nullopt);
  const ShotSource source{plan.device, kDefaultRule, plan.shot_length, plan.key};
  const KernelModel tables(plan.device->model);
  RangeDecoder decoder(source, tables);
  const RangeLease endless{.shots = uint64_t{1} << 40};
  const auto never = [](const auto&...) { return false; };
  EXPECT_GT(count_lease(endless, source, 1000, decoder, {never, never, never, 0.01}).tally.shots, 0);
  int parts = 0;
  EXPECT_GT(count_lease(endless, source, 1000, decoder, {never, [&] { return parts++ == 2; }}).tally.shots,
            1);
}

}  // namespace
}  // namespace seamgrid
