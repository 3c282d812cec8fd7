#include "offline/detector_pairs.h"

#include <algorithm>

namespace seamgrid {

void append_detector_pairs(const Model& model, Round shot_length, Round first, RoundsView corrections,
                           std::vector<DetectorPair>& pairs) {
  int64_t start = model.first_detector(first, shot_length);
  for (size_t round = 0; round < corrections.rounds(); round++) {
    const RoundKind& kind = model.kind(first + round, shot_length);
    const int64_t next_start = start + kind.detectors;
    const size_t earlier = pairs.size();
    for (const EdgeIndex index : corrections[round]) {
      const Edge& edge = kind.edges[index];
      const int64_t to =
          edge.far == Far::kBoundary ? -1 : (edge.far == Far::kSameRound ? start : next_start) + edge.to;
      const int64_t from = start + edge.from;
      pairs.push_back(to >= 0 && to < from ? DetectorPair{to, from} : DetectorPair{from, to});
    }
    std::sort(pairs.begin() + earlier, pairs.end());
    start = next_start;
  }
}

}  // namespace seamgrid
