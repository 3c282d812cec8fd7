#include "grid/terrain.h"

#include <algorithm>
#include <numeric>

namespace seamgrid {
namespace {

/// A defect costs more where there are more, since its cluster grows for longer.
constexpr double kCrowding = 4;
/// How much likelier to fire than the median a detector on a seam is.
constexpr double kSeamExcess = 0.1;
constexpr double kSpreadWhenQuiet = 0.7;
constexpr double kSpreadPerChanceSquared = 500;

/// By kind: its share of a long shot's rounds.
std::vector<double> kind_shares(const Model& model) {
  constexpr Round kTurns = 64;
  const Folding& folding = model.folding();
  const Round length = Round{folding.head} + folding.tail + kTurns * folding.period;
  std::vector<double> shares(model.kinds().size());
  for (Round round = 0; round < length; round++) shares[model.kind_index(round, length)] += 1.0 / length;
  return shares;
}

}  // namespace

Terrain::Terrain(const Adjacency& adjacency) {
  const Model& model = adjacency.model();
  const std::vector<double> shares = kind_shares(model);
  std::vector<double> chances;
  for (size_t kind = 0; kind < shares.size(); kind++) {
    for (const float stored : model.kinds()[kind].defect_chances) {
      constexpr double kLeastChance = 1e-6;  // Quiet detectors must count for something.
      const double chance =
          chances.emplace_back(stored > kLeastChance ? std::min(stored, 1.0F) : kLeastChance);
      work.push_back(shares[kind] * chance * (1 + kCrowding * chance));
    }
  }
  if (chances.empty()) return;
  std::vector<double> sorted = chances;
  std::ranges::nth_element(sorted, sorted.begin() + sorted.size() / 2);
  const double usual = sorted[sorted.size() / 2];
  spread = kSpreadWhenQuiet + kSpreadPerChanceSquared * usual * usual;

  const double all_work = std::accumulate(work.begin(), work.end(), 0.0);
  for (Site site = 0; site < work.size(); site++) {
    if (all_work > 0) work[site] /= all_work;
    on_seam.push_back(chances[site] > usual + kSeamExcess);
  }
}

}  // namespace seamgrid
