#include "sweep/splitting/mechanisms.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace seamgrid::splitting {
namespace {

using Mechanism = Mechanisms::Mechanism;

double chance_of(uint64_t threshold) { return std::ldexp(static_cast<double>(threshold), -64); }

// A job's machines have only the tables that the generator draws from, so the chances are read off those.

std::vector<double> chances_in(const AliasTable& table) {
  const auto [columns, bits] = table.view();
  const uint64_t size = uint64_t{1} << bits;
  std::vector<double> chances(size);
  for (uint64_t own = 0; own < size; ++own) {
    const uint64_t threshold = columns[own] & -size;
    chances[own] += chance_of(threshold) / static_cast<double>(size);
    chances[columns[own] % size] += chance_of(~threshold) / static_cast<double>(size);
  }
  return chances;
}

double mean_of(const PoissonTable& table) {
  const auto& [least, above_least] = table.fields();
  double mean = least;
  for (double count = 0; const double chance : chances_in(above_least)) mean += count++ * chance;
  return mean;
}

/// Makes the last mechanism whose targets were added flip a listed error too.
void add_listed(const RoundNoise& listed, uint32_t error, Mechanism& mechanism, Mechanisms& round) {
  const std::span<const uint32_t> targets = targets_of(listed, error);
  round.targets.insert(round.targets.end(), targets.begin(), targets.end());
  mechanism.target_count += targets.size();
  mechanism.observable_sets = {listed.observables[error], mechanism.observable_sets[0]};
}

Mechanism next_of(const Mechanisms& round, uint32_t group) {
  return {.first_target = static_cast<uint32_t>(round.targets.size()), .group = group};
}

Mechanism mechanism_of(const NoiseTable& table, Flips flips, uint32_t group, Mechanisms& round) {
  Mechanism mechanism = next_of(round, group);
  if ((flips & kPlaceTopBit) != 0) {
    const auto [is_listed, number] = special_of(flips);
    if (is_listed) {
      add_listed(table.listed, number, mechanism, round);
      return mechanism;
    }
    mechanism.observable_sets[0] = number;
  }
  mechanism.target_count = used_places(flips);
  for (uint32_t i = 0; i < mechanism.target_count; ++i)
    round.targets.push_back((flips >> i * kPlaceBits) % kPlaceTopBit);
  const std::span<const uint32_t> targets = round.targets_of(mechanism);
  if (targets.size() == 2 && targets[0] == targets[1]) mechanism.target_count = 0;
  return mechanism;
}

void add_classes(const NoiseTable& table, Mechanisms& round) {
  const size_t classes = table.classes.size() / sizeof(NoiseTable::Class);
  if (classes == 0) return;
  const double events = mean_of(table.event_count);
  const std::vector<double> shares = chances_in(table.event_class);
  for (size_t i = 0; i < classes; ++i) {
    const auto [shape, first, count] = array_in<NoiseTable::Class>(table.classes)[i];
    if (const double step = std::max(events, 1.0) * chance_of(1); events * shares[i] < 1e4 * step)
      round.rounding += step;
    const uint32_t first_group = table.groups == 0 ? 0 : table.first_groups[i];
    for (uint32_t k = 0; k < count; ++k) {
      const Flips flips = array_in<Flips>(table.members)[first + k] + shape;
      round.all.push_back(mechanism_of(table, flips, first_group == 0 ? 0 : first_group + k, round));
      round.rates.push_back(events * shares[i] / count);
    }
  }
}

/// The group's cases are the listed errors from `first` up to `end`, which stands for none of them.
void add_frequent(const NoiseTable& table, uint32_t first, uint32_t end, uint32_t group, Mechanisms& round) {
  const auto chance = [&](uint32_t outcome) {
    return chance_of((outcome == end ? UINT64_MAX : table.frequent_thresholds[outcome]) -
                     (outcome == first ? 0 : table.frequent_thresholds[outcome - 1]));
  };
  uint32_t likeliest = end;
  for (uint32_t outcome = first; outcome < end; ++outcome) {
    if (chance(outcome) > chance(likeliest)) likeliest = outcome;
  }
  if (likeliest != end)
    add_listed(table.listed, likeliest, round.usual.emplace_back(next_of(round, 0)), round);
  double others = 0;
  for (uint32_t outcome = first; outcome <= end; ++outcome)
    others += outcome == likeliest ? 0 : chance(outcome);
  for (uint32_t outcome = first; outcome <= end; ++outcome) {
    if (outcome == likeliest || chance(outcome) == 0) continue;
    Mechanism& departure = round.all.emplace_back(next_of(round, group));
    for (const uint32_t error : {outcome, likeliest}) {
      if (error != end) add_listed(table.listed, error, departure, round);
    }
    round.rates.push_back(-std::log1p(-others) * chance(outcome) / others);
  }
}

Flips flips_of(const Mechanism& mechanism, std::span<const uint32_t> targets) {
  if (mechanism.group != 0 || mechanism.observable_sets != std::array<uint32_t, 2>{} || targets.empty() ||
      targets.size() > kPlaces || std::ranges::max(targets) >= kPlaceTopBit)
    return kPlaceTopBit;
  Flips flips = 0;
  // Unused places in one word of a bitmap would wait for each other.
  for (uint64_t i = 0; i < kPlaces; ++i)
    flips |= (i < targets.size() ? targets[i] : kPlaceTopBit + 64 * i) << i * kPlaceBits;
  return flips;
}

}  // namespace

Mechanisms::Mechanisms(const NoiseTable& table) {
  add_classes(table, *this);
  uint32_t group = table.groups;
  for (uint32_t first = 0; const uint32_t end : table.frequent_ends)
    add_frequent(table, std::exchange(first, end), end, ++group, *this);
  for (const Mechanism& mechanism : all) flips.push_back(flips_of(mechanism, targets_of(mechanism)));
}

}  // namespace seamgrid::splitting
