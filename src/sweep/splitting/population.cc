#include "sweep/splitting/population.h"

#include <cmath>
#include <numeric>

#include "sweep/splitting/policy.h"

namespace seamgrid::splitting {
namespace {

using Heated = Mixture::Heated;

auto by_process(const Mixture& mixture, const auto& value_of) {
  std::vector<decltype(value_of(mixture.heated[0]))> values;
  std::ranges::transform(mixture.heated, std::back_inserter(values), value_of);
  return values;
}

}  // namespace

Population::Population(const Mixture& mixture, Judge& judge, Dice& dice, double heat, uint64_t tries,
                       size_t size)
    : mixture_(mixture), judge_(judge), dice_(dice), heat_(heat), shots_(size) {
  const auto counts =
      by_process(mixture, [&](const Heated& each) { return PoissonTable(each.mean_at(heat)); });
  size_t failed = 0;
  for (uint64_t done = 0; done < tries; done += size) {
    const std::span drawn = std::span(shots_).first(std::min(size, tries - done));
    for (Faults& faults : drawn) {
      faults.clear();
      for (const Mixture::Process& pinned : mixture.pinned) faults.push_back(pinned->draw(dice));
      add_faults(counts, faults);
    }
    const std::span fails = judge.failures(drawn, mixture_.watched);
    for (size_t i = 0; i < drawn.size(); ++i) {
      if (fails[i] && ++failed <= size) trials_.push_back(drawn[i]);
    }
  }
  if (failed != 0)
    weights_.assign(trials_.size(),
                    static_cast<double>(failed) / static_cast<double>(tries * trials_.size()));
  resample();
}

void Population::add_faults(std::span<const PoissonTable> counts, Faults& faults) {
  for (size_t source = 0; source < counts.size(); ++source)
    mixture_.heated[source].process->draw(counts[source].draw(dice_.word()), source, dice_, faults);
}

void Population::remove_faults(std::span<const uint64_t> thresholds, Faults& faults) {
  for (size_t i = faults.size(); i-- > mixture_.pinned.size();) {
    if (dice_.word() >= thresholds[faults[i].source]) continue;
    faults[i] = faults.back();
    faults.pop_back();
  }
}

double Population::cool_to(double heat) {
  if (shots_.empty()) return 0;
  const double fewer = mixture_.mean_at(heat_) - mixture_.mean_at(heat);
  return fewer < Policy::kMostReweighedFaults ? reweigh_to(heat) : thin_to(heat);
}

// The weights swing with the number of harmless faults. But no shot is lost by chance, so where those are
// few, a scarce way of failing lasts until it matters.
double Population::reweigh_to(double heat) {
  const double if_empty =
      std::exp(mixture_.mean_at(heat_) - mixture_.mean_at(heat)) / static_cast<double>(shots_.size());
  const auto kept =
      by_process(mixture_, [&](const Heated& each) { return each.factor_at(heat) / each.factor_at(heat_); });
  double sum = 0;
  weights_.clear();
  for (const Faults& shot : shots_) {
    double weight = if_empty;
    for (const Fault fault : std::span(shot).subspan(mixture_.pinned.size())) weight *= kept[fault.source];
    sum += weights_.emplace_back(weight);
  }
  heat_ = heat;
  trials_.resize(shots_.size());
  std::swap(trials_, shots_);
  resample();
  return std::min(sum, 1.0);
}

// A hot shot is a cool one with some more faults. Taking faults out of hot shots that fail gives each cool
// one in proportion to its own chance, times the chance q that it would still fail with more. So it is
// weighed by the tries that it takes to find such faults, which are 1/q on average. Harmless faults play no
// part.
double Population::thin_to(double heat) {
  const auto more = by_process(
      mixture_, [&](const Heated& each) { return PoissonTable(each.mean_at(heat_) - each.mean_at(heat)); });
  const auto lost = by_process(mixture_, [&](const Heated& each) {
    return chance_threshold(1 - each.factor_at(heat) / each.factor_at(heat_));
  });
  for (Faults& shot : shots_) remove_faults(lost, shot);
  heat_ = heat;
  std::vector<size_t> open;
  for (size_t i = 0; const uint8_t fails : judge_.failures(shots_, mixture_.watched)) {
    if (fails) open.push_back(i);
    ++i;
  }
  const double each = 1 / static_cast<double>(shots_.size());
  const double survived = each * static_cast<double>(open.size());
  weights_.assign(shots_.size(), 0);
  trials_.resize(shots_.size());
  while (!open.empty()) {
    for (size_t k = 0; k < open.size(); ++k) {
      add_faults(more, trials_[k] = shots_[open[k]]);
      weights_[open[k]] += each;
    }
    const std::span fails = judge_.failures(std::span(trials_).first(open.size()), mixture_.watched);
    size_t left = 0;
    for (size_t k = 0; k < fails.size(); ++k) {
      if (!fails[k]) open[left++] = open[k];
    }
    open.resize(left);
  }
  std::swap(trials_, shots_);
  resample();
  return survived;
}

void Population::stir(double share) {
  const auto fresh =
      by_process(mixture_, [&](const Heated& each) { return PoissonTable(share * each.mean_at(heat_)); });
  const std::vector lost(fresh.size(), chance_threshold(share));
  trials_.resize(std::max(trials_.size(), shots_.size()));
  for (size_t i = 0; i < shots_.size(); ++i) {
    remove_faults(lost, trials_[i] = shots_[i]);
    for (size_t k = 0; k < mixture_.pinned.size(); ++k) {
      if (dice_.fraction() < share) trials_[i][k] = mixture_.pinned[k]->draw(dice_);
    }
    add_faults(fresh, trials_[i]);
  }
  const std::span fails = judge_.failures(std::span(trials_).first(shots_.size()), mixture_.watched);
  for (size_t i = 0; i < shots_.size(); ++i) {
    if (fails[i]) std::swap(shots_[i], trials_[i]);
  }
}

void Population::resample() {
  std::partial_sum(weights_.begin(), weights_.end(), weights_.begin());
  const double total = weights_.empty() ? 0 : weights_.back();
  chance_ *= total;
  if (total == 0) return shots_.clear();
  const double spacing = total / static_cast<double>(shots_.size());
  size_t chosen = 0;
  for (double place = dice_.fraction(); Faults & shot : shots_) {
    while (weights_[chosen] <= place * spacing && weights_[chosen] < total) ++chosen;
    shot = trials_[chosen];
    ++place;
  }
}

}  // namespace seamgrid::splitting
