#include "noise/alias_table.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

namespace seamgrid {

uint64_t chance_threshold(double chance) {
  return chance >= 1 ? UINT64_MAX : static_cast<uint64_t>(std::ldexp(std::max(chance, 0.0), 64));
}

AliasTable::AliasTable(std::span<const double> weights, uint32_t least_bits)
    : bits_(std::max<uint32_t>(std::bit_width(weights.size() - 1), least_bits)) {
  const size_t size = size_t{1} << bits_;
  const double total = std::accumulate(weights.begin(), weights.end(), 0.0);
  const auto column = [&](double threshold, uint32_t alias) {
    return (chance_threshold(threshold) & -size) | alias;
  };
  std::vector<double> columns_left(size);
  std::vector<uint32_t> light;
  std::vector<uint32_t> heavy;
  for (uint32_t outcome = 0; outcome < size; ++outcome) {
    columns_.push_back(column(1, outcome));
    if (outcome < weights.size())
      columns_left[outcome] = weights[outcome] / total * static_cast<double>(size);
    (columns_left[outcome] < 1 ? light : heavy).push_back(outcome);
  }
  while (!light.empty() && !heavy.empty()) {
    const uint32_t own = light.back();
    const uint32_t donor = heavy.back();
    light.pop_back();
    columns_[own] = column(columns_left[own], donor);
    columns_left[donor] -= 1 - columns_left[own];
    if (columns_left[donor] < 1) {
      heavy.pop_back();
      light.push_back(donor);
    }
  }
}

PoissonTable::PoissonTable(double mean) {
  constexpr double kNegligible = 1e-24;  // Relative to the likeliest count.
  std::vector<double> weights{1};
  for (least_ = static_cast<uint32_t>(mean); least_ > 0 && weights.back() > kNegligible; --least_) {
    weights.push_back(weights.back() * least_ / mean);
  }
  std::reverse(weights.begin(), weights.end());
  while (weights.back() > kNegligible) {
    weights.push_back(weights.back() * mean / static_cast<double>(least_ + weights.size()));
  }
  above_least_ = AliasTable(weights);
}

}  // namespace seamgrid
