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

void count_products(const std::vector<circuit::Instruction>& instructions, uint64_t passes,
                    std::map<Product, uint64_t>& counts) {
  for (const circuit::Instruction& each : instructions) {
    count_products(each.body, saturating_product(passes, each.passes), counts);
    if (each.gate->sort != Sort::kMeasure && each.gate->sort != Sort::kMeasureAndReset) continue;
    for_each_group_backwards(each, [&](std::span<const circuit::Target> targets) {
      Product product;
      for (const circuit::Target& target : targets)
        product.emplace_back(target.index, target.pauli | each.gate->basis);
      std::ranges::sort(product);
      uint64_t& count = counts[product];
      count = saturating_sum(count, passes);
    });
  }
}

}  // namespace

uint64_t measurement_repeats(std::string_view circuit) try {
  std::map<Product, uint64_t> counts;
  count_products(circuit::parse_circuit(circuit, "the circuit").instructions, 1, counts);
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
} catch (const Error&) {
  return 0;
}

}  // namespace seamgrid
