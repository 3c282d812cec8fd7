#include "sweep/devices/measurement_repeats.h"

#include <algorithm>
#include <map>

#include "base/error.h"
#include "circuit/circuit.h"
#include "model/dem/unroll.h"

namespace seamgrid {
namespace {

using Sort = circuit::Gate::Sort;
using Product = std::vector<std::pair<uint32_t, circuit::Pauli>>;

bool measures(const circuit::Instruction& each) {
  return each.gate->sort == Sort::kMeasure || each.gate->sort == Sort::kMeasureAndReset;
}

bool is_noisy(const circuit::Instruction& each) {
  const Sort sort = each.gate->sort;
  if (measures(each) || sort == Sort::kNoise || sort == Sort::kHeraldedNoise || sort == Sort::kProductNoise)
    return std::ranges::any_of(each.arguments, [](double chance) { return chance > 0; });
  return std::ranges::any_of(each.body, is_noisy);
}

uint64_t layers_in(const std::vector<circuit::Instruction>& instructions) {
  uint64_t layers = 0;
  for (const circuit::Instruction& each : instructions) {
    uint64_t own = saturating_product(layers_in(each.body), each.passes);
    if (measures(each)) {
      std::map<uint32_t, uint64_t> by_qubit;
      for (const circuit::Target& target : each.targets) own = std::max(own, ++by_qubit[target.index]);
    }
    layers = saturating_sum(layers, own);
  }
  return layers;
}

struct Walk {
  void follow(const std::vector<circuit::Instruction>& instructions, uint64_t passes) {
    for (const circuit::Instruction& each : instructions) {
      const bool has_noise = is_noisy(each);
      noises += has_noise;
      has_later_noise |= has_noise && (is_past_first_noise || each.passes > 1);
      is_past_first_noise |= noises != 0 && (measures(each) || each.gate->sort == Sort::kUnitary);
      follow(each.body, has_noise ? saturating_product(passes, each.passes) : passes);
      if (measures(each))
        for_each_group_backwards(each,
                                 [&](auto targets) { count(targets, each.gate->basis, passes, has_noise); });
    }
  }

  void count(std::span<const circuit::Target> targets, circuit::Pauli basis, uint64_t passes,
             bool may_be_wrong) {
    Product product;
    for (const circuit::Target& target : targets) product.emplace_back(target.index, target.pauli | basis);
    std::ranges::sort(product);
    if (std::exchange(noises_before[product], noises) != noises)
      counts[product] = saturating_sum(counts[product], passes);
    if (may_be_wrong) noisy_counts[product] = saturating_sum(noisy_counts[product], passes);
  }

  uint64_t noises = 0;
  bool is_past_first_noise = false;
  bool has_later_noise = false;
  std::map<Product, uint64_t> noises_before;  ///< Its last measurement.
  std::map<Product, uint64_t> counts;
  std::map<Product, uint64_t> noisy_counts;
};

/// Over the results, and not the products.
uint64_t median_of(const std::map<Product, uint64_t>& counts) {
  std::map<uint64_t, double> results_by_repeats;
  double half = 0;
  for (const auto& [product, count] : counts) {
    results_by_repeats[count] += static_cast<double>(count);
    half += static_cast<double>(count) / 2;
  }
  for (const auto& [repeats, results] : results_by_repeats) {
    half -= results;
    if (half < 0) return repeats;
  }
  return 0;
}

}  // namespace

CircuitLength length_of_circuit(std::string_view circuit) try {
  const auto parsed = circuit::parse_circuit(circuit, "the circuit");
  Walk walk;
  walk.follow(parsed.instructions, 1);
  if (walk.counts.empty()) return {};
  return {median_of(walk.counts), !walk.has_later_noise, layers_in(parsed.instructions),
          median_of(walk.noisy_counts)};
} catch (const Error&) {
  return {};
}

}  // namespace seamgrid
