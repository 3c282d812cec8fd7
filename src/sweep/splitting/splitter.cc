#include "sweep/splitting/splitter.h"

#include "base/error.h"
#include "sweep/check/reference_sampler.h"
#include "sweep/splitting/weak_spots.h"

namespace seamgrid {

using namespace splitting;

namespace {

void keep_those_that(bool fail, Judge& judge, std::vector<Faults>& shots, std::span<const Faults> judged) {
  const std::span fails = judge.failures(judged);
  std::vector<Faults> kept;
  for (size_t i = 0; i < shots.size(); ++i) {
    if (fails[i] == fail) kept.push_back(std::move(shots[i]));
  }
  shots = std::move(kept);
}

/// Gives shots that have only the faults of `own` all others too.
void complete(std::vector<Faults>& shots, const FaultProcess& own, const FaultProcess& all, Dice& dice) {
  const PoissonTable count(all.mean());
  for (Faults& shot : shots) {
    for (uint32_t left = count.draw(dice.word()); left > 0; --left) {
      if (const Fault fault = all.draw(dice); !own.has(fault)) shot.push_back(fault);
    }
  }
}

/// The chance of the failing shots that the last of `ladders` counts.
double part_of(std::span<const Ladder> ladders, const FaultProcess& all, uint32_t size, Judge& judge,
               Dice& dice) {
  const Population cold = ladders.back().descend(size, judge, dice);
  if (cold.chance() == 0) return 0;
  std::vector<Faults> shots = cold.shots();
  complete(shots, ladders.back().process, all, dice);
  keep_those_that(/*fail=*/true, judge, shots, shots);
  for (const Ladder& earlier : ladders.first(ladders.size() - 1)) {
    std::vector<Faults> parts = shots;
    for (Faults& part : parts) std::erase_if(part, [&](Fault fault) { return !earlier.process.has(fault); });
    keep_those_that(/*fail=*/false, judge, shots, parts);
  }
  return cold.chance() * static_cast<double>(shots.size()) / static_cast<double>(cold.shots().size());
}

}  // namespace

Splitter::Plan::Plan(const ShotSource& source, const KernelModel& tables,
                     const std::function<bool()>& gives_up)
    : space(*source.device, source.shot_length), all(space) {
  Judge judge(space, tables, source.rule, gives_up);
  Dice dice(NoiseKey("ladders"), 0);
  std::optional<Ladder> whole = Ladder::find(all, judge, dice);
  if (!whole || whole->heats.size() > 1) {
    const FaultProcess fatal = fatal_faults(space, judge);
    for (const FaultProcess& spot : {fatal, likeliest_chains(space, fatal)}) {
      if (std::optional<Ladder> ladder = Ladder::find(spot, judge, dice))
        ladders.push_back(std::move(*ladder));
    }
  }
  if (!whole && ladders.empty())
    throw Error("no shots fail however much its noise is raised, so there is nothing to split");
  ladders.push_back(whole ? std::move(*whole) : Ladder{all, {1}});
}

const Splitter::Plan& Splitter::plan(const std::function<bool()>& gives_up) const {
  const std::lock_guard lock(planning_);
  if (gives_up()) throw GivenUp();
  if (!plan_) plan_.emplace(source_, tables_, gives_up);
  return *plan_;
}

std::optional<SplitOutcome> Splitter::run(SplitOrder order, const std::function<bool()>& gives_up) const try {
  const double start = cpu_seconds_of(CLOCK_THREAD_CPUTIME_ID);
  const auto& [space, all, ladders] = plan(gives_up);
  Judge judge(space, tables_, source_.rule, gives_up);
  Dice dice(source_.key, order.number);
  SplitOutcome outcome;
  for (size_t i = 1; i <= ladders.size(); ++i)
    outcome.per_shot += part_of(std::span(ladders).first(i), all, order.size, judge, dice);
  outcome.decoded = judge.decoded();
  outcome.seconds = cpu_seconds_of(CLOCK_THREAD_CPUTIME_ID) - start;
  return outcome;
} catch (const GivenUp&) {
  return std::nullopt;
}

}  // namespace seamgrid
