#include "sweep/devices/one_chain.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace seamgrid {

bool is_one_chain(const Model& model) {
  constexpr Round kLongestChain = Round{1} << 20;  // A loop may have more passes than can be walked.
  const Round length = model.source_length();
  if (length > kLongestChain) return false;
  size_t boundary_edges = 0;
  std::vector<uint32_t> next_degrees;
  for (Round round = 0; round < length; ++round) {
    const RoundKind& kind = model.kind(round, length);
    std::vector<uint32_t> degrees = std::exchange(next_degrees, {});
    degrees.resize(kind.detectors);
    if (round + 1 < length) next_degrees.resize(model.kind(round + 1, length).detectors);
    for (const Edge& edge : kind.edges) {
      if (edge.weight == 0) continue;
      ++degrees.at(edge.from);
      if (edge.far == Far::kBoundary) {
        ++boundary_edges;
      } else {
        ++(edge.far == Far::kSameRound ? degrees : next_degrees).at(edge.to);
      }
    }
    if (std::ranges::any_of(degrees, [](uint32_t degree) { return degree != 2; })) return false;
  }
  return boundary_edges == 2;
}

}  // namespace seamgrid
