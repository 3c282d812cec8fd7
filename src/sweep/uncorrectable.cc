#include "sweep/uncorrectable.h"

#include "base/disjoint_sets.h"
#include "model/dem/observable_sets.h"
#include "sweep/splitting/mechanisms.h"

namespace seamgrid {
namespace {

/// Its own, less the periods of a long loop that show nothing new.
Round telling_length(const Device& device, std::span<const uint64_t> postselected) {
  const Round length = device.model.source_length();
  const Round period = device.folding.period;
  const Round least = device.folding.slots() + 2 * device.reach + 16 * period;
  if (period == 0 || length <= least || !postselected.empty()) return length;
  return length - (length - least) / period * period;
}

/// Of its detectors, and last the boundary.
DisjointSets components_of(const Model& model, Round length) {
  const uint32_t boundary = model.first_detector(length, length);
  DisjointSets components(boundary + 1);
  for (Round round = 0; round < length; ++round) {
    const RoundKind& kind = model.kind(round, length);
    const uint32_t first = model.first_detector(round, length);
    for (const Edge& edge : kind.edges) {
      const uint32_t to = first + edge.to + (edge.far == Far::kNextRound ? kind.detectors : 0);
      components.join(first + edge.from, edge.far == Far::kBoundary ? boundary : to);
    }
  }
  return components;
}

}  // namespace

bool corrects_all_errors(const Device& device, std::span<const uint64_t> postselected) {
  const Model& model = device.model;
  const Round length = telling_length(device, postselected);
  DisjointSets components = components_of(model, length);
  const uint32_t boundary = components.root(model.first_detector(length, length));
  const std::vector<splitting::Mechanisms> by_table(device.noise.begin(), device.noise.end());
  std::vector<uint32_t> odd;
  for (Round round = 0; round < length; ++round) {
    const splitting::Mechanisms& mechanisms = by_table[&device.noise_of(round, length) - device.noise.data()];
    const uint32_t first = model.first_detector(round, length);
    for (const auto& mechanism : mechanisms.all) {
      odd.clear();
      for (const uint32_t target : mechanisms.targets_of(mechanism)) odd.push_back(first + target);
      if (std::ranges::any_of(odd,
                              [&](uint64_t each) { return std::ranges::binary_search(postselected, each); }))
        continue;
      for (uint32_t& detector : odd) detector = components.root(detector);
      std::erase(odd, boundary);
      cancel_pairs(odd);
      if (!odd.empty()) return false;
    }
  }
  return true;
}

}  // namespace seamgrid
