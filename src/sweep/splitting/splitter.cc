#include "sweep/splitting/splitter.h"

#include <numeric>

#include "base/error.h"
#include "sweep/check/reference_sampler.h"
#include "sweep/splitting/few_faults.h"
#include "sweep/splitting/harmful_bursts.h"
#include "sweep/splitting/policy.h"
#include "sweep/splitting/weak_spots.h"

namespace seamgrid {

using namespace splitting;

namespace {

/// Gives shots that have only the faults of `own` all others too.
void complete(std::vector<Faults>& shots, const FaultProcess& own, const FaultProcess& all, Dice& dice) {
  const PoissonTable count(all.mean());
  for (Faults& shot : shots) {
    for (uint32_t left = count.draw(dice.word()); left > 0; --left) {
      if (const Fault fault = all.draw(dice); !own.has(fault)) shot.push_back(fault);
    }
  }
}

bool is_worth_decoding_all_pairs(const FaultProcess& all, double heat) {
  const double tries = Policy::kLeastRuns * Policy::kShotsPerHeat * heat / Policy::kLeastHotChance;
  return std::pow(all.mechanisms(), 2) / 2 <= std::min(tries, Policy::kMostPairs);
}

/// Failures of up to so many faults have a far smaller share of the hot ones than of the cold.
size_t most_scarce_faults(double heat, double cold_chance) {
  const double faults = std::log(Policy::kScarce * Policy::kLeastHotChance / cold_chance) / std::log(heat);
  return static_cast<size_t>(std::clamp<double>(faults, 0, Policy::kMostSteps));
}

}  // namespace

Splitter::Plan::Plan(const ShotSource& source, const KernelModel& tables,
                     const std::function<bool()>& gives_up)
    : space(*source.device, source.shot_length, source.rule) {
  Judge judge(space, tables, source.rule, gives_up);
  Dice dice(NoiseKey("ladders"), 0);
  const FaultProcess all(space);
  const Mixture whole{.heated = Mixture::bands_of(space, all)};
  const std::optional<double> heat = heat_needed(whole, judge, dice);
  if (heat == 1) {
    // If a later initializer throws, g++ 12 destroys a nested aggregate twice, unless its type is named.
    parts.push_back({Spot{all}, {Stratum{Ladder::find(whole, judge, dice)}}});
    return;
  }
  FaultSizes sizes = fault_sizes(space, judge);
  const ShotGraph graph(space, sizes);
  set_harmful_bursts_apart(graph, judge, sizes);
  std::vector<StrataSearch> searches;  // As in `parts`.
  const auto add_part = [&](size_t place, const Spot& spot, size_t known) {
    parts.insert(parts.begin() + static_cast<ptrdiff_t>(place), {spot, {}, known});
    searches.emplace(searches.begin() + static_cast<ptrdiff_t>(place),
                     RareClasses(space, sizes, spot.process), spot.watched);
  };
  const auto add_spot = [&](size_t place, const Spot& spot, size_t known) {
    const bool is_all = spot.process.mechanisms() == all.mechanisms() &&
                        (!spot.watched || space.device.model.observable_count() == 1);
    if (spot.process.mean() > 0 && !is_all) add_part(place, spot, known);
  };
  size_t known = 1;  // Fatal faults have a size of their own.
  if (is_worth_decoding_all_pairs(all, heat.value_or(1))) {
    add_spot(0, {failing_pairs(space, sizes, judge)}, known);
    known = 2;
  }
  const size_t after_pairs = parts.size();
  for (const Spot& spot : weak_spots(graph, judge, dice)) add_spot(parts.size(), spot, known);
  add_part(parts.size(), {all}, known);
  scout(searches, judge, dice);
  if (const size_t most = heat ? most_scarce_faults(*heat, chance) : 0; most > known) {
    const size_t later = parts.size() - after_pairs;
    for (const FaultProcess& spot : overtrusted_spots(graph, judge, most, Policy::kLeftOut * chance))
      add_spot(parts.size() - later, {spot}, known);
    scout(searches, judge, dice);
  }
  bool can_fail = false;
  for (Part& part : parts) {
    for (Stratum& stratum : part.strata) {
      can_fail |= stratum.ladder.hot_chance > 0;
      const double own = scouted_chance({&stratum, 1});
      const double share = own > 0 ? own / chance : 1;
      if (share < Policy::kCountedShare)
        stratum.ladder = {.mixture = stratum.ladder.mixture, .hot_chance = 0};
      if (stratum.ladder.heats.back() != 1) throw Error("its error rate is too low even to split");
      stratum.ladder.effort = std::clamp(std::sqrt(share / Policy::kMinorShare), Policy::kLeastEffort, 1.0);
      stratum.ladder.allow_for_fewer_faults(share, part.known);
    }
  }
  if (!can_fail) throw Error("no shots fail however much its noise is raised, so there is nothing to split");
  double rounding = 0;
  for (uint32_t round = 0; round < space.rounds(); ++round) rounding += space.of_round(round).rounding;
  if (rounding > Policy::kMostRounding * chance) {
    throw Error(
        "it has errors with chances below about 1e-15, too small to be drawn as precisely as its rate needs: "
        "leave them out, or raise them and scale their part of the result");
  }
}

void Splitter::Plan::scout(std::span<StrataSearch> searches, Judge& judge, Dice& dice) {
  while (true) {
    const auto search = std::ranges::max_element(searches, {}, &StrataSearch::left_out);
    if (search->left_out() <= Policy::kLeftOut * chance) return;
    chance +=
        scouted_chance({&parts[search - searches.begin()].strata.emplace_back(search->next(judge, dice)), 1});
  }
}

double Splitter::Plan::chance_of(size_t part, const Stratum& stratum, uint32_t size, Judge& judge,
                                 Dice& dice) const {
  const Population cold = stratum.ladder.descend(size, judge, dice);
  if (cold.chance() == 0) return 0;
  std::vector<Faults> shots = cold.shots();
  std::vector<double> weights;
  weights.reserve(shots.size());
  for (const Faults& shot : shots) weights.push_back(stratum.weight_of(shot));
  const auto keep_those_that = [&](bool fail, std::span<const Faults> judged, Watched watched) {
    for (size_t i = 0; const bool fails : judge.failures(judged, watched)) weights[i++] *= fails == fail;
  };
  complete(shots, parts[part].spot.process, parts.back().spot.process, dice);
  keep_those_that(/*fail=*/true, shots, {});
  for (const Part& earlier : std::span(parts).first(part)) {
    std::vector<Faults> pieces = shots;
    for (Faults& piece : pieces)
      std::erase_if(piece, [&](Fault fault) { return !earlier.spot.process.has(fault); });
    keep_those_that(/*fail=*/false, pieces, earlier.spot.watched);
  }
  return cold.chance() * std::accumulate(weights.begin(), weights.end(), 0.0) /
         static_cast<double>(shots.size());
}

const Splitter::Plan& Splitter::plan(const std::function<bool()>& gives_up) const {
  const std::lock_guard lock(planning_);
  if (gives_up()) throw GivenUp();
  if (!plan_) plan_.emplace(source_, tables_, gives_up);
  return *plan_;
}

std::optional<double> Splitter::rough_chance() const {
  const std::lock_guard lock(planning_);
  return plan_ ? std::optional(plan_->chance) : std::nullopt;
}

std::optional<SplitOutcome> Splitter::run(SplitOrder order, const std::function<bool()>& gives_up) const try {
  const double start = cpu_seconds_of(CLOCK_THREAD_CPUTIME_ID);
  const Plan& planned = plan(gives_up);
  Judge judge(planned.space, tables_, source_.rule, gives_up);
  Dice dice(source_.key, order.number);
  SplitOutcome outcome{.method = kSplitMethod};
  for (size_t part = 0; part < planned.parts.size(); ++part) {
    for (const Stratum& stratum : planned.parts[part].strata)
      outcome.per_shot += planned.chance_of(part, stratum, order.size, judge, dice);
  }
  outcome.decoded = judge.decoded();
  outcome.seconds = cpu_seconds_of(CLOCK_THREAD_CPUTIME_ID) - start;
  return outcome;
} catch (const GivenUp&) {
  return std::nullopt;
}

}  // namespace seamgrid
