#include "device/edge_choice.h"

#include <algorithm>

#include "model/probability.h"

namespace seamgrid::device {

std::vector<EdgeChange> choose_observables(std::span<const EdgeChoice> choices, const float* end) {
  constexpr double kClearlyMore = 1 + 1e-6;  // The chances were rounded to floats.
  const auto chance_of = [&](const EdgeChoice::Option& option) {
    double chance = option.rest;
    for (const int32_t measurement : option.measurements) chance = either(chance, end[measurement]);
    return chance;
  };
  std::vector<EdgeChange> changes;
  for (const auto& [edge, options] : choices) {
    const EdgeChoice::Option& best = *std::ranges::max_element(options, {}, chance_of);
    if (chance_of(best) > kClearlyMore * chance_of(options[0])) changes.push_back({edge, best.flips});
  }
  return changes;
}

void apply_changes(std::span<const EdgeChange> changes, std::span<const EdgeIndex> correction,
                   std::span<uint64_t> prediction) {
  for (const EdgeChange& change : changes) {
    if (std::ranges::binary_search(correction, change.edge))
      std::ranges::transform(prediction, change.bits, prediction.begin(), std::bit_xor());
  }
}

}  // namespace seamgrid::device
