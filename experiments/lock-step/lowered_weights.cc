#include "grid/lowered_weights.h"

#include <optional>

namespace seamgrid {

LoweredWeights::Change LoweredWeights::lower(SlabEdge edge, Weight weight) {
  const SlabVertex lower_end = graph_.lower_end(edge);
  std::optional<uint32_t> known;
  for_each_at(lower_end, [&](uint32_t place) {
    if (edges_[place].edge == edge) known = place;
  });
  if (known) {
    const bool lowered = weight < edges_[*known].weight;
    if (lowered) edges_[*known].weight = weight;
    return {*known, lowered};
  }
  edges_.push_back({edge, weight});
  for (const SlabVertex end : {lower_end, graph_.upper_end(edge)}) {
    next_at_.push_back(first_at_[end]);
    if (!graph_.is_boundary(end)) first_at_.set(end, next_at_.size());
  }
  return {uint32_t(edges_.size() - 1), true};
}

}  // namespace seamgrid
